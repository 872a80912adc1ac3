// Command walker is a small fleet to step through. Tests find lines by their
// comments. Each member writes its address to a file in a shared folder.
//
//	walker DIR ROLE
package main

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"
)

var (
	dir  = os.Args[1]
	sink atomic.Int64
)

// address returns a member of a role, chosen by a request's number.
func address(role string, id int) string {
	for {
		if files, _ := filepath.Glob(filepath.Join(dir, role+"@*")); len(files) > 0 {
			return "http://" + filepath.Base(files[id%len(files)])[len(role)+1:]
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func idOf(r *http.Request) int {
	id, _ := strconv.Atoi(r.FormValue("id"))
	return id
}

func front(w http.ResponseWriter, r *http.Request) {
	id := idOf(r)
	target := fmt.Sprint(address(r.FormValue("via"), id), cmp.Or(r.FormValue("to"), "/back"), "?id=", id)
	resp, err := http.Get(target) // at call
	if err != nil {               // at called
		return
	}
	defer resp.Body.Close()
	_, _ = io.Copy(w, resp.Body)
}

type backend struct{ name string }

func (b *backend) serve(w http.ResponseWriter, r *http.Request) { // at handler
	id := idOf(r)             // at handler-1
	fmt.Fprint(w, b.name, id) // at handler-2
} // at handler-end

// tiny is small enough to be inlined into the wrapper of its method value, unless its variables are kept.
func (b *backend) tiny(w http.ResponseWriter, _ *http.Request) { // at tiny-entry
	w.WriteHeader(http.StatusNoContent) // at tiny
}

func wrap(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r) // at middleware
	} // at middleware-end
}

type doubler interface{ double(int) int }

type twice struct{ factor int }

//go:noinline
func (t *twice) double(n int) int { // at double
	return t.factor * n // at double-1
}

//go:noinline
func depth(n int) int {
	if n == 0 {
		return 0
	}
	below := depth(n - 1) // at recurse
	return below + 1      // at recursed
}

//go:noinline
func upTo(n int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := 0; i < n && yield(i); i++ {
		}
	}
}

var d doubler = &twice{2}

func shapes(w http.ResponseWriter, r *http.Request) {
	id := idOf(r)
	sum := d.double(id)      // at indirect
	sum += depth(20_000)     // at deep
	for i := range upTo(3) { // at range
		sum += i             // at body
		sink.Add(int64(sum)) // at body-2
	} // at range-end
	time.Sleep(time.Millisecond) // at sleep
	fmt.Fprint(w, sum, id)       // at slept
}

func loop(w http.ResponseWriter, r *http.Request) {
	id := idOf(r)
	for i := 0; i < 100; i++ {
		sink.Add(int64(id)) // at loop
		if i%10 == 0 {
			time.Sleep(50 * time.Microsecond)
		}
	}
	fmt.Fprint(w, id)
}

func stuck(w http.ResponseWriter, r *http.Request) {
	id := idOf(r)
	done := make(chan bool)
	go func() {
		sink.Add(int64(id)) // at last
	}()
	<-done // at stuck
	fmt.Fprint(w, id)
}

func main() {
	role := os.Args[2]
	mux := http.NewServeMux()
	mux.HandleFunc("/front", front)
	mux.HandleFunc("/back", (&backend{role}).serve)
	mux.HandleFunc("/wrapped", wrap(http.HandlerFunc((&backend{role}).serve)))
	mux.HandleFunc("/tiny", (&backend{role}).tiny)
	mux.HandleFunc("/shapes", shapes)
	mux.HandleFunc("/loop", loop)
	mux.HandleFunc("/stuck", stuck)
	var handler http.Handler = mux
	if role == "proxy" {
		to, _ := url.Parse(address("back", 0))
		handler = httputil.NewSingleHostReverseProxy(to)
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, role+"@"+l.Addr().String()), nil, 0o600)
	}
	if err == nil {
		err = http.Serve(l, handler)
	}
	panic(err)
}
