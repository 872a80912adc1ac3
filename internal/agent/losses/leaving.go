package losses

import (
	"maps"
	"slices"
)

// A Departure is some passes that give up their places in one ring.
type Departure struct {
	Incarnation uint64
	// Unsafe has the places of those that are then only on the host's disk.
	Unsafe []uint64
	Unsent []UnsentHit
	Queued []QueuedPass
	// Inherited has the breakpoints of the unsafe ones that are older than this agent. An earlier one may have stored those on another disk.
	Inherited []int
}

// A QueuedPass is one that InRing was told of.
type QueuedPass struct {
	Queue      string
	Breakpoint int
}

// Depart records a departure in one write, and then calls settle to free its places.
// So wherever the agent is killed, the next one either finds a pass in the sums or takes it from its ring, and never both.
// Calls must not overlap.
func (l *Table) Depart(d Departure, settle func()) {
	l.mu.Lock()
	for _, pass := range d.Queued {
		l.addInRing(pass.Queue, pass.Breakpoint, -1)
	}
	for _, breakpoint := range d.Inherited {
		l.counts.Inherited[breakpoint] = true
	}
	inherited := l.counts.Departed[d.Incarnation]
	if len(d.Unsafe) > 0 {
		l.counts.Departed[d.Incarnation] = slices.Sorted(slices.Values(slices.Concat(inherited, d.Unsafe)))
		l.addUnsent(d.Unsent)
		l.saveNow()
	}
	l.mu.Unlock()
	settle()
	if len(d.Unsafe) > 0 {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.counts.Departed[d.Incarnation] = inherited
	}
}

// forgetInherited makes a breakpoint's losses exact again, once none of its passes can be charged. The caller has the lock.
func (l *Table) forgetInherited() {
	maps.DeleteFunc(l.counts.Inherited, func(breakpoint int, _ bool) bool {
		return l.counts.Backlogs[Unread].Waiting[breakpoint] == 0 && l.counts.Backlogs[Uncounted].Waiting[breakpoint] == 0 &&
			!slices.ContainsFunc(l.counts.Unsent, func(unsent unsentHits) bool { return unsent.Hits[breakpoint] > 0 }) &&
			!slices.ContainsFunc(l.counts.Missing, func(m missingHits) bool { return m.Hits[breakpoint] > 0 })
	})
}

// HasDeparted reports whether a pass that is still in its ring is in the sums already.
func (l *Table) HasDeparted(incarnation, place uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, found := slices.BinarySearch(l.counts.Departed[incarnation], place)
	return found
}
