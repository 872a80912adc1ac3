// Command labelled serves HTTP/1.1, HTTP/2 and gRPC, and does with each request what its path says.
// It writes its address to the file that its argument names.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

type message = wrapperspb.StringValue

var reached atomic.Int64

//go:noinline
func leaf(ctx context.Context, name string) {
	if reached.Add(int64(len(name))); ctx.Err() != nil {
		log.Print(name)
	}
}

type job struct {
	ctx  context.Context
	name string
	done chan struct{}
}

func (j job) run() {
	leaf(j.ctx, j.name)
	close(j.done)
}

var jobs, lazyJobs, ledJobs = make(chan job), make(chan job), make(chan job)

// startWorker is for a pool that the first request starts.
var startWorker = sync.OnceFunc(func() {
	go func() {
		for j := range lazyJobs {
			j.run()
		}
	}()
})

type badText struct{}

func (badText) String() string { panic("in String") }

type badJSON struct{}

func (badJSON) MarshalJSON() ([]byte, error) { panic("boom encoded") }

func main() {
	go func() {
		for j := range jobs {
			j.run()
		}
	}()
	plain, rpc := listen(), listen()
	server := grpc.NewServer()
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "l", Methods: []grpc.MethodDesc{{MethodName: "Call", Handler: answer}}}, nil)
	go func() { log.Fatal(server.Serve(rpc)) }()

	mux := http.NewServeMux()
	mux.Handle("/l/Call", server)
	mux.HandleFunc("/here/{name}", func(_ http.ResponseWriter, r *http.Request) { leaf(r.Context(), r.PathValue("name")) })
	mux.HandleFunc("/{way}/{name}", handOver)
	mux.Handle("/deep/{way}/{name}", deepen(http.StripPrefix("/deep", mux)))
	mux.Handle("/grpc/{name}", relay(rpc.Addr()))
	mux.Handle("/nested/{name}", relay(plain.Addr()))
	mux.HandleFunc("/flood/{name}", flood)
	mux.HandleFunc("/panic/{name}", fail)
	mux.Handle("/guarded/{name}", guard(http.HandlerFunc(fail), false))
	mux.Handle("/limited/{name}", http.TimeoutHandler(http.HandlerFunc(fail), time.Hour, ""))
	mux.Handle("/rethrown/{name}", guard(http.HandlerFunc(fail), true))
	web := http.Server{Handler: mux, Protocols: new(http.Protocols), ErrorLog: log.New(io.Discard, "", 0)}
	web.Protocols.SetHTTP1(true)
	web.Protocols.SetUnencryptedHTTP2(true)
	log.Fatal(errors.Join(os.WriteFile(os.Args[1], []byte(plain.Addr().String()), 0o600), web.Serve(plain)))
}

func flood(http.ResponseWriter, *http.Request) {
	for range 30_000 {
		drip()
	}
}

//go:noinline
func drip() { reached.Add(1) }

func listen() net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	return l
}

// abandoning tells a caller to give up on its call.
var abandoning = make(chan struct{})

func answer(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	var in message
	err := decode(&in)
	if in.Value == "abandoned" {
		abandoning <- struct{}{}
		<-ctx.Done()
	}
	leaf(ctx, in.Value)
	return &in, err
}

func handOver(_ http.ResponseWriter, r *http.Request) {
	j := job{r.Context(), r.PathValue("name"), make(chan struct{})}
	if wrap := ownContexts[r.FormValue("context")]; wrap != nil {
		j.ctx = wrap(j.ctx)
	}
	switch r.PathValue("way") {
	case "child":
		go j.run()
	case "pool":
		jobs <- j
	case "lazy":
		startWorker()
		lazyJobs <- j
	case "follow":
		ledJobs <- j
	case "lead": // as in a group commit, it does another request's job
		j = <-ledJobs
		j.run()
	case "detached":
		j.ctx = context.Background()
		go j.run()
	}
	<-j.done
}

// deepen gives a request's context as many parents as a great deal of middleware would.
func deepen(next http.Handler) http.HandlerFunc {
	type key int
	return func(w http.ResponseWriter, r *http.Request) {
		ctx := r.Context()
		for i := range 300 {
			ctx = context.WithValue(ctx, key(i), i)
		}
		next.ServeHTTP(w, r.WithContext(ctx))
	}
}

// relay calls gRPC with the metadata that the query has.
func relay(to net.Addr) http.HandlerFunc {
	conn, err := grpc.NewClient(to.String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		log.Fatal(err)
	}
	return func(w http.ResponseWriter, r *http.Request) {
		ctx := metadata.NewOutgoingContext(r.Context(), metadata.MD(r.URL.Query()))
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if r.PathValue("name") == "abandoned" {
			go func() {
				<-abandoning
				cancel()
			}()
		}
		if err := conn.Invoke(ctx, "/l/Call", wrapperspb.String(r.PathValue("name")), new(message)); err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
		}
	}
}

func fail(w http.ResponseWriter, r *http.Request) {
	switch name := r.PathValue("name"); name {
	case "abort":
		panic(http.ErrAbortHandler)
	case "fmt":
		_, _ = fmt.Fprint(w, badText{})
	case "json":
		_, _ = fmt.Fprint(w, json.NewEncoder(w).Encode(math.NaN()))
	case "encoded": // the encoder recovers it, and raises it again
		_ = json.NewEncoder(w).Encode(badJSON{})
	case "library":
		parse()
	case "nil":
		_, _ = fmt.Fprint(w, r.TLS.Version)
	case "index":
		_, _ = fmt.Fprint(w, strings.Fields(name)[len(name)])
	default:
		panic("boom " + name)
	}
}

func guard(next http.Handler, rethrow bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			if value := recover(); value != nil && rethrow {
				panic(value)
			}
		}()
		next.ServeHTTP(w, r)
	}
}

// What follows stands for a dependency.
//
//line parser@v1.0.0/parser.go:1
func parse() {
	defer func() { _ = recover() }()
	giveUp()
}

func giveUp() { panic("syntax") }
