// Habits does ordinary things that hooks could disturb, and prints what comes of each.
package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"runtime"
	"strings"
	"time"
	"weak"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/types/known/emptypb"
)

// stored is a token from some earlier call.
const stored = "AQAAAAAAAAAAAAAHAAAIAAAJAAAAAAAAAAAAAAAA"

func main() {
	serialise()
	readRaw()
	for _, h2 := range []bool{false, true} {
		outliveHTTP(h2)
		forwardHTTP(h2)
	}
	outliveAndForwardGRPC()
	leaveBodiesOpen()
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func get(url string) *http.Request { return must(http.NewRequest(http.MethodGet, url, nil)) }

func text(client *http.Client, req *http.Request) string {
	resp, err := client.Do(req)
	must(0, err)
	defer resp.Body.Close()
	return string(must(io.ReadAll(resp.Body)))
}

func serve(h2 bool, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = h2
	server.StartTLS()
	return server
}

func serialise() {
	fmt.Printf("dumped: %q\n", must(httputil.DumpRequestOut(get("http://shop.test/"), true)))
	near, far := net.Pipe()
	go func() {
		var seen strings.Builder
		must(http.ReadRequest(bufio.NewReader(io.TeeReader(far, &seen))))
		fmt.Fprintf(far, "HTTP/1.0 200 OK\r\n\r\n%s", &seen)
		far.Close()
	}()
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return near, nil }}
	fmt.Printf("piped: %q\n", text(&http.Client{Transport: transport}, get("http://shop.test/")))
}

func readRaw() {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		conn := must(l.Accept())
		defer conn.Close()
		fmt.Fprint(conn, "HTTP/1.0 200 OK\r\n\r\n", must(http.ReadRequest(bufio.NewReader(conn))).Header)
	}()
	fmt.Println("read by hand:", text(http.DefaultClient, get("http://"+l.Addr().String())))
}

type (
	sessionKey struct{}
	session    [1 << 10]byte
)

func withSession(ctx context.Context, sessions chan weak.Pointer[session]) context.Context {
	s := new(session)
	sessions <- weak.Make(s)
	return context.WithValue(ctx, sessionKey{}, s)
}

func isFreed(s weak.Pointer[session]) bool {
	for deadline := time.Now().Add(10 * time.Second); s.Value() != nil && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		runtime.GC()
	}
	return s.Value() == nil
}

func linger() { select {} }

func outliveHTTP(h2 bool) {
	sessions := make(chan weak.Pointer[session], 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { go linger() }))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { return withSession(ctx, sessions) }
	server.EnableHTTP2 = h2
	server.StartTLS()
	text(server.Client(), get(server.URL))
	server.Close()
	fmt.Println("context freed:", isFreed(<-sessions))
}

func forwardHTTP(h2 bool) {
	server := serve(h2, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Header["Lull"]) })
	defer server.Close()
	send := func(token, authorization string) string {
		req := get(server.URL)
		req.Header = http.Header{"Lull": {token}, "Authorization": {authorization}}
		return text(server.Client(), req) + fmt.Sprint(" of ", len(req.Header), " headers")
	}
	fmt.Println("a header of its own:", send("before the storm", ""))
	fmt.Println("a signed token:", send(stored, "HMAC SignedHeaders=host;lull, Signature=1"))
	fmt.Println("a stored token:", send(stored, ""))
}

func outliveAndForwardGRPC() {
	sessions, seen := make(chan weak.Pointer[session], 1), make(chan []string, 1)
	server := grpc.NewServer(grpc.InTapHandle(tapper(func(ctx context.Context) context.Context { return withSession(ctx, sessions) })),
		grpc.UnknownServiceHandler(func(_ any, s grpc.ServerStream) error {
			go linger()
			seen <- metadata.ValueFromIncomingContext(s.Context(), "lull")
			return s.SendMsg(new(emptypb.Empty))
		}))
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(l) //nolint:errcheck // it ends with Stop
	conn := must(grpc.NewClient("passthrough:///"+l.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	must(0, conn.Invoke(metadata.AppendToOutgoingContext(context.Background(), "lull", stored), "/a/b", new(emptypb.Empty), new(emptypb.Empty)))
	server.Stop()
	fmt.Println("a stored token:", <-seen)
	fmt.Println("context freed:", isFreed(<-sessions))
}

func tapper(change func(context.Context) context.Context) tap.ServerInHandle {
	return func(ctx context.Context, _ *tap.Info) (context.Context, error) { return change(ctx), nil }
}

// leaveBodiesOpen gives up on responses by their contexts alone, which net/http allows.
func leaveBodiesOpen() {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "unread") }))
	defer server.Close()
	const calls = 1000
	objectsAfterCalls := func() int {
		for range calls {
			ctx, cancel := context.WithCancel(context.Background())
			must(server.Client().Do(get(server.URL).WithContext(ctx))) //nolint:bodyclose // on purpose
			cancel()
		}
		time.Sleep(100 * time.Millisecond)
		runtime.GC()
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int(stats.HeapObjects)
	}
	before := objectsAfterCalls()
	fmt.Println("an object is left for each call:", objectsAfterCalls()-before > calls*9/10)
}
