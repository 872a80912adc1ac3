package lend

import (
	"context"
	"sync"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hostapi"
)

// The kernel's priorities cannot make snapshots yield to services: an agent has its own session or cgroup,
// and so as good a claim to the cores as all its services together. So it takes only from what is idle.

// storingShare is how many cores an agent may spend on storing.
func (a *Copies) storingShare() float64 {
	const least, most = 0.1, 2
	load := a.governor.Load()
	reserve := min(1, load.Cores/10) // some cores look idle even while services queue for others
	return min(max(least, (a.governor.IdleNow()-reserve)/float64(max(load.Agents, 1))), most)
}

// GlanceCost says how soon the host could take another glance.
func (a *Copies) GlanceCost() hostapi.GlanceCost {
	// This CPU time cannot wait: the fork, the page faults that follow in its parent, and the first reading.
	const work, leastCores = 25 * time.Millisecond, 0.5
	const usualForks, delayPerFork = 8, 10 * time.Millisecond
	share := max(leastCores, a.governor.IdleNow()) / float64(max(a.governor.Load().Agents, 1))
	return hostapi.GlanceCost{CPU: time.Duration(float64(work) / share), Backlog: time.Duration(max(0, a.forks.count()-usualForks)) * delayPerFork}
}

// IsSwamped reports whether the host will make no more forks until some have been copied.
func (a *Copies) IsSwamped() bool { return a.forks.count() >= mostForks }

// giveWay has storing rest for a moment, since a request or its user is waiting and may need the cores.
func (a *Copies) giveWay() {
	const moment = 30 * time.Millisecond
	share := a.storingShare()
	a.storing.mu.Lock()
	defer a.storing.mu.Unlock()
	a.storing.settle(share)
	a.storing.debt = max(a.storing.debt, burst+time.Duration(share*float64(moment)))
}

// burst is the debt that needs no rest.
const burst = 5 * time.Millisecond

// longestWait bounds one rest, since after a few seconds the host would count as stalled.
const longestWait = time.Second

// A pace keeps storing within its share, which may change at any time. Its zero value is ready.
type pace struct {
	mu   sync.Mutex
	debt time.Duration // of CPU time
	asOf time.Time
}

// settle pays off the debt for the time that has passed. It needs p.mu.
func (p *pace) settle(share float64) {
	now := time.Now()
	p.debt, p.asOf = max(0, p.debt-time.Duration(share*float64(min(now.Sub(p.asOf), time.Hour)))), now
}

// book adds some work to the debt if that has been paid off, or if the work is done already. Otherwise it returns how long to wait.
func (p *pace) book(work time.Duration, share float64, isDone bool) (wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.settle(share)
	if p.debt > burst && !isDone {
		return time.Duration(float64(p.debt) / share)
	}
	p.debt = min(p.debt+work, time.Duration(share*float64(longestWait)))
	return 0
}

// excusedPerBooked allows for full cores, and the collector's part.
const excusedPerBooked = 3

// charge books work that has been done. In a pause the cores are idle, and other copies may need the room.
func (a *Copies) charge(work time.Duration) {
	a.governor.Excuse(excusedPerBooked * work)
	if !a.Pauses.Paused() {
		a.storing.book(work, a.storingShare(), true)
	}
}

// awaitPace waits until some work may be done, and books it.
func (a *Copies) awaitPace(ctx context.Context, work time.Duration) {
	const longestSleep = 100 * time.Millisecond
	defer a.governor.Excuse(excusedPerBooked * work)
	for ctx.Err() == nil && !a.Pauses.Paused() {
		wait := a.storing.book(work, a.storingShare(), false)
		if wait == 0 {
			return
		}
		notify.Sleep(ctx, min(wait, longestSleep))
	}
}

// pacer returns what the writing of a copy calls often, until done. That books the time since its last rest, and rests as the host's share demands.
// A very large copy also gives way to smaller ones, or else every snapshot that touches its host would wait for it.
func (a *Copies) pacer(ctx context.Context, size int) (pace func() error, done func()) {
	const slice, veryLarge = 2 * time.Millisecond, 384 << 20
	done = func() {}
	if size < veryLarge {
		a.smallWrites.Add(1)
		done = func() { a.smallWrites.Add(-1) }
	}
	began := time.Now()
	return func() error {
		worked := time.Since(began)
		if worked < slice {
			return nil
		}
		a.awaitPace(ctx, min(worked, 10*slice)) // the rest was a wait for the disk or a core
		if size >= veryLarge && a.smallWrites.Load() > 0 {
			notify.Sleep(ctx, 10*slice)
		}
		began = time.Now()
		a.wroteAt.Store(began.UnixNano())
		return ctx.Err()
	}, done
}
