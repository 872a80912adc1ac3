// Forms has each form of declaration that lull build edits, and prints what shows a change in its meaning.
package main

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"testing"
)

type options struct{ name, line int }

func say(values ...any) {
	_, _, line, _ := runtime.Caller(1)
	fmt.Println(line, values)
}

type forwarder struct{}

// Forward is small enough to be inlined.
func (forwarder) Forward(ctx context.Context) { say(ctx.Err()) }

func declarations(_ int, name int, rest ...string) (result int, _ error) {
	var (
		a, b = 1, 2
		c    []int
	)
	type local struct{}
	const scale = 2
	a, d := a+b*scale, local{}
	goto next
next:
	e := options{name: name}
	if a := a + 1; a > 9 {
	} else if f := a; f > 0 {
		f := f + 1
		say(a, f)
	}
	switch g := len(rest); g {
	case 1:
		fallthrough
	default:
		say(g)
	}
	switch h := any(d).(type) {
	case nil, int:
	case local:
		say(h)
	}
	say(a, b, c, e, func() options { return options{name: 3, line: b} }())
	return a, context.Canceled
}

func loops(ready chan int) {
	var later []func() int
	for i := 0; i < 2; i++ {
		say(i)
		later = append(later, func() int { say(i); return i })
	}
outer:
	for i, f := range later {
		f := f
		say(i, f())
		select {
		case n, ok := <-ready:
			n++
			say(n, ok)
			continue outer
		default:
		}
	}
	for key, value := range slices.All([]string{"a"}) {
		defer say(key, value)
		say()
	}
}

var total int

func allocations(n int) {
	var list []int
	cells := make([]int, 4)
	add := func(i int) { total += i + n + len(cells) }
	for i := range 3 {
		list = append(list, i)
		add(len(list))
	}
	check := func(want int) {
		if cap(list) != want {
			say(cap(list), want, n)
		}
	}
	check(4)
	check(cap(list))
	runtime.Gosched()
}

func main() {
	forwarder{}.Forward(context.Background())
	say(declarations(0, 5, "x"))
	ready := make(chan int, 1)
	ready <- 1
	loops(ready)
	say(testing.AllocsPerRun(10, func() { allocations(1) }), total)
}
