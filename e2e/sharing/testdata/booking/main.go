// Booking is a loaded pair of services. The front takes one of a few locks, and holds it while
// the back works out a quote. A booking that has not finished within the limit is an abort.
//
//	booking ADDRESS-FILE              the back
//	booking ADDRESS-FILE BACK RATE    the front, which makes its own load; GET returns its tally and starts another
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	limit     = 200 * time.Millisecond
	quoteTime = 2500 * time.Microsecond // of CPU
	slots     = 16
)

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		err = os.WriteFile(os.Args[1], []byte(listener.Addr().String()), 0o600)
	}
	if err != nil {
		panic(err)
	}
	handler := http.Handler(http.HandlerFunc(quote))
	if len(os.Args) > 2 {
		f := &front{back: os.Args[2], client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: slots}}}
		for i := range f.locks {
			f.locks[i] = make(chan struct{}, 1)
		}
		rate, _ := strconv.ParseFloat(os.Args[3], 64)
		go f.load(rate)
		handler = f
	}
	panic(http.Serve(listener, handler))
}

func quote(w http.ResponseWriter, r *http.Request) {
	order := r.URL.RawQuery
	fmt.Fprintln(w, order, price(order, 19.99))
}

//go:noinline
func price(order string, each float64) float64 {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	total := each * float64(len(order))
	for began := threadTime(); threadTime()-began < quoteTime; {
		for range 10_000 {
			total = total/2 + each
		}
	}
	return total
}

func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

type front struct {
	back   string
	client *http.Client
	locks  [slots]chan struct{}

	mu    sync.Mutex
	times []time.Duration
}

func (f *front) load(rate float64) {
	next := time.Now()
	for order := 0; ; order++ {
		next = next.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		time.Sleep(time.Until(next))
		go f.book(order)
	}
}

func (f *front) book(order int) {
	began, lock := time.Now(), f.locks[rand.N(slots)]
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	select {
	case lock <- struct{}{}:
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+f.back+"/?"+strconv.Itoa(order), nil)
		if reply, err := f.client.Do(request); err == nil {
			_, _ = io.Copy(io.Discard, reply.Body)
			reply.Body.Close()
		}
		<-lock
	case <-ctx.Done():
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.times = append(f.times, time.Since(began))
}

func (f *front) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	f.mu.Lock()
	times := append(f.times, 0)
	f.times = nil
	f.mu.Unlock()
	slices.Sort(times)
	inTime, _ := slices.BinarySearch(times, limit)
	_ = json.NewEncoder(w).Encode(map[string]float64{
		"bookings": float64(len(times) - 1), "aborts": float64(len(times) - inTime), "p99": times[len(times)*99/100].Seconds() * 1000,
	})
}
