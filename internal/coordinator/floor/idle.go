package floor

import (
	"slices"
	"time"
)

// Idle returns a user who holds the fleet and has done nothing for some time, and the others who wait for that user.
// They wait if they have a hit in the queue or a record, were refused because of a hold, or are among those expecting a hit.
// The user is empty if there is no such hold. One whose length was asked for is never idle within that length.
func (m *Machine) Idle(now time.Time, limit time.Duration, expecting []string) (user string, waiting []string) {
	if m.step != nil || m.isBeingKept(m.current) {
		return "", nil
	}
	for _, h := range m.holds {
		asked := slices.ContainsFunc(h.claims, func(c claim) bool { return now.Before(c.askedUntil) })
		if asked || now.Sub(h.active) < limit {
			continue
		}
		waiting = slices.Concat(expecting, m.refused)
		for _, hit := range m.queue {
			waiting = append(waiting, hit.Owner)
		}
		for _, j := range m.jobs {
			if j.record != nil {
				waiting = append(waiting, j.user.User)
			}
		}
		// Whoever else has the stop that is shown is using this pause, and waits only if a step was refused.
		waiting = slices.DeleteFunc(waiting, func(other string) bool {
			return other == h.User || other == m.holds[0].User && !slices.Contains(m.refused, other)
		})
		if len(waiting) > 0 {
			slices.Sort(waiting)
			return h.User, slices.Compact(waiting)
		}
	}
	return "", nil
}

func (m *Machine) noteActive(user string) {
	if i := m.holdOf(user); i >= 0 {
		m.holds[i].active = m.now
	}
}

func (m *Machine) yield(e Yield) {
	i := m.holdOf(e.User)
	if i < 0 || m.step != nil {
		return
	}
	if i == 0 && m.current != nil {
		m.yielded = m.current.ID
	}
	m.dropAbsent(func(h hold) bool { return h.User == e.User }, e.Why)
}
