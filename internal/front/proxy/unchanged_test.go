package proxy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"lull.example/lull/internal/base/must"
)

type openWindow struct{}

func (openWindow) Enter(context.Context) error { return nil }
func (openWindow) Leave()                      {}

func startOpen(t *testing.T, to string) (address string) {
	listener := listen(t)
	go func() { _ = Serve(t.Context(), listener, must.Get(ParseTarget(to)), "ada", openWindow{}) }()
	return listener.Addr().String()
}

func echo(w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	_ = control.EnableFullDuplex()
	for lines := bufio.NewScanner(r.Body); lines.Scan(); _ = control.Flush() {
		fmt.Fprintln(w, "echo", lines.Text())
	}
}

func echoAfterUpgrade(w http.ResponseWriter, _ *http.Request) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		panic(err)
	}
	defer conn.Close()
	fmt.Fprint(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: echo\r\n\r\n")
	all, _ := io.ReadAll(buffered)
	fmt.Fprintf(conn, "echo %s.", all)
}

// Each exchange has the same outcome with the service itself and through the proxy.
func TestExchangesOfHTTP1AreUnchanged(t *testing.T) {
	const chunked, closeWrite = " HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n", "(the client ends its half)"
	mux := http.NewServeMux()
	mux.HandleFunc("/echo", echo)
	mux.HandleFunc("/upgrade", echoAfterUpgrade)
	mux.HandleFunc("/trailer", func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		fmt.Fprintf(w, "sum %q.", r.Trailer.Get("Sum"))
	})
	mux.HandleFunc("/bare", func(w http.ResponseWriter, _ *http.Request) {
		w.Header()["Date"], w.Header()["Content-Type"] = nil, nil
		fmt.Fprint(w, "<html>")
	})
	service := httptest.NewServer(mux)
	defer service.Close()
	addresses := map[string]string{"direct": service.Listener.Addr().String(), "proxied": startOpen(t, service.URL)}
	for _, c := range []struct {
		name   string
		turns  []string // what is sent, and then what must come, in turn
		absent string
	}{
		{name: "a reply begins during the upload", turns: []string{"POST /echo" + chunked + "\r\n2\r\na\n\r\n", "echo a", "2\r\nb\n\r\n", "echo b", "0\r\n\r\n", "\r\n0\r\n\r\n"}},
		{name: "a request has a trailer", turns: []string{"POST /trailer" + chunked + "Trailer: Sum\r\n\r\n1\r\na\r\n0\r\nSum: 5\r\n\r\n", `sum "5".`}},
		{name: "bytes follow an upgrade at once", turns: []string{"GET /upgrade HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: echo\r\n\r\nearly", "\r\n\r\n", " late", "", closeWrite, "echo early late."}},
		{name: "an upload is refused unsent", turns: []string{"POST /none HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n", "404 page"}, absent: "100 Continue"},
		{name: "a reply has no date or type", turns: []string{"GET /bare HTTP/1.1\r\nHost: a\r\n\r\n", "200 OK\r\nContent-Length: 6\r\n\r\n<html>"}},
		{name: "a finished upload keeps its connection", turns: []string{"POST /trailer HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\na", `sum "".`, "GET /bare HTTP/1.1\r\nHost: a\r\n\r\n", "<html>"}},
	} {
		for way, address := range addresses {
			t.Run(c.name+"/"+way, func(t *testing.T) {
				conn := must.Get(new(net.Dialer).DialContext(t.Context(), "tcp", address))
				defer conn.Close()
				_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
				got, buffer := "", make([]byte, 4096)
				for i := 0; i < len(c.turns); i += 2 {
					if half, ok := conn.(*net.TCPConn); ok && c.turns[i] == closeWrite {
						_ = half.CloseWrite()
					} else {
						fmt.Fprint(conn, c.turns[i])
					}
					for !strings.Contains(got, c.turns[i+1]) {
						n, err := conn.Read(buffer)
						if got += string(buffer[:n]); err != nil {
							t.Fatalf("%q has not come: %v, after %q", c.turns[i+1], err, got)
						}
					}
				}
				if c.absent != "" && strings.Contains(got, c.absent) {
					t.Errorf("the reply is %q", got)
				}
			})
		}
	}
}

func TestHTTP2StaysHTTP2(t *testing.T) {
	only := new(http.Protocols)
	only.SetUnencryptedHTTP2(true)
	service := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Proto) }))
	service.Config.Protocols = only
	service.Start()
	defer service.Close()
	client := &http.Client{Transport: &http.Transport{Protocols: only}}
	response, err := client.Do(must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+startOpen(t, service.URL), nil)))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if got := string(must.Get(io.ReadAll(response.Body))); got != "HTTP/2.0" {
		t.Errorf("the reply is %q", got)
	}
}

// The status of a call that fails at once is in headers that end the stream. A proxy that flushes them first loses it.
func TestEveryFailedGRPCCallKeepsItsStatus(t *testing.T) {
	server, listener := grpc.NewServer(), listen(t)
	healthpb.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection := must.Get(grpc.NewClient(startOpen(t, "http://"+listener.Addr().String()), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer connection.Close()
	var callers sync.WaitGroup
	var wrong atomic.Int64
	for range 8 {
		callers.Go(func() {
			for range 1000 {
				_, err := healthpb.NewHealthClient(connection).Check(t.Context(), &healthpb.HealthCheckRequest{Service: "none"})
				if status.Code(err) != codes.NotFound && wrong.Add(1) == 1 {
					t.Errorf("a call gives %v", err)
				}
			}
		})
	}
	if callers.Wait(); wrong.Load() > 0 {
		t.Errorf("%d of 8000 calls have another status", wrong.Load())
	}
}
