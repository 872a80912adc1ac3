// Package brake decides when a host slows the fleet's clock, and remembers for whose work. It is a
// state machine with no I/O, which the governor runs. Slowing the clock is a last resort: work that
// would make a host's services miss their deadlines then costs everyone real time instead.
package brake

import (
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/hostapi"
)

// A Work is something that lull does on a host, and cannot leave out.
type Work uint8

// The kinds of work. A burst is a few milliseconds of CPU time, and a flood is more than the agent's share of the cores.
// A burst of hits comes as a breakpoint begins, before the governor has cut down its reads. Later ones are SteadyHits,
// or RationedHits if the fleet is so large that the coordinator limits its reads.
const (
	BurstOfHits Work = iota
	SteadyHits
	RationedHits
	FloodOfHits
	BurstOfChanges
	FloodOfChanges
	ArmingAllPasses
	SendingBuild
	LoadingSymbols
	ArmingAtStart
	StartingAfterPause
	LargeCapture
	BurstOfTraps
)

func (w Work) String() string {
	return [...]string{
		BurstOfHits:        "reading the first hits with no idle core",
		SteadyHits:         "reading hits with no idle core",
		RationedHits:       "listing hits with no idle core",
		FloodOfHits:        "listing a flood of hits",
		BurstOfChanges:     "changing breakpoints with no idle core",
		FloodOfChanges:     "changing many breakpoints",
		ArmingAllPasses:    "arming a breakpoint with no idle core",
		SendingBuild:       "sending a build with no idle core",
		LoadingSymbols:     "loading symbols",
		ArmingAtStart:      "arming a new build as it starts",
		StartingAfterPause: "starting the processes that waited in a pause",
		LargeCapture:       "copying a large capture",
		BurstOfTraps:       "hiding a hot loop's traps",
	}[w]
}

const (
	// symbolCores is what loading symbols can keep busy.
	symbolCores = 4
	// symbolCoresPerAgent counts instead where many agents share a machine, since they all begin at once.
	symbolCoresPerAgent = 2
)

// A Machine is for one goroutine at a time. Its zero value is a host of unknown load, which has no room and is not full.
type Machine struct {
	gauge
	claims map[Claim][]hostapi.BrakeCause
	last   Claim
	causes []hostapi.BrakeCause
}

// A Claim keeps the brake on for one piece of work.
type Claim uint64

// Needs reports whether some work would harm the services if it were done now, at the clock's full rate.
func (m *Machine) Needs(now time.Time, work Work) bool {
	load, settled := m.Load(), m.Settled(now)
	switch work {
	case BurstOfHits, ArmingAllPasses: // a flood may follow, and engaging the horizon beside it would be too much
		return load.IsFull() && !load.HasRoom()
	case SteadyHits: // a large fleet always has some host that is merely full
		return load.IsExhausted()
	case RationedHits: // and often one that is exhausted for less time than the brake takes to act
		return m.staysExhausted()
	case BurstOfChanges: // many users make these all the time, on every host
		return settled.IsExhausted()
	case SendingBuild: // it ends by itself
		return settled.IsFull() && !settled.HasRoom()
	case FloodOfHits:
		return !load.HasRoom()
	case FloodOfChanges:
		return !settled.HasRoom()
	case LoadingSymbols:
		return min(load.Idle(), load.Limit) <= float64(max(symbolCores, symbolCoresPerAgent*load.Agents))
	default: // a thread waits for these, or they all begin in one instant, so idle cores do not help
		return true
	}
}

// Ask returns a claim if some work needs the brake. The payers say whose work it is, if it is any user's.
func (m *Machine) Ask(now time.Time, work Work, payers ...hostapi.Payer) (_ Claim, needed bool) {
	if !m.Needs(now, work) {
		return 0, false
	}
	if m.claims == nil {
		m.claims = map[Claim][]hostapi.BrakeCause{}
	}
	if len(payers) == 0 {
		payers = []hostapi.Payer{{Weight: 1}}
	}
	m.last++
	for _, payer := range payers {
		m.claims[m.last] = append(m.claims[m.last], hostapi.BrakeCause{Payer: payer, Work: work.String()})
	}
	m.noteCauses()
	return m.last, true
}

// Release ends a claim.
func (m *Machine) Release(claim Claim) {
	delete(m.claims, claim)
	if m.IsOn() {
		m.noteCauses()
	}
}

// IsOn reports whether some claim stands.
func (m *Machine) IsOn() bool { return len(m.claims) > 0 }

// Causes says why the brake is on, or why it last was, since the clock takes a second to recover. The list is never changed in place.
func (m *Machine) Causes() []hostapi.BrakeCause { return m.causes }

func (m *Machine) noteCauses() {
	m.causes = nil
	for _, claim := range slices.Sorted(maps.Keys(m.claims)) {
		for _, cause := range m.claims[claim] {
			if !slices.Contains(m.causes, cause) {
				m.causes = append(m.causes, cause)
			}
		}
	}
}
