package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"runtime/debug"
	"sync"
	"time"
)

// Observe, if it is set before any server starts, is told of each call that has just been answered. Benchmarks set it.
var Observe func(path, from string, began time.Time, replyBytes int)

// clientSilence is how long a client may send nothing before it counts as gone.
const clientSilence = 3 * beatPeriod

// An inbound is a server's connection. It hands each call to the handler as an
// HTTP request, so that lull and browsers meet the same guards and limits.
type inbound struct {
	wire    *wire
	handler http.Handler
	from    string

	mu    sync.Mutex
	calls map[uint32]servedCall
}

type servedCall struct {
	cancel context.CancelFunc
	// rest takes the later frames of a long request. They are read only as the
	// handler asks, so a caller that it refuses cannot fill the memory.
	rest *io.PipeWriter
}

func serveFrames(conn *tls.Conn, handler http.Handler) {
	in := &inbound{wire: newWire(conn, clientSilence), handler: handler, from: conn.RemoteAddr().String(), calls: map[uint32]servedCall{}}
	in.wire.receive(in.take)
}

func (in *inbound) take(f frame) {
	in.mu.Lock()
	call, known := in.calls[f.call]
	inFlight := len(in.calls)
	in.mu.Unlock()
	switch {
	case !known && f.flags&firstPart == 0: // a sign of life, or the rest of a call that is over
	case !known && inFlight >= 2*maxCalls: // abandoned ones still count here
		in.reply(f.call, refusal(Errorf(Unavailable, "too many calls at once")))
	case !known:
		in.begin(f)
	case f.flags&abandoned != 0:
		call.cancel()
	case call.rest != nil:
		_, _ = call.rest.Write(f.data) // fails if the call is over
		if f.flags&lastPart != 0 {
			_ = call.rest.Close()
		}
	}
}

func (in *inbound) begin(f frame) {
	var head requestHead
	start, err := decoding.UnmarshalFirst(f.data, &head)
	if err != nil {
		in.reply(f.call, refusal(Errorf(Invalid, "unreadable request: %v", err)))
		return
	}
	ctx, cancel := context.WithCancel(in.wire.ctx)
	call, body := servedCall{cancel: cancel}, io.Reader(bytes.NewReader(bytes.Clone(start)))
	if f.flags&lastPart == 0 {
		rest, writer := io.Pipe()
		call.rest, body = writer, io.MultiReader(body, rest)
		context.AfterFunc(ctx, func() { _ = writer.CloseWithError(ctx.Err()) })
	}
	request := &http.Request{
		Method: http.MethodPost, URL: &url.URL{Path: head.Path}, Body: io.NopCloser(body), RemoteAddr: in.from,
		Header: http.Header{"Authorization": {head.Secret}, sessionHeader: {head.Session}, "Content-Type": {compact.contentType}},
	}
	in.mu.Lock()
	in.calls[f.call] = call
	in.mu.Unlock()
	go func() {
		began := time.Now()
		answer := in.answer(request.WithContext(ctx))
		cancel()
		if Observe != nil {
			Observe(head.Path, in.from, began, answer.Len())
		}
		in.reply(f.call, answer)
		in.mu.Lock()
		defer in.mu.Unlock()
		delete(in.calls, f.call)
	}()
}

// answer runs the handler. As in an HTTP server, a panic fails only its own call.
func (in *inbound) answer(request *http.Request) (answer *response) {
	defer func() {
		if problem := recover(); problem != nil {
			slog.Error("a call panicked", "call", request.URL.Path, "panic", problem, "stack", string(debug.Stack()))
			answer = refusal(Errorf(Unavailable, "the call failed inside lull; the log of the daemon that took it says where"))
		}
	}()
	answer = newResponse()
	in.handler.ServeHTTP(answer, request)
	return answer
}

func (in *inbound) reply(call uint32, answer *response) {
	in.wire.send(in.wire.ctx, call, answer.Bytes())
	reuse(answer.Buffer)
}

// A response is an http.ResponseWriter that makes a reply.
type response struct {
	*bytes.Buffer
	header http.Header
}

func newResponse() *response {
	r := &response{Buffer: newMessageBuffer(), header: http.Header{}}
	r.WriteHeader(http.StatusOK)
	return r
}

func refusal(err error) *response {
	r := newResponse()
	respond(r, compact, nil, err)
	return r
}

func (r *response) Header() http.Header { return r.header }

func (r *response) WriteHeader(status int) {
	r.Reset()
	_ = compact.write(r, status) // a buffer takes any number
}
