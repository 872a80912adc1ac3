// Shop is an ordinary service with every kind of probe. Its environment says what it does:
//
//	NEXT=URL     it calls URL for each request
//	LOAD=URL     it calls URL all the time, and logs each call that fails
//	STUBBORN=1   it ignores SIGTERM
//	HEAVY=1      it keeps writing to 72 MiB, which is over half of its limit
//
// "shop check" is an exec probe, and "shop get PATH" asks the service for a path.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
)

// Each call has a connection of its own, so that a Service spreads them over its pods.
var client = &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func main() {
	if len(os.Args) > 1 {
		ask(os.Args[len(os.Args)-1])
		return
	}
	if os.Getenv("HEAVY") != "" {
		stock = make([]byte, 72<<20)
		restock()
		go func() {
			for range time.Tick(10 * time.Millisecond) {
				restock()
			}
		}()
	}
	var sick atomic.Bool
	var answered atomic.Int64
	mux := http.NewServeMux()
	mux.HandleFunc("/order", order)
	mux.HandleFunc("/sicken", func(http.ResponseWriter, *http.Request) { sick.Store(true) })
	mux.HandleFunc("/answered", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, answered.Load()) })
	mux.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) {
		if sick.Load() {
			w.WriteHeader(http.StatusInternalServerError)
		}
	})

	secure := httptest.NewUnstartedServer(mux)
	secure.Listener = listen(":8443")
	secure.StartTLS()
	healthServer := grpc.NewServer()
	grpc_health_v1.RegisterHealthServer(healthServer, health.NewServer())
	go func() { log.Fatal(healthServer.Serve(listen(":8081"))) }()
	server := &http.Server{Handler: mux}
	go func() { log.Print(server.Serve(listen(":8080"))) }()
	if target := os.Getenv("LOAD"); target != "" {
		go load(target, &answered)
	}

	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	<-signals
	for os.Getenv("STUBBORN") != "" {
		<-signals
	}
	_ = server.Shutdown(context.Background())
}

var stock []byte

//go:noinline
func restock() {
	for i := 0; i < len(stock); i += 4096 {
		stock[i] = 7
	}
}

func listen(address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		log.Fatal(err)
	}
	return listener
}

func ask(path string) {
	if path == "check" {
		path = "/healthz"
	}
	body, err := get(context.Background(), client, "http://127.0.0.1:8080"+path)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Print(body)
}

func order(w http.ResponseWriter, r *http.Request) {
	next := os.Getenv("NEXT")
	if next == "" {
		fmt.Fprint(w, price(r.URL.Path))
		return
	}
	body, err := get(r.Context(), client, next)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	fmt.Fprint(w, body)
}

//go:noinline
func price(item string) int { return 7 * len(item) }

func get(ctx context.Context, client *http.Client, url string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", err
	}
	response, err := client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s: %s", response.Status, body)
	}
	return string(body), err
}

// load counts failures from its first success on, since the other services start with it. It also keeps one connection open.
func load(url string, answered *atomic.Int64) {
	for range time.Tick(50 * time.Millisecond) {
		_, err := get(context.Background(), client, url)
		if err != nil && answered.Load() > 0 {
			log.Print("FAILED: ", err)
		}
		if err == nil && answered.Add(1)%20 == 1 {
			_, _ = get(context.Background(), http.DefaultClient, url)
		}
	}
}
