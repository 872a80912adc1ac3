package losses

import (
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hitlog"
)

// A queue's passes that count as lost are among the missing hits, under the stamp of the last to join it.

func (b Backlog) stamp() hitlog.Stamp { return hitlog.Stamp{Run: b.Writer, Number: b.Stored} }

// hasAllOf reports whether a disk has had every one of some missing passes.
func (b Backlog) hasAllOf(m missingHits) bool {
	return b.Writer == m.Last.Run && b.Stored >= m.Last.Number
}

// ResumeAt returns the total from which the queue on a disk must count on, given the last agent's total, and whether the disk was taken for lost.
// Its passes then count as joining again, or else a second loss of that disk could go unnoticed. Call TakeBack once the disk has the total.
func (l *Table) ResumeAt(found Backlog, last uint64) (total uint64, hasReturned bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if total = max(found.Stored, last); slices.ContainsFunc(l.counts.Missing, found.hasAllOf) {
		return total + uint64(found.length()), true
	}
	return total, false
}

// TakeBack stops counting the passes of a queue that has returned, except those of the breakpoints whose passes it has dropped.
// If a count has gone on without them they may have missed their turn, so they keep a run, which says that some may be listed.
func (l *Table) TakeBack(found Backlog, dropped []int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var overtaken []runCharge
	for i, m := range l.counts.Missing {
		if !found.hasAllOf(m) {
			continue
		}
		l.counts.Missing[i].Charges = slices.DeleteFunc(m.Charges, func(c runCharge) bool { return slices.Contains(dropped, c.Run.Breakpoint) })
		for _, c := range l.counts.Missing[i].Charges {
			if c.Overtaken {
				overtaken = append(overtaken, c)
			}
		}
	}
	l.takeBackReturned(hitlog.Versions{found.Writer: found.Stored}, nil)
	for _, c := range overtaken {
		l.chargeLost(c.Run.Breakpoint, Source{}, c.Passes, api.AtMostOnLostDisk)
	}
	l.saveNow() // since the disk has another stamp now
}

// NoteReport comes before each report of a breakpoint's count, which then goes on without its missing passes.
func (l *Table) NoteReport(breakpoint int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	isNews := false
	for _, m := range l.counts.Missing {
		for i, c := range m.Charges {
			if c.Run.Breakpoint == breakpoint && !c.Overtaken {
				m.Charges[i].Overtaken, isNews = true, true
			}
		}
	}
	if isNews {
		l.saveNow()
	}
}
