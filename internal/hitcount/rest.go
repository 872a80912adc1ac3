package hitcount

import "fmt"

// After returns the number of the first hit after so many passes, if there is one.
func (t Test) After(passes uint64) (n uint64, ok bool) {
	if n = t.next(passes + 1); n == t.except {
		n = t.next(n + 1)
	}
	return n, n != forever
}

// Rest returns the hit count with which a new breakpoint goes on after so many passes. A hit must be left.
// In the middle of a period there is no such count, so the result is then only for the next hit.
func (t Test) Rest(passes uint64) (text string, isForOneHit bool) {
	next, _ := t.After(passes)
	switch {
	case t.from == t.to, passes%t.period != 0:
		return fmt.Sprint("== ", next-passes), true
	case t.period > 1:
		return fmt.Sprint("% ", t.period), false
	case t.except > passes:
		return fmt.Sprint("!= ", t.except-passes), false
	case t.to != forever:
		return fmt.Sprint("<= ", t.to-passes), false
	case next > passes+1:
		return fmt.Sprint(">= ", next-passes), false
	}
	return "", false
}
