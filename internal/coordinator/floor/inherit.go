package floor

import (
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

// A Legacy is what the next leader needs in order to go on with a pause: who holds it, and at which hits.
// Steps and jobs end with their leader. The zero Legacy is that of a fleet which nobody holds.
type Legacy struct {
	Pause   uint32       `json:"pause,omitempty"`
	Stop    uint64       `json:"stop,omitempty"`
	LastRun uint64       `json:"last_run,omitempty"`
	Sets    uint64       `json:"sets,omitempty"`
	Holds   []LegacyHold `json:"holds,omitempty"`
	Shown   *LegacyHit   `json:"shown_at,omitempty"`
	Queue   []LegacyHit  `json:"queue,omitempty"`
	// Ruled has the id of every hit of the pause, so that an agent which restarts cannot have one shown again.
	Ruled []string `json:"ruled,omitempty"`
}

// A LegacyHold is one client's claim on its user's hold.
type LegacyHold struct {
	Holder     Holder    `json:"holder"`
	Since      uint64    `json:"since"`
	Reason     string    `json:"reason"`
	Expires    time.Time `json:"expires"`
	Chosen     bool      `json:"chosen,omitempty"`
	AskedUntil time.Time `json:"asked_until,omitzero"`
}

// A LegacyHit is a Hit that is shown, or waits for its turn.
type LegacyHit struct {
	Hit         api.Hit       `json:"hit"`
	Holder      Holder        `json:"holder"`
	At          hostapi.Start `json:"at"`
	SteppedFrom string        `json:"stepped_from,omitempty"`
}

// Events that bring the last leader's pause.
type (
	// Inherit comes before any other event. The holds come into force if the clock then takes that pause over.
	Inherit struct {
		Legacy
		// Reading returns a hit's, as in Hit.
		Reading func(api.Hit, hostapi.Start) any
	}
	// Departed says that some inherited hits' threads have gone on, as for a step that the last leader had begun.
	Departed struct{ Threads []hostapi.Start }
)

// Legacy describes the present pause, if someone holds it.
func (m *Machine) Legacy() Legacy {
	if m.inheriting != nil {
		return m.inheriting.Legacy
	}
	if len(m.holds) == 0 {
		return Legacy{}
	}
	l := Legacy{Pause: m.pause, Stop: m.stop, LastRun: m.lastRun, Sets: m.sets}
	for _, h := range m.holds {
		for _, c := range h.claims {
			l.Holds = append(l.Holds, LegacyHold{Holder{h.User, c.session}, h.since, c.reason, c.expires, c.chosen, c.askedUntil})
		}
	}
	describe := func(hit *Hit) LegacyHit { return LegacyHit{hit.Hit, hit.Holder, hit.At, hit.steppedFrom} }
	if m.current != nil {
		l.Shown = new(describe(m.current))
	}
	for _, hit := range m.queue {
		l.Queue = append(l.Queue, describe(hit))
	}
	for _, id := range slices.Sorted(maps.Keys(m.rulings)) {
		if m.rulings[id] == m.pause {
			l.Ruled = append(l.Ruled, id)
		}
	}
	return l
}

// Legacy is the machine's.
func (f *Floor) Legacy() Legacy {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.Legacy()
}

// settleLegacy takes the legacy up if the clock has taken its pause over, and drops it once the clock has recovered without that.
func (m *Machine) settleLegacy(event Event) {
	e := m.inheriting
	if e == nil {
		return
	}
	switch seen := event.(type) {
	case Clock:
		if seen.Inherited == e.Pause {
			m.takeOver(e)
		} else if seen.MayInherit {
			return
		} else {
			m.notice = "the pause ended, because its coordinator was lost and no other took it over in time"
		}
	case Stopped: // an announcement has overtaken the clock's news
		if seen.Pause != e.Pause {
			return
		}
		m.takeOver(e)
	default:
		return
	}
	m.inheriting = nil
	m.version++
}

// takeOver keeps the number of the stop, so that its users' clients go on with it.
func (m *Machine) takeOver(e *Inherit) {
	m.pause, m.stop, m.lastRun, m.sets = e.Pause, e.Stop, e.LastRun, e.Sets
	m.moves++
	for _, h := range e.Holds {
		i := m.holdOf(h.Holder.User)
		if i < 0 {
			i, m.holds = len(m.holds), append(m.holds, hold{User: h.Holder.User, since: h.Since, active: m.now})
		}
		m.holds[i].claims = append(m.holds[i].claims, claim{h.Holder.Session, h.Reason, h.Expires, h.Chosen, h.AskedUntil})
	}
	revive := func(h LegacyHit) *Hit {
		return &Hit{Hit: h.Hit, Holder: h.Holder, At: h.At, Reading: e.Reading(h.Hit, h.At), steppedFrom: h.SteppedFrom, moves: m.moves}
	}
	if e.Shown != nil {
		m.current = revive(*e.Shown)
	}
	for _, h := range e.Queue {
		m.queue = append(m.queue, revive(h))
	}
	for _, id := range e.Ruled {
		m.rulings[id] = m.pause
	}
	m.depart(slices.Collect(maps.Keys(m.withdrawn)))
	m.emit(Audit{"lull", "pause inherited", "held by " + m.holds[0].User})
}

// depart leaves the holds, as if they had been taken by hand.
func (m *Machine) depart(threads []hostapi.Start) {
	m.dequeue(func(hit *Hit) bool { return slices.Contains(threads, hit.At) })
	if m.current != nil && m.step == nil && slices.Contains(threads, m.current.At) {
		m.stepNotice = api.StepFailed + ": its coordinator was lost"
		m.current, m.notice = nil, m.stepNotice
		m.nextStop()
		m.version++
	}
}

// nextStop goes on from this leader's own numbers, since the last one may have used any after the stop that it left.
func (m *Machine) nextStop() { m.stop = max(m.stop, m.firstStop) + 1 }
