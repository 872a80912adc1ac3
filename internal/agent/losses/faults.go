package losses

import (
	"maps"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/inject/trap/cond"
)

type (
	faultCounts    = [cond.Faults]uint64
	unlistedCounts = [cond.Faults]uint32
)

// Unlisted adds to the runs what is new in a stub's totals of the faults that it wrote no entries for.
// A pass that may have read freed memory was still found to be no hit, so it is not undecided.
// FaultedOn names the condition that has had a fault.
func (l *Table) Unlisted(from Source, breakpoint int, totals unlistedCounts, faultedOn func(cond.Fault) string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	counted := l.counts.InRuns[from.Incarnation][breakpoint]
	if totals == counted || totals == (unlistedCounts{}) { // the second once the process's file is closed
		return
	}
	for i, total := range totals {
		if fault := cond.Fault(i); total != counted[i] && fault != cond.MayBeFreed {
			l.addToRun(runKey{Source: from, Breakpoint: breakpoint, Reason: fault.Error(), FaultedOn: faultedOn(fault)}, int(total-counted[i]))
		}
	}
	if l.counts.InRuns[from.Incarnation] == nil {
		l.counts.InRuns[from.Incarnation] = map[int]unlistedCounts{}
	}
	l.counts.InRuns[from.Incarnation][breakpoint] = totals
}

// Faulted takes from the totals of one process's stub the passes that were ruled out in doubt. Its other faults are listed as undecided.
func (l *Table) Faulted(incarnation uint64, breakpoint int, totals faultCounts) {
	l.mu.Lock()
	defer l.mu.Unlock()
	counted := l.counts.ByStub[incarnation][breakpoint]
	if totals == counted {
		return
	}
	total, before := totals[cond.MayBeFreed], counted[cond.MayBeFreed]
	if total < before { // it has been armed anew
		before = 0
	}
	if total > before {
		l.chargeFault(breakpoint, api.Fault{Reason: api.MayBeFreed, Passes: int(total - before)})
	}
	if l.counts.ByStub[incarnation] == nil {
		l.counts.ByStub[incarnation] = map[int]faultCounts{}
	}
	l.counts.ByStub[incarnation][breakpoint] = totals
}

// RuledOut counts a pass that a reader found to be no hit, though with a doubt.
func (l *Table) RuledOut(breakpoint int, reason string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.chargeFault(breakpoint, api.Fault{Reason: reason, Passes: 1})
}

// StartedUnarmed counts a member that began to run before a breakpoint could be armed in it.
func (l *Table) StartedUnarmed(breakpoint int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.chargeFault(breakpoint, api.Fault{Reason: api.StartedUnarmed, Members: 1})
}

// StartedWithoutAgent counts members that began to run while no agent could arm them.
func (l *Table) StartedWithoutAgent(breakpoint, members int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.chargeFault(breakpoint, api.Fault{Reason: api.StartedWithoutAgent, Members: members})
}

// CountCopy counts an undecided pass that has a copy, and returns how many this agent has had under the breakpoint's present condition.
func (l *Table) CountCopy(breakpoint int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.copies[breakpoint]++
	return l.copies[breakpoint]
}

func (l *Table) chargeFault(breakpoint int, fault api.Fault) {
	l.counts.Faults[breakpoint] = api.AddFaults(l.counts.Faults[breakpoint], fault)
	l.noteNews()
}

// FaultsAt returns the sums that no listed pass stands for: of passes that were ruled out in doubt, and of members that began unarmed.
func (l *Table) FaultsAt(breakpoint int) []api.Fault {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.savedFaults[breakpoint])
}

// NewCondition drops the faults of a breakpoint's earlier condition.
func (l *Table) NewCondition(breakpoint int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.counts.Faults, breakpoint)
	delete(l.savedFaults, breakpoint)
	delete(l.copies, breakpoint)
	for _, byBreakpoint := range l.counts.ByStub { // the stubs count a new edition's from 0
		delete(byBreakpoint, breakpoint)
	}
	l.noteNews()
}

// forgetFaults drops those of the breakpoints that have gone.
func (l *Table) forgetFaults(gone func(breakpoint int) bool) {
	maps.DeleteFunc(l.counts.Faults, func(id int, _ []api.Fault) bool { return gone(id) })
	for _, byBreakpoint := range l.counts.ByStub {
		maps.DeleteFunc(byBreakpoint, func(id int, _ faultCounts) bool { return gone(id) })
	}
	maps.DeleteFunc(l.copies, func(id, _ int) bool { return gone(id) })
	maps.DeleteFunc(l.savedFaults, func(id int, _ []api.Fault) bool { return gone(id) })
}
