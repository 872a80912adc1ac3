package main

// Errors that are never sent, or are sent in another shape or by another goroutine.

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"github.com/valyala/fasthttp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

func handleUnsent() {
	inner := connect.NewUnaryHandler("/Cache/Get", func(context.Context, *connect.Request[text]) (*connect.Response[text], error) {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("not cached"))
	})
	http.HandleFunc("/fallback", func(w http.ResponseWriter, r *http.Request) {
		request := must(http.NewRequestWithContext(r.Context(), http.MethodPost, "/Cache/Get", strings.NewReader(`""`)))
		request.Header.Set("Content-Type", "application/json")
		inner.ServeHTTP(httptest.NewRecorder(), request)
		if r.FormValue("fail") != "" {
			http.Error(w, "no origin", http.StatusBadGateway)
		}
	})
	http.HandleFunc("/hijacked", func(w http.ResponseWriter, _ *http.Request) {
		conn, _, err := http.NewResponseController(w).Hijack()
		defer must(conn, err).Close()
		http.Error(w, "too late", http.StatusInternalServerError)
		must(io.WriteString(conn, "HTTP/1.1 204 No Content\r\n\r\n"))
	})
	http.HandleFunc("/retried", func(w http.ResponseWriter, _ *http.Request) {
		refuse(httptest.NewRecorder())
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	http.HandleFunc("/mapped", func(w http.ResponseWriter, _ *http.Request) { refuse(unavailable{w}) })
	http.HandleFunc("/web", web)
	http.HandleFunc("/Cache/Get", func(w http.ResponseWriter, r *http.Request) { // middleware that answers from a stale copy
		r.Header.Set("Content-Type", "application/json")
		inner.ServeHTTP(httptest.NewRecorder(), r)
		must(io.WriteString(w, `"stale"`))
	})
	handleFast()
	handleFeeds()
}

// web passes a reply on as a proxy of gRPC-Web does, in small writes. Its message looks like a frame of trailers.
func web(w http.ResponseWriter, r *http.Request) {
	frame := func(flags byte, content string) string {
		return string([]byte{flags, 0, 0, 0, byte(len(content))}) + content
	}
	frames := []string{frame(0, frame(0x80, "grpc-status: 5\r\n")), frame(0x80, "Grpc-Message: no%20route\r\ngrpc-status:"+r.FormValue("status")+"\r\n")}
	w.Header().Set("Content-Type", "application/grpc-web"+r.FormValue("form")+"+proto")
	for _, text := range frames {
		if r.FormValue("form") == "-text" {
			text = base64.StdEncoding.EncodeToString([]byte(text))
		}
		must(io.WriteString(w, text[:3]))
		must(w.Write([]byte(text[3:])))
	}
}

// unavailable answers 503 in place of any status.
type unavailable struct{ http.ResponseWriter }

func (w unavailable) WriteHeader(int) { w.ResponseWriter.WriteHeader(http.StatusServiceUnavailable) }

// handleFast passes requests on to a server of fasthttp that compresses its replies.
func handleFast() {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	handler := fasthttp.CompressHandler(func(ctx *fasthttp.RequestCtx) {
		ctx.Error(strings.Repeat("z", 200), http.StatusInternalServerError)
		if string(ctx.Path()) == "/fast/reset" {
			ctx.Response.Reset()
			ctx.SetStatusCode(http.StatusServiceUnavailable)
		}
	})
	go func() { must(0, fasthttp.Serve(listener, handler)) }()
	http.HandleFunc("/fast/", func(_ http.ResponseWriter, r *http.Request) {
		reply, err := http.Get("http://" + listener.Addr().String() + r.URL.Path)
		must(0, err)
		must(0, reply.Body.Close())
	})
}

// handleFeeds has a message that is too large sent on a gRPC stream, which ends that with an error. Every handler returns nil.
// The sender is a goroutine that the stream's handler has started, or another call's handler.
func handleFeeds() {
	large, watchers, sent := &text{Value: strings.Repeat("z", 20)}, make(chan grpc.ServerStream), make(chan bool)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	server := grpc.NewServer(grpc.MaxSendMsgSize(10), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		switch method, _ := grpc.MethodFromServerStream(stream); method {
		case "/Feed/Started":
			var started sync.WaitGroup
			started.Go(func() { _ = stream.SendMsg(large) })
			started.Wait()
		case "/Feed/Watch":
			watchers <- stream
			<-sent
		case "/Feed/Publish":
			_ = (<-watchers).SendMsg(large)
			sent <- true
			return stream.SendMsg(&text{})
		}
		return nil
	}))
	go func() { must(0, server.Serve(listener)) }()
	conn := must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	http.HandleFunc("/feed", func(_ http.ResponseWriter, r *http.Request) {
		var calls sync.WaitGroup
		for _, method := range r.URL.Query()["call"] {
			calls.Go(func() { fmt.Println(method, conn.Invoke(r.Context(), "/Feed/"+method, &text{}, &text{})) })
		}
		calls.Wait()
	})
}
