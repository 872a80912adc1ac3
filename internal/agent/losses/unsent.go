package losses

import (
	"slices"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

// maxUnsent bounds the list while the coordinator is away. Past it, a run's writes share an entry.
const maxUnsent = 32

// unsentHits are on the host's disk, up to some write, and perhaps on no other.
type unsentHits struct {
	Through hitlog.Stamp `json:"through"`
	Hits    map[int]int  `json:"hits"` // by breakpoint

	ours bool // this agent wrote them, so its disk has them
}

// NoteUnsent records hits that are new on the disk, before they leave their rings.
func (l *Table) NoteUnsent(through hitlog.Stamp, hits []hostapi.HitRecord) {
	unsent := unsentHits{through, map[int]int{}, true}
	for i := range hits {
		// A counter replaces its lost hits, and the coordinator stores stops by itself.
		if hit := &hits[i]; hit.Epoch == 0 && hit.Verdict != hitlog.Unmet && (hit.Kind == api.HitCapture || hit.Kind == api.HitLog || hit.Kind == api.HitUndecided) {
			unsent.Hits[hit.Breakpoint]++
		}
	}
	if len(unsent.Hits) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if all := l.counts.Unsent; len(all) >= maxUnsent && all[len(all)-1].Through.Run == through.Run {
		last := &all[len(all)-1]
		last.Through.Number = max(last.Through.Number, through.Number)
		for breakpoint, count := range unsent.Hits {
			last.Hits[breakpoint] += count
		}
	} else {
		l.counts.Unsent = append(all, unsent)
	}
	if members.WriteJSON(l.dir.LossesFile(), l.counts) != nil {
		l.saveSoon() // which reports it
	}
}

// SettleUnsent forgets the hits that the coordinator has, and tells the owners of those that neither disk has.
func (l *Table) SettleUnsent(here, there hitlog.Versions) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts.Unsent = slices.DeleteFunc(l.counts.Unsent, func(unsent unsentHits) bool {
		run, last := unsent.Through.Run, unsent.Through.Number
		if there[run] >= last {
			return true
		}
		if unsent.ours || here[run] >= last {
			return false
		}
		for breakpoint, count := range unsent.Hits {
			l.chargeLostDisk(breakpoint, min(count, int(last-max(here[run], there[run]))))
		}
		return true
	})
}

func (l *Table) chargeLostDisk(breakpoint, lost int) {
	l.chargeFault(breakpoint, api.Fault{Reason: api.WaitedOnLostDisk, Passes: lost})
	l.charge(breakpoint, lost)
}
