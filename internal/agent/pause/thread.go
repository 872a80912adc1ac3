package pause

import (
	"slices"
	"time"

	"lull.example/lull/internal/hostapi"
)

const (
	// AnswerLimit is how long a thread holds the clock for an answer of the coordinator's.
	AnswerLimit = 3 * time.Second
	// TestLimit is that for a reader's test of its condition. The coordinator gives up a little sooner.
	TestLimit = hostapi.TestLimit + time.Second
	// copyLimit is how long a hurried thread stays, so that it can be captured.
	copyLimit = 1500 * time.Millisecond
)

// A Thread is one that is parked at a trap and holds the host's clock. It is named by its hit.
type Thread = hostapi.Start

// A thread is undecided at first. It may then stop the fleet, and then be
// shown in a pause. Until it is shown it has a deadline, and is hurried if that passes.
type thread struct {
	id       Thread
	deadline time.Time
	hurried  bool
	stops    bool   // every thaw begins another pause, until one has shown it
	pause    uint32 // the pause that shows it, once the coordinator has said
	orphaned bool   // the session in which that was said is over
}

// A link is what the machine knows of the way to the coordinator. A new agent
// trusts it, since it may have to show its predecessor's hits again before it has joined.
type link struct {
	lost       bool // the session has ended
	doubted    bool // a claim has run out with no answer, and no Unclaim has been answered since
	due        bool // an Unclaim must be sent
	unclaiming bool // one is on its way
	withdrawn  []Thread
}

// Heard reports whether the coordinator answers this host, as far as is known.
func (m *Machine) Heard() bool { return !m.link.lost && !m.link.doubted }

// SessionBegan says that the host has joined a coordinator.
func (m *Machine) SessionBegan() { m.link.lost = false }

// SessionEnded ends every wait for the coordinator. It has taken up to 10 s to notice, and
// hosts that each waited a little longer could hold the fleet in turn. The threads that are
// shown go on at the next resume, since a coordinator that has restarted numbers its pauses afresh.
func (m *Machine) SessionEnded(now time.Time) {
	m.link.lost = true
	m.revoke(func(lease) bool { return true }, ErrUnheard)
	for _, t := range m.threads {
		if t.orphaned = t.pause != 0; !t.orphaned && !t.hurried {
			m.hurry(t, now)
		}
	}
}

// Unclaimed says that the coordinator has answered an Unclaim.
func (m *Machine) Unclaimed() {
	m.link.unclaiming, m.link.doubted = false, false
	m.unclaim()
}

func (m *Machine) doubt() { m.link.doubted, m.link.due = true, true }

func (m *Machine) unclaim() {
	if l := &m.link; l.due && !l.unclaiming {
		m.emit(Unclaim{l.withdrawn})
		l.due, l.unclaiming, l.withdrawn = false, true, nil
	}
}

func (m *Machine) find(id Thread) *thread {
	if i := slices.IndexFunc(m.threads, func(t *thread) bool { return t.id == id }); i >= 0 {
		return m.threads[i]
	}
	return nil
}

// Parked takes in a thread. It is hurried at once if nobody would answer for it.
func (m *Machine) Parked(id Thread, now time.Time) {
	t := &thread{id: id, deadline: now.Add(AnswerLimit)}
	m.threads = append(m.threads, t)
	if !m.Heard() {
		m.hurry(t, now)
	}
}

// Extend gives a thread that is not yet shown a new deadline, unless it has been hurried.
func (m *Machine) Extend(id Thread, limit time.Duration, now time.Time) error {
	t := m.find(id)
	switch {
	case t == nil:
		return ErrStopsOff // its hit did not hold the clock, or the hold has run out
	case t.hurried || !m.Heard():
		return ErrUnheard
	case t.pause == 0:
		t.deadline = now.Add(limit)
	}
	return nil
}

// Stop begins a pause for a thread, or joins one. Shown, Withdraw or Released must follow within the limit.
func (m *Machine) Stop(id Thread, limit time.Duration, now time.Time) error {
	if err := m.Extend(id, limit, now); err != nil {
		return err
	}
	if !m.clock.Stop() {
		return ErrStopsOff
	}
	m.find(id).stops = true
	return nil
}

// Shown keeps a thread parked until a pause is over, which it may be already.
// It reports false if the answer has come too late.
func (m *Machine) Shown(id Thread, pause uint32) bool {
	t := m.find(id)
	if t == nil || t.hurried {
		return false
	}
	t.stops, t.pause, t.deadline = true, pause, time.Time{}
	if pause <= m.clock.Over() || !m.clock.Stop() {
		m.link.due = true // the host may have asked for another pause meanwhile
		m.unpark(t)
	}
	return true
}

// IsShown reports whether a thread is parked for a pause that the coordinator has named.
func (m *Machine) IsShown(id Thread) bool {
	t := m.find(id)
	return t != nil && t.pause != 0
}

// Withdraw says that a thread is not to be shown after all. It stays parked, to be captured.
func (m *Machine) Withdraw(id Thread) {
	if t := m.find(id); t != nil {
		m.withdraw(t)
	}
}

// withdraw tells the coordinator, which may have heard of the thread even if it has not answered.
func (m *Machine) withdraw(t *thread) {
	if t.stops && (t.pause == 0 || t.pause > m.clock.Over()) {
		m.link.withdrawn, m.link.due = append(m.link.withdrawn, t.id), true
	}
	t.stops = false
	m.unclaim()
}

// Released says that whoever worked on a thread has let it go. A step does that to one that is shown.
func (m *Machine) Released(id Thread) {
	if t := m.find(id); t != nil {
		if t.pause == 0 {
			m.withdraw(t)
		}
		m.forget(t)
	}
}

func (m *Machine) forget(t *thread) {
	m.threads = slices.DeleteFunc(m.threads, func(other *thread) bool { return other == t })
	m.rescanIfFree()
}

func (m *Machine) unpark(t *thread) {
	m.withdraw(t)
	m.emit(Unpark{t.id})
	m.forget(t)
}

func (m *Machine) hurry(t *thread, now time.Time) {
	t.hurried, t.deadline = true, now.Add(copyLimit)
	m.emit(Hurry{t.id})
	m.withdraw(t)
}

// expire handles a thread whose deadline has passed.
func (m *Machine) expire(t *thread, now time.Time) {
	if t.hurried {
		m.unpark(t)
		return
	}
	m.doubt()
	m.hurry(t, now)
}

// dismissShown lets go of the threads whose pauses are over.
func (m *Machine) dismissShown() {
	over := m.clock.Over()
	for _, t := range slices.Clone(m.threads) {
		if t.pause != 0 && t.pause <= over || t.orphaned {
			m.unpark(t)
		}
	}
}

func (m *Machine) hasStoppers() bool {
	return slices.ContainsFunc(m.threads, func(t *thread) bool { return t.stops })
}
