package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"example.test/calls/own/lib"
)

type tally struct {
	sync.Mutex
	n    int
	last *int
}

//go:noinline
func (t *tally) next() int {
	t.Lock()
	defer t.Unlock()
	t.n++
	return t.n
}

//go:noinline
func (t *tally) peek() *tally {
	t.Lock()
	defer t.Unlock()
	return t
}

var (
	counter, locked tally
	empty           = make(chan int)
)

type mixed struct {
	A int8
	B float32
	C complex128
	D [1]string
	E struct{}
}

type box[T any] struct{ items []T }

//go:noinline
func (b *box[T]) last(fallback T) T {
	if len(b.items) == 0 {
		return fallback
	}
	return b.items[len(b.items)-1]
}

var (
	words   = &box[string]{[]string{"a", "b"}}
	numbers box[time.Month]
)

//go:noinline
func largest[S ~[]E, E cmp.Ordered](list S) (most E) {
	for _, e := range list {
		most = max(most, e)
	}
	return most
}

//go:noinline
func orElse[T comparable](v, other T) T { return cmp.Or(v, other) }

// Some of these go on the stack, and later ones in registers again.
//
//go:noinline
func spread(a, b, c, d, e, f, g, h int16, s string, array [3]int32, m mixed, last uint8, x float64) (mixed, [3]int32, string, float32, int) {
	m.A += int8(last)
	array[1] += int32(a + b + c + d + e + f + g + h)
	return m, array, s + m.D[0], float32(x) * m.B, int(real(m.C))
}

//go:noinline
func firstOver(limit int, list ...int) (int, bool) {
	for n := range slices.Values(list) {
		if n > limit {
			return n, true
		}
	}
	return 0, false
}

//go:noinline
func count(list []any) int { return len(list) }

//go:noinline
func recovered(p *int, by int) (result string) {
	defer func() { result = fmt.Sprint(recover()) }()
	return fmt.Sprint(*p / by)
}

//go:noinline
func misbehave(how string) (n int) {
	switch how {
	case "receive":
		return <-empty
	case "sleep":
		time.Sleep(time.Millisecond)
	case "clock":
		return time.Now().Second()
	case "write":
		n, _ = os.Stdout.WriteString("written\n")
	case "go":
		go counter.next()
	case "loop":
		for n >= 0 {
			n = counter.n
		}
	case "recurse":
		return misbehave(how) + 1
	case "allocate":
		for {
			use(make([]byte, 1<<20+n))
			counter.last = &make([]int, 1<<20)[0]
		}
	case "panic":
		panic(errQuota)
	}
	return n
}

//go:noinline
func adder(n int) func() int { return func() int { return n } }

var callback = adder(1)

// keep has the linker keep what only a reader uses.
func keep() {
	locked.Lock()
	use(counter.next, counter.peek, spread, firstOver, count, recovered, misbehave, adder, words.last(""), mask.Name(), own.kind(), lib.KindOf(model))
	use(numbers.last(0), largest(words.items), largest([]float64{}), orElse(1.5, 0), orElse(item, nil), hidden.Value(1), hidden.Err())
	use(failures[0].(interface{ Timeout() bool }).Timeout())
	use(undecoded.GetItem, undecoded.GetOther, &sealed, &placed, &twice, &item, &node, &request, &retry, &hidden, &wrapped, &callback)
}
