package agent

import (
	"sync"
	"time"

	"lull.example/lull/internal/base/delay"
)

// A thread that waits at a breakpoint keeps its place in Go's scheduler, of which a process has only GOMAXPROCS.
// So requests queue behind it, even those that pass no breakpoint, and no request's own sum of delays shows that.
// A process therefore has one budget for the waits of all captures and logpoints, however quiet each of them is.
// A wait costs its length divided by GOMAXPROCS, and a quarter of the fleet's time is taken off the sum.

const (
	tooStalled = "captures and logpoints together had kept its process's threads waiting for as long as is safe; set fewer, or narrow them with --if or --mine"
	// longestStallRest bounds how long a breakpoint stays away for its process's budget.
	longestStallRest = time.Second
)

// stalls has those sums. Its zero value is ready.
type stalls struct {
	byProcess delay.Ledger[uint64] // by incarnation
	bySeat    delay.Ledger[seat]   // so that a wait counts once, however many breakpoints share its line
}

// A seat is where one thread at a time waits.
type seat struct {
	incarnation uint64
	number      int
}

// stallRest returns how long the pass's breakpoint should stay away from its process, or 0 if the pass may be read.
// Only quiet breakpoints may use the second half of the budget, so that hot ones cannot crowd them out.
func (v *visit) stallRest() time.Duration {
	a, limit := v.hits, v.intent.SnapshotWait()
	if !a.governor.IsQuiet(v.account()) {
		limit /= 2
	}
	rest := a.stalls.byProcess.UntilWithin(v.Member.Incarnation, limit, a.fleetTime())
	if rest == 0 || !v.Member.Traps.IsParked(v.Hit) { // reading the copy that a thread has left delays nobody
		return 0
	}
	return min(max(rest, delayedRest), longestStallRest)
}

// chargeStall has the thread's wait charged to its process when the thread is released. A refusal has a wait too.
func (v *visit) chargeStall() {
	a := v.hits
	p, err := v.Member.Copier()
	if err != nil || !v.Member.Traps.IsParked(v.Hit) { // the stub has its own limit for waits that run out
		return
	}
	since, longest := a.fleetTime()-v.age(), v.longestPark()
	v.chargeProcess = sync.OnceFunc(func() {
		now := a.fleetTime()
		waited := a.stalls.bySeat.Charge(seat{v.Member.Incarnation, v.Seat()}, since, min(now, since+longest))
		a.stalls.byProcess.Add(v.Member.Incarnation, waited/time.Duration(p.MaxProcs()), now)
	})
}
