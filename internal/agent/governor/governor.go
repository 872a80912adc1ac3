// Package governor rations what breakpoints cost a host while its services run: the
// agent's CPU time, and the time for which requests are delayed. Both are measured.
//
// A quiet breakpoint is always read, however busy the host: see quiet.go. Beyond that, the
// agent's CPU time runs up a debt, which a share of the cores pays off. While under
// half of the credit is in use, any breakpoint may work. After that only those within
// an equal part of the share may, so a hot line cannot crowd out a quiet one. Work that
// cannot be refused, such as listing hits, asks for the brake once all the credit is gone.
//
// The governor also runs the brake.Machine, and nothing else on a host slows the fleet's clock.
package governor

import (
	"maps"
	"sync"
	"time"

	"lull.example/lull/internal/agent/brake"
	"lull.example/lull/internal/base/ratelimit"
	"lull.example/lull/internal/hostapi"
)

// An allowance is a share of some resource, and for how long that can be taken at once.
type allowance struct {
	share  float64
	credit time.Duration
}

// What may be taken from a host with room to spare, and from a crowded one.
var (
	cpuAllowed = map[bool]allowance{false: {0.15, 2 * time.Second}, true: {0.06, time.Second / 2}}
	// A full host reads fewer hits sooner than it brakes, so this is under fullShare.
	cpuAllowedIfFull = allowance{0.03, time.Second}
	delayAllowed     = map[bool]allowance{false: {1, time.Second}, true: {0.5, 200 * time.Millisecond}}
	// A line is hot once it has been passed hotPerSecond, and so many times more.
	hotBurst = map[bool]int{false: 100, true: 15}
	// A delayed request may hold a lock. Not all passes of a hot line can be read anyway, so few are.
	hotDelayShare = map[bool]float64{false: 0.1, true: 0.01}
)

const (
	hotPerSecond = 100
	// fullHotPeriod is the least time between two reads of a hot line on a full host.
	fullHotPeriod = time.Second
	// floodShare is the least part of the cores that is worth slowing the fleet's clock for.
	floodShare = 0.12
	// ownCredit lets a breakpoint take several turns of its equal part at once.
	ownCredit = 400 * time.Millisecond
	// A refusal has a cost too, so each breakpoint is asked to stay away this long for each that competes.
	retryEach = 5 * time.Millisecond
	// longestWork bounds the mean cost of one piece of work, since that includes all the agent does.
	longestWork = 5 * time.Millisecond
	longestWait = 2 * time.Second
)

// A Meter measures the host.
type Meter interface {
	Now() time.Time
	// CPU returns all the time that the agent has run for.
	CPU() time.Duration
	// Sense returns the load since the last call. The pid is that of a service at a breakpoint, or 0.
	Sense(pid int) brake.Load
}

// A Governor is safe for concurrent use. It calls nothing but its meter while it is locked.
type Governor struct {
	idle     idleGauge
	meter    Meter
	fleet    Fleet
	flood    flood
	demanded chan struct{} // see Demand

	mu       sync.Mutex
	brake    brake.Machine
	pid      int            // of the service that work was last done on
	charged  time.Duration  // of the agent's CPU time
	excused  time.Duration  // of what it is about to use, or has just used; see Excuse
	debt     ratelimit.Debt // of the agent's CPU time
	recent   tally          // since the last period
	meanCost time.Duration
	quiet    ratelimit.Debt   // to the host's allowance for quiet breakpoints
	accounts map[Key]*account // of the breakpoints that have lately been passed
	paces    hostapi.Paces

	pacesAreStale bool // see MissRation
}

// A Key names a breakpoint as it is between two changes. Each starts afresh, since it may match quite other passes.
type Key struct {
	Breakpoint int
	Revision   int64
	Owner      string
	Logs       bool // it is a logpoint
}

type tally struct {
	cpu    time.Duration
	works  int
	passes int
	began  time.Time
}

type account struct {
	logs      bool
	asked     time.Time
	passes    ratelimit.Debt
	hotUntil  time.Time
	cpu       ratelimit.Debt // to its equal part
	delay     ratelimit.Debt
	notBefore time.Time
	effort    float64 // its recent work, in passes listed; see payers
	passage
	ration
}

// New returns a host's governor.
func New(meter Meter, fleet Fleet) *Governor {
	g := &Governor{meter: meter, fleet: fleet, charged: meter.CPU(), meanCost: longestWork, accounts: map[Key]*account{}}
	g.flood.wake, g.flood.read, g.demanded = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	g.brake.Sensed(meter.Now().Add(-time.Hour), meter.Sense(0), 1) // for its limit; the first reading has no use, and must not count as room
	return g
}

// Passed notes a hit of some time ago, whether or not it will be read. Those that are read late together did not come together.
// It reports whether the breakpoint was then well within the allowance of a quiet one.
func (g *Governor) Passed(breakpoint Key, at Seat, ago time.Duration) (isQuiet bool) {
	g.Busy()
	g.mu.Lock()
	defer g.mu.Unlock()
	a := g.account(breakpoint, g.meter.Now())
	then := a.asked.Add(-ago)
	most := time.Duration(hotBurst[g.isBusy()]) * time.Second / hotPerSecond
	if a.passes.Add(then, time.Second, hotPerSecond, most) {
		if then.After(a.hotUntil.Add(coolTime)) {
			g.noteOnset(breakpoint, a.asked)
		}
		a.hotUntil = then.Add(time.Second)
	}
	a.pass(at, a.logs, then)
	g.recent.passes++
	a.effort++
	g.pid = at.PID
	return a.allowance.Owed(then) < quietBurst/5
}

