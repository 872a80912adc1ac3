package agent

import (
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/inject/trap/cond"
)

// A pass on which a condition has no value is no hit. It is counted under its reason, for the owner.

// faultScan is how soon a stub's faults are noticed. They ring no bell.
const faultScan = 200 * time.Millisecond

type faultCounts = [cond.Faults]uint64

// countFaults takes what is new from a member's stub. It reports whether there may be more later.
func (a *agent) countFaults(m *member, exited bool) (conditional bool) {
	now := a.page.Real()
	due := exited || now-m.ring.faultsSeen >= int64(faultScan/2)
	for id, intent := range a.orders.get().Intents.ByID {
		if intent.Condition == "" || m.traps == nil || !intent.Covers(m.Group) {
			continue
		}
		if conditional = true; due {
			m.ring.faultsSeen = now
			a.losses.faulted(m.Incarnation, id, m.traps.Faults(uint32(id)))
		}
	}
	return conditional
}

// faulted charges a breakpoint with what is new in the totals of one process's stub.
func (l *losses) faulted(incarnation uint64, breakpoint int, totals faultCounts) {
	l.mu.Lock()
	defer l.mu.Unlock()
	counted := l.counts.ByStub[incarnation][breakpoint]
	if totals == counted {
		return
	}
	for fault, total := range totals {
		if total < counted[fault] { // it has been armed anew
			counted[fault] = 0
		}
		if total > counted[fault] {
			l.chargeFault(breakpoint, api.Fault{Reason: cond.Fault(fault).Error(), Passes: int(total - counted[fault])})
		}
	}
	if l.counts.ByStub[incarnation] == nil {
		l.counts.ByStub[incarnation] = map[int]faultCounts{}
	}
	l.counts.ByStub[incarnation][breakpoint] = totals
}

// fail counts a pass on which a reader could not evaluate a condition.
func (l *losses) fail(breakpoint int, reason string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.chargeFault(breakpoint, api.Fault{Reason: reason, Passes: 1})
}

func (l *losses) chargeFault(breakpoint int, fault api.Fault) {
	l.counts.Faults[breakpoint] = api.AddFaults(l.counts.Faults[breakpoint], fault)
	l.charge(breakpoint, 0)
}

func (l *losses) faultsAt(breakpoint int) []api.Fault {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.savedFaults[breakpoint])
}

// forgetFaults drops those of the breakpoints that have gone.
func (l *losses) forgetFaults(gone func(breakpoint int) bool) {
	maps.DeleteFunc(l.counts.Faults, func(id int, _ []api.Fault) bool { return gone(id) })
	for _, byBreakpoint := range l.counts.ByStub {
		maps.DeleteFunc(byBreakpoint, func(id int, _ faultCounts) bool { return gone(id) })
	}
	maps.DeleteFunc(l.savedFaults, func(id int, _ []api.Fault) bool { return gone(id) })
}
