package members

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/token/abi"
)

// A Site is what came of a breakpoint in one member.
type Site struct {
	Goal      hostapi.Goal
	Edition   uint8         // of its condition and message
	Counts    bool          // it may come to have a hit count
	Stops     bool          // a snapshot's breakpoint may come to need a pause
	Plan      *hostapi.Plan // nil if it is not armed
	Problem   string
	Lacks     bool // the member simply is not a program with that location
	Unsettled bool // there was no plan or no room to be had, so the next arming tries again
	Unplanned bool // of those two, it was the plan
}

// InTurn makes a change to the member's breakpoints, once those before it are done.
func (m *Member) InTurn(change func()) {
	m.arming.Lock()
	defer m.arming.Unlock()
	change()
}

// Disarm clears all of a member's breakpoints.
func (m *Member) Disarm() { m.InTurn(func() { m.DisarmAllBut(nil) }) }

// Unsettle makes the next arming plan each breakpoint afresh.
func (m *Member) Unsettle() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, s := range m.sites {
		s.Unsettled = true
		m.sites[id] = s
	}
}

// HasSites reports whether any breakpoint is meant for the member.
func (m *Member) HasSites() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.sites) > 0
}

// DisarmAllBut asks the process what is armed, since an earlier agent may have done it.
func (m *Member) DisarmAllBut(wanted map[int]hostapi.Intent) (changed bool) {
	m.mu.Lock()
	for id := range m.sites {
		if wanted[id] == (hostapi.Intent{}) {
			m.keepPlan(id)
			delete(m.sites, id)
			changed = true
		}
	}
	m.mu.Unlock()
	if m.Traps == nil {
		return changed
	}
	for _, id := range m.Traps.Armed() {
		if _, keep := wanted[int(id)]; keep || IsStep(id) || id == OwnTrap || id == PluginTrap || id == SenderTrap || id == CheckpointTrap {
			continue
		}
		if err := m.Traps.Disable(id); err != nil && !errors.Is(err, trap.ErrExited) {
			slog.Warn("cannot clear a breakpoint", "process", m.Name, "breakpoint", id, "error", err)
		}
	}
	return changed
}

// IsStep tells the traps of a step from those of users' breakpoints.
func IsStep(id uint32) bool { return id >= EntryTrap }

func (m *Member) Site(id int) (Site, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s, tried := m.sites[id]
	return s, tried
}

// UnsettledSites returns, by breakpoint, the sites that are to be tried again.
func (m *Member) UnsettledSites() map[int]Site {
	m.mu.Lock()
	defer m.mu.Unlock()
	sites := maps.Clone(m.sites)
	maps.DeleteFunc(sites, func(_ int, s Site) bool { return !s.Unsettled })
	return sites
}

func (m *Member) SetSite(id int, s Site) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.sites == nil {
		m.sites, m.replaced = map[int]Site{}, map[int]Site{}
	}
	m.keepPlan(id)
	m.sites[id] = s
}

// maxCleared is far more breakpoints than are cleared while one hit waits to be read.
const maxCleared = 256

// keepPlan is called with m.mu held, for a site that is about to go.
func (m *Member) keepPlan(id int) {
	if m.sites[id].Plan == nil {
		return
	}
	if len(m.replaced) >= maxCleared {
		delete(m.replaced, slices.Min(slices.Collect(maps.Keys(m.replaced))))
	}
	m.replaced[id] = m.sites[id]
}

// PlanOf returns the plan with which a breakpoint was armed under a condition, if that is one of its last two.
func (m *Member) PlanOf(id int, intent hostapi.Intent) *hostapi.Plan {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range []Site{m.sites[id], m.replaced[id]} {
		if s.Plan != nil && s.Goal.Condition == intent.Condition && s.Goal.Log == intent.Log {
			return s.Plan
		}
	}
	return nil
}

// Shown returns the frame and the line that a hit stands for, as in a target.Thread.
// A hit outlives its breakpoint, so that may have been cleared.
func (m *Member) Shown(hit trap.Hit) (depth, line int) {
	m.mu.Lock()
	plan := cmp.Or(m.sites[int(hit.Breakpoint)].Plan, m.replaced[int(hit.Breakpoint)].Plan, &hostapi.Plan{})
	if m.until.plan != nil && m.until.trap == hit.Breakpoint {
		plan = m.until.plan
	}
	stepped := m.stepped
	m.mu.Unlock()
	for _, end := range stepped {
		if end.hit.Seq == hit.Seq && hit.Seq != 0 {
			return end.depth, end.line
		}
	}
	if plan.Ahead {
		_, line, _ = plan.At(m.Local.ToFile(hit.PC))
	}
	return plan.Depths[m.Local.ToFile(hit.PC)], line
}

// An until is a step's trap that stands for a location.
type until struct {
	trap uint32
	plan *hostapi.Plan
}

// ShowAs makes the hits of a step's trap look like those of a breakpoint.
func (m *Member) ShowAs(trap uint32, plan *hostapi.Plan) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.until = until{trap, plan}
}

// A stepEnd is how a hit at which a step has ended is shown.
type stepEnd struct {
	hit         trap.Hit
	depth, line int
}

