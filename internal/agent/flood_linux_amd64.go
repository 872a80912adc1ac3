package agent

import (
	"runtime"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/horizon"
	"lull.example/lull/internal/notify"
)

// The budget can refuse to read a hit, but every hit must be listed. So a flood of
// them puts the brake on, and costs the fleet real time instead of its deadlines.
const (
	listingCost  = 25 * time.Microsecond
	countingCost = time.Microsecond // of a pass whose condition was not tested
	// floodShare is the part of the cores, in fleet time, from which that work is a flood.
	floodShare  = 0.05
	floodPeriod = 100 * time.Millisecond
)

// A floodGauge adds up work that cannot be refused. Its zero value is ready.
type floodGauge struct {
	cost    atomic.Int64
	watched atomic.Bool
}

func (a *agent) noteUnrefusable(cost time.Duration) {
	if a.flood.cost.Add(int64(cost)); !a.flood.watched.Swap(true) {
		go a.watchFlood()
	}
}

// watchFlood keeps the brake on during a flood. It returns once the hits have ended.
func (a *agent) watchFlood() {
	defer a.flood.watched.Store(false)
	release, share := func() {}, floodShare
	for cost := int64(1); cost > 0; {
		began, _ := a.page.Now()
		a.flood.cost.Store(0)
		if notify.Sleep(a.ctx, floodPeriod); a.ctx.Err() != nil {
			break
		}
		now, _ := a.page.Now()
		length := max(float64(now-began), float64(floodPeriod)*horizon.BrakeRate) // a pause is no flood
		releaseLast := release
		if cost = a.flood.cost.Load(); float64(cost) > share*length*float64(runtime.GOMAXPROCS(0)) {
			release, share = a.brake(), floodShare/2
		} else {
			release, share = func() {}, floodShare
		}
		releaseLast()
	}
	release()
}
