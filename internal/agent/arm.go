package agent

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/plans"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

// The armService follows the coordinator's orders: it gets plans, and arms the members.
type armService struct {
	*host
	keeping *snapshotService
	hits    *hitService
	judging *countService
	session *sessionService

	plans      *plans.Book
	builds     *builds.Store
	keptBuilds atomic.Pointer[[]target.BuildID]
	preparing  sync.Mutex // see prepareImages
}

// armAll brings every member's breakpoints in line with the orders.
func (a *armService) armAll() {
	if len(a.orders.get().Intents.ByID) > 0 {
		defer a.prepareImages(a.members.Living()...)()
	}
	var arming sync.WaitGroup
	for _, m := range a.members.Living() {
		arming.Go(func() {
			if a.arm(m) {
				a.uplink.InventoryChanged()
			}
		})
	}
	arming.Wait()
	var goals []hostapi.Goal
	for _, intent := range a.orders.get().Intents.ByID {
		goals = append(goals, intent.Goal())
	}
	a.plans.KeepOnly(goals)
}

// arm brings a member's breakpoints in line with the orders, and reports whether anything changed.
func (a *armService) arm(m *members.Member) (changed bool) {
	m.InTurn(func() { changed = a.armInTurn(m) })
	return changed
}

func (a *armService) armInTurn(m *members.Member) (changed bool) {
	wanted := maps.Clone(a.orders.get().Intents.ByID)
	maps.DeleteFunc(wanted, func(_ int, intent hostapi.Intent) bool { return intent.Disabled || !intent.Covers(m.Group) })
	changed = m.DisarmAllBut(wanted)

	var goals []hostapi.Goal
	for id, intent := range wanted {
		if s, tried := m.Site(id); tried && s.Goal == intent.Goal() && !s.Unsettled && (s.Plan == nil || !a.suspensions.of(id).suspended) {
			delete(wanted, id)
		} else if !slices.Contains(goals, intent.Goal()) {
			goals = append(goals, intent.Goal())
		}
	}
	if len(wanted) == 0 {
		return changed
	}
	plans, err := a.plansOf(m, goals)
	if err != nil && !m.Replanning.Swap(true) {
		time.AfterFunc(replanPause, func() { a.armAgain(m) })
	}
	for id, intent := range wanted {
		s := members.Site{Goal: intent.Goal()}
		switch plan := plans[s.Goal]; {
		case m.Local == nil:
			s.Problem, s.Lacks = m.Note, true
		case plan == nil:
			s.Problem, s.Unsettled = err.Error(), true
		case plan.Problem != "":
			s.Problem, s.Lacks = plan.Problem, plan.Lacks
		case a.suspensions.of(id).suspended:
			s.Problem = suspendedNote
		default:
			s.Plan = plan
		}
		a.armOne(m, id, intent, s)
	}
	return true
}

// replanPause is the time between attempts at a plan that could not be made.
const replanPause = 5 * time.Second

func (a *armService) armAgain(m *members.Member) {
	m.Replanning.Store(false)
	if a.ctx.Err() == nil && !m.Exited.Load() && a.arm(m) {
		a.uplink.InventoryChanged()
	}
}

func (a *armService) plansOf(m *members.Member, goals []hostapi.Goal) (map[hostapi.Goal]*hostapi.Plan, error) {
	if m.Local == nil {
		return nil, nil
	}
	return a.plans.Get(m.Local.Identity().Build, goals, func(lacking []hostapi.Goal) ([]hostapi.Plan, error) { return a.makePlans(m, lacking) })
}

// planOf returns the plan of a breakpoint that a member has hit, which an earlier agent may have armed,
// or someone cleared since. It is nil if the process has gone.
func (a *armService) planOf(m *members.Member, intent hostapi.Intent) *hostapi.Plan {
	plans, _ := a.plansOf(m, []hostapi.Goal{intent.Goal()})
	if plan := plans[intent.Goal()]; plan != nil && plan.Problem == "" {
		return plan
	}
	return nil
}

// armOne makes a site true of the process.
func (a *armService) armOne(m *members.Member, id int, intent hostapi.Intent, s members.Site) {
	if old, _ := m.Site(id); old.Plan != nil && (s.Plan == nil && !s.Unsettled || old.Goal.Condition != s.Goal.Condition) {
		a.drain(id, m)
	}
	m.SetSite(id, s) // first, since a hit may come at once
	if s.Plan != nil {
		breakpoint := m.BreakpointOf(id, intent, s.Plan)
		var err error
		if breakpoint.Counter, err = a.judging.counterFor(id, intent, s.Plan); err == nil {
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

// drain disarms a breakpoint, and starts on its passes while its plan and its intent are still theirs.
// A pass that one condition let through must get the rest of that, and not of the next.
func (a *armService) drain(id int, members ...*members.Member) {
	for _, m := range members {
		if m.Traps != nil {
			_ = m.Traps.Disarm(uint32(id)) // what comes next fails too, and says why
		}
	}
	a.hits.scanRings()
}

// inventory describes the living members and their breakpoints.
func (a *armService) inventory() hostapi.Inventory {
	inventory := hostapi.Inventory{Serial: a.uplink.InventorySerial(), Arming: map[int]hostapi.Arming{}}
	inventory.Kept, inventory.Vitals = *a.keptBuilds.Load(), a.vitals.Load()
	living := a.members.Living()
	for _, m := range living {
		inventory.Processes = append(inventory.Processes, m.Describe())
	}
	for id, intent := range a.orders.get().Intents.ByID {
		arming := hostapi.Arming{Lost: a.losses.At(id), Faults: a.losses.FaultsAt(id), Warning: a.suspensions.of(id).warning}
		for _, m := range living {
			switch s, _ := m.Site(id); {
			case s.Plan != nil:
				arming.Armed++
				arming.Warning = max(arming.Warning, s.Plan.Warning)
			case s.Problem == "", m.NotGo, intent.Group == api.AnyGroup && s.Lacks:
			default:
				arming.Unarmed = append(arming.Unarmed, api.Unarmed{Process: m.Name, Reason: s.Problem})
			}
		}
		inventory.Arming[id] = arming
	}
	return inventory
}
