package agent

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

// A site is what came of a breakpoint in one member.
type site struct {
	goal      hostapi.Goal
	plan      *hostapi.Plan // nil if it is not armed
	problem   string
	lacks     bool // the member simply is not a program with that location
	unsettled bool // there was no plan or no room to be had, so the next arming tries again
}

// armAll brings every member's breakpoints in line with the orders.
func (a *agent) armAll() {
	if len(a.orders.get().Intents.ByID) > 0 {
		defer a.prepareImages(a.members.living()...)()
	}
	var arming sync.WaitGroup
	for _, m := range a.members.living() {
		arming.Go(func() {
			if a.arm(m) {
				a.uplink.inventoryChanged()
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
func (a *agent) arm(m *member) (changed bool) {
	m.arming.Lock()
	defer m.arming.Unlock()
	wanted := maps.Clone(a.orders.get().Intents.ByID)
	maps.DeleteFunc(wanted, func(_ int, intent hostapi.Intent) bool { return !intent.Covers(m.Group) })
	changed = m.disarmAllBut(wanted)

	var goals []hostapi.Goal
	for id, intent := range wanted {
		if s, tried := m.site(id); tried && s.goal == intent.Goal() && !s.unsettled && (s.plan == nil || !a.suspensions.of(id).suspended) {
			delete(wanted, id)
		} else if !slices.Contains(goals, intent.Goal()) {
			goals = append(goals, intent.Goal())
		}
	}
	if len(wanted) == 0 {
		return changed
	}
	plans, err := a.plansOf(m, goals)
	if err != nil && !m.replanning {
		m.replanning = true
		time.AfterFunc(replanPause, func() { a.armAgain(m) })
	}
	for id, intent := range wanted {
		s := site{goal: intent.Goal()}
		switch plan := plans[s.goal]; {
		case m.local == nil:
			s.problem, s.lacks = m.Note, true
		case plan == nil:
			s.problem, s.unsettled = err.Error(), true
		case plan.Problem != "":
			s.problem, s.lacks = plan.Problem, plan.Lacks
		case a.suspensions.of(id).suspended:
			s.problem = suspendedNote
		default:
			s.plan = plan
		}
		a.armOne(m, id, intent, s)
	}
	return true
}

// replanPause is the time between attempts at a plan that could not be made.
const replanPause = 5 * time.Second

func (a *agent) armAgain(m *member) {
	m.arming.Lock()
	m.replanning = false
	m.arming.Unlock()
	if a.ctx.Err() == nil && !m.exited.Load() && a.arm(m) {
		a.uplink.inventoryChanged()
	}
}

func (a *agent) plansOf(m *member, goals []hostapi.Goal) (map[hostapi.Goal]*hostapi.Plan, error) {
	if m.local == nil {
		return nil, nil
	}
	return a.plans.Get(m.local.Identity().Build, goals, func(lacking []hostapi.Goal) ([]hostapi.Plan, error) { return a.makePlans(m, lacking) })
}

// planOf returns the plan of a breakpoint that a member has hit, which an earlier agent may have armed,
// or someone cleared since. It is nil if the process has gone.
func (a *agent) planOf(m *member, intent hostapi.Intent) *hostapi.Plan {
	plans, _ := a.plansOf(m, []hostapi.Goal{intent.Goal()})
	if plan := plans[intent.Goal()]; plan != nil && plan.Problem == "" {
		return plan
	}
	return nil
}

// disarm clears all of a member's breakpoints.
func (m *member) disarm() {
	m.arming.Lock()
	defer m.arming.Unlock()
	m.disarmAllBut(nil)
}

// disarmAllBut asks the process what is armed, since an earlier agent may have done it.
func (m *member) disarmAllBut(wanted map[int]hostapi.Intent) (changed bool) {
	m.mu.Lock()
	before := len(m.sites)
	maps.DeleteFunc(m.sites, func(id int, _ site) bool { return wanted[id] == hostapi.Intent{} })
	changed = len(m.sites) != before
	m.mu.Unlock()
	if m.traps == nil {
		return changed
	}
	for _, id := range m.traps.Armed() {
		if _, keep := wanted[int(id)]; keep || isStep(id) || id == ownTrap || id == pluginTrap {
			continue
		}
		if err := m.traps.Disarm(id); err != nil && !errors.Is(err, trap.ErrExited) {
			slog.Warn("cannot clear a breakpoint", "process", m.Name, "breakpoint", id, "error", err)
		}
	}
	return changed
}

// isStep tells the traps of a step from those of users' breakpoints.
func isStep(id uint32) bool { return id >= entryTrap }

func (m *member) site(id int) (site, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s, tried := m.sites[id]
	return s, tried
}

// armOne makes a site true of the process.
func (a *agent) armOne(m *member, id int, intent hostapi.Intent, s site) {
	m.setSite(id, s) // first, since a hit may come at once
	if s.plan != nil {
		breakpoint := m.breakpointOf(id, intent, s.plan)
		var err error
		if breakpoint.Counter, err = a.counterFor(id, intent, s.plan); err == nil {
			err = m.traps.Arm(breakpoint)
		}
		if err != nil {
			s.plan, s.problem, s.unsettled = nil, err.Error(), errors.Is(err, syscall.ENOSPC)
			m.setSite(id, s)
		}
	}
	if s.plan == nil && m.traps != nil && !s.unsettled {
		_ = m.traps.Disarm(uint32(id)) // it may have been armed for an earlier goal
	}
}

func (m *member) setSite(id int, s site) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.sites == nil {
		m.sites = map[int]site{}
	}
	m.sites[id] = s
}

func (m *member) breakpointOf(id int, intent hostapi.Intent, plan *hostapi.Plan) trap.Breakpoint {
	breakpoint := trap.Breakpoint{ID: uint32(id), Places: slices.Clone(plan.Places)}
	for i := range breakpoint.Places {
		breakpoint.Places[i].PC = m.local.ToProcess(breakpoint.Places[i].PC)
	}
	if intent.Mine {
		breakpoint.Owner = token.TagOf(intent.Owner)
	}
	breakpoint.HoldsReply = intent.Log == "" && !plan.AgentTests
	if !intent.Stops() {
		breakpoint.Mode = trap.Capture
	}
	return breakpoint
}

// inventory describes the living members and their breakpoints.
func (a *agent) inventory() hostapi.Inventory {
	inventory := hostapi.Inventory{Serial: a.uplink.inventorySerial(), Arming: map[int]hostapi.Arming{}}
	inventory.Kept = *a.keptBuilds.Load()
	living := a.members.living()
	for _, m := range living {
		inventory.Processes = append(inventory.Processes, m.describe())
	}
	for id, intent := range a.orders.get().Intents.ByID {
		arming := hostapi.Arming{Lost: a.losses.at(id), Faults: a.losses.faultsAt(id), Warning: a.suspensions.of(id).warning}
		for _, m := range living {
			switch s, _ := m.site(id); {
			case s.plan != nil:
				arming.Armed++
				arming.Warning = max(arming.Warning, s.plan.Warning)
			case s.problem == "", m.NotGo, intent.Group == api.AnyGroup && s.lacks:
			default:
				arming.Unarmed = append(arming.Unarmed, api.Unarmed{Process: m.Name, Reason: s.problem})
			}
		}
		inventory.Arming[id] = arming
	}
	return inventory
}
