package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

type job struct {
	ctx  context.Context
	done chan struct{}
}

var jobs = make(chan job)

var address func() string

func listen() string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	go http.Serve(listener, http.HandlerFunc(serve)) //nolint:errcheck // it serves until the test ends
	go func() {
		for j := range jobs {
			work(j.ctx)
			close(j.done)
		}
	}()
	return listener.Addr().String()
}

//go:noinline
func call(ctx context.Context, path string, secret int) {
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/%s", address(), path), nil)
	reply, err := http.DefaultClient.Do(req) // @call
	if err != nil {
		panic(err)
	}
	_, _ = io.Copy(io.Discard, reply.Body)
	reply.Body.Close()
	use(secret)
}

func request(depth int) { call(context.Background(), strconv.Itoa(depth), 1000+depth) }
func fanout(int)        { call(context.Background(), "fanout", 1) }
func pool(int)          { call(context.Background(), "pool", 2) }

func poller(int) { call(context.Background(), "poller", 3) }
func loops(int)  { call(context.Background(), "loops", 4) }

var polled atomic.Pointer[chan struct{}]

//go:noinline
func poll() {
	for {
		if done := polled.Swap(nil); done != nil {
			work(context.Background())
			close(*done)
		}
		time.Sleep(time.Millisecond)
	}
}

func serve(_ http.ResponseWriter, r *http.Request) {
	switch depth, _ := strconv.Atoi(r.URL.Path[1:]); {
	case r.URL.Path == "/fanout":
		var group errgroup.Group
		group.Go(func() error {
			time.Sleep(10 * time.Millisecond) // the handler reaches its Wait
			work(r.Context())
			return nil
		})
		_ = group.Wait() // @wait
	case r.URL.Path == "/pool":
		j := job{r.Context(), make(chan struct{})}
		jobs <- j
		<-j.done // @submit
	case r.URL.Path == "/poller": // it starts a worker, and waits while that does the next request's job
		go poll()
		call(r.Context(), "polled", 3)
	case r.URL.Path == "/polled":
		done := make(chan struct{})
		polled.Store(&done)
		<-done
	case r.URL.Path == "/loops":
		var group errgroup.Group
		group.Go(func() error {
			for waited := false; ; waited = true {
				if time.Sleep(10 * time.Millisecond); waited {
					work(context.Background())
					return nil
				}
			}
		})
		_ = group.Wait()
	case depth > 0:
		call(r.Context(), strconv.Itoa(depth-1), 1000+depth-1)
	default:
		work(r.Context())
	}
}

//go:noinline
func work(ctx context.Context) {
	home := newAddress(42)
	use(0)
	use(1) // @work
	sink(ctx, home)
}

// idle leaves n goroutines in one place, and one each in two others.
func idle(n int) {
	never := make(chan int)
	for range n {
		go receive(never)
	}
	go time.Sleep(time.Hour)
	go blockInKernel()
}

//go:noinline
func receive(c chan int) {
	<-c // @receive
}

//go:noinline
func blockInKernel() {
	var pipe [2]int
	_ = syscall.Pipe(pipe[:])
	_, _ = syscall.Read(pipe[0], make([]byte, 1)) // @kernel
}

// spin leaves n goroutines that read the clock and never wait.
func spin(n int) {
	for range n {
		go spinner(77)
	}
}

//go:noinline
func spinner(secret int) {
	for {
		tick() // @spinner
		use(secret)
	}
}

//go:noinline
func tick() {
	use(time.Now()) // @tick
}

//go:noinline
func deep(n int) int {
	if n == 0 {
		return pass(0) // @deep
	}
	return deep(n-1) + 1
}

//go:noinline
func crash(n int) {
	var list []int
	use(pass(list)[n]) // @crash
	use(n)
}

//go:noinline
func fault(n int) {
	use(peek(nil)) // @fault
	use(n)
}

// peek has no frame of its own.
//
//go:noinline
func peek(p *int) int { return *p }

//go:noinline
func unlockTwice() {
	lock.Unlock() // @unlock
}
