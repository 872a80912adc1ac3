//go:build ignore

package http

import (
	"runtime"
	"strings"
)

// LullServe strips a request's token and makes this goroutine its handler. Its
// result is for runtime.LullServed.
func LullServe(req *Request) bool {
	text := req.Header[runtime.LullHeader]
	if text != nil {
		delete(req.Header, runtime.LullHeader)
	}
	if !runtime.LullActive() || runtime.LullIsHandler() {
		return false
	}
	ctx := &lullContext{Context: req.Context()}
	if len(text) > 0 {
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

// lullRequest is one attempt at an HTTP/1 request.
type lullRequest struct {
	lullCall
	values [1]string
}

func lullSend(req *transportRequest) runtime.LullCall {
	r := &req.lull
	outer := r.begin(req.Context(), nil)
	if r.values[0] = r.token(); r.values[0] != "" {
		req.extraHeaders()[runtime.LullHeader] = r.values[:]
	}
	return outer
}

// lullAnswered lets whoever reads the body go on waiting on the same call.
func lullAnswered(outer runtime.LullCall, req *transportRequest, resp **Response) {
	runtime.LullEnd(outer)
	if *resp == nil {
		return
	}
	switch body := (*resp).Body.(type) {
	case *bodyEOFSignal:
		body.lull = &req.lull.lullCall
	case *gzipReader:
		body.body.lull = &req.lull.lullCall
	}
}
