package backlog

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/base/notify"
)

const (
	// admittedAtOnce is the burst that needs no wait, as a sum of costs.
	admittedAtOnce = 500 * time.Millisecond
	// costLife is how long a snapshot's cost counts. Breakpoints that are not being hit need no queue.
	costLife = 2 * time.Second
	// Each unsent snapshot past usualUnsent adds unsentCost, so new ones come no faster than hosts send them.
	usualUnsent, unsentCost = 4, 50 * time.Millisecond
	mostCost                = time.Second
	// leastCost keeps a process that is forked again and again from standing still for over a tenth of its time.
	leastCost = 50 * time.Millisecond
)

// An Admission spaces out new snapshot breakpoints, so that their forks fit in the hosts' idle cores. Nothing later
// can be made to wait, since a request is not kept at its breakpoint. Its zero value is ready.
type Admission struct {
	unsent atomic.Int64 // snapshots that have yet to leave their hosts

	mu      sync.Mutex
	queue   *Line // whose first waits for its turn
	next    time.Time
	cost    time.Duration
	notedAt time.Time
}

// Note takes how long the hosts need to get over a snapshot's forks.
func (a *Admission) Note(cost time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.cost, a.notedAt = min(cost, mostCost), time.Now()
}

// Await returns when it is the turn of a user's new breakpoint, or ctx ends. Users take turns, as they do on the hosts.
func (a *Admission) Await(ctx context.Context, user string) { a.await(ctx, user, 0) }

// AwaitNow is Await for a snapshot with no breakpoint. That forks at once, so it has a cost before any has been noted.
func (a *Admission) AwaitNow(ctx context.Context, user string) { a.await(ctx, user, leastCost) }

func (a *Admission) await(ctx context.Context, user string, least time.Duration) {
	a.mu.Lock()
	if a.queue == nil {
		a.queue = &Line{backlog: new(Backlog), turns: 1}
	}
	a.mu.Unlock()
	came := time.Now()
	ticket := a.queue.backlog.Join(user, "")
	defer ticket.Close()
	if leave, err := a.queue.Enter(ctx, ticket); err == nil {
		defer leave()
		notify.Sleep(ctx, a.book(least, came))
	}
}

// book returns how long the first in the queue must wait. A cost that counted when it came still counts, or a stall of the hosts would let the whole queue in at once.
func (a *Admission) book(cost time.Duration, came time.Time) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	cost = max(cost, min(time.Duration(a.unsent.Load()-usualUnsent)*unsentCost, mostCost))
	if came.Sub(a.notedAt) < costLife {
		cost = max(cost, a.cost)
	}
	if cost == 0 {
		return 0
	}
	wait := max(time.Until(a.next), -admittedAtOnce) + cost
	a.next = time.Now().Add(wait)
	return wait
}
