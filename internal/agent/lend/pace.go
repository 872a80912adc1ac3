package lend

import (
	"context"
	"sync"
	"time"

	"lull.example/lull/internal/agent/brake"
	"lull.example/lull/internal/base/notify"
)

// These bound the agent's CPU time for each byte. Copying includes the search for garbage, and sending includes the sums and the shrinking.
const copyingCost, sendingCost = 1 * time.Nanosecond, 2 * time.Nanosecond

// coreShare is how much of one core an agent may spend on storing snapshots while its services run. The kernel's priorities cannot
// see to that, since an agent has its own session or cgroup, and so as good a claim to the cores as all its services together.
func coreShare(load brake.Load) float64 {
	switch {
	case load.IsExhausted():
		return 0.15
	case load.IsFull():
		return 0.25
	}
	return 0.5
}

// GlanceCost is as in hostapi.Glanced.
func (a *Copies) GlanceCost() time.Duration {
	// This CPU time cannot wait: the fork, the page faults that follow in its parent, and the first reading.
	const work, leastShare = 25 * time.Millisecond, 0.15
	load := a.governor.Load()
	return time.Duration(float64(work) / max(leastShare, load.Idle()/float64(max(load.Agents, 1))))
}

// A pace spaces out that work. Its zero value is ready.
type pace struct {
	mu   sync.Mutex
	next time.Time
}

// book returns how long some work must wait.
func (p *pace) book(work time.Duration, share float64) time.Duration {
	const burst = 10 * time.Millisecond
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	wait := max(p.next.Sub(now), -burst)
	p.next = now.Add(wait + time.Duration(float64(work)/share))
	return wait
}

// charge books some work, and returns how long it should wait. In a pause the cores are idle, and other copies may need the room.
func (a *Copies) charge(work time.Duration) (wait time.Duration) {
	const overhead = 3 // on full cores, and with the collector's part
	a.governor.Excuse(overhead * work)
	if a.Pauses.Paused() {
		return 0
	}
	return a.storing.book(work, coreShare(a.governor.Load()))
}

func (a *Copies) awaitPace(ctx context.Context, work time.Duration) {
	notify.Sleep(ctx, a.charge(work))
}
