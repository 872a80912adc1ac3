package losses

import (
	"slices"

	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/passlog"
)

// maxUnsent bounds the list while the coordinator is away. Past it, a run's writes share an entry.
const maxUnsent = 32

// A Span is some writes to the host's log, of one run.
type Span struct {
	First uint64       `json:"first"`
	Last  hitlog.Stamp `json:"through"`
}

// An UnsentHit is on the host's disk, perhaps on no other, and is leaving its ring.
type UnsentHit struct {
	Breakpoint int
	Write      Span
}

// unsentHits sums up those of one Span.
type unsentHits struct {
	Span
	Hits map[int]int `json:"hits"` // by breakpoint

	ours bool // this agent noted them, so its disk has them
}

// NoteUnsent records hits that have left their rings.
func (l *Table) NoteUnsent(hits []UnsentHit) {
	if len(hits) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, hit := range hits {
		l.addUnsent(hit, 1)
	}
	l.saveNow()
}

func (l *Table) addUnsent(hit UnsentHit, times int) {
	all := l.counts.Unsent
	i := len(all) - 1
	if i < 0 || all[i].Span != hit.Write && (len(all) < maxUnsent || all[i].Last.Run != hit.Write.Last.Run) {
		l.counts.Unsent, i = append(all, unsentHits{hit.Write, map[int]int{}, true}), i+1
	}
	sum := &l.counts.Unsent[i]
	sum.First, sum.Last.Number = min(sum.First, hit.Write.First), max(sum.Last.Number, hit.Write.Last.Number)
	sum.Hits[hit.Breakpoint] += times
}

// SettleUnsent forgets the hits that the coordinator has, and tells the owners of those that neither disk has.
func (l *Table) SettleUnsent(here, there hitlog.Versions) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.editPasses(func(passes *passlog.Log) { passes.Compare(here, there) })
	l.takeBackReturned(here, there)
	l.counts.Unsent = slices.DeleteFunc(l.counts.Unsent, func(unsent unsentHits) bool {
		run, last := unsent.Last.Run, unsent.Last.Number
		if there[run] >= last {
			return true
		}
		if unsent.ours || here[run] >= last {
			return false
		}
		l.chargeMissing(unsent, max(here[run], there[run]))
		return true
	})
	l.forgetInherited()
}
