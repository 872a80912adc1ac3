package governor

import (
	"cmp"
	"context"
	"slices"
	"time"

	"lull.example/lull/internal/agent/brake"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hostapi"
)

const (
	// brakeTimeout allows for engaging hosts that are 300 ms away.
	brakeTimeout = 10 * time.Second
	// sensePeriod is how often the load is read. That is twice as often while there is work, or the host is full.
	sensePeriod = time.Second

	// readEffort is about how many passes can be listed for the cost of reading one.
	readEffort = 50
	// effortDecay, in each period, makes a breakpoint's effort that of about the last second.
	effortDecay = 0.9
	mostPayers  = 10
)

// A Fleet is the fleet's clock, as one host can reach it. The governor calls it with no lock held.
type Fleet interface {
	Time() time.Duration
	// Slow slows the clock until release is called. It returns once the clock is slow, or cannot be slowed, or ctx ends.
	Slow(ctx context.Context) (release func())
	// SetExhausted says whether the host is too full for the clock's rounds at their usual pace.
	SetExhausted(bool)
	// CausesChanged says that Causes has.
	CausesChanged()
	// Agents counts those on the host's machine.
	Agents() int
}

// Brake slows the fleet's clock until release is called, if some work needs that. It waits for the clock to be slow until ctx ends.
func (g *Governor) Brake(ctx context.Context, work brake.Work, payers ...hostapi.Payer) (release func()) {
	var claim brake.Claim
	var needed bool
	g.changeBrake(func() {
		if work == brake.SendingBuild {
			payers = g.flood.changers
		}
		claim, needed = g.brake.Ask(g.meter.Now(), work, payers...)
	})
	if !needed {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, brakeTimeout)
	defer cancel()
	speedUp := g.fleet.Slow(ctx)
	return func() {
		speedUp()
		g.changeBrake(func() { g.brake.Release(claim) })
	}
}

func (g *Governor) changeBrake(change func()) {
	g.mu.Lock()
	before := g.brake.Causes()
	change()
	same := slices.Equal(before, g.brake.Causes())
	g.mu.Unlock()
	if !same {
		g.fleet.CausesChanged()
	}
}

// Causes says why the brake is on, or last was.
func (g *Governor) Causes() []hostapi.BrakeCause {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.brake.Causes()
}

// Load returns the host's latest.
func (g *Governor) Load() brake.Load {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.brake.Load()
}

// StaysFull reports whether the host has been full for more than a burst.
func (g *Governor) StaysFull() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.brake.Settled(g.meter.Now()).IsFull()
}

// IdleCores returns how many the agent could use, and no service needs.
func (g *Governor) IdleCores() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	load := g.brake.Load()
	return min(load.Idle(), load.Limit-1)
}

// payers shares out the agent's recent work among the users who caused the most. Each has
// a breakpoint if that alone made over half of their part. The caller has the lock.
func (g *Governor) payers() (payers []hostapi.Payer) {
	total, byUser := 0.0, map[string]float64{}
	for key, a := range g.accounts {
		total += a.effort
		byUser[key.Owner] += a.effort
	}
	if total < 1 {
		return g.flood.changers
	}
	chief := map[string]int{}
	for key, a := range g.accounts {
		if a.effort > byUser[key.Owner]/2 {
			chief[key.Owner] = key.Breakpoint
		}
	}
	for user, effort := range byUser {
		payers = append(payers, hostapi.Payer{User: user, Breakpoint: chief[user], Weight: effort / total})
	}
	slices.SortFunc(payers, func(a, b hostapi.Payer) int { return cmp.Compare(b.Weight, a.Weight) })
	return payers[:min(len(payers), mostPayers)]
}

// Sense reads the host's load until ctx ends.
func (g *Governor) Sense(ctx context.Context) error {
	for wait := sensePeriod / 2; ctx.Err() == nil; {
		began, fleetBegan := g.meter.Now(), g.fleet.Time()
		notify.Sleep(ctx, wait)
		reading := g.meter.Sense(g.watchedPID())
		reading.Agents = g.fleet.Agents()
		g.fleet.SetExhausted(reading.IsExhausted()) // as it is at this rate, since the coordinator raises the rate until it is again
		now, fleetNow := g.meter.Now(), g.fleet.Time()
		g.mu.Lock()
		g.brake.Sensed(now, reading, min(1, float64(fleetNow-fleetBegan)/float64(now.Sub(began))))
		if wait = sensePeriod; g.brake.Load().IsFull() || g.flood.watching.Load() {
			wait /= 2
		}
		g.mu.Unlock()
	}
	return nil
}

// watchedPID returns the service that last passed a breakpoint, unless that is long ago. Sensing one reads some fifty files.
func (g *Governor) watchedPID() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.accounts) == 0 {
		return 0
	}
	return g.pid
}
