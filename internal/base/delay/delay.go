// Package delay keeps count of how the passes of all breakpoints together keep one request waiting.
package delay

import (
	"maps"
	"sync"
	"time"
)

// repayment is how many times as long a request must run to make up for a wait. So lull prolongs long work by at most a quarter.
const repayment = 4

// A Ledger sums the waits of each request, in fleet time. It is safe for concurrent use, and its zero value is ready.
type Ledger[Request comparable] struct {
	mu    sync.Mutex
	debts map[Request]debt
	swept time.Duration
}

type debt struct{ owed, asOf time.Duration }

func (d debt) at(now time.Duration) time.Duration {
	return max(0, d.owed-max(0, now-d.asOf)/repayment)
}

// Owed returns the waiting that a request has yet to make up for.
func (l *Ledger[Request]) Owed(r Request, now time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.debts[r].at(now)
}

// Charge adds a wait, and returns how much of it is new. Time that an earlier wait has covered counts once, as when several breakpoints share a line.
func (l *Ledger[Request]) Charge(r Request, from, to time.Duration) (added time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sweep(from)
	if last := l.debts[r]; to > last.asOf {
		added = max(0, to-max(from, last.asOf))
		l.debts[r] = debt{last.at(from) + added, to}
	}
	return added
}

// Add adds an amount that no other wait covers.
func (l *Ledger[Request]) Add(r Request, amount, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sweep(now)
	last := l.debts[r]
	l.debts[r] = debt{last.at(now) + amount, max(now, last.asOf)}
}

// UntilWithin returns how long a request must run before it owes no more than a limit.
func (l *Ledger[Request]) UntilWithin(r Request, limit, now time.Duration) time.Duration {
	return max(0, l.Owed(r, now)-limit) * repayment
}

// sweep forgets, now and then, the requests that owe nothing. It needs l.mu.
func (l *Ledger[Request]) sweep(now time.Duration) {
	if l.debts == nil {
		l.debts = map[Request]debt{}
	}
	if (now - l.swept).Abs() > time.Second {
		maps.DeleteFunc(l.debts, func(_ Request, d debt) bool { return d.at(now) == 0 })
		l.swept = now
	}
}

// Raise makes a request's sum at least some amount.
func (l *Ledger[Request]) Raise(r Request, owed, asOf time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sweep(asOf)
	if owed > l.debts[r].at(asOf) {
		l.debts[r] = debt{owed, asOf}
	}
}

// Correct replaces a request's sum with a better one, unless a later wait has been charged.
func (l *Ledger[Request]) Correct(r Request, owed, asOf time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if last, isKnown := l.debts[r]; isKnown && last.asOf <= asOf {
		l.debts[r] = debt{owed, asOf}
	}
}

// HasWaited reports whether a request has been charged lately.
func (l *Ledger[Request]) HasWaited(r Request) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, isKnown := l.debts[r]
	return isKnown
}

// A Holds counts the passes that delay each request's reply. It is safe for concurrent use, and its zero value is ready.
type Holds[Request comparable] struct {
	mu     sync.Mutex
	passes map[Request]int
}

// Add must come before a pass holds a reply, and Done must follow.
func (h *Holds[Request]) Add(r Request) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.passes == nil {
		h.passes = map[Request]int{}
	}
	h.passes[r]++
}

// Done calls release if no other pass needs the hold.
func (h *Holds[Request]) Done(r Request, release func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.passes[r]--; h.passes[r] == 0 {
		delete(h.passes, r)
		release()
	}
}
