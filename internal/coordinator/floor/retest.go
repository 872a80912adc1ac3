package floor

import (
	"slices"

	"lull.example/lull/internal/api"
)

// Retested has stops that were tested again, after a change of their breakpoint. Those that are RuledOut have the reason in their notes.
type Retested struct {
	Kept, RuledOut []api.Hit
	// EndsCurrent says that nobody has been shown the present stop, if it is among them.
	EndsCurrent bool
}

func (m *Machine) retested(e Retested) {
	for _, kept := range e.Kept {
		renew := func(hit *Hit) *Hit { // others read a hit with no lock
			if hit == nil || hit.ID != kept.ID {
				return hit
			}
			renewed := *hit
			renewed.Hit = kept
			m.version++
			return &renewed
		}
		m.current = renew(m.current)
		for i, hit := range m.queue {
			m.queue[i] = renew(hit)
		}
	}
	for _, out := range e.RuledOut {
		if i := slices.IndexFunc(m.queue, func(hit *Hit) bool { return hit.ID == out.ID }); i >= 0 {
			m.emit(LetGo{m.queue[i], out.Note, true})
			m.dequeue(func(hit *Hit) bool { return hit.ID == out.ID })
		}
	}
	for _, out := range e.RuledOut { // last, since the next in the queue takes its place
		if hit := m.current; e.EndsCurrent && hit != nil && hit.ID == out.ID && m.step == nil {
			m.emit(LetGo{hit, out.Note, true})
			m.emit(Audit{hit.Owner, "hold ended", "hit " + hit.ID + " went on, because " + out.Note})
			m.release(func(h hold) bool { return h.User == hit.Owner }, "")
		}
	}
}
