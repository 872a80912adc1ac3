package agent

import (
	"sync"
	"time"

	"lull.example/lull/internal/agent/pass"
)

// A ring's room is freed in order, so one hit that waits long would fill it with finished ones.

// slowPeriod is how often a hit that waits looks at its ring.
const slowPeriod = 100 * time.Millisecond

// yieldWhileSlow lets a hit give up its place in the ring while it waits for something, if that is needed.
// It leaves a stand-in on the disk. The function that it returns ends that.
func (v *visit) yieldWhileSlow(forWhat string) (done func()) {
	if v.state.Outcome() != pass.Yes {
		return func() {}
	}
	standIn := v.record.WithUnread("its agent ended while it waited for " + forWhat)
	var mu sync.Mutex
	var timer *time.Timer
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(slowPeriod, func() {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case timer == nil:
		case v.Member.Ring.HeldUp() >= mostUnacknowledged && !v.Member.Traps.IsParked(v.Hit) && v.hits.outbox.StandIn(standIn) == nil:
			v.hits.settle(v.Member, v.Hit)
		default:
			timer.Reset(slowPeriod)
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		timer = nil
	}
}
