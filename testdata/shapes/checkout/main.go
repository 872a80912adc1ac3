// Checkout is a request that fails. Its members are a proxy with no code of its own, a door that
// speaks HTTP, a till that it calls by gRPC, and a bank that refuses the till.
//
//	checkout ADDRESS-FILE proxy|door|till|bank [NEXT]
package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"runtime"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

var served int //nolint:unused // the test reads it

// A member has far more in reach than a capture can hold.
type member struct {
	health.UnimplementedHealthServer
	next health.HealthClient

	mu       sync.Mutex
	sessions map[int][]string
}

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	m := &member{sessions: map[int][]string{}}
	for i := range 3000 {
		m.sessions[i] = strings.Fields(fmt.Sprint("session number ", i))
	}
	if len(os.Args) > 3 {
		conn, err := grpc.NewClient(os.Args[3], grpc.WithTransportCredentials(insecure.NewCredentials()))
		must(err)
		m.next = health.NewHealthClient(conn)
	}
	must(os.WriteFile(os.Args[1], []byte(listener.Addr().String()), 0o600))
	if os.Args[2] == "proxy" {
		must(http.Serve(listener, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: os.Args[3]})))
	}
	if os.Args[2] == "door" {
		must(http.Serve(listener, m))
	}
	server := grpc.NewServer()
	health.RegisterHealthServer(server, m)
	must(server.Serve(listener))
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func (m *member) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx := metadata.AppendToOutgoingContext(r.Context(), "customer", r.Header.Get("Customer"))
	_, err := m.next.Check(ctx, &health.HealthCheckRequest{Service: "card " + r.URL.Query().Get("card")})
	fmt.Fprint(w, status.Code(err))
}

func (m *member) Check(ctx context.Context, request *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	m.mu.Lock()
	served++
	m.mu.Unlock()
	if m.next == nil {
		return nil, status.Errorf(codes.PermissionDenied, "%s has expired", request.GetService())
	}
	runtime.GC() // so the request's objects are no younger than the server's
	reply, err := m.next.Check(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("charge: %w", err) // the capture is here
	}
	return reply, nil
}
