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

// Charge adds a wait. Time that an earlier wait has covered counts once, as when several breakpoints share a line.
func (l *Ledger[Request]) Charge(r Request, from, to time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.debts == nil {
		l.debts = map[Request]debt{}
	}
	if (to - l.swept).Abs() > time.Second {
		maps.DeleteFunc(l.debts, func(_ Request, d debt) bool { return d.at(from) == 0 })
		l.swept = to
	}
	if last := l.debts[r]; to > last.asOf {
		l.debts[r] = debt{last.at(from) + to - max(from, last.asOf), to}
	}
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
