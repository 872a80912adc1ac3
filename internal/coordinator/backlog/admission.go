package backlog

import (
	"context"
	"sync"
	"time"

	"lull.example/lull/internal/base/notify"
)

const (
	// admittedAtOnce is the burst that needs no wait, as a sum of costs.
	admittedAtOnce = 500 * time.Millisecond
	// costLife is how long a snapshot's cost counts. Breakpoints that are not being hit need no queue.
	costLife = 2 * time.Second
)

// An Admission spaces out new snapshot breakpoints, so that their forks fit in the hosts' idle cores. Nothing later
// can be made to wait, since a request is not kept at its breakpoint. Its zero value is ready.
type Admission struct {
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
	a.cost, a.notedAt = min(cost, costLife/2), time.Now()
}

// Await returns when it is the turn of a user's new breakpoint, or ctx ends. Users take turns, as they do on the hosts.
func (a *Admission) Await(ctx context.Context, user string) {
	a.mu.Lock()
	if a.queue == nil {
		a.queue = &Line{backlog: new(Backlog), turns: 1}
	}
	a.mu.Unlock()
	ticket := a.queue.backlog.Join(user, "")
	defer ticket.Close()
	if leave, err := a.queue.Enter(ctx, ticket); err == nil {
		defer leave()
		notify.Sleep(ctx, a.book())
	}
}

// book returns how long the first in the queue must wait.
func (a *Admission) book() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.notedAt) >= costLife {
		return 0
	}
	wait := max(time.Until(a.next), -admittedAtOnce) + a.cost
	a.next = time.Now().Add(wait)
	return wait
}
