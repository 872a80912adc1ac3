package proxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"lull.example/lull/internal/base/must"
)

// A gate lets one request enter for each value that it is sent.
type gate struct {
	enter chan error
	left  chan struct{}
}

func (g gate) Enter(context.Context) error { return <-g.enter }
func (g gate) Leave()                      { g.left <- struct{}{} }

func listen(t *testing.T) net.Listener {
	return must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
}

func start(t *testing.T, to string) (address string, g gate) {
	listener, g := listen(t), gate{make(chan error, 9), make(chan struct{}, 9)}
	go func() { _ = Serve(t.Context(), listener, must.Get(ParseTarget(to)), "ada", g) }()
	return listener.Addr().String(), g
}

func TestARequestIsTaggedAndOtherwiseAsItWasSent(t *testing.T) {
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusTeapot)
		fmt.Fprint(w, r.Method, " ", r.RequestURI, " ", r.Header["Lull-Tag"], r.Header["X-Forwarded-For"], r.Header["Accept-Encoding"], string(must.Get(io.ReadAll(r.Body))))
	}))
	defer service.Close()
	address, g := start(t, service.URL+"/base")
	client := &http.Client{Transport: &http.Transport{DisableCompression: true}}
	put := func() string {
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPut, "http://"+address+"/a%2Fb?x=1;y=%zz", strings.NewReader("body")))
		request.Header = http.Header{"Lull-Tag": {"bob"}, "X-Forwarded-For": {"192.0.2.1"}}
		response, err := client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return fmt.Sprint(response.StatusCode, " ", string(must.Get(io.ReadAll(response.Body))))
	}
	g.enter <- nil
	if got, want := put(), "418 PUT /base/a%2Fb?x=1;y=%zz [ada] [192.0.2.1] []body"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	<-g.left
	g.enter <- errors.New("revoked")
	if got := put(); got != "503 lull proxy: revoked\n" {
		t.Errorf("with no window, the reply is %q", got)
	}
}

func TestGRPCCallsAndStreamsPassThrough(t *testing.T) {
	tags := make(chan []string, 9)
	server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		tags <- metadata.ValueFromIncomingContext(ctx, "lull-tag")
		return next(ctx, request)
	}))
	checks, listener := health.NewServer(), listen(t)
	healthpb.RegisterHealthServer(server, checks)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	address, g := start(t, "http://"+listener.Addr().String())
	connection := must.Get(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer connection.Close()
	client := healthpb.NewHealthClient(connection)
	for range 3 {
		g.enter <- nil
	}
	if reply, err := client.Check(t.Context(), &healthpb.HealthCheckRequest{}); reply.GetStatus() != healthpb.HealthCheckResponse_SERVING || fmt.Sprint(<-tags) != "[ada]" {
		t.Errorf("the call gives %v, %v", reply, err)
	}
	if _, err := client.Check(t.Context(), &healthpb.HealthCheckRequest{Service: "none"}); status.Code(err) != codes.NotFound {
		t.Errorf("a call that fails gives %v", err)
	}
	stream := must.Get(client.Watch(t.Context(), &healthpb.HealthCheckRequest{}))
	must.Get(stream.Recv())
	checks.Shutdown()
	if reply := must.Get(stream.Recv()); reply.GetStatus() != healthpb.HealthCheckResponse_NOT_SERVING {
		t.Errorf("the stream gives %v", reply)
	}
}

func TestATargetMustBeAURL(t *testing.T) {
	for _, text := range []string{"", "pricing:8080", "ftp://a", "http://", "http://a b"} {
		if _, err := ParseTarget(text); err == nil {
			t.Errorf("%q is accepted", text)
		}
	}
}
