// Command relay is a fleet whose requests change goroutine on their way from front to middle to back.
// Tests find lines by their comments. Each member writes its address to a file in a shared folder.
//
//	relay DIR ROLE
package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/context/ctxhttp"
	"golang.org/x/sync/errgroup"
)

var (
	dir  = os.Args[1]
	sink atomic.Int64
	jobs = make(chan job)
)

func url(role, path string, id int) string {
	for {
		if files, _ := filepath.Glob(filepath.Join(dir, role+"@*")); len(files) > 0 {
			return fmt.Sprint("http://", filepath.Base(files[id%len(files)])[len(role)+1:], path, "?id=", id)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func call(ctx context.Context, role, path string, id int) string {
	resp, err := ctxhttp.Get(ctx, nil, url(role, path, id))
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return string(body)
}

func idOf(r *http.Request) int {
	id, _ := strconv.Atoi(r.FormValue("id"))
	return id
}

type job struct {
	ctx    context.Context
	id     int
	answer chan string
}

//go:noinline
func work(ctx context.Context, id int) string {
	sink.Add(int64(id)) // at work
	return call(ctx, "middle", "/middle", id)
}

func front(w http.ResponseWriter, r *http.Request) {
	ctx, id, answer := r.Context(), idOf(r), make(chan string, 1)
	switch r.FormValue("how") { // at front
	case "direct":
		answer <- work(ctx, id)
	case "nested":
		go func() { go func() { answer <- work(ctx, id) }() }()
	case "pool":
		jobs <- job{ctx, id, answer}
	case "no-context":
		go func() { answer <- work(context.Background(), id) }()
	case "afterwards":
		go work(context.WithoutCancel(ctx), id)
		answer <- "soon"
	case "in-flight":
		go func() { answer <- call(ctx, "middle", "/slow", id) }()
		time.Sleep(20 * time.Millisecond)
		sink.Add(1) // at in-flight
	case "in-transit":
		go func() { answer <- call(ctx, "late", "/back", id) }()
		time.Sleep(20 * time.Millisecond)
		sink.Add(2) // at in-transit
	case "fan-out":
		var group errgroup.Group
		for range 4 {
			group.Go(func() error { work(ctx, id); return nil })
		}
		answer <- fmt.Sprint(group.Wait())
	case "stream":
		send(id)
		answer <- "sent"
	case "file":
		answer <- fmt.Sprint(strings.Contains(call(ctx, "back", "/files/", id), "back@"))
	case "missing":
		answer <- strings.TrimSpace(call(ctx, "back", "/missing", id))
	default:
		answer <- "nothing"
	}
	text := <-answer
	fmt.Fprint(w, text) // at answer
}

func middle(w http.ResponseWriter, r *http.Request) { // at middle
	id := idOf(r)
	if r.URL.Path == "/slow" {
		time.Sleep(60 * time.Millisecond)
	}
	fmt.Fprint(w, call(r.Context(), "back", "/back", id)) // at middle-call
}

func back(w http.ResponseWriter, r *http.Request) { // at back
	id := idOf(r)
	fmt.Fprint(w, "back", id) // at back-reply
}

//go:noinline
func onMessage(ctx context.Context, id int) {
	if sink.Add(int64(id)); id%2 == 0 { // at message
		call(ctx, "back", "/back", id)
	}
}

func library(w http.ResponseWriter, r *http.Request) {
	ctx, target := r.Context(), url("back", "/back", idOf(r))
	resp, err := ctxhttp.Get(ctx, nil, target) // at library
	if err == nil {
		defer resp.Body.Close()
		_, _ = io.Copy(w, resp.Body)
	}
}

//go:noinline
func add(wg *sync.WaitGroup, n int) { // at add
	defer wg.Done()    // at add-1
	sink.Add(int64(n)) // at add-2
} // at add-end

type counter struct{ by int64 }

func (c counter) count(n int) {
	sink.Add(c.by * int64(n))
}

var (
	counting interface{ count(int) } = counter{2}
	countBy                          = counter{3}.count
)

func tiny(n int) { sink.Add(int64(n)) }

func starts(_ http.ResponseWriter, r *http.Request) {
	id := idOf(r)
	go counting.count(id) // at go-interface
	go countBy(id)        // at go-value
	go tiny(id)           // at go-tiny
}

func joins(w http.ResponseWriter, r *http.Request) {
	id := idOf(r)
	var wg sync.WaitGroup
	for n := range 3 {
		wg.Add(1)
		go add(&wg, id+n) // at go
	}
	wg.Wait() // at wait
	done := make(chan int)
	go func() { // at closure
		sink.Add(int64(id)) // at closure-1
		done <- id          // at send
	}() // at closure-end
	got := <-done            // at receive
	var group errgroup.Group // at received
	group.Go(func() error {
		sink.Add(int64(id)) // at member
		return nil
	})
	err := group.Wait()     // at group
	fmt.Fprint(w, got, err) // at grouped
}

func waits(w http.ResponseWriter, r *http.Request) {
	time.Sleep(300 * time.Millisecond)   // at sleep
	<-time.After(300 * time.Millisecond) // at timer
	select {                             // at never
	case <-r.Context().Done():
	case <-time.After(time.Hour):
	}
	fmt.Fprint(w, "late")
}

// A lateListener leaves each call in its socket for a while.
type lateListener struct{ net.Listener }

func (l lateListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	time.Sleep(100 * time.Millisecond)
	return conn, err
}

func client() {
	for id := 5000; ; id++ {
		sink.Add(int64(id)) // at turn
		path := "/front"
		if id%2 == 0 {
			path = "/middle"
		}
		call(context.Background(), "middle", path, id)
		time.Sleep(5 * time.Millisecond)
	}
}

func main() {
	if os.Args[2] == "client" {
		client()
	}
	for range 2 {
		go func() {
			for j := range jobs {
				j.answer <- work(j.ctx, j.id)
			}
		}()
	}
	for path, handler := range map[string]http.HandlerFunc{
		"/front": front, "/middle": middle, "/slow": middle, "/back": back, "/library": library, "/joins": joins, "/starts": starts, "/waits": waits,
	} {
		http.Handle(path, handler)
	}
	http.Handle("/files/", http.StripPrefix("/files", http.FileServer(http.Dir(dir))))
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, os.Args[2]+"@"+l.Addr().String()), nil, 0o600)
	}
	if err == nil {
		go serveStream()
		if os.Args[2] == "late" {
			l = lateListener{l}
		}
		err = http.Serve(l, nil)
	}
	panic(err)
}
