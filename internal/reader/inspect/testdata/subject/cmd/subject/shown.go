package main

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	bignum "math/big"
	"net"
	"net/netip"
	"net/url"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"weak"
)

type permission uint8

const (
	canRead permission = 1 << iota
	canWrite
	canRun
)

type tenantKey struct{}

type ring struct {
	next *ring
	self any
}

// gallery has values of the library's types.
var gallery struct {
	wait                           time.Duration
	when                           time.Time
	wrapped, joined, opened, dialt error
	parsed, own                    error
	ctx, ended                     context.Context
	link                           *url.URL
	addr                           netip.AddrPort
	ip                             net.IP
	huge                           *bignum.Int
	body, blob                     []byte
	count                          atomic.Int64
	latest                         atomic.Pointer[Address]
	shared                         sync.Map
	queue                          chan string
	recent                         *list.List
	mode, odd                      permission
	byPair                         map[pair]struct{ n int }
	loop                           *ring
	cube                           [][][]int
}

func show(int) {
	g := &gallery
	g.wait, g.when = 2*time.Second, time.Date(2026, 3, 4, 5, 6, 7, 8, time.FixedZone("", 3600))
	g.wrapped = fmt.Errorf("charge: %w", os.ErrDeadlineExceeded)
	g.joined = errors.Join(g.wrapped, context.DeadlineExceeded)
	_, g.opened = os.Open("/no/such/file")
	g.dialt = &net.OpError{Op: "dial", Net: "tcp", Addr: &net.TCPAddr{IP: net.IPv4(10, 0, 0, 7), Port: 80}, Err: os.NewSyscallError("connect", g.opened)}
	_, g.parsed = strconv.Atoi("x")
	g.own = &refusal{402, nil}
	ctx, cancel := context.WithDeadline(context.WithValue(context.Background(), tenantKey{}, "north"), g.when.AddDate(100, 0, 0))
	defer cancel()
	ended, end := context.WithCancelCause(ctx)
	end(g.wrapped)
	g.ctx, g.ended = ctx, ended
	g.link, _ = url.Parse("https://kim@shop.test/a%2Fb?q=1#top")
	g.addr, g.ip = netip.MustParseAddrPort("[::1]:8080"), net.IPv4(10, 1, 2, 3)
	g.huge = new(bignum.Int).Lsh(bignum.NewInt(-3), 100)
	g.body, g.blob = []byte("héllo\n"), []byte{0, 255}
	g.count.Store(-5)
	g.latest.Store(&Address{"Oslo", 150})
	for i := range 300 {
		g.shared.Store(i, -i)
	}
	g.queue = make(chan string, 3)
	for _, item := range []string{"a", "b", "c", "d"} {
		if len(g.queue) == 2 {
			<-g.queue
		}
		g.queue <- item
	}
	close(g.queue)
	g.recent = list.New()
	g.recent.PushBack(1)
	g.recent.PushFront("zero")
	g.mode, g.odd = canRead|canRun, canWrite|64
	g.byPair = map[pair]struct{ n int }{{1, 2}: {3}}
	g.loop = &ring{}
	g.loop.next, g.loop.self = g.loop, &g.loop.self
	row := make([]int, 1000)
	plane := make([][]int, 1000)
	for i := range plane {
		plane[i] = row
	}
	for range 1000 {
		g.cube = append(g.cube, plane)
	}
	use(0) // @shown
}

//go:noinline
func head[T any](items []T) T {
	first := items[0]
	use(0) // @generic
	return first
}

//go:noinline
func unfinished(n int) (result int) {
	const scale = 3
	limit := n + 1
	_ = limit
	total := pass(1) +
		later(n)
	pass(func() {
		use(n) // @literal
	})()
	return total*scale + len(head([]*Address{{"Bern", 3000}}).City)
}

//go:noinline
func later(n int) int {
	return n * 7 // @later
}

// forgetful is done with each of its variables before its last call.
//
//go:noinline
func forgetful(id int, label string, to *Address, onStack [4]int) {
	weight := pass(2.5)
	first, second := pass(id+1), pass(id+2)
	tags := pass([]string{"fragile"})
	var local Address
	local.Zip = 9
	near := same(&local)
	use(near.Zip)
	var decoded Address
	_, _ = fmt.Sscan("Bern", &decoded.City)
	captured := pass("captured")
	use(func() string { return captured })
	sink(weight, first, second, tags, label, to, onStack[2])
	if err := pass(errors.New("outer")); err != nil {
		for _, item := range pass([]int{5}) {
			err := pass(item * 2)
			use(err)
			use(grow(id)) // @forgetful
		}
	}
}

//go:noinline
func capturing(n int) {
	label := pass("kept")
	same := pass(func() {
		use(label)
		use(n)
		use(0) // @captures
	})
	same()
}

// lender is done with both of its variables, but its callee still uses one of them.
//
//go:noinline
func lender(int) {
	lent, dropped := Order{To: newAddress(1)}, Order{To: newAddress(2)}
	borrow(&dropped, false)
	borrow(&lent, true)
}

//go:noinline
func borrow(o *Order, collect bool) {
	if collect {
		runtime.GC()
		runtime.GC()
		churn(0)
	}
	use(o.To.Zip)
}

func (p *pair) grow() { p.a++ }

// disguised has variables that the DWARF lists twice or not at all, or that change with no assignment.
//
//go:noinline
func disguised(n int) (result int) {
	defer pass(func() { result++ })()
	grown := pass(pair{})
	for range n {
		grown.grow()
	}
	label := pass("outer")
	switch shape := pass[any](pair{1, 2}).(type) {
	case int:
		use(shape)
	case pair:
		func() {
			use(n) // @disguised
		}()
	}
	use(label)
	return grown.a
}

//go:noinline
func folded(n int) {
	early, late := 5, 6
	product := n * early // @folded
	use(product)
	fmt.Println(product, late)
}

//go:noinline
func tested(n int) {
	var many [1000]*Address
	many[999] = newAddress(n)
	use(many[n].Zip)
	if n := pass(n + 1); collect(n) {
		use(n)
	}
}

//go:noinline
func collect(int) bool {
	runtime.GC()
	runtime.GC()
	churn(0)
	return true
}

var freed bool //nolint:unused // read by the debugger

// release shows that keeping a variable does not keep its object.
//
//go:noinline
func release(int) {
	large := pass(new([1 << 16]byte))
	watch := weak.Make(large)
	runtime.GC()
	freed = watch.Value() == nil
	use(0) // @released
}

//go:noinline
func optimiserBound(n int) {
	cells := pass([]int{1, 2, 3})
	twin, sum := n, 0
	for i := range cells {
		if n > i {
			sum += cells[i] * twin // @bound
		}
	}
	use(sum + n)
}
