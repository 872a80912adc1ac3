// Package mesh is how Fernhill's services find and call each other: etcd for
// discovery, and JSON messages over gRPC or HTTP. The gRPC services are
// described by hand, so that building needs no protoc.
package mesh

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/status"

	"lull.example/fernhill/internal/catalog"
	"lull.example/fernhill/internal/member"
)

const (
	grpcService   = "fernhill"
	timeoutHeader = "Fernhill-Timeout"
)

type jsonCodec struct{}

func (jsonCodec) Name() string                       { return "json" }
func (jsonCodec) Marshal(v any) ([]byte, error)      { return json.Marshal(v) }
func (jsonCodec) Unmarshal(data []byte, v any) error { return json.Unmarshal(data, v) }

func init() { encoding.RegisterCodec(jsonCodec{}) }

type handler func(ctx context.Context, decode func(any) error) (any, error)

// A Server serves one member's methods, in its group's protocol.
type Server struct {
	member  *member.Member
	methods map[string]handler
}

// NewServer returns a server with no methods.
func NewServer(m *member.Member) *Server {
	return &Server{member: m, methods: map[string]handler{}}
}

// Handle adds a method. Call it before Serve.
func Handle[Request, Reply any](s *Server, method string, serve func(context.Context, Request) (Reply, error)) {
	s.methods[method] = func(ctx context.Context, decode func(any) error) (any, error) {
		s.member.Served()
		var request Request
		if err := decode(&request); err != nil {
			return nil, err
		}
		return serve(ctx, request)
	}
}

// Serve registers the member and serves until ctx ends and callers have had
// time to turn elsewhere.
func (s *Server) Serve(ctx context.Context, etcd *clientv3.Client) error {
	listener, err := s.member.Listen()
	if err != nil {
		return err
	}
	serve := s.serveGRPC
	if catalog.ProtocolOf(s.member.Group) == catalog.HTTP {
		serve = s.serveHTTP
	}
	done := make(chan error, 2)
	go func() { done <- serve(listener) }()
	go func() {
		register(ctx, etcd, s.member)
		time.Sleep(member.Drain)
		done <- nil
	}()
	return <-done
}

func (s *Server) serveGRPC(listener net.Listener) error {
	service := grpc.ServiceDesc{ServiceName: grpcService}
	for name, handle := range s.methods {
		service.Methods = append(service.Methods, grpc.MethodDesc{
			MethodName: name,
			Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
				return handle(ctx, decode)
			},
		})
	}
	server := grpc.NewServer()
	server.RegisterService(&service, nil)
	return server.Serve(listener)
}

func (s *Server) serveHTTP(listener net.Listener) error {
	mux := http.NewServeMux()
	for name, handle := range s.methods {
		mux.Handle("POST /"+name, handle)
	}
	return (&http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}).Serve(listener)
}

func (handle handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx := r.Context()
	if timeout, err := time.ParseDuration(r.Header.Get(timeoutHeader)); err == nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	reply, err := handle(ctx, json.NewDecoder(r.Body).Decode)
	switch {
	case IsDeadline(err):
		http.Error(w, err.Error(), http.StatusGatewayTimeout)
	case err != nil:
		http.Error(w, err.Error(), http.StatusInternalServerError)
	default:
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(reply) // fails only if the caller has gone
	}
}

// IsDeadline reports whether a call, or one below it, ran out of time.
func IsDeadline(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || status.Code(err) == codes.DeadlineExceeded
}
