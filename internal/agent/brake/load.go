package brake

import (
	"cmp"
	"slices"
	"time"
)

const (
	// busyUse is the share of the cores above which goroutines queue, where the kernel cannot see them.
	busyUse = 0.55
	// fullUse is the share above which a host cannot take even a burst of captures.
	fullUse = 0.7
	// burstCores are enough for one, whatever share of a larger host they are.
	burstCores = 1.5
	// roomCores are enough for listing a flood of hits, or for a reader on the same host to load its builds.
	roomCores = 1
	// roundCores is the idle cores for each agent below which the clock's rounds take over a tenth of them.
	roundCores = 0.2
	// With largeCores for each agent, a burst or a round takes too small a share to matter.
	largeCores = 8
)

// A Load says how busy a host is. Everything that lull holds back or slows down on a host goes by it.
type Load struct {
	Cores  float64 // that the services share: the agent's affinity, or its quota if less of that is idle
	Use    float64 // the share of those that is busy
	Limit  float64 // the cores that the agent itself may use
	Agents int     // on the machine, which all work at once
	Queued bool    // a service at a breakpoint waits for cores or is throttled, whatever the host has left
}

// Idle returns the cores that are.
func (l Load) Idle() float64 { return (1 - l.Use) * l.Cores }

// IsBusy reports whether lull should read fewer hits.
func (l Load) IsBusy() bool { return l.Use > busyUse || l.Queued }

// HasRoom reports whether the agent can work on a core that no service needs.
func (l Load) HasRoom() bool { return l.Limit > roomCores && l.hasIdle(roomCores) }

func (l Load) hasIdle(cores float64) bool { return l.Idle() > max(cores, roundCores*float64(l.Agents)) }

// IsFull reports whether a short burst of work would make the services miss deadlines.
func (l Load) IsFull() bool {
	return l.Use > fullUse && !l.hasIdle(burstCores) && l.Limit < largeCores*float64(max(l.Agents, 1))
}

// IsExhausted reports whether even the clock's rounds would.
func (l Load) IsExhausted() bool {
	return l.IsFull() && l.Idle() < roundCores*float64(max(l.Agents, 1))
}

const (
	// burstTime outlasts a burst, such as that of starting the services.
	burstTime = 3 * time.Second
	// loadMemory is how long a load stands with no reading as high. It may have been a burst, which only the full rate can show.
	loadMemory = 10 * time.Second
	// buildsTime outlasts the reading of a first breakpoint's builds, which may itself fill the cores.
	buildsTime = 10 * time.Second
)

// A gauge turns readings into the load that the host would have with the fleet's clock at its full rate.
type gauge struct {
	latest       Load
	standsUntil  time.Time   // see loadMemory
	recent       []timedLoad // those of the last burstTime
	beforeBuilds timedLoad
	exhausted    int // readings that were themselves, since the load last was not
}

type timedLoad struct {
	Load
	until time.Time
}

// Sensed takes a reading, and the clock's rate while it was taken. A slowed host only looks idle: its use at
// the full rate lies between what was read, if all of its load comes from outside the fleet, and that divided
// by the rate, if none does. So the last load stands while it is within those bounds, up to loadMemory.
func (g *gauge) Sensed(now time.Time, reading Load, rate float64) {
	if reading.IsExhausted() {
		g.exhausted++
	}
	switch {
	case reading.Use >= g.latest.Use, !now.Before(g.standsUntil), reading.IsFull():
		g.standsUntil = now.Add(loadMemory)
	case g.latest.Use*rate <= reading.Use:
		reading.Use = g.latest.Use
	default:
		reading.Use /= min(rate, 1)
	}
	g.latest = reading
	if !reading.IsExhausted() {
		g.exhausted = 0
	}
	g.recent = slices.DeleteFunc(g.recent, func(l timedLoad) bool { return !now.Before(l.until) })
	g.recent = append(g.recent, timedLoad{reading, now.Add(burstTime)})
}

// staysExhausted reports whether the host is exhausted, and was so in more than a few readings. A load that only stands counts once.
func (g *gauge) staysExhausted() bool {
	const few = 3
	return g.exhausted > few
}

// Load returns the latest.
func (g *gauge) Load() Load { return g.latest }

// Settled returns the load without its bursts, and without what reading builds adds to it.
func (g *gauge) Settled(now time.Time) Load {
	if now.Before(g.beforeBuilds.until) {
		return g.beforeBuilds.Load
	}
	return g.lightest()
}

func (g *gauge) lightest() Load {
	if len(g.recent) == 0 {
		return g.latest
	}
	return slices.MinFunc(g.recent, func(a, b timedLoad) int { return cmp.Compare(a.Use, b.Use) }).Load
}

// ExpectBuilds says that builds may be read now. A host that has room is taken to have it until that is over.
func (g *gauge) ExpectBuilds(now time.Time) {
	if load := g.lightest(); load.HasRoom() {
		g.beforeBuilds = timedLoad{load, now.Add(buildsTime)}
	}
}
