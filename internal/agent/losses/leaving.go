package losses

import (
	"maps"
	"slices"

	"lull.example/lull/internal/passlog"
)

// A Departure is some hits that give up their places in one ring, though only the host's disk has them. None has waited there.
type Departure struct {
	Incarnation uint64
	Places      []uint64
	Unsent      []UnsentHit
	Batched     []UnsentHits
	// Inherited has the breakpoints of those that are older than this agent. An earlier one may have stored them on another disk.
	Inherited []int
}

// UnsentHits are those of one breakpoint in a batch, of which only the first hit is among a Departure's Places.
type UnsentHits struct {
	UnsentHit
	Count int
}

// Depart records a departure in one write, and then calls settle to free its places.
// So wherever the agent is killed, the next one either finds a hit among the unsent or takes it from its ring, and never both.
// Calls must not overlap.
func (l *Table) Depart(d Departure, settle func()) {
	if len(d.Places) == 0 {
		settle()
		return
	}
	l.mu.Lock()
	for _, breakpoint := range d.Inherited {
		l.counts.Inherited[breakpoint] = true
	}
	inherited := l.counts.Departed[d.Incarnation]
	l.counts.Departed[d.Incarnation] = slices.Sorted(slices.Values(slices.Concat(inherited, d.Places)))
	for _, hit := range d.Unsent {
		l.addUnsent(hit, 1)
	}
	for _, hits := range d.Batched {
		l.addUnsent(hits.UnsentHit, hits.Count)
	}
	l.saveNow()
	l.mu.Unlock()
	settle()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts.Departed[d.Incarnation] = inherited
}

// forgetInherited makes a breakpoint's losses exact again, once none of its hits can be charged. The caller has the lock.
func (l *Table) forgetInherited() {
	maps.DeleteFunc(l.counts.Inherited, func(breakpoint int, _ bool) bool {
		return !slices.ContainsFunc(l.counts.Unsent, func(unsent unsentHits) bool { return unsent.Hits[breakpoint] > 0 }) &&
			!slices.ContainsFunc(l.counts.Missing, func(m missingHits) bool { return m.Hits[breakpoint] > 0 })
	})
}

// HasDeparted reports whether a pass that is still in its ring is accounted for already.
func (l *Table) HasDeparted(pass passlog.Key) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, found := slices.BinarySearch(l.counts.Departed[pass.Incarnation], pass.Number)
	return found || l.passes.Has(pass)
}
