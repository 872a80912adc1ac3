package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

type customerKey struct{}

type basketLine struct {
	Name  string
	Price *int
}

type basket struct {
	Customer *Address
	Lines    []basketLine
	Notes    map[string]string
	Next     *basket
}

type refusal struct {
	Code  int
	Cause error
}

func (r *refusal) Error() string { return r.Cause.Error() }

// A storefront has far more in reach than a capture can hold.
type storefront struct {
	_        sync.Mutex
	name     string
	sessions map[int]*basket
	client   *http.Client
	collects bool
}

func newBasket(n, length int) *basket {
	b := &basket{Customer: newAddress(n), Notes: map[string]string{}}
	for i := range 12 {
		b.Lines = append(b.Lines, basketLine{"line " + strconv.Itoa(i), pass(&i)})
		b.Notes["note "+strconv.Itoa(i)] = strings.Repeat("n", i+2)
	}
	if length > 1 {
		b.Next = newBasket(n+1, length-1)
	}
	return b
}

func (s *storefront) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx := context.WithValue(r.Context(), customerKey{}, r.Header.Get("Customer"))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.checkOut(ctx, newBasket(7, 4))
	sink(w, r, s)
}

//go:noinline
func (s *storefront) checkOut(ctx context.Context, b *basket) {
	err := fmt.Errorf("charge: %w", &refusal{402, errors.New(strings.ToUpper("card declined"))})
	if s.collects {
		runtime.GC()
	}
	use(0) // @declined
	sink(ctx, b, err, s)
}

// shop sends one request. If collect is 1, everything that it has made outlives a collection.
func shop(collect int) {
	s := &storefront{name: strings.ToUpper("corner"), sessions: map[int]*basket{}, client: http.DefaultClient, collects: collect == 1}
	for i := range 500 {
		s.sessions[i] = newBasket(i, 1)
	}
	listener, _ := net.Listen("tcp", "127.0.0.1:0")
	defer listener.Close()
	go http.Serve(listener, s) //nolint:errcheck // it serves until the listener closes
	runtime.GC()
	req, _ := http.NewRequest(http.MethodGet, "http://"+listener.Addr().String()+"/baskets/7?gift=yes", nil)
	for i := range 12 {
		req.Header.Set("Extra-"+strconv.Itoa(i), "value "+strconv.Itoa(i))
	}
	req.Header.Set("Customer", "ada")
	reply, err := s.client.Do(req)
	if err != nil {
		panic(err)
	}
	_, _ = io.Copy(io.Discard, reply.Body)
	reply.Body.Close()
	sink(req)
}

type ticket struct {
	Owner int
	_     [43]int
}

//go:noinline
func newTicket(owner int) *ticket { return &ticket{Owner: owner} }

// reuse has a pointer whose object is freed, and whose place others then take.
//
//go:noinline
func reuse(int) {
	neighbour, gone := newTicket(0), newTicket(1)
	use(gone.Owner)
	runtime.GC()
	runtime.GC()
	var others []*ticket
	for range 100 {
		others = append(others, newTicket(2))
	}
	fresh := newTicket(3)
	started += fresh.Owner // @reused
	reused()
	sink(others, neighbour)
}

//go:noinline
func reused() {
	use(0) // @below
}

//go:noinline
func long(n int) {
	text := strings.Repeat("x", n-3) + "end"
	use(0) // @long
	sink(text)
}

type counters struct{ a, b atomic.Int64 }

// tear stops beside an object that another goroutine never stops changing.
//
//go:noinline
func tear(int) {
	busy, calm := pass(new(counters)), newAddress(5)
	var done atomic.Bool
	go func() {
		for !done.Load() {
			busy.a.Add(1)
			busy.b.Add(1)
		}
	}()
	for busy.a.Load() == 0 {
		runtime.Gosched()
	}
	use(0) // @torn
	done.Store(true)
	sink(busy, calm)
}
