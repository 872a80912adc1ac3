// Package rpc carries typed calls over TLS, between peers that know each other
// by key rather than by name. lull sends them as CBOR, in frames that cost half
// as much as HTTP/2. Browsers make the same calls on the same port, as JSON over
// HTTPS: POST /api/NAME.
package rpc

import (
	"context"
	"errors"
	"io"
	"net/http"
)

// A Method is one call, with its request and reply types.
type Method[Request, Reply any] struct{ name string }

// NewMethod names a call.
func NewMethod[Request, Reply any](name string) Method[Request, Reply] {
	return Method[Request, Reply]{name}
}

func (m Method[Request, Reply]) path() string { return "/api/" + m.name }

// Call makes the call. A peer that cannot be reached gives the code Unavailable.
func (m Method[Request, Reply]) Call(ctx context.Context, c *Client, request Request) (Reply, error) {
	var reply Reply
	err := c.call(ctx, m.path(), request, &reply)
	return reply, err
}

// Handle serves the call on mux, and refuses requests of more than limit bytes.
// The guard sees each request first: it returns the handler's context, or refuses.
func (m Method[Request, Reply]) Handle(mux *http.ServeMux, limit int64, guard Guard, handle func(context.Context, Request) (Reply, error)) {
	mux.HandleFunc("POST "+m.path(), func(w http.ResponseWriter, r *http.Request) {
		var request Request
		var reply Reply
		ctx, err := guard(r)
		if err == nil {
			err = decode(codecOf(r), http.MaxBytesReader(w, r.Body, limit), &request)
		}
		if err == nil {
			reply, err = filtered(ctx, request, handle)
		}
		respond(w, codecOf(r), reply, err)
		if lent, ok := any(reply).(Releaser); ok {
			lent.Release()
		}
	})
}

// A Releaser is a reply that is told when its server has no more use for it.
type Releaser interface{ Release() }

// A Guard decides whether a request may go on.
type Guard func(*http.Request) (context.Context, error)

func decode(format codec, body io.Reader, request any) error {
	// Reading to the end lets the server notice a caller that goes away.
	buffer := newMessageBuffer()
	defer reuse(buffer)
	_, err := buffer.ReadFrom(body)
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return Errorf(TooLarge, "the request is larger than the limit of %d bytes", tooLarge.Limit)
	}
	if err == nil {
		err = format.unmarshal(buffer.Bytes(), request)
	}
	if err != nil {
		return Errorf(Invalid, "unreadable request: %v", err)
	}
	return nil
}

func respond(w http.ResponseWriter, format codec, reply any, err error) {
	w.Header().Set("Content-Type", format.contentType)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if err != nil {
		w.WriteHeader(int(CodeOf(err)))
		reply = Error{Message: err.Error()}
	}
	_ = format.write(w, reply) // fails only if the caller is gone
}

// Refuse answers a request with an error.
func Refuse(w http.ResponseWriter, r *http.Request, err error) { respond(w, codecOf(r), nil, err) }

// IsNative reports whether a request is from a Client, and not from a browser or another program.
func IsNative(r *http.Request) bool { return codecOf(r).contentType == compact.contentType }

// Protect puts the guard in front of a plain handler.
func (g Guard) Protect(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, err := g(r)
		if err != nil {
			respond(w, codecOf(r), nil, err)
			return
		}
		handler.ServeHTTP(w, r.WithContext(ctx))
	})
}
