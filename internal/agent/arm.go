package agent

import (
	"errors"
	"log/slog"
	"maps"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/token"
)

// How often one process parks for one breakpoint that does not stop the fleet.
const (
	capturesPerSecond = 100
	logsPerSecond     = 500
)

// A site is what came of a breakpoint in one member.
type site struct {
	location *inspect.Location // nil if it is not armed
	problem  error
}

// armAll brings every member's breakpoints in line with the orders.
func (a *agent) armAll() {
	var arming sync.WaitGroup
	for _, m := range a.members.living() {
		arming.Go(func() {
			if m.arm(a.orders) {
				a.uplink.inventoryChanged()
			}
		})
	}
	arming.Wait()
	if len(a.orders.get().Intents.ByID) > 0 {
		a.warmCallers()()
	}
}

// arm brings the member's breakpoints in line with the orders; nil means none.
// It reports whether anything changed.
func (m *member) arm(orders *orderCopy) (changed bool) {
	m.arming.Lock()
	defer m.arming.Unlock()
	wanted := map[int]hostapi.Intent{}
	if orders != nil {
		maps.Copy(wanted, orders.get().Intents.ByID)
	}
	maps.DeleteFunc(wanted, func(_ int, intent hostapi.Intent) bool { return !intent.Covers(m.Group) })
	m.disarmAllBut(wanted)

	m.mu.Lock()
	before := len(m.sites)
	maps.DeleteFunc(m.sites, func(id int, _ site) bool { return wanted[id] == hostapi.Intent{} })
	changed = len(m.sites) != before
	m.mu.Unlock()
	for id, intent := range wanted {
		if _, tried := m.site(id); tried {
			continue
		}
		location, err := m.armOne(id, intent)
		m.mu.Lock()
		if m.sites == nil {
			m.sites = map[int]site{}
		}
		m.sites[id], changed = site{location, err}, true
		m.mu.Unlock()
	}
	return changed
}

// disarmAllBut asks the process what is armed, since an earlier agent may have done it.
func (m *member) disarmAllBut(wanted map[int]hostapi.Intent) {
	if m.traps == nil {
		return
	}
	for _, id := range m.traps.Armed() {
		if _, keep := wanted[int(id)]; keep || isStep(id) {
			continue
		}
		if err := m.traps.Disarm(id); err != nil && !errors.Is(err, trap.ErrExited) {
			slog.Warn("cannot clear a breakpoint", "process", m.Name, "breakpoint", id, "error", err)
		}
	}
}

// isStep tells the traps of a step from those of users' breakpoints.
func isStep(id uint32) bool { return id >= entryTrap }

func (m *member) site(id int) (site, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s, tried := m.sites[id]
	return s, tried
}

func (m *member) armOne(id int, intent hostapi.Intent) (*inspect.Location, error) {
	location, err := m.resolve(intent.BreakpointSpec)
	if err != nil {
		return nil, err
	}
	breakpoint := trap.Breakpoint{ID: uint32(id), Places: location.Places, AgentTests: location.AgentTests}
	if intent.Mine {
		breakpoint.Owner = token.TagOf(intent.Owner)
	}
	breakpoint.HoldsReply = intent.Log == "" && !location.AgentTests
	if !intent.Stops() {
		breakpoint.Mode = trap.Capture
	}
	switch {
	case location.AgentTests: // a false condition must not use up the limit
	case intent.Capture:
		breakpoint.ParksPerSecond = capturesPerSecond
	case intent.Log != "":
		breakpoint.ParksPerSecond = logsPerSecond
	}
	if err := m.traps.Arm(breakpoint); err != nil {
		return nil, err
	}
	return location, nil
}

// inventory describes the living members and their breakpoints.
func (a *agent) inventory() hostapi.Inventory {
	inventory := hostapi.Inventory{Serial: a.uplink.inventorySerial(), Arming: map[int]hostapi.Arming{}}
	living := a.members.living()
	hasGo := map[string]bool{} // by group
	for _, m := range living {
		inventory.Processes = append(inventory.Processes, m.describe())
		hasGo[m.Group] = hasGo[m.Group] || !m.NotGo
	}
	for id, intent := range a.orders.get().Intents.ByID {
		arming := hostapi.Arming{Lost: a.losses.at(id)}
		for _, m := range living {
			switch s, _ := m.site(id); {
			case s.location != nil:
				arming.Armed++
				arming.Warning = max(arming.Warning, s.location.Warning)
			case s.problem == nil, m.NotGo && hasGo[m.Group], intent.Group == api.AnyGroup && m.lacks(s.problem):
			default:
				arming.Unarmed = append(arming.Unarmed, api.Unarmed{Process: m.Name, Reason: s.problem.Error()})
			}
		}
		inventory.Arming[id] = arming
	}
	return inventory
}