// Admit asks to read a hit. If that is refused, it says how long the breakpoint should stay away.
func (g *Governor) Admit(breakpoint Key) (wait time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.settle()
	a := g.account(breakpoint, now)
	if wait = g.wait(a, now); wait == 0 {
		g.charge(a, now)
	}
	return wait
}

// Serve notes a part of a capture that began on another host. A refusal would waste the
// other parts, so it returns how long that host should wait before the next.
func (g *Governor) Serve(breakpoint Key, pid int) (wait time.Duration) {
	g.Busy()
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.settle()
	a := g.account(breakpoint, now)
	g.pid = pid
	a.serve(now)
	g.charge(a, now)
	return g.wait(a, now)
}

// Delayed says for how long a hit held up its request. It returns what Admit would.
func (g *Governor) Delayed(breakpoint Key, delay time.Duration) (wait time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.settle()
	a, allowed := g.account(breakpoint, now), delayAllowed[g.isBusy()]
	if a.lastDelay = delay; now.Before(a.hotUntil) {
		allowed.share = hotDelayShare[g.isBusy()]
		if g.brake.Load().IsFull() && !g.isQuiet(a, now) && until(a.notBefore, now) < fullHotPeriod {
			a.notBefore = now.Add(fullHotPeriod)
		}
	}
	a.delay.Add(now, delay, allowed.share, allowed.credit+longestWait)
	return g.wait(a, now)
}

// Postpone makes a breakpoint wait, because another host has asked for that.
func (g *Governor) Postpone(breakpoint Key, wait time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.meter.Now()
	if a := g.account(breakpoint, now); wait > a.notBefore.Sub(now) {
		a.notBefore = now.Add(min(wait, longestWait))
	}
}

func until(t, now time.Time) time.Duration {
	if t.Before(now) {
		return 0
	}
	return t.Sub(now)
}

// settle adds the CPU time that the agent has used to its debt. Time that passed unwatched has paid for itself.
func (g *Governor) settle() (now time.Time) {
	now, cpu, allowed := g.meter.Now(), g.meter.CPU(), g.cpuAllowance()
	onlySending := len(g.accounts) == 0 && now.Before(g.flood.sendUntil)
	forgiven := min(cpu-g.charged, g.excused)
	g.excused -= forgiven
	if used := cpu - g.charged - forgiven; g.flood.watching.Load() && !onlySending {
		g.recent.cpu += used
		g.debt.Add(now, used, allowed.share*g.cores(), allowed.credit*5/4)
		g.flood.debt.Add(now, used, fullShare*g.cores(), 2*fullCredit)
	}
	g.charged = cpu
	return now
}

func (g *Governor) charge(a *account, now time.Time) {
	allowed := g.cpuAllowance()
	a.effort += readEffort
	nudge(g.flood.read)
	if g.isQuiet(a, now) {
		cost := time.Second
		if a.logs {
			cost /= partsPerPass
		}
		g.quiet.Add(now, cost, hostQuietPerSecond, hostQuietBurst)
	}
	if g.recent.works++; g.debt.Owed(now) > allowed.credit/2 {
		part := allowed.share * g.cores() / 2 / float64(len(g.accounts))
		a.cpu.Add(now, g.meanCost, part, 10*longestWait)
	}
}

func (g *Governor) wait(a *account, now time.Time) time.Duration {
	if g.isQuiet(a, now) {
		return until(a.notBefore, now)
	}
	wait := min(a.cpu.Owed(now)-ownCredit, g.debt.Owed(now)-g.cpuAllowance().credit/2)
	if wait = max(wait, a.delay.Owed(now)-delayAllowed[g.isBusy()].credit, until(a.notBefore, now)); wait > 0 {
		wait = max(wait, retryEach*time.Duration(len(g.accounts)))
	}
	return min(wait, longestWait)
}

func (g *Governor) account(breakpoint Key, now time.Time) *account {
	a := g.accounts[breakpoint]
	if a == nil {
		a = &account{logs: breakpoint.Logs}
		g.accounts[breakpoint] = a
		g.noteOnset(breakpoint, now)
	}
	a.asked = now
	return a
}

// review ends a period. It returns over 1 if the agent has no credit left, and took too much for so much of the fleet's time.
func (g *Governor) review(fleetTime time.Duration) (load float64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now, allowed := g.settle(), g.cpuAllowance()
	if g.recent.works > 0 {
		g.meanCost = (g.meanCost + min(g.recent.cpu/time.Duration(g.recent.works), longestWork)) / 2
	}
	elapsed := g.timeAtFullRate(now.Sub(g.recent.began), fleetTime)
	if g.isRationed() { // its reads, and the snapshots of a shared fleet, would cost as much under the brake
		g.recent.cpu = min(g.recent.cpu, time.Duration(g.recent.passes)*listingCost)
	}
	if g.debt.Owed(now) > allowed.credit {
		load = float64(g.recent.cpu) / float64(elapsed) / (max(allowed.share, floodShare) * g.cores())
	}
	g.recent, g.excused = tally{began: now}, g.excused/2
	maps.DeleteFunc(g.accounts, func(_ Key, a *account) bool {
		a.effort *= effortDecay
		return now.Sub(a.asked) > 2*longestWait && a.cpu.Owed(now) == 0 && a.allowance.Owed(now) == 0
	})
	return load
}

func (g *Governor) cpuAllowance() allowance {
	if g.brake.Load().IsFull() {
		return cpuAllowedIfFull
	}
	return cpuAllowed[g.isBusy()]
}

func (g *Governor) isBusy() bool { return g.brake.Load().IsBusy() }

func (g *Governor) cores() float64 { return g.brake.Load().Limit }
