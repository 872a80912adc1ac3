package losses

import "lull.example/lull/internal/hostapi"

// NoteStored counts hits that are new on the disk, since their counter may outlive that.
func (l *Table) NoteStored(hits []hostapi.HitRecord) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range hits {
		hit := &hits[i]
		if hit.Epoch == 0 {
			continue
		}
		if l.counts.Stored[hit.Breakpoint] == nil {
			l.counts.Stored[hit.Breakpoint] = map[uint64]uint64{}
		}
		l.counts.Stored[hit.Breakpoint][hit.Epoch]++
		l.saveSoon()
	}
}

// Stored returns how many hits of a counter have been noted.
func (l *Table) Stored(breakpoint int, epoch uint64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.counts.Stored[breakpoint][epoch]
}
