// Package arming makes a host's members follow the coordinator's orders: it gets plans, and arms them.
package arming

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lull.example/lull/internal/agent/counts"
	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/orders"
	"lull.example/lull/internal/agent/plans"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

// Config is what an Armer needs of the agent.
type Config struct {
	Ctx     context.Context // ends at shutdown
	Orders  *orders.Copy    // only the Armer sets them
	Members *members.Table
	Uplink  *uplink.Link
	// PrepareCheckpoints, if it is set, readies members for those, if any breakpoint may need that. It waits for a limited time.
	PrepareCheckpoints func(all ...*members.Member)
	Counts             *counts.Table
	Losses             *losses.Table
	Plans              *plans.Maker
	Host               Host
	// PluginDir is for copies of the plugins that members load.
	PluginDir string
}

// A Host is the rest of the agent.
type Host interface {
	// Follow comes before each change of the orders takes effect.
	Follow(next hostapi.Orders, newRoster bool)
	// Prepare comes before a patch that is not out of date, and done once the members are armed.
	Prepare(request hostapi.ApplyRequest, added []hostapi.Intent) (done func())
	// AllowHolds comes before a breakpoint that stops is armed. It returns once no promise of the host's keeps a hit from holding the clock.
	AllowHolds()
	// ExpectSnapshots comes before a new breakpoint that takes them is armed.
	ExpectSnapshots()
	// FlushHits waits until the coordinator has every hit so far of some breakpoints.
	FlushHits(ctx context.Context, match func(breakpoint int) bool)
	// Describe adds to an inventory what is not about members.
	Describe(*hostapi.Inventory)
}

// An Armer is safe for concurrent use. Its locks are taken in this order: applying, a member's turn, a build's plans.
type Armer struct {
	config      Config
	suspensions suspensions
	settings    atomic.Pointer[hookSettings] // of the latest orders that a member has needed
	preparing   sync.Mutex                   // see PrepareImages

	applying sync.Mutex // guards the rest
	version  uint64     // of the orders: the last one applied in this session
	// delivered is the breakpoints of that version, to which the next patch applies. The orders are ahead of it after Learn.
	delivered hostapi.Registry[hostapi.Intent]
	learned   bool
}

// New returns an Armer that has yet to arm anything.
func New(config Config) *Armer { return &Armer{config: config} }

// ArmAll brings every member's breakpoints in line with the orders.
func (a *Armer) ArmAll() {
	if len(a.config.Orders.Get().Intents.ByID) > 0 {
		awaitRoots := a.PrepareImages(a.config.Members.Living()...)
		if a.copiesRunningMembers() {
			defer awaitRoots()
		}
	}
	var arming sync.WaitGroup
	for _, m := range a.config.Members.Living() {
		arming.Go(func() {
			if a.Arm(m) {
				a.config.Uplink.InventoryChanged()
				a.awaitOwnRoots(m)
				a.AwaitRoots(m) // a stop is captured if stops are off
			}
		})
	}
	arming.Wait()
	var goals []hostapi.Goal
	for _, intent := range a.config.Orders.Get().Intents.ByID {
		goals = append(goals, intent.Goal())
	}
	a.config.Plans.Book.KeepOnly(goals)
}

// Arm brings a member's breakpoints in line with the orders, and reports whether anything changed.
func (a *Armer) Arm(m *members.Member) (changed bool) {
	m.InTurn(func() { changed = a.armInTurn(m) })
	return changed
}

func (a *Armer) armInTurn(m *members.Member) (changed bool) {
	wanted := maps.Clone(a.config.Orders.Get().Intents.ByID)
	maps.DeleteFunc(wanted, func(_ int, intent hostapi.Intent) bool { return intent.Disabled || !intent.Covers(m.Group) })
	changed = m.DisarmAllBut(wanted)
	canStop := false
	for _, intent := range wanted {
		canStop = canStop || intent.CanStop() && m.Traps != nil
	}
	m.CannotStop.Store(!canStop)
	a.markMessages(m)

	var goals []hostapi.Goal
	for id, intent := range wanted {
		if s, tried := m.Site(id); tried && a.isSettled(id, intent, s) {
			delete(wanted, id)
		} else {
			goals = append(goals, intent.Goal())
		}
	}
	if len(wanted) == 0 {
		return changed
	}
	plans, err := a.config.Plans.Get(m, goals)
	if err != nil && !m.Replanning.Swap(true) {
		time.AfterFunc(replanPause, func() { a.armAgain(m) })
	}
	if canStop {
		a.config.Host.AllowHolds()
	}
	unguarded := sync.OnceValue(m.UnguardedNow)
	for _, id := range slices.Sorted(maps.Keys(wanted)) { // so that only the newest are left out of a crowded line
		intent := wanted[id]
		s := members.Site{Goal: intent.Goal(), Edition: a.config.Orders.Edition(id, intent), Stops: intent.Stops(), Counts: intent.Counts()}
		switch plan := plans[s.Goal]; {
		case m.Local == nil:
			s.Problem, s.Lacks = m.Note, true
		case plan == nil:
			s.Problem, s.Unsettled, s.Unplanned = err.Error(), true, true
		case plan.Problem != "":
			s.Problem, s.Lacks = plan.Problem, plan.Lacks
		case unguarded() != "" && !intent.Force:
			s.Problem = unguarded() + unguardedNote
		case a.suspensions.of(id, intent).suspended:
			s.Problem = a.suspensions.of(id, intent).warning
		default:
			s.Plan = plan
		}
		a.armOne(m, id, intent, s)
	}
	if m.Local != nil && len(m.Libraries) > 0 && unguarded() == "" {
		a.watchLibraries(m)
	}
	return true
}

