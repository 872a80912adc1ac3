// Hot passes ten lines at an even pace when it is asked to, with values that follow from the number of each pass.
//
//	hot ADDRESS
//	curl 'ADDRESS/run?rate=100000&seconds=10&lines=1'
package main

import (
	"encoding/json"
	"errors"
	"log"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

type order struct {
	ID       uint64
	Customer string
	Weight   float64
}

var (
	customers = []string{"ada", "grace", "barbara", "katherine", "a customer with a rather long name"}
	prices    = map[string]int{"ada": 3, "grace": 5, "barbara": 7, "katherine": 9}
	errNone   = errors.New("no such customer")
	total     atomic.Int64
	lines     = []func(int, *order, error){line0, line1, line2, line3, line4, line5, line6, line7, line8, line9}
)

func work(n int, o *order, err error) {
	if err == nil {
		total.Add(int64(n + prices[o.Customer]))
	}
}

//go:noinline
func line0(n int, o *order, err error) { work(n, o, err) }

//go:noinline
func line1(n int, o *order, err error) { work(n, o, err) }

//go:noinline
func line2(n int, o *order, err error) { work(n, o, err) }

//go:noinline
func line3(n int, o *order, err error) { work(n, o, err) }

//go:noinline
func line4(n int, o *order, err error) { work(n, o, err) }

//go:noinline
func line5(n int, o *order, err error) { work(n, o, err) }

//go:noinline
func line6(n int, o *order, err error) { work(n, o, err) }

//go:noinline
func line7(n int, o *order, err error) { work(n, o, err) }

//go:noinline
func line8(n int, o *order, err error) { work(n, o, err) }

//go:noinline
func line9(n int, o *order, err error) { work(n, o, err) }

func run(w http.ResponseWriter, r *http.Request) {
	number := func(name string) int {
		n, _ := strconv.Atoi(r.FormValue(name))
		return n
	}
	const ticksPerSecond = 500
	rate, ticks, used := number("rate"), number("seconds")*ticksPerSecond, min(max(1, number("lines")), len(lines))
	began, n, busy := time.Now(), 0, time.Duration(0)
	for tick := 1; tick <= ticks; tick++ {
		time.Sleep(time.Until(began.Add(time.Duration(tick) * time.Second / ticksPerSecond)))
		woke := time.Now()
		for ; n < tick*rate/ticksPerSecond; n++ {
			id := uint64(n) * 0x9E37_79B9_7F4A_7C15 >> 32
			o, err := &order{id, customers[id%5], float64(id%1000) / 8}, error(nil)
			if id%5 == 4 {
				err = errNone
			}
			lines[n%used](n, o, err)
		}
		busy += time.Since(woke)
	}
	_ = json.NewEncoder(w).Encode(map[string]any{"Passes": n, "Took": time.Since(began), "Busy": busy}) // its caller has gone
}

func main() {
	http.HandleFunc("/run", run)
	log.Fatal(http.ListenAndServe(os.Args[1], nil))
}
