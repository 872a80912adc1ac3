package governor

import (
	"time"

	"lull.example/lull/internal/base/ratelimit"
)

// On a busy machine each capture is slow, so the measured budgets alone would refuse a person who sends a few
// requests in a row. A breakpoint is quiet, and exempt from them, while its passes are few and come one at a time.
const (
	// A quiet breakpoint is passed quietPerSecond at most, or as many times at once as would take quietBurst.
	quietPerSecond = 10
	quietBurst     = 10 * time.Second
	// A pass that comes while the last is being read counts so many times, so a hot line is known at once.
	overlapWeight = 12
	// partsPerPass is about how many of one request's processes a host has, at most.
	partsPerPass = 4
	// A logpoint copies one process, so its pass counts as one such part, even if it overlaps others as a request's
	// fan-out does. That holds for logsPerSecond, and for as many at once as would take logBurst.
	logsPerSecond = quietPerSecond * partsPerPass
	logBurst      = 1500 * time.Millisecond

	// All of a host's quiet breakpoints together get no more than this.
	hostQuietPerSecond = 25
	hostQuietBurst     = 16 * time.Second
)

// A Seat is where a pass's thread waited, one at a time. Its Number is 0 if the thread did not wait.
type Seat struct {
	PID, Number int
	// TurnedAway says that the thread would have waited, had the agent not been late. That shows no overlap with another pass.
	TurnedAway bool
}

// A passage is how a breakpoint has been passed lately.
type passage struct {
	last      time.Time
	lastAt    Seat
	lastDelay time.Duration  // of the last pass that was read
	allowance ratelimit.Debt // of a quiet breakpoint
	logPasses ratelimit.Debt // likewise, of logBurst
}

func (p *passage) pass(at Seat, logs bool, now time.Time) {
	cost := time.Second
	if logs {
		p.logPasses.Add(now, cost, logsPerSecond, 2*logBurst)
		if p.logPasses.Owed(now) <= logBurst {
			p.last, p.lastAt = now, at
			p.spend(cost/partsPerPass, now)
			return
		}
	}
	if at.TurnedAway {
		p.spend(cost, now)
		return
	}
	if inTurn := at.Number != 0 && at == p.lastAt; !inTurn && now.Sub(p.last).Abs() <= max(p.lastDelay/2, time.Millisecond/2) {
		cost *= overlapWeight
	}
	p.last, p.lastAt = now, at
	p.spend(cost, now)
}

// serve notes a part of a capture that began on another host.
func (p *passage) serve(now time.Time) { p.spend(time.Second/partsPerPass, now) }

// spend lets the debt pass the allowance, so that a line which stays hot never looks quiet.
func (p *passage) spend(cost time.Duration, now time.Time) {
	p.allowance.Add(now, cost, quietPerSecond, quietBurst+time.Second)
}

// IsQuiet reports whether a breakpoint is exempt from the host's budgets now.
func (g *Governor) IsQuiet(breakpoint Key) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.meter.Now()
	return g.isQuiet(g.account(breakpoint, now), now)
}

func (g *Governor) isQuiet(a *account, now time.Time) bool {
	return a.allowance.Owed(now) < quietBurst && g.quiet.Owed(now) < hostQuietBurst-time.Second
}
