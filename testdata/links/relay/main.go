// Command relay is one service of a fleet whose requests choose their own routes.
//
// A job is a request's id and the hops that it has yet to make, such as "7/http:a,stream:b".
// Each hop is a way to send, and the name of the service to send to.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"
)

var dir, name = os.Args[1], os.Args[2]

// A way sends a job to a service.
type way func(ctx context.Context, to, job string) error

var ways = map[string]way{}

// ready is closed once ways is complete. A service that starts again finds messages waiting before that.
var ready = make(chan bool)

// card has this service's addresses, by way.
var card = map[string]string{}

func main() {
	brokers := strings.Fields(string(must(os.ReadFile(filepath.Join(dir, "brokers")))))
	startCalls()
	startNATS(brokers[0])
	startKafka(brokers[1])
	startTightTopic(brokers[1])
	startLocal()
	close(ready)
	go reportEnds()
	check(os.WriteFile(filepath.Join(dir, name+".json"), must(json.Marshal(card)), 0o600))
	select {}
}

func addressOf(service, way string) string {
	var other map[string]string
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(dir, service+".json"))), &other))
	return other[way]
}

// ends has a channel for each request that the door waits for, by id.
var ends sync.Map

// door takes a request from outside. It answers once the last hop has had the job, whatever queues lie between, unless it is told not to wait.
func door(w http.ResponseWriter, r *http.Request) {
	job := r.FormValue("job")
	id, _, _ := strings.Cut(job, "/")
	ended := make(chan bool)
	ends.Store(id, ended)
	defer noteEnd(id)
	if err := forward(withTrace(r.Context(), r.Header.Get), job); err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	if r.Header.Get("Answer") == "once sent" {
		return
	}
	select {
	case <-ended:
	case <-r.Context().Done():
	}
	fmt.Fprint(w, id)
}

func noteEnd(id string) {
	if ended, waits := ends.LoadAndDelete(id); waits {
		close(ended.(chan bool))
	}
}

func serveEnd(_ http.ResponseWriter, r *http.Request) { noteEnd(r.FormValue("id")) }

func serveAwait(_ http.ResponseWriter, r *http.Request) {
	if ended, waits := ends.Load(r.FormValue("id")); waits {
		<-ended.(chan bool)
	}
}

// awaitEnd keeps a service's callers waiting, as the door does, though its own next hop may have been a queue.
func awaitEnd(job string) {
	if id, hops, _ := strings.Cut(job, "/"); hops != "" && hops != "answer:" && hops != "behind:a" {
		_ = get(context.Background(), http.DefaultClient, fmt.Sprintf("http://%s/await?id=%s", addressOf("door", "http"), id)) // the test may be over
	}
}

var ended = make(chan int, 1000)

func reportEnds() {
	for id := range ended {
		_ = get(context.Background(), http.DefaultClient, fmt.Sprintf("http://%s/end?id=%d", addressOf("door", "http"), id)) // the test may be over
	}
}

// forward makes a job's next hop.
//
//go:noinline
func forward(ctx context.Context, job string) error {
	number, hops, _ := strings.Cut(job, "/")
	id := must(strconv.Atoi(number))
	if hops == "" {
		leaf(id)
		return nil
	}
	hop, rest, _ := strings.Cut(hops, ",")
	wayName, to, _ := strings.Cut(hop, ":")
	send := func() error { return ways[wayName](ctx, to, number+"/"+rest) }
	if id%2 == 0 { // so that a stack with no variables still says something of its request
		return even(send)
	}
	return odd(send)
}

//go:noinline
func even(send func() error) error { return send() }

//go:noinline
func odd(send func() error) error { return send() }

//go:noinline
func leaf(id int) {
	ended <- id
}

// work is forward for a job whose sender cannot be told of a failure.
func work(job []byte) {
	<-ready
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if err := forward(ctx, string(job)); err != nil {
		log.Print(err)
	}
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// seeNoToken ends the program if a token has reached it.
func seeNoToken(header any) {
	if text := strings.ToLower(fmt.Sprintf("%s", header)); strings.Contains(text, "lull") {
		log.Fatalf("the program can see a token: %s", text)
	}
}
