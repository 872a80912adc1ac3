package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/valyala/fasthttp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const (
	headerLimit = 2000
	traceParent = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"
)

func listen(name string) net.Listener {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	check(os.WriteFile(filepath.Join(os.Args[1], name), []byte(listener.Addr().String()), 0o600))
	return listener
}

func addressOf(name string) string { return string(must(os.ReadFile(filepath.Join(os.Args[1], name)))) }

func onlyHTTP2() *http.Protocols {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	return protocols
}

// servePeer starts servers that answer with the tracestate that they got.
func servePeer() {
	web := &http.Server{MaxHeaderBytes: headerLimit, Protocols: onlyHTTP2(), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, r.Header["Tracestate"])
	})}
	rpc := grpc.NewServer(grpc.MaxHeaderListSize(headerLimit), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		return stream.SendMsg(wrapperspb.String(fmt.Sprint(metadata.ValueFromIncomingContext(stream.Context(), "tracestate"))))
	}))
	for name, serve := range map[string]func(net.Listener) error{"h2": web.Serve, "grpc": rpc.Serve} {
		listener := listen(name)
		go func() { check(serve(listener)) }()
	}
}

// showLargest prints the longest header that a call may have, with a trace and without.
func showLargest(succeeds func(header ...string) bool) {
	for _, trace := range [][]string{nil, {"traceparent", traceParent, "tracestate", "vendor=1"}} {
		size := headerLimit - 500
		for size < 2*headerLimit && succeeds(append(trace, "padding", strings.Repeat("x", size))...) {
			size += 1 + random.IntN(20)
		}
		fmt.Println("refused", size)
	}
}

func fetch(ctx context.Context, client *http.Client, url string, header ...string) (body string, ok bool) {
	request := must(http.NewRequestWithContext(ctx, http.MethodGet, url, nil))
	request.Host = "peer"
	for ; len(header) > 0; header = header[2:] {
		request.Header.Set(header[0], header[1])
	}
	response, err := client.Do(request)
	if err != nil {
		return "", false
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return string(text), err == nil && response.StatusCode == http.StatusOK
}

func callHTTP(ctx context.Context, client *http.Client, url string) {
	fmt.Println(fetch(ctx, client, url+"/?X-Amz-SignedHeaders=host%3Btracestate", "traceparent", traceParent, "tracestate", "vendor=1"))
	showLargest(func(header ...string) bool {
		_, ok := fetch(ctx, client, url, header...)
		return ok
	})
}

func callHTTP2(ctx context.Context) {
	callHTTP(ctx, &http.Client{Transport: &http.Transport{Protocols: onlyHTTP2()}}, "http://"+addressOf("h2"))
}

type silence struct{}

func (silence) Printf(string, ...any) {}

func callFastHTTP(ctx context.Context) {
	listener := listen("fast")
	server := &fasthttp.Server{ReadBufferSize: headerLimit, Logger: silence{}, Handler: func(c *fasthttp.RequestCtx) { c.SetBody(c.Request.Header.RawHeaders()) }}
	go func() { check(server.Serve(listener)) }()
	url := "http://" + addressOf("fast")
	for _, header := range [][]string{nil, {"traceparent", traceParent}} {
		fmt.Println(fetch(ctx, http.DefaultClient, url, header...))
	}
	seen, _ := fetch(ctx, http.DefaultClient, url, "traceparent", traceParent, "tracestate", "vendor=1")
	fmt.Println(len(seen), strings.Contains(seen, "\nTracestate: vendor=1\r"))
	callHTTP(ctx, http.DefaultClient, url)
}

func callGRPC(ctx context.Context) {
	conn := must(grpc.NewClient(addressOf("grpc"), grpc.WithAuthority("peer"), grpc.WithTransportCredentials(insecure.NewCredentials())))
	var seen wrapperspb.StringValue
	call := func(header ...string) error {
		return conn.Invoke(metadata.AppendToOutgoingContext(ctx, header...), "/Peer/Echo", new(wrapperspb.StringValue), &seen)
	}
	err := call("traceparent", traceParent, "tracestate", "vendor=1", "authorization", "SignedHeaders=tracestate")
	fmt.Println(status.Code(err), seen.Value)
	showLargest(func(header ...string) bool { return call(header...) == nil })
}