// ShowStepEnd makes one hit stand for a frame and a line, as in a target.Thread.
func (m *Member) ShowStepEnd(hit trap.Hit, depth, line int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	isPast := func(end stepEnd) bool { return end.hit.Seq == hit.Seq || !m.Traps.IsParked(end.hit) }
	m.stepped = append(slices.DeleteFunc(slices.Clone(m.stepped), isPast), stepEnd{hit, depth, line})
}

// listedFaults is how many passes a member lists for each reason for which it cannot evaluate a condition, such as a nil pointer.
// It only counts the rest, so that on a hot line they cost no more than a false condition.
const listedFaults = 100

func (m *Member) BreakpointOf(id int, intent hostapi.Intent, plan *hostapi.Plan) trap.Breakpoint {
	breakpoint := trap.Breakpoint{ID: uint32(id), Places: slices.Clone(plan.Places), Whole: !plan.AgentTests, ListedFaults: listedFaults}
	for i := range breakpoint.Places {
		breakpoint.Places[i].PC = m.Local.ToProcess(breakpoint.Places[i].PC)
	}
	selector := intent.Selector()
	breakpoint.Owner, breakpoint.Trace, breakpoint.Pick = selector.Owner, selector.Trace, selector.Pick
	breakpoint.HoldsReply = intent.Log == "" && !plan.AgentTests
	if !intent.Stops() {
		breakpoint.Mode = trap.Capture
	}
	breakpoint.Waits = WaitsOf(intent)
	return breakpoint
}

// WaitsOf returns how many park limits a thread waits for an agent that has not come yet.
func WaitsOf(intent hostapi.Intent) uint8 {
	if !intent.Keeps() && !intent.Stops() { // a hit that cannot stop the fleet is a snapshot too
		return 1
	}
	return uint8(min(max(1, intent.ParkLimit()/trap.DefaultParkLimit-1), math.MaxUint8)) // an agent that comes adds at least one
}

// PluginTrap is where a member has loaded a Go plugin. Nobody sets or clears it.
const PluginTrap = EntryTrap - 1

// SenderTrap is where a tagged request sends a message. Nobody sets or clears it either.
const SenderTrap = EntryTrap - 2

// CheckpointTrap is where a request waits for a checkpoint. Only a goroutine that has been marked for those comes to it.
const CheckpointTrap = EntryTrap - 3

// CheckpointPark is how long a goroutine waits there for an agent that has not come yet.
func (m *Member) CheckpointPark() time.Duration {
	return time.Duration(m.checkpointWaits.Load()) * trap.DefaultParkLimit
}

// ArmCheckpoints makes that a tenth of the time for which a request may wait in all.
func (m *Member) ArmCheckpoints(total time.Duration) error {
	waits := uint8(min(max(1, total/10/trap.DefaultParkLimit), math.MaxUint8))
	if m.checkpointWaits.Swap(uint32(waits)) == uint32(waits) {
		return nil
	}
	argument := cond.Reg(cond.Register(goruntime.ArgumentRegisters[0]))
	place := trap.Place{PC: m.Traps.StepEntry(), Condition: cond.Equal(argument, cond.Const(abi.LullCheckpointArgument))}
	return m.Traps.Arm(trap.Breakpoint{ID: CheckpointTrap, Places: []trap.Place{place}, Mode: trap.Capture, Transient: true, Waits: waits})
}

// ArmStepEntry lets a marked call stop in a member. No other call passes that
// trap, so it stays for good, and a step need not arm every process that could
// get its call. It also clears the steps of an earlier agent.
func (m *Member) ArmStepEntry() {
	if m.Traps == nil {
		return
	}
	var err error
	for _, id := range m.Traps.Armed() {
		if id > EntryTrap {
			err = errors.Join(err, m.Traps.Disarm(id))
		}
	}
	if pc := m.Traps.StepEntry(); pc != 0 {
		message := cond.Reg(cond.Register(goruntime.ArgumentRegisters[0]))
		err = errors.Join(err,
			m.Traps.Arm(trap.Breakpoint{ID: EntryTrap, Places: []trap.Place{{PC: pc, Condition: cond.Not(message)}}, Transient: true}),
			m.Traps.Arm(trap.Breakpoint{ID: SenderTrap, Places: []trap.Place{{PC: pc, Condition: cond.Less(cond.Const(abi.LullCheckpointArgument), message, false)}}, Mode: trap.Capture, Transient: true}),
			m.ArmCheckpoints(hostapi.DefaultSnapshotWait))
	}
	if err != nil && !errors.Is(err, trap.ErrExited) {
		slog.Warn("steps will not enter this process", "process", m.Name, "error", err)
	}
}

// ClearStepMark takes back an earlier agent's, with which calls would go on stopping in their callees.
func (m *Member) ClearStepMark() {
	if m.Local == nil {
		return
	}
	if records, err := m.Local.CallRecords(m.Local); err == nil {
		_ = records.SetMark(m.Local, 0) // it fails only if the process is gone
	}
}

// EntryTrap is where marked calls come in. Legs have the trap IDs above it.
const EntryTrap = 1 << 31