const unguardedNote = " has a system call that lull cannot guard. If it blocks SIGTRAP, a breakpoint kills the process; add --force if it does not"

func (a *Armer) isSettled(id int, intent hostapi.Intent, s members.Site) bool {
	same := s.Goal == intent.Goal() && s.Stops == intent.Stops() && s.Counts == intent.Counts() && s.Edition == a.config.Orders.Edition(id, intent)
	if a.suspensions.of(id, intent).suspended {
		return same && !s.Unsettled && s.Plan == nil
	}
	return same && !s.Unsettled && s.Problem != suspendedNote && s.Problem != burstNote
}

// replanPause is the time between attempts at a plan that could not be made.
const replanPause = 5 * time.Second

func (a *Armer) armAgain(m *members.Member) {
	m.Replanning.Store(false)
	if a.config.Ctx.Err() == nil && !m.Exited.Load() && a.Arm(m) {
		a.config.Uplink.InventoryChanged()
	}
}

// PlanOf returns the plan of a breakpoint that a member has hit, which an earlier agent may have armed,
// or someone cleared since. It is nil if the process has gone, and no agent kept its plan.
func (a *Armer) PlanOf(m *members.Member, intent hostapi.Intent) *hostapi.Plan {
	plans, _ := a.config.Plans.Get(m, []hostapi.Goal{intent.Goal()})
	if plan := plans[intent.Goal()]; plan != nil && plan.Problem == "" {
		return plan
	}
	return nil
}

// armOne makes a site true of the process.
func (a *Armer) armOne(m *members.Member, id int, intent hostapi.Intent, s members.Site) {
	m.SetSite(id, s) // first, since a hit may come at once
	if s.Plan != nil {
		breakpoint := m.BreakpointOf(id, intent, s.Plan)
		breakpoint.Edition = s.Edition
		var err error
		if breakpoint.Counter, err = a.config.Counts.CounterFor(id, intent, s.Plan); err == nil {
			err = m.Traps.Arm(breakpoint)
		}
		if err != nil {
			s.Plan, s.Problem, s.Unsettled = nil, err.Error(), errors.Is(err, syscall.ENOSPC)
			m.SetSite(id, s)
		}
	}
	if s.Plan == nil && m.Traps != nil && !s.Unsettled {
		_ = m.Traps.Disarm(uint32(id)) // it may have been armed for an earlier goal
	}
}

// Inventory describes the living members and their breakpoints.
func (a *Armer) Inventory() hostapi.Inventory {
	inventory := hostapi.Inventory{Serial: a.config.Uplink.InventorySerial(), Arming: map[int]hostapi.Arming{}}
	a.config.Host.Describe(&inventory)
	living := a.config.Members.Living()
	for _, m := range living {
		inventory.Processes = append(inventory.Processes, m.Describe())
	}
	for id, intent := range a.config.Orders.Get().Intents.ByID {
		arming := hostapi.Arming{Faults: a.config.Losses.FaultsAt(id), Warning: a.suspensions.of(id, intent).warning}
		for _, m := range living {
			switch s, _ := m.Site(id); {
			case s.Plan != nil:
				arming.Armed++
				arming.Warning, arming.WhySlow = max(arming.Warning, s.Plan.Warning), max(arming.WhySlow, s.Plan.WhySlow)
				if intent.Log != "" && arming.WhySlow == "" && !m.Exited.Load() && !m.Traps.TakesNotes() {
					arming.WhySlow = m.Name + " was started by an earlier lull, and must restart to read messages itself"
				}
			case s.Problem == "", m.NotGo, intent.Group == api.AnyGroup && s.Lacks:
			case s.Problem == trap.ErrExited.Error(), !m.ID.Alive(): // it ended while it was being armed, and misses nothing
			default:
				arming.Unarmed = append(arming.Unarmed, api.Unarmed{Process: m.Name, Reason: s.Problem})
			}
		}
		inventory.Arming[id] = arming
	}
	return inventory
}
