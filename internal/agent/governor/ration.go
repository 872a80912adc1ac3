package governor

import (
	"context"
	"math/rand/v2"
	"time"

	"lull.example/lull/internal/hostapi"
)

// In a large fleet, the coordinator gives each busy breakpoint a pace, which keeps all hosts' reads within what it can store.

// listingCost is about the most CPU time that one hit takes which is not read.
const listingCost = 25 * time.Microsecond

// A ration is one breakpoint's part of the fleet's budget. It ends with its account, once the passes have.
type ration struct {
	pace     time.Duration // 0 if the breakpoint is not rationed
	nextRead time.Time
	demand   int // hits of which the coordinator has not been told
}

// Demand counts a hit that may be rationed.
func (g *Governor) Demand(breakpoint Key) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if a := g.accounts[breakpoint]; a != nil {
		a.demand++
		nudge(g.demanded)
	}
}

// AwaitDemand waits for a call of Demand. It reports false if ctx ends first.
func (g *Governor) AwaitDemand(ctx context.Context) bool {
	select {
	case <-g.demanded:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// TakeDemands returns the hits since the last call.
func (g *Governor) TakeDemands() (demands []hostapi.Demand) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for key, a := range g.accounts {
		if a.demand > 0 {
			demands = append(demands, hostapi.Demand{Breakpoint: key.Breakpoint, Owner: key.Owner, Logs: key.Logs, Hits: a.demand})
			a.demand = 0
		}
	}
	return demands
}

// HasNewDemand reports whether a breakpoint with no pace has had hits, while others are rationed.
func (g *Governor) HasNewDemand() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, a := range g.accounts {
		if a.demand > 0 && a.pace == 0 {
			return len(g.paces) > 0
		}
	}
	return false
}

// Ration takes the coordinator's latest paces, which it does not change.
func (g *Governor) Ration(paces hostapi.Paces) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.meter.Now()
	g.paces, g.pacesAreStale = paces, false
	for key, a := range g.accounts {
		a.setPace(paces[key.Breakpoint], now)
	}
}

// MissRation says that the coordinator has not given its paces for a while. The last ones stand, but not for breakpoints that have become quiet.
func (g *Governor) MissRation() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.pacesAreStale = true
}

func (r *ration) setPace(pace time.Duration, now time.Time) {
	left := rand.Float64() // so that the hosts' turns are spread out
	if r.pace > 0 {
		left = float64(until(r.nextRead, now)) / float64(r.pace)
	}
	r.pace, r.nextRead = pace, now.Add(time.Duration(left*float64(pace)))
}

// AdmitRationed is Admit for a hit that must also keep to its breakpoint's pace, if that has one.
func (g *Governor) AdmitRationed(breakpoint Key) (wait time.Duration) {
	if wait = g.takeTurn(breakpoint); wait > 0 {
		return wait
	}
	return g.Admit(breakpoint)
}

func (g *Governor) takeTurn(breakpoint Key) (wait time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.meter.Now()
	a := g.account(breakpoint, now)
	if now.Before(a.nextRead) && (!g.pacesAreStale || !g.isQuiet(a, now)) {
		return min(a.nextRead.Sub(now), longestWait)
	}
	a.nextRead = now.Add(a.pace)
	return 0
}

// isRationed reports whether some breakpoint that is being passed has a pace. The caller has the lock.
func (g *Governor) isRationed() bool {
	for _, a := range g.accounts {
		if a.pace > 0 {
			return true
		}
	}
	return false
}

// noteOnset says that a breakpoint's first reads may come in a burst. Those of one that has a pace cannot. The caller has the lock.
func (g *Governor) noteOnset(breakpoint Key, now time.Time) {
	if g.paces[breakpoint.Breakpoint] == 0 {
		g.flood.onset = now
	}
}
