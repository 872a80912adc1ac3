// Package hitcount decides which passes of a breakpoint meet its hit count, across
// a fleet, while most passes never leave their process. It does no I/O.
//
// A host numbers its own passes in a Counter, which its processes share. The
// coordinator's Book turns those numbers into the fleet's. It also gives a host a
// share: passes to come that are certain misses, in whatever order the hosts use
// their shares. Before the verdict can change, it recalls them all.
package hitcount

import (
	"fmt"
	"strconv"

	"lull.example/lull/internal/base/lazy"
)

// forever is a number that no count reaches.
const forever = 1 << 62

// A Test is the numbers that are met: from, and each period-th after it up to to, but for one.
// If times is not zero, only that many of them are hits.
type Test struct {
	from, to, period, except uint64
	times                    int
	// Numbered says that every hit needs its exact number, and that this must be met even if an earlier hit was let go.
	Numbered bool
}

var syntax = lazy.Regexp(`^\s*(==|!=|<=|>=|<|>|%|=)?\s*([0-9]{1,18})\s*$`)

// Parse reads a test of a count that starts at 1; "" is always met.
func Parse(text string, times int) (Test, error) {
	t, err := parse(text)
	if times < 0 {
		return t, fmt.Errorf("a breakpoint cannot fire %d times; give a number from 1", times)
	}
	t.times = times
	return t, err
}

func parse(text string) (Test, error) {
	t := Test{from: 1, to: forever, period: 1}
	if text == "" {
		return t, nil
	}
	match := syntax().FindStringSubmatch(text)
	if match == nil {
		return t, fmt.Errorf("%q is not a hit count; write a number, perhaps after ==, !=, <, <=, >, >= or %%", text)
	}
	n, _ := strconv.ParseUint(match[2], 10, 64) // 18 digits fit
	switch match[1] {
	case "!=":
		t.except = n
	case "<":
		t.to = max(n, 1) - 1
	case "<=":
		t.to = n
	case ">":
		t.from = n + 1
	case ">=":
		t.from = max(n, 1)
	case "%":
		t.from, t.period = n, n
	default:
		t.from, t.to = n, n
	}
	if t.from == 0 {
		return t, fmt.Errorf("the hit count %q is never met, since hits count from 1", text)
	}
	return t, nil
}

// Met reports whether the pass with a number is a hit.
func (t Test) Met(n uint64) bool { return n != t.except && t.next(n) == n }

// places is how many hits there can be under --times.
func (t Test) places() int {
	if t.to < forever && !t.Numbered { // such a test has no period and no exception
		return int(min(uint64(t.times), t.to+1-t.from))
	}
	return t.times
}

// next is the first number from n on that is met or the exception, or else forever.
func (t Test) next(n uint64) uint64 {
	n = t.from + (max(n, t.from)-t.from+t.period-1)/t.period*t.period
	if n > t.to {
		return forever
	}
	return n
}

// runEnd is the last number through which the verdict is that of n.
func (t Test) runEnd(n uint64) uint64 {
	switch next := t.next(n); {
	case next == forever:
		return forever
	case next > n:
		return next - 1
	case n == t.except, t.period > 1:
		return n
	case n < t.except:
		return min(t.except-1, t.to)
	}
	return t.to
}
