package losses

import (
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hitlog"
)

// maxMissing bounds the list of hits that may yet return. Older ones stay counted as lost.
const maxMissing = 4 * maxUnsent

// missingHits count as lost, unless their disk is put back.
type missingHits struct {
	unsentHits
	Kept    uint64      `json:"kept"` // the last write that some disk had
	Charges []runCharge `json:"charges"`
}

// A runCharge is some of a run's passes.
type runCharge struct {
	Passes int `json:"passes"`
	Run    Run `json:"run"`
}

// chargeMissing tells the owners of the hits that came after some write.
func (l *Table) chargeMissing(unsent unsentHits, kept uint64) {
	missing, last, all := missingHits{unsentHits: unsent, Kept: kept}, unsent.Last.Number, 0
	for _, count := range unsent.Hits {
		all += count
	}
	// If a disk has a part of the writes, the sums do not say whose hits those are, unless all are one breakpoint's.
	reason := api.WaitedOnLostDisk
	if kept >= unsent.First && (len(unsent.Hits) > 1 || uint64(all) != last-unsent.First+1) {
		reason = api.AtMostOnLostDisk
	}
	for breakpoint, count := range unsent.Hits {
		missing.Charges = append(missing.Charges, l.chargeForNow(breakpoint, min(count, int(last-kept)), reason))
	}
	l.addMissing(missing)
}

// chargeForNow is chargeLost for passes that may return.
func (l *Table) chargeForNow(breakpoint, lost int, reason string) runCharge {
	if l.counts.Inherited[breakpoint] { // another disk may list some, and nothing would take those back
		reason = api.AtMostOnLostDisk
	}
	l.chargeLost(breakpoint, Source{}, lost, reason)
	return runCharge{Passes: lost, Run: *l.openRuns[givenUp(Source{}, breakpoint, reason)]}
}

func (l *Table) addMissing(missing missingHits) {
	l.counts.Missing = append(l.counts.Missing[max(0, len(l.counts.Missing)+1-maxMissing):], missing)
}

// noteEndOf keeps the last size of a run that is being forgotten.
func (l *Table) noteEndOf(run *Run) { l.moveCharges(run.ID, run) }

func (l *Table) moveCharges(from string, to *Run) {
	for _, m := range l.counts.Missing {
		for i := range m.Charges {
			if m.Charges[i].Run.ID == from {
				m.Charges[i].Run = *to
			}
		}
	}
}

// takeBackReturned stops counting the hits that some disk has again.
func (l *Table) takeBackReturned(here, there hitlog.Versions) {
	var returned []missingHits
	l.counts.Missing = slices.DeleteFunc(l.counts.Missing, func(m missingHits) bool {
		was := max(m.Kept, m.First-1)
		if m.Kept = max(here[m.Last.Run], there[m.Last.Run]); m.Kept > was {
			returned = append(returned, m)
		}
		return m.Kept > was
	})
	byRun := map[string]runCharge{}
	for _, m := range returned {
		for _, c := range m.Charges {
			byRun[c.Run.ID] = runCharge{Passes: byRun[c.Run.ID].Passes + c.Passes, Run: c.Run}
		}
	}
	for _, c := range byRun {
		l.takeBack(c)
	}
	for _, m := range returned {
		if m.Kept < m.Last.Number {
			l.chargeMissing(m.unsentHits, m.Kept)
		}
	}
}

// takeBack takes some passes out of their run. A listed run cannot shrink, so it is withdrawn, and its other passes get a new one.
func (l *Table) takeBack(c runCharge) {
	if run := l.withdraw(c.Run); run.Passes > c.Passes {
		l.addToRun(run.runKey, run.Passes-c.Passes)
		l.moveCharges(run.ID, l.openRuns[run.runKey])
	}
	l.saveSoon()
}
