package agent

import (
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/inject/trap/cond"
)

// A pass on which a condition has no value is listed as undecided, with its reason. So is one whose request is not found.

// faultScan is how soon a stub's faults are noticed. They ring no bell.
const faultScan = 200 * time.Millisecond

// countFaults takes what is new from a member's stub. It reports whether there may be more later.
func (a *hitService) countFaults(m *members.Member, exited bool) (conditional bool) {
	now := a.page.Real()
	due := exited || now-m.Ring.FaultsSeen >= int64(faultScan/2)
	for id, intent := range a.orders.Get().Intents.ByID {
		if !a.orders.HasHadCondition(id) && !intent.Selects() || m.Traps == nil || !intent.Covers(m.Group) {
			continue
		}
		if conditional = true; due {
			m.Ring.FaultsSeen = now
			a.losses.Faulted(m.Incarnation, id, m.Traps.FaultsOf(uint32(id), a.orders.Edition(id, intent)))
			a.listFaults(m, id)
		}
	}
	return conditional
}

// countLastFaults takes up some breakpoints' unlisted faults at once, even if they have been cleared or disabled since.
func (a *hitService) countLastFaults(match func(breakpoint int) bool) {
	a.scanning.Lock()
	defer a.scanning.Unlock()
	for _, id := range a.orders.KnownIDs() {
		for _, m := range a.members.All() {
			if m.Traps != nil && match(id) {
				a.listFaults(m, id)
			}
		}
	}
}

// listFaults puts the faults for which a stub wrote no entries in runs. The stub sums those up over all of a breakpoint's conditions.
func (a *hitService) listFaults(m *members.Member, id int) {
	unlisted := m.Traps.UnlistedFaults(uint32(id))
	intent, _ := a.orders.Intent(id)
	present, isArmed := m.Traps.FaultsOf(uint32(id), a.orders.Edition(id, intent)), !intent.Disabled && !intent.Spent
	a.losses.Unlisted(sourceOf(m), id, unlisted, func(fault cond.Fault) string {
		if isArmed && present[fault] == 0 {
			return "an earlier one"
		}
		return hitlog.ConditionKey(intent.Condition)
	})
}
