package governor

import (
	"context"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/agent/brake"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/ratelimit"
	"lull.example/lull/internal/horizon"
	"lull.example/lull/internal/hostapi"
)

const (
	period = 100 * time.Millisecond

	// A host whose cores are full has no room for a burst, so it is watched more closely,
	// and brakes as soon as the agent has overdrawn a small allowance. That must cover the listing of a hot line
	// together with the brake's own rounds, or a brake that is on would never end.
	fullPeriod = period / 5
	fullShare  = 0.04
	fullCredit = 150 * time.Millisecond

	// onsetTime is how long a breakpoint's first reads may take. One that has not been hot for coolTime can begin anew.
	onsetTime, coolTime = time.Second, quietBurst

	// payerPeriods is how long a flood keeps the same payers, since each change of them is a report to the coordinator.
	payerPeriods = 20
)

type flood struct {
	wake     chan struct{}
	read     chan struct{} // a hit or a caller is being read
	watching atomic.Bool

	// These need the governor's lock.
	sendUntil time.Time
	onset     time.Time       // when a breakpoint was last new here, or newly hot
	passRate  float64         // in a real second, when the clock was last not slowed
	debt      ratelimit.Debt  // to a full host's allowance
	changers  []hostapi.Payer // whose breakpoints were last added
}

// Changing notes a change of the breakpoints, and those that it adds. The host's builds may be read for them.
func (g *Governor) Changing(added []hostapi.Payer) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(added) > 0 {
		g.flood.changers = added
		g.brake.ExpectBuilds(g.meter.Now())
	}
}

// Sending notes that a part of a build is being sent. That is no flood, and ends by itself,
// so for a moment the agent's CPU time is not charged, unless hits are coming too.
func (g *Governor) Sending() {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.settle()
	g.flood.sendUntil = now.Add(2 * period)
	g.brake.ExpectBuilds(now)
}

// Excuse notes work for a snapshot. Copying is done while the services are frozen, and sending has a pace of its own, so neither
// is a reason to slow the clock or refuse a capture. As for a build, the agent's CPU time is then not charged unless other
// hits are coming too. If they are, only the work's own cost is left out.
func (g *Governor) Excuse(cost time.Duration) {
	const aftermath = 500 * time.Millisecond // which covers the resume, and the clearing of the breakpoint
	g.mu.Lock()
	defer g.mu.Unlock()
	g.excused += cost
	g.flood.sendUntil = g.meter.Now().Add(aftermath)
}

// Overlook leaves out the cost of work that is done only because the clock is slow. That is no reason to keep it slow.
func (g *Governor) Overlook(cost time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.excused += cost
}

// Busy notes work that cannot be refused. CPU time counts only while there is some.
func (g *Governor) Busy() { nudge(g.flood.wake) }

func nudge(waiter chan struct{}) {
	select {
	case waiter <- struct{}{}:
	default:
	}
}

// work says what the agent is spending its time on, as a flood or as a burst. The caller has the lock.
func (g *Governor) work(isFlood bool) brake.Work {
	switch hasHits := len(g.accounts) > 0; {
	case hasHits && isFlood:
		return brake.FloodOfHits
	case hasHits && g.meter.Now().Sub(g.flood.onset) < onsetTime:
		return brake.BurstOfHits
	case g.isRationed():
		return brake.RationedHits
	case hasHits:
		return brake.SteadyHits
	case isFlood:
		return brake.FloodOfChanges
	}
	return brake.BurstOfChanges
}

// timeAtFullRate returns how long the last period's work would have taken to come, had the clock not been slowed.
// Passes that are driven by the fleet's clock would have come in its time. Others come as fast whatever the
// clock does, so a brake that has not lowered their rate must not count them as a flood that it holds back.
// The caller has the lock.
func (g *Governor) timeAtFullRate(realTime, fleetTime time.Duration) time.Duration {
	const lowered = 0.75
	passRate := float64(g.recent.passes) / realTime.Seconds()
	if fleetTime > realTime/2 {
		g.flood.passRate = passRate
	} else if passRate >= lowered*g.flood.passRate {
		return realTime
	}
	return fleetTime
}

// strain reports whether the host is too full for a burst, and if so whether the agent has made one.
func (g *Governor) strain() (full, overdrawn bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.settle()
	full = g.brake.Needs(now, g.work(false))
	return full, full && g.flood.debt.Owed(now) > fullCredit
}

// awaitPeriod ends early if the host becomes overdrawn.
func (g *Governor) awaitPeriod(ctx context.Context) (overdrawn bool) {
	full, was := g.strain()
	if !full {
		notify.Sleep(ctx, period)
		return false
	}
	end := time.NewTimer(period)
	defer end.Stop()
	for ended := false; !ended && (was || !overdrawn); {
		var poll <-chan time.Time
		if !g.hasHits() { // a burst of hits begins with reads, but a burst of changes gives no sign
			poll = time.After(fullPeriod)
		}
		select {
		case <-poll:
		case <-g.flood.read:
		case <-end.C:
			ended = true
		case <-ctx.Done():
			ended = true
		}
		_, overdrawn = g.strain()
	}
	return overdrawn
}

func (g *Governor) hasHits() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.accounts) > 0
}

// Run asks for the brake during floods, which then cost the fleet real time instead of its deadlines.
func (g *Governor) Run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(longestWait):
			g.review(longestWait)
		case <-g.flood.wake:
			g.watch(ctx)
		}
	}
}

// watch returns once nothing has happened for a while.
func (g *Governor) watch(ctx context.Context) {
	const idlePeriods = 10
	g.review(period)
	g.flood.watching.Store(true)
	defer g.flood.watching.Store(false)
	release, strained := func() {}, 0
	var payers []hostapi.Payer
	for idle := 0; idle < idlePeriods && ctx.Err() == nil; idle++ {
		began := g.fleet.Time()
		overdrawn := g.awaitPeriod(ctx)
		select {
		case <-g.flood.wake:
			idle = 0
		default:
		}
		releaseLast := release
		load := g.review(max(g.fleet.Time()-began, time.Duration(float64(period)*horizon.BrakeRate)))
		if (load > 1 || overdrawn) && idle == 0 {
			g.mu.Lock()
			work := g.work(!overdrawn)
			if strained%payerPeriods == 0 {
				payers = g.payers()
			}
			g.mu.Unlock()
			release, strained = g.Brake(ctx, work, payers...), strained+1
		} else {
			release, strained = func() {}, 0
		}
		releaseLast()
	}
	release()
}
