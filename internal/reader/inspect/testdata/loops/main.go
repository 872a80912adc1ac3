// Loops has range-over-func bodies whose surrounding frames are hard to find.
package main

import (
	"context"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
)

//go:noinline
func use(...int) {}

//go:noinline
func double(n int) int { return 2 * n }

// Each loop here is in code that is inlined, so the compiler copies its body under another name.
func copied(_ context.Context, n int) {
	func() {
		inLiteral := double(n)
		for range slices.Values([]int{1}) {
			use(n) // @literal
		}
		use(inLiteral)
	}()
	outer := double(n + 1)
	for turn := range slices.Values([]int{n + 2}) {
		for word := range strings.SplitSeq("a", ",") {
			fmt.Fprint(io.Discard, word, 1, 2, 3, 4, 5, 6, 7, 8, 9) // @nested
			fmt.Fprint(io.Discard, word, 1, 2, 3, 4, 5, 6, 7, 8, 9)
			fmt.Fprint(io.Discard, word, 1, 2, 3, 4, 5, 6, 7, 8, 9)
			fmt.Fprint(io.Discard, word, 1, 2, 3, 4, 5, 6, 7, 8, 9)
			fmt.Fprint(io.Discard, word, 1, 2, 3, 4, 5, 6, 7, 8, 9)
		}
		use(turn)
	}
	use(outer)
}

//go:noinline
func once(...int) iter.Seq[int] { return slices.Values([]int{1}) }

func spread(_ context.Context, n int) {
	before := double(n)
	for range // the call is on a later line
	once(
		n,
	) {
		use(n) // @called
	}
	for range slices.Values(
		[]int{n},
	) {
		use(n) // @inlined
	}
	use(before)
}

// A room runs the loop of one member on the goroutine of another.
type room struct {
	first           func(int) bool
	waiting, closed chan bool
}

const (
	fromBody = iota + 1
	fromIterator
)

//go:noinline
func (r *room) join() iter.Seq[int] {
	return func(yield func(int) bool) {
		if r.first == nil {
			r.first = yield
			close(r.waiting)
			<-r.closed
			return
		}
		yield(0)
		r.first(fromIterator)
	}
}

func member(_ context.Context, r *room, id int) {
	own := double(id)
	for message := range r.join() {
		switch message {
		case fromBody:
			use(1) // @fromBody
		case fromIterator:
			use(2) // @fromIterator
		default:
			r.first(fromBody)
		}
	}
	use(own)
}

var escaped func(int) bool //nolint:unused // it moves each body's closure to the heap

// grow moves the stack.
//
//go:noinline
func grow(depth int) int {
	var room [128]int
	if room[depth%len(room)] = depth; depth > 0 {
		return grow(depth-1) + room[1]
	}
	return 0
}

// relay passes each number up through the loops of all its calls, so each body runs below the calls that are not its own.
//
//go:noinline
func relay(depth int) iter.Seq[int] {
	return func(yield func(int) bool) {
		escaped = yield
		if depth < 0 {
			yield(grow(100))
			return
		}
		relayed(context.Background(), depth, yield)
	}
}

func relayed(_ context.Context, depth int, yield func(int) bool) {
	level := double(depth)
	for n := range relay(depth - 1) {
		use(n) // @relayed
		yield(n)
	}
	use(level)
}

//go:noinline
func walked(n int) (sum int) {
	for i := range once(n) {
		sum += double(i) + i
	}
	return sum
}

func main() {
	fmt.Scanln() //nolint:errcheck // any line will do
	copied(context.Background(), 10)
	spread(context.Background(), 3)
	relayed(context.Background(), 2, func(n int) bool { return walked(n) > 0 })
	r := &room{waiting: make(chan bool), closed: make(chan bool)}
	go member(context.Background(), r, 1)
	<-r.waiting
	member(context.Background(), r, 2)
}
