package main

import (
	"errors"
	"fmt"
	"iter"
	"runtime"
	"strings"
	"time"
)

type Status int

const (
	Pending Status = iota
	Shipped
)

type Address struct {
	City string
	Zip  uint16
}

type stop struct{ at int }

type Audit struct{ Author string }

type Order struct {
	*Audit
	ID     int
	SKU    string
	Small  int8
	Count  uint32
	Rush   bool
	Weight float64
	Status Status
	To     *Address
	Items  []int
	Tags   map[string]int
	Err    error
}

var (
	limit   = 7
	region  = "north"
	current *Order //nolint:unused // read by the debugger
)

const maxCount = 5 //nolint:unused // read by the debugger

//go:noinline
func values(n int) (total int) {
	name := fmt.Sprint("sku-", n)
	order := &Order{ID: n, SKU: name, To: &Address{"Oslo", 150}, Items: []int{n, 2, 3}, Tags: map[string]int{"a": 1}, Status: Shipped}
	current = order
	ratio := pass(float64(n) / 4)
	err := pass(errors.New("boom"))
	anything := pass[any](Address{"Bern", 3000})
	callback := pass(big)
	pointer := pass(&limit)
	evil := pass("\x1b[2J\n<b>")
	wait := pass(time.Duration(n))
	var stops [2]stop
	stops[n%2].at = n
	for n := range pass(1) {
		total += pass(n) // @values
	}
	sink(n, name, order, ratio, err, anything, callback, pointer, evil, wait, stops[n%2].at, region)
	return total
}

type padded struct {
	flag  bool
	count int
}

type pair struct{ a, b int }

type mixed struct {
	name string
	n    int32
}

//go:noinline
func use[T any](T) {}

// split has values that the optimiser takes apart and keeps only parts of.
//
//go:noinline
func split(n int) { // @split
	p := padded{pass(true), pass(n + 1)}
	second := pair{n + 2, n + 3}
	both := pair{pass(n + 4), pass(n + 5)}
	text := pass("text")
	list := pass([]int{n, n})
	m := mixed{pass("mixed"), pass(int32(n))}
	use(second.b)
	use(both.a)
	use(p.count)
	use(len(text))
	splitArguments(p, both, text, m)
	use(both.b)
	use(p.flag)
	use(list[1])
	use(cap(list))
	use(len(list))
	use(m.n)
	use(second.b)
}

//go:noinline
func splitArguments(p padded, both pair, text string, m mixed) {
	use(both.b)
	use(p.count)
	use(len(text))
	use(m.name)
	use(both.b)
} // @splitEnd

// stale calls on with pointers that it no longer needs, and that the runtime
// therefore neither keeps alive nor adjusts.
//
//go:noinline
func stale(n int) {
	var local Address
	local.Zip = uint16(n)
	onStack := same(&local)
	onHeap := newAddress(n)
	kept := newAddress(n)
	use(n)
	use(onStack.Zip + onHeap.Zip)
	churn(n) // @stale
	use(kept)
}

//go:noinline
func same(a *Address) *Address { return a }

var escaped []*Address

//go:noinline
func newAddress(n int) *Address { return &Address{"fresh", uint16(n)} }

//go:noinline
func churn(collect int) {
	if collect > 1 {
		_ = grow(2000)
		done := make(chan bool)
		go func() {
			time.Sleep(10 * time.Millisecond) // its parent starts to wait
			runtime.GC()
			runtime.GC()
			for range 5000 {
				escaped = append(escaped, &Address{"other", 999})
			}
			use(0) // @collected
			close(done)
		}()
		<-done
	}
	use(collect) // @churned
}

//go:noinline
func grow(n int) int {
	if n == 0 {
		return 0
	}
	return grow(n-1) + 1
}

//go:noinline
func big(n int) {
	text := strings.Repeat("0123456789abcdef", 1<<16)
	table := make(map[int]int, n)
	list := pass(make([]int, n))
	for i := range n {
		table[i], list[i] = -i, i
	}
	use(n) // @big
	sink(text, table, list)
}

//go:noinline
func count(n int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range n {
			if !yield(i) {
				return
			}
		}
	}
}

//go:noinline
func loop(n int) {
	outer := pass("outer")
	sum := 0
	for i := range count(n) {
		sum += inLoop(i) // @loop
		use(i)
	}
	sink(outer, sum)
}

//go:noinline
func inLoop(i int) int {
	return i * 10 // @inLoop
}

// orders calls price with n orders, which differ in every field.
func orders(n int) {
	for i := range n {
		order := &Order{
			ID: i, SKU: fmt.Sprint("sku-", i%4), Small: int8(i*50 - 100), Count: uint32(i % 7), Rush: i%2 == 0,
			Weight: float64(i) / 2, Status: Status(i % 2), Items: []int{i, 5, 6}[:i%4], Tags: map[string]int{"n": i},
		}
		if i%3 != 0 {
			order.To, order.Audit = &Address{[]string{"Oslo", "Bern"}[i%2], uint16(i * 1000)}, &Audit{"kim"}
		}
		if i%5 == 0 {
			order.Err = errors.New("late")
		}
		price(order, i, order.SKU, order.Rush, order.Small)
	}
}

//go:noinline
func price(order *Order, n int, sku string, rush bool, small int8) {
	keep(order, n, sku, rush, small) // @price
}

//go:noinline
func keep(*Order, int, string, bool, int8) {}

//go:noinline
func change(n int) {
	order := &Order{ID: 1, SKU: "old"}
	current = order
	n = double(n, 1.5)
	fmt.Println(n, order.ID, order.SKU, order.Rush, limit)
}

//go:noinline
func double(n int, f float64) int {
	return int(float64(2*n) * f) // @double
}

//go:noinline
func tally(n int) {
	total := pass(5)
	for i := pass(0); i < n; i++ {
		use(n)
		if total > i {
			total += i // @tally
			use(total)
		}
	}
	fmt.Println(total)
}
