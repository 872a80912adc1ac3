// Command replies answers and calls itself in the less usual ways of net/http. It writes its address to a file.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

type text = wrapperspb.StringValue

var (
	self    string
	clients = map[string]*http.Client{"1": {}} // by the version of HTTP
)

func main() {
	var second, both http.Protocols
	second.SetUnencryptedHTTP2(true)
	both.SetUnencryptedHTTP2(true)
	both.SetHTTP1(true)
	clients["2"] = &http.Client{Transport: &http.Transport{Protocols: &second}}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	self = "http://" + listener.Addr().String()
	handleFailures()
	handleStreams()
	handleUnsent()
	http.HandleFunc("/front", front)
	http.HandleFunc("/early", early)
	must(0, os.WriteFile(os.Args[1], []byte(self), 0o600))
	log.Fatal((&http.Server{Protocols: &both}).Serve(listener))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

//go:noinline
func refuse(w http.ResponseWriter) {
	http.Error(w, fmt.Errorf("no %s", "template").Error(), http.StatusInternalServerError)
}

// newWorker returns a handler whose requests one goroutine answers. The first request starts that, if lazy is set.
func newWorker(lazy bool) http.HandlerFunc {
	jobs := make(chan func())
	start := sync.OnceFunc(func() {
		go func() {
			for job := range jobs {
				job()
			}
		}()
	})
	if !lazy {
		start()
	}
	return func(w http.ResponseWriter, r *http.Request) {
		start()
		done, isBare := make(chan bool), r.FormValue("bare") != ""
		jobs <- func() {
			defer close(done)
			if isBare {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				refuse(w)
			}
		}
		<-done
	}
}

func handleFailures() {
	http.Handle("/queued", newWorker(false))
	http.Handle("/lazy", newWorker(true))
	http.HandleFunc("/started", func(w http.ResponseWriter, _ *http.Request) {
		var started sync.WaitGroup
		started.Go(func() { refuse(w) })
		started.Wait()
	})

	http.HandleFunc("/long", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, strings.Repeat("€", 100), http.StatusInternalServerError)
	})

	refusal := func(request *text) error {
		if request.Value == "" {
			return nil
		}
		return connect.NewError(connect.CodeNotFound, errors.New("100% gone"))
	}
	http.Handle("/Bank/Unary", connect.NewUnaryHandler("/Bank/Unary", func(_ context.Context, r *connect.Request[text]) (*connect.Response[text], error) {
		return connect.NewResponse(&text{}), refusal(r.Msg)
	}))
	http.Handle("/Bank/Stream", connect.NewServerStreamHandler("/Bank/Stream", func(_ context.Context, r *connect.Request[text], s *connect.ServerStream[text]) error {
		must(0, s.Send(&text{}))
		return refusal(r.Msg)
	}))
	http.Handle("/Proxy/", &httputil.ReverseProxy{Transport: clients["2"].Transport, Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL = must(url.Parse(self + "/Bank/Stream"))
	}})
	http.Handle("/Nested/", grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return status.Error(codes.Aborted, "busy") })))
	http.HandleFunc("/call", call)
}

// call makes one with connect-go, and answers 200 however that ends.
func call(w http.ResponseWriter, r *http.Request) {
	options := map[string][]connect.ClientOption{"grpc": {connect.WithGRPC()}, "web": {connect.WithGRPCWeb()}}[r.FormValue("protocol")]
	client := connect.NewClient[text, text](clients["2"], self+r.FormValue("method"), options...)
	request := connect.NewRequest(&text{Value: r.FormValue("fail")})
	if r.FormValue("method") == "/Bank/Unary" {
		_, err := client.CallUnary(r.Context(), request)
		fmt.Fprint(w, err)
		return
	}
	stream := must(client.CallServerStream(r.Context(), request))
	for stream.Receive() {
	}
	fmt.Fprint(w, stream.Err())
}

// front calls early, and waits for the start of its reply.
func front(_ http.ResponseWriter, r *http.Request) {
	request := must(http.NewRequestWithContext(r.Context(), http.MethodGet, self+"/early", nil))
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": r.URL.Query()["upgrade"]}
	if reply, err := http.DefaultClient.Do(request); err == nil {
		_ = reply.Body.Close()
	}
}

// early sends its whole reply before it returns, and writes no body.
func early(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Upgrade") == "" {
		w.WriteHeader(http.StatusNoContent)
		must(0, http.NewResponseController(w).Flush())
		return
	}
	conn, _, err := http.NewResponseController(w).Hijack()
	defer must(conn, err).Close()
	must(io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: chat\r\n\r\n"))
	_, _ = io.Copy(io.Discard, conn)
}
