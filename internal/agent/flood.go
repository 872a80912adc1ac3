package agent

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/horizon"
)

// The budget can refuse to read a hit, but every hit must be listed, and every
// breakpoint armed. So a flood of either puts the brake on, and costs the fleet
// real time instead of its deadlines.
const (
	listingCost  = 25 * time.Microsecond
	judgingCost  = 10 * time.Microsecond // more, for a pass of a breakpoint with a hit condition
	countingCost = time.Microsecond      // of a pass whose condition was not tested
	orderCost    = 3 * time.Millisecond  // of a change to the breakpoints
	// Changes count only beyond what a few people make.
	usualOrdersPerSecond, usualOrderBurst = 10, 20
	// floodShare is the part of the cores, in fleet time, from which that work is a flood.
	floodShare  = 0.05
	floodPeriod = 100 * time.Millisecond
)

// A floodGauge adds up work that cannot be refused.
type floodGauge struct {
	orders  *rate.Limiter
	cost    atomic.Int64
	watched atomic.Bool
}

func (a *agent) noteOrder() {
	if !a.flood.orders.Allow() {
		a.noteUnrefusable(orderCost)
	}
}

func (a *agent) noteUnrefusable(cost time.Duration) {
	if a.flood.cost.Add(int64(cost)); !a.flood.watched.Swap(true) {
		go a.watchFlood()
	}
}

// watchFlood keeps the brake on during a flood. It returns once that has ended.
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
		if cost = a.flood.cost.Load(); float64(cost) > share*length*float64(proc.Cores) {
			release, share = a.brake(), floodShare/2
		} else {
			release, share = func() {}, floodShare
		}
		releaseLast()
	}
	release()
}
