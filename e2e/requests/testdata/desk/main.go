// Desk serves requests that wait in many ways. Its arguments are its own address and the next desk's.
// A comment that begins with "at" names its line for the tests.
package main

import (
	"context"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

var (
	leaked, left, right, held sync.Mutex
	shared                    sync.RWMutex
	bothLocked                sync.WaitGroup
	never                     = make(chan int)
	isReleased                atomic.Bool
	spinners                  atomic.Int32
	client                    = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100}}
)

func forward(ctx context.Context, r *http.Request) {
	next, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+os.Args[2]+"/"+r.PathValue("rest"), nil)
	response, err := client.Do(next) // at forward
	if err == nil {
		_, _ = io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
}

func stuck(_ http.ResponseWriter, r *http.Request) {
	ticket := r.PathValue("rest")
	leaked.Lock() // at stuck
	log.Print(ticket)
}

func cross(first, second *sync.Mutex) {
	first.Lock()
	defer first.Unlock()
	bothLocked.Done()
	bothLocked.Wait()
	second.Lock() // at cross
	defer second.Unlock()
}

// A job is a call that one goroutine makes for each request in turn.
type job struct {
	*http.Request
	done chan bool
}

var jobs = make(chan job)

func work() {
	for j := range jobs {
		call, _ := http.NewRequestWithContext(j.Context(), http.MethodGet, "http://"+j.PathValue("rest"), nil)
		if response, err := client.Do(call); err == nil {
			response.Body.Close()
		}
		j.done <- true
	}
}

var routes = map[string]http.HandlerFunc{
	"via":   func(_ http.ResponseWriter, r *http.Request) { forward(r.Context(), r) },
	"stuck": stuck,
	"timed": http.TimeoutHandler(http.HandlerFunc(stuck), time.Hour, "").ServeHTTP,
	"hasty": func(_ http.ResponseWriter, r *http.Request) {
		go forward(context.WithoutCancel(r.Context()), r)
	},
	"red": func(http.ResponseWriter, *http.Request) {
		time.Sleep(200 * time.Microsecond) // at red
	},
	"blue": func(http.ResponseWriter, *http.Request) {
		time.Sleep(5 * time.Millisecond) // at blue
	},
	"slow": func(_ http.ResponseWriter, r *http.Request) {
		path := r.URL.Path
		time.Sleep(10 * time.Millisecond << rand.N(7)) // at slow
		runtime.KeepAlive(path)
	},
	"spin": func(http.ResponseWriter, *http.Request) {
		// The compiler gives a function's first instruction the function's line, so the loop must not begin there.
		spinners.Add(1)
		for !isReleased.Load() { // at spin
		}
	},
	"release": func(http.ResponseWriter, *http.Request) { isReleased.Store(true) },
	"group": func(http.ResponseWriter, *http.Request) {
		var children sync.WaitGroup
		children.Go(func() {
			<-never // at child
		})
		children.Wait()
	},
	"aside": func(http.ResponseWriter, *http.Request) {
		go time.Sleep(time.Hour)
		<-never // at aside
	},
	"left":  func(http.ResponseWriter, *http.Request) { cross(&left, &right) },
	"right": func(http.ResponseWriter, *http.Request) { cross(&right, &left) },
	"hold": func(_ http.ResponseWriter, r *http.Request) {
		for range 1 { // so the deferred call has a record
			held.Lock() // at hold
			defer held.Unlock()
		}
		forward(r.Context(), r)
	},
	"read": func(_ http.ResponseWriter, r *http.Request) {
		shared.RLock()
		defer shared.RUnlock()
		forward(r.Context(), r)
	},
	"write": func(http.ResponseWriter, *http.Request) {
		shared.Lock() // at write
	},
	"queue": func(_ http.ResponseWriter, r *http.Request) {
		for j := (job{r, make(chan bool)}); r.Context().Err() == nil; <-j.done {
			jobs <- j
		}
	},
	"exit": func(http.ResponseWriter, *http.Request) { os.Exit(3) },
}

func main() {
	leaked.Lock()
	bothLocked.Add(2)
	go work()
	for name, handler := range routes {
		http.Handle("/"+name+"/{rest...}", handler)
	}
	log.Fatal(http.ListenAndServe(os.Args[1], nil))
}
