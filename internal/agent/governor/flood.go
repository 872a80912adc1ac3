package governor

import (
	"context"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/horizon"
)

const (
	period = 100 * time.Millisecond
	// idlePeriod is how often the host is sensed anyway, so that its state is known at the first hit.
	idlePeriod = 2 * time.Second

	// A host whose cores are full has no room for a burst, so it is watched more closely,
	// and brakes as soon as the agent has overdrawn a small allowance.
	fullPeriod = period / 5
	fullShare  = 0.025
	fullCredit = 250 * time.Millisecond
	// fullMemory is long because a host under the brake only looks idle.
	fullMemory = 10 * time.Second
	// roomMemory outlasts a burst, such as that of starting the services.
	roomMemory = 3 * time.Second
	// readingTime outlasts the reading of a first breakpoint's builds, which may itself fill the cores.
	readingTime = 10 * time.Second
	// FullSensePeriod is how often the cores of a host that has lately been full should be sensed.
	FullSensePeriod = 500 * time.Millisecond
)

type flood struct {
	wake     chan struct{}
	watching atomic.Bool

	// These need the governor's lock.
	fullUntil time.Time
	roomUntil time.Time // by the latest reading that found room
	ample     bool      // see NoteRoom
	keptUntil time.Time // see keepRoom
	sendUntil time.Time
	fullNow   bool      // by the latest reading
	paidAt    time.Time // of the debt to a full host's allowance
}

// NoteCores says whether the host's cores are nearly full.
func (g *Governor) NoteCores(full bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.flood.fullNow = full; full {
		g.flood.fullUntil = g.meter.Now().Add(fullMemory)
	}
}

// Full reports whether they have lately been.
func (g *Governor) Full() bool {
	full, _ := g.strain(false)
	return full
}

// NoteRoom says that the cores had room though the fleet's clock ran at its full rate, and whether it would do for reading all the host's builds.
func (g *Governor) NoteRoom(ample bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.flood.roomUntil, g.flood.ample = g.meter.Now().Add(roomMemory), ample
}

// StaysFull is Full for more than a burst, such as that of starting the services.
func (g *Governor) StaysFull() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.meter.Now()
	return now.Before(g.flood.fullUntil) && !g.flood.hasRoom(now)
}

func (f *flood) hasRoom(now time.Time) bool {
	return now.Before(f.roomUntil) || now.Before(f.keptUntil)
}

// keepRoom judges the host as it was before builds began to be read. Only a recent reading counts, so this cannot go on for ever.
func (f *flood) keepRoom(now time.Time) {
	if f.ample && now.Before(f.roomUntil) {
		f.keptUntil = now.Add(readingTime)
	}
}

// Arming notes a new breakpoint, for which the host's builds may be read.
func (g *Governor) Arming() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.flood.keepRoom(g.meter.Now())
}

// Sending notes that a part of a build is being sent. That is no flood, and ends by itself,
// so for a moment the agent's CPU time is not charged, unless hits are coming too.
func (g *Governor) Sending() {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.settle()
	g.flood.sendUntil = now.Add(2 * period)
	g.flood.keepRoom(now)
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

// strain reports whether the host has lately been full, and if so whether the agent takes too much of it.
// A host that has no brake on, and has room now, was only full for a moment, perhaps of lull's own work.
func (g *Governor) strain(braking bool) (full, overdrawn bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.settle()
	full = now.Before(g.flood.fullUntil)
	burst := len(g.accounts) == 0 && g.flood.hasRoom(now) // with no hits, no flood is beginning
	return full, full && (braking || g.flood.fullNow && !burst) && until(g.flood.paidAt, now) > fullCredit
}

// awaitPeriod ends early if the host becomes overdrawn.
func (g *Governor) awaitPeriod(ctx context.Context, braking bool) (overdrawn bool) {
	full, was := g.strain(braking)
	if !full {
		notify.Sleep(ctx, period)
		return false
	}
	for range period / fullPeriod {
		notify.Sleep(ctx, fullPeriod)
		if _, overdrawn = g.strain(braking); overdrawn && !was {
			break
		}
	}
	return overdrawn
}

// Busy notes work that cannot be refused. CPU time counts only while there is some.
func (g *Governor) Busy() {
	select {
	case g.flood.wake <- struct{}{}:
	default:
	}
}

// Run keeps the brake on during floods, which then cost the fleet real time instead of its deadlines.
func (g *Governor) Run(ctx context.Context, fleetTime func() time.Duration, brake func() (release func())) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(idlePeriod):
			g.review(idlePeriod)
		case <-g.flood.wake:
			g.watch(ctx, fleetTime, brake)
		}
	}
}

// watch returns once nothing has happened for a while.
func (g *Governor) watch(ctx context.Context, fleetTime func() time.Duration, brake func() func()) {
	const idlePeriods = 10
	g.review(period)
	g.flood.watching.Store(true)
	defer g.flood.watching.Store(false)
	release, braking := func() {}, false
	for idle := 0; idle < idlePeriods && ctx.Err() == nil; idle++ {
		began := fleetTime()
		overdrawn := g.awaitPeriod(ctx, braking)
		select {
		case <-g.flood.wake:
			idle = 0
		default:
		}
		releaseLast := release
		release = func() {}
		load := g.review(max(fleetTime()-began, time.Duration(float64(period)*horizon.BrakeRate)))
		if braking = (load > 1 || overdrawn) && idle == 0; braking {
			release = brake()
		}
		releaseLast()
	}
	release()
}
