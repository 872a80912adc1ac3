//go:build ignore

package http

import (
	"bufio"
	"bytes"
	"io"
	"runtime"
	"strings"
)

type lullToken = runtime.LullToken

// lullCutToken takes the token out of a request's buffered bytes, which spares the
// parser a header. It looks only where lullWriteToken writes, and leaves a token in
// any other place or form to lullServe.
func lullCutToken(r *bufio.Reader) (token lullToken) {
	const name = runtime.LullHeader + ": "
	const size = len(name) + runtime.LullTextLen + len("\r\n")
	const linesBefore = 3 // the request, Host and User-Agent
	head, _ := r.Peek(r.Buffered())
	rest := head
	for range linesBefore {
		end := bytes.IndexByte(rest, '\n')
		if end <= 0 || rest[0] == '\r' { // the headers have ended, or the request has not begun
			break
		}
		if rest = rest[end+1:]; len(rest) <= size {
			break
		}
		folded := rest[size] == ' ' || rest[size] == '\t'
		if string(rest[:len(name)]) == name && string(rest[size-2:size]) == "\r\n" && !folded && runtime.LullDecode(&token, rest[len(name):size-2]) {
			copy(head[size:], head[:len(head)-len(rest)])
			r.Discard(size)
			break
		}
	}
	return token
}

// lullServeOn is LullServe, with any token that was cut from w's connection.
func lullServeOn(w ResponseWriter, req *Request) bool {
	if w, ok := w.(*response); ok {
		return lullServe(req, &w.conn.lull)
	}
	return LullServe(req)
}

// LullServe strips a request's token and makes this goroutine its handler. Its
// result is for runtime.LullServed.
func LullServe(req *Request) bool { return lullServe(req, &lullToken{}) }

func lullServe(req *Request, cut *lullToken) bool {
	text := req.Header[runtime.LullHeader]
	if text != nil {
		delete(req.Header, runtime.LullHeader)
	}
	if !runtime.LullActive() || runtime.LullIsHandler() {
		return false
	}
	ctx := &lullContext{Context: req.Context()}
	if ctx.in.Token = *cut; cut.Caller.Call == 0 && len(text) > 0 {
		ctx.in.Token.Decode(text[0])
	}
	if owner := req.Header[runtime.LullTagHeader]; len(owner) > 0 {
		ctx.in.Token.Tag = runtime.LullTagOf(owner[0])
	}
	req.ctx = ctx
	runtime.LullServe(&ctx.in)
	// A gRPC server behind this one runs its handler on another goroutine.
	if ctx.in.Token.Step && !strings.HasPrefix(req.Header.get("Content-Type"), "application/grpc") {
		runtime.LullStepIn()
	}
	return true
}

func lullServed(served bool) { runtime.LullServed(served) }

// lullHandler is for HTTP/2 connections that are served without serverHandler.
type lullHandler struct{ Handler }

func (h lullHandler) ServeHTTP(w ResponseWriter, req *Request) {
	defer runtime.LullServed(LullServe(req))
	h.Handler.ServeHTTP(w, req)
}

func lullCarry(req *transportRequest) { runtime.LullCarry(&req.lull.call) }

// lullWriteToken writes the header of the call that this goroutine carries. The
// writer keeps any error, and the next header's write returns it.
func lullWriteToken(w io.Writer) {
	call := runtime.LullCarried()
	if buffered, ok := w.(*bufio.Writer); ok && call != nil && call.ID != 0 {
		var text [runtime.LullTextLen]byte
		line := append(buffered.AvailableBuffer(), runtime.LullHeader+": "...)
		line = append(line, runtime.LullText(call, &text)...)
		buffered.Write(append(line, "\r\n"...))
	}
}

// lullAnswered lets whoever reads the body go on waiting on the same call.
func lullAnswered(outer runtime.LullCall, req *transportRequest, resp **Response) {
	runtime.LullEnd(outer)
	if *resp == nil {
		return
	}
	switch body := (*resp).Body.(type) {
	case *bodyEOFSignal:
		body.lull = &req.lull
	case *gzipReader:
		body.body.lull = &req.lull
	}
}
