package agent

import (
	"time"

	"lull.example/lull/internal/agent/members"
)

// A pass on which a condition has no value is counted under its reason, for the owner. So is one whose request is not found.

// faultScan is how soon a stub's faults are noticed. They ring no bell.
const faultScan = 200 * time.Millisecond

// countFaults takes what is new from a member's stub. It reports whether there may be more later.
func (a *hitService) countFaults(m *members.Member, exited bool) (conditional bool) {
	now := a.page.Real()
	due := exited || now-m.Ring.FaultsSeen >= int64(faultScan/2)
	for id, intent := range a.orders.Get().Intents.ByID {
		if intent.Condition == "" && !intent.Selects() || intent.Disabled || m.Traps == nil || !intent.Covers(m.Group) {
			continue
		}
		if conditional = true; due {
			m.Ring.FaultsSeen = now
			a.losses.Faulted(m.Incarnation, id, m.Traps.FaultsOf(uint32(id), a.orders.Edition(id, intent.Condition)))
		}
	}
	return conditional
}
