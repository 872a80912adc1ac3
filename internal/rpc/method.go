// Package rpc carries typed calls as JSON over HTTPS, between peers that know
// each other by key rather than by name. Browsers can make the same calls:
// POST /api/NAME.
package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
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
	err := c.post(ctx, m.path(), request, &reply)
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
			err = decode(http.MaxBytesReader(w, r.Body, limit), &request)
		}
		if err == nil {
			reply, err = handle(ctx, request)
		}
		respond(w, reply, err)
	})
}

// A Guard decides whether a request may go on.
type Guard func(*http.Request) (context.Context, error)

func decode(body io.Reader, request any) error {
	// Reading to the end lets the server notice a caller that goes away.
	data, err := io.ReadAll(body)
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return Errorf(TooLarge, "the request is larger than the limit of %d bytes", tooLarge.Limit)
	}
	if err == nil {
		err = json.Unmarshal(data, request)
	}
	if err != nil {
		return Errorf(Invalid, "unreadable request: %v", err)
	}
	return nil
}

func respond(w http.ResponseWriter, reply any, err error) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if err != nil {
		w.WriteHeader(int(CodeOf(err)))
		reply = Error{Message: err.Error()}
	}
	_ = json.NewEncoder(w).Encode(reply) // fails only if the caller is gone
}

func (c *Client) post(ctx context.Context, path string, request, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+c.address+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header = c.header
	resp, err := c.http.Do(req)
	if err != nil {
		return c.unreachable(ctx, err)
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if err != nil {
		return c.unreachable(ctx, err)
	}
	if resp.StatusCode == http.StatusOK {
		return json.Unmarshal(data, reply)
	}
	failure := &Error{Code: Code(resp.StatusCode)}
	if json.Unmarshal(data, failure) != nil {
		failure.Message = fmt.Sprintf("%s answered %s with %q; do both run the same version of lull?", c.address, path, resp.Status)
	}
	return failure
}

func (c *Client) unreachable(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if errors.Is(err, errWrongKey) {
		return Errorf(Unauthenticated, "the server at %s is not the one that this ticket names; ask for a new ticket (`lull invite`)", c.address)
	}
	if wrapped, ok := errors.AsType[*url.Error](err); ok {
		err = wrapped.Err
	}
	return Errorf(Unavailable, "no answer from %s: %v", c.address, err)
}

// Protect puts the guard in front of a plain handler.
func (g Guard) Protect(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, err := g(r)
		if err != nil {
			respond(w, nil, err)
			return
		}
		handler.ServeHTTP(w, r.WithContext(ctx))
	})
}
