package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

func front() http.Handler {
	// These drop the context, so only the goroutine can prove the request.
	function := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { work(context.Background(), idOf(r), true) })
	mux := http.NewServeMux()
	mux.Handle("/direct", function)
	mux.Handle("/timeout", http.TimeoutHandler(forgetful{}, time.Hour, ""))
	mux.Handle("/apart", handedTo(func(f func()) { go f() }, function))
	mux.Handle("/pooled", handedTo(pool(), function))
	mux.HandleFunc("/framework", framed(inGroup))
	mux.HandleFunc("/extended", framed(func(c *frame) { inGroupOf(extended{c}, idOf(c.request)) }))
	mux.HandleFunc("/next", framed(func(c *frame) { apart(func() { nextOf(c) }) }))
	mux.HandleFunc("/detached", func(_ http.ResponseWriter, r *http.Request) {
		inGroupOf(&detached{origin: r.Context()}, idOf(r))
	})
	mux.HandleFunc("/dropped", func(_ http.ResponseWriter, r *http.Request) {
		id := idOf(r)
		apart(func() { work(context.Background(), id, false) })
	})
	mux.HandleFunc("/lazy", lazy)
	mux.HandleFunc("/stale", stale)
	mux.HandleFunc("/commit", commit)
	mux.HandleFunc("/socket", serveSocket)
	return mux
}

type forgetful struct{}

func (forgetful) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	work(context.Background(), idOf(r), true)
}

func apart(f func()) {
	done := make(chan struct{})
	go func() { f(); close(done) }()
	<-done
}

func pool() func(func()) {
	jobs := make(chan func())
	for range 4 {
		go func() {
			for job := range jobs {
				job()
			}
		}()
	}
	return func(job func()) { jobs <- job }
}

// handedTo is middleware that runs the handler on another goroutine.
func handedTo(run func(func()), h http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		done := make(chan struct{})
		run(func() { h.ServeHTTP(w, r); close(done) })
		<-done
	}
}

// valueless is a context that has none of a request's values.
type valueless struct{}

func (valueless) Deadline() (time.Time, bool) { return time.Time{}, false }
func (valueless) Done() <-chan struct{}       { return nil }
func (valueless) Err() error                  { return nil }
func (valueless) Value(any) any               { return nil }

// A frame is a framework's context, which holds its request.
type frame struct {
	valueless
	writer  http.ResponseWriter
	request *http.Request
}

type extended struct{ *frame }

type detached struct {
	valueless
	_      [4]int
	origin context.Context
}

func framed(handle func(*frame)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) { handle(&frame{writer: w, request: r}) }
}

func inGroup(c *frame) { inGroupOf(c, idOf(c.request)) }

func inGroupOf(parent context.Context, id int) {
	limited, cancel := context.WithTimeout(parent, time.Hour)
	defer cancel()
	group, ctx := errgroup.WithContext(limited)
	group.Go(func() error { work(ctx, id, true); return nil })
	must(0, group.Wait())
}

//go:noinline
func nextOf(c *frame) {
	id := idOf(c.request)
	leaf(id, true)
	ask(request(c, "/", id, true))
}

var (
	lazyJobs  = make(chan func())
	startLazy sync.Once
)

// lazy gives its work to a worker that the first request started, and that still has that request.
func lazy(_ http.ResponseWriter, r *http.Request) {
	startLazy.Do(func() {
		go func() {
			for job := range lazyJobs {
				job()
				keep(idOf(r), true)
			}
		}()
	})
	id, done := idOf(r), make(chan struct{})
	lazyJobs <- func() { work(context.Background(), id, false); close(done) }
	<-done
}

var (
	oldContext  = make(chan context.Context, 1)
	keepContext = sync.OnceValue(func() context.Context {
		defer time.Sleep(100 * time.Millisecond) // for its handler to return
		server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { oldContext <- context.WithoutCancel(r.Context()) })}
		l := must(new(net.ListenConfig).Listen(context.Background(), "tcp", "127.0.0.1:0"))
		go server.Serve(l) //nolint:errcheck // it lasts
		must(0, must(http.Get("http://"+l.Addr().String())).Body.Close())
		return <-oldContext
	})
)

// stale works with the context of a request that is long over, as a cached client does.
func stale(_ http.ResponseWriter, r *http.Request) { work(keepContext(), idOf(r), true) }

type job struct {
	ctx  context.Context
	id   int
	done chan struct{}
}

var batch struct {
	sync.Mutex
	jobs []job
}

// commit is a group commit: the first of a batch does the work of all.
func commit(_ http.ResponseWriter, r *http.Request) {
	own := job{r.Context(), idOf(r), make(chan struct{})}
	batch.Lock()
	batch.jobs = append(batch.jobs, own)
	leads := len(batch.jobs) == 1
	batch.Unlock()
	if leads {
		time.Sleep(20 * time.Millisecond)
		batch.Lock()
		jobs := batch.jobs
		batch.jobs = nil
		batch.Unlock()
		for _, j := range jobs {
			work(j.ctx, j.id, j.id == own.id)
			close(j.done)
		}
	}
	<-own.done
}

func serveSocket(w http.ResponseWriter, r *http.Request) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	must(0, err)
	must(fmt.Fprint(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: lines\r\n\r\n"))
	for id := 0; ; must(fmt.Fprintln(conn)) {
		if _, err := fmt.Fscanln(buffered, &id); err != nil {
			return
		}
		if id%2 == 0 {
			work(r.Context(), id, false)
		} else {
			apart(func() { work(r.Context(), id, false) })
		}
	}
}
