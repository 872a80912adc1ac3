package backlog

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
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
	turns   *rate.Limiter // of nanoseconds
	cost    time.Duration
	notedAt time.Time
}

// Note takes how long the hosts need to get over a snapshot's forks.
func (a *Admission) Note(cost time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.turns == nil {
		a.turns = rate.NewLimiter(rate.Limit(time.Second), int(admittedAtOnce))
	}
	a.cost, a.notedAt = min(cost, admittedAtOnce), time.Now()
}

// Await returns when it is a new breakpoint's turn. Turns come in the order of the calls.
func (a *Admission) Await(ctx context.Context) {
	a.mu.Lock()
	turns, cost, notedAt := a.turns, a.cost, a.notedAt
	a.mu.Unlock()
	if time.Since(notedAt) < costLife {
		_ = turns.WaitN(ctx, int(cost)) // a caller that cannot wait so long goes ahead
	}
}
