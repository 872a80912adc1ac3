package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"github.com/gofiber/fiber/v2"
	"github.com/valyala/fasthttp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// A trace is passed on as a tracer would: with the same state, and a new span for each call.
type trace struct{ parent, state string }

func withTrace(ctx context.Context, header func(string) string) context.Context {
	return context.WithValue(ctx, trace{}, trace{header("traceparent"), header("tracestate")})
}

func inject(ctx context.Context, set func(name, value string)) {
	t, _ := ctx.Value(trace{}).(trace)
	set("inner", "yes")
	if t.parent != "" {
		set("traceparent", fmt.Sprintf("%s%016x-01", t.parent[:36], rand.Uint64()|1))
	}
	if t.state != "" {
		set("tracestate", t.state)
	}
}

func serve(way string, on func(net.Listener) error) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	card[way] = l.Addr().String()
	go func() { check(on(l)) }()
}

func startCalls() {
	mux := http.NewServeMux()
	mux.HandleFunc("/door", door)
	mux.HandleFunc("/end", serveEnd)
	mux.HandleFunc("/await", serveAwait)
	mux.HandleFunc("/", serveHTTP)
	var both, second http.Protocols
	both.SetHTTP1(true)
	both.SetUnencryptedHTTP2(true)
	second.SetUnencryptedHTTP2(true)
	serve("http", (&http.Server{Handler: mux, Protocols: &both}).Serve)
	ways["http"] = viaHTTP(http.DefaultClient, "http")
	ways["h2"] = viaHTTP(&http.Client{Transport: &http.Transport{Protocols: &second}}, "http")
	ways["node"], ways["proxy"] = viaOther("node"), viaOther("proxy")

	ways["answer"] = func(context.Context, string, string) error { return nil }
	ways["aside"], ways["fail"], ways["ask"] = aside, fail, ask

	server := grpc.NewServer()
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "Relay", Methods: []grpc.MethodDesc{{MethodName: "Do", Handler: serveGRPC}}}, nil)
	server.RegisterService(&stockService, &stock{})
	serve("grpc", server.Serve)
	ways["grpc"], ways["stock"] = viaGRPC, viaStock

	serve("fast", (&fasthttp.Server{Handler: serveFast}).Serve)
	app := fiber.New(fiber.Config{DisableStartupMessage: true})
	app.Get("/", serveFiber)
	serve("fiber", app.Listener)
	ways["fast"], ways["fiber"], ways["to-fast"] = viaFast("fast"), viaFast("fiber"), viaHTTP(http.DefaultClient, "fast")
}

// arrived has what a test may want to know of a call's headers.
//
//go:noinline
func arrived(ctx context.Context, header func(string) string, job string) error {
	state, token := header("tracestate"), header("lull")
	err := forward(withTrace(ctx, header), job)
	if err == nil {
		awaitEnd(job)
	}
	_, _ = fmt.Fprint(io.Discard, state, token)
	return err
}

func serveHTTP(w http.ResponseWriter, r *http.Request) {
	if err := arrived(r.Context(), r.Header.Get, r.FormValue("job")); err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
	}
}

func urlOf(address, job string) string { return "http://" + address + "/?job=" + url.QueryEscape(job) }

func viaHTTP(client *http.Client, server string) way {
	return func(ctx context.Context, to, job string) error {
		return get(ctx, client, urlOf(addressOf(to, server), job))
	}
}

// viaOther asks a server without hooks to call the service.
func viaOther(other string) way {
	return func(ctx context.Context, to, job string) error {
		return get(ctx, http.DefaultClient, urlOf(addressOf(other, "http"), job)+"&to="+addressOf(to, "http"))
	}
}

// aside calls a server that calls nothing, and then makes the next hop itself.
func aside(ctx context.Context, to, job string) error {
	return errors.Join(get(ctx, http.DefaultClient, urlOf(addressOf(to, "http"), job)), forward(ctx, job))
}

func fail(_ context.Context, why, job string) error { return fmt.Errorf("%s for %s", why, job) }

// ask makes a call of each kind that fails, and one of each that does not, and then makes the next hop itself.
func ask(ctx context.Context, to, job string) error {
	id, _, _ := strings.Cut(job, "/")
	failures := 0
	for _, kind := range []string{"http", "h2", "grpc", "fast"} {
		for _, hop := range []string{"/fail:closed", "/answer:"} {
			if ways[kind](ctx, to, id+hop) != nil {
				failures++
			}
		}
	}
	_, _ = fmt.Fprint(io.Discard, failures)
	return forward(ctx, job)
}

func get(ctx context.Context, client *http.Client, address string) error {
	request := must(http.NewRequestWithContext(ctx, http.MethodGet, address, nil))
	inject(ctx, request.Header.Set)
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = errors.New(string(body))
	}
	return err
}

func serveGRPC(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	var job wrapperspb.StringValue
	if err := decode(&job); err != nil {
		return nil, err
	}
	header := func(name string) string { return append(metadata.ValueFromIncomingContext(ctx, name), "")[0] }
	return &job, arrived(ctx, header, job.Value)
}

var connections sync.Map // by address

func viaGRPC(ctx context.Context, to, job string) error {
	address := addressOf(to, "grpc")
	conn, found := connections.Load(address)
	if !found {
		conn, _ = connections.LoadOrStore(address, must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))))
	}
	inject(ctx, func(name, value string) { ctx = metadata.AppendToOutgoingContext(ctx, name, value) })
	return conn.(*grpc.ClientConn).Invoke(ctx, "/Relay/Do", wrapperspb.String(job), new(wrapperspb.StringValue))
}

func serveFast(ctx *fasthttp.RequestCtx) {
	header := func(name string) string { return string(ctx.Request.Header.Peek(name)) }
	if err := arrived(context.Background(), header, string(ctx.FormValue("job"))); err != nil {
		ctx.Error(err.Error(), http.StatusBadGateway)
	}
}

func serveFiber(c *fiber.Ctx) error {
	return arrived(c.UserContext(), func(name string) string { return c.Get(name) }, c.Query("job"))
}

func viaFast(server string) way {
	return func(ctx context.Context, to, job string) error {
		var request fasthttp.Request
		var response fasthttp.Response
		request.SetRequestURI(urlOf(addressOf(to, server), job))
		inject(ctx, request.Header.Set)
		err := fasthttp.Do(&request, &response)
		if err == nil && response.StatusCode() != http.StatusOK {
			err = errors.New(string(response.Body()))
		}
		return err
	}
}
