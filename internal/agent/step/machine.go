// Package step runs a host's part of the steps that are under way.
//
// A leg is the part of a step that one goroutine makes. A reader plans its traps, and
// is asked again at each hit of them, with the process frozen under a lease. A step's
// legs and leases end with it, at its deadline, or with the coordinator's session.
//
// Machine has the rules, and does no I/O. Runner runs it on real processes.
package step

import (
	"errors"
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/hostapi"
)

const (
	// aloneLimit is how long a step's process runs alone, with the clock held,
	// since it began or last made progress. Most lines need no more.
	aloneLimit = 2 * time.Millisecond
	// longestAside is how long a thread that came early stands aside, if its leg is never quiet for aloneLimit.
	longestAside = 50 * time.Millisecond
	// A leg with traps in shared code is reviewed once it has been quiet for firstReview, and then half as often each time.
	firstReview   = 16 * time.Millisecond
	longestReview = 64 * time.Millisecond
	// latestCall is more steps than can begin between the start of one and the last call about it.
	latestCall = 1 << 16
)

// ErrOver refuses a part of a step that has ended.
var ErrOver = errors.New("the step is over")

// Pauses is the owner of the host's freezes, as pause.Machine describes it.
type Pauses interface {
	Lease(pid int, now time.Time) (pause.Lease, error)
	Return(pause.Lease)
	RunAlone(pid int) bool
	Refreeze(pid int)
	Extend(t pause.Thread, limit time.Duration, now time.Time) error
	Stop(t pause.Thread, limit time.Duration, now time.Time) error
}

// A LegID names a leg, and its traps.
type LegID = uint32

// An Effect is one of the types below.
type Effect any

// Effects.
type (
	// Plan asks a reader what a thread's hit means, once the lease's process is frozen. With no
	// thread it asks for a review. Planned must follow, at the latest when the lease ends.
	Plan struct {
		Leg    LegID
		Thread pause.Thread
		Lease  pause.Lease
	}
	// Release lets a thread go on.
	Release struct{ pause.Thread }
	// AwaitThaw asks for Thawed, once the leg's process runs.
	AwaitThaw struct{ Leg LegID }
	// RanAlone answers RunAlone. If the step has not ended, it needs the fleet to run.
	RanAlone struct {
		Leg   LegID
		Ended bool
	}
	// Leave asks the coordinator to go on in a handler's caller. Left must follow.
	Leave struct {
		Leg    LegID
		Thread pause.Thread
	}
	// Arrive offers a thread, for which the fleet is stopping, as the end of the step. The lease
	// must be returned with the answer. Until then it spares the process a thaw before the pause.
	Arrive struct {
		Leg    LegID
		Thread pause.Thread
		Lease  pause.Lease
	}
	// Fail tells the coordinator that a step cannot go on.
	Fail struct {
		Step uint64
		Why  error
	}
	// Closed removes a leg's traps.
	Closed struct{ Leg LegID }
	// Ended follows the closing of a step's last legs.
	Ended struct{ Step uint64 }
)

type phase uint8

const (
	waiting  phase = iota // for a hit
	thawing               // likewise, but its process may not run yet
	planning              // a reader has been asked
	leaving               // the coordinator has been asked
)

type leg struct {
	id    LegID
	step  uint64
	pid   int
	vital bool // the step fails with its process
	alone bool // its process runs in the pause

	phase   phase
	since   time.Time
	threads []pause.Thread // parked at its traps, in order
	asked   pause.Thread   // the first of them while it is planned or leaves; none in a review
	early   []pause.Thread // these stand aside for a moment, while the rest of the process runs
	earlyAt time.Time      // since when
	lease   pause.Lease
	review  time.Duration // after so long a quiet; zero for never
	stays   bool          // it goes on beside its caller's leg
}

// A Machine is a host's part of the steps. After any call, its owner looks at
// Effects and Due. It is not safe for concurrent use.
type Machine struct {
	pauses  Pauses
	effects []Effect
	nextLeg func() LegID

	over      uint64 // steps up to this one have ended, but for the spared
	spared    []uint64
	open      map[uint64]time.Time // with their deadlines
	fleetRuns uint64               // for this step, or 0
	legs      []*leg
}

// NewMachine returns a machine with no step, which names its legs by nextLeg.
func NewMachine(pauses Pauses, nextLeg func() LegID) *Machine {
	return &Machine{pauses: pauses, nextLeg: nextLeg, open: map[uint64]time.Time{}}
}

// Effects returns what has come of the calls since the last time.
func (m *Machine) Effects() []Effect {
	effects := m.effects
	m.effects = nil
	return effects
}

func (m *Machine) emit(effect Effect) { m.effects = append(m.effects, effect) }

// Open makes a step the host's, and ends the earlier ones that are not beside it. A repeat renews its deadline.
func (m *Machine) Open(step uint64, now time.Time, beside ...uint64) error {
	if step == 0 || m.isOver(step) && m.over-step < latestCall {
		return ErrOver
	}
	if m.isOver(step) { // it is of a coordinator that began to count from an earlier time of day
		m.SessionEnded()
		m.over = 0
	}
	m.endUpTo(step-1, beside)
	m.open[step] = now.Add(hostapi.StepLimit)
	return nil
}

// IsOpen reports whether a step has been opened, and has not ended.
func (m *Machine) IsOpen(step uint64) bool { return !m.open[step].IsZero() }

func (m *Machine) isOver(step uint64) bool { return step <= m.over && !slices.Contains(m.spared, step) }

func (m *Machine) openSteps() []uint64 { return slices.Sorted(maps.Keys(m.open)) }

// End ends a step, and the earlier ones that are not beside it.
func (m *Machine) End(step uint64, beside ...uint64) {
	beside = slices.Clone(beside)
	m.spared = slices.DeleteFunc(m.spared, func(other uint64) bool { return other == step })
	m.endUpTo(step, beside)
}

func (m *Machine) endUpTo(last uint64, but []uint64) {
	if last > m.over {
		m.spared = slices.DeleteFunc(slices.Clone(but), m.isOver)
		m.over = last
	}
	for _, l := range slices.Clone(m.legs) {
		if m.isOver(l.step) {
			m.close(l, true)
		}
	}
	for _, step := range m.openSteps() {
		if m.isOver(step) {
			delete(m.open, step)
			m.emit(Ended{step})
		}
	}
}

// SessionEnded ends the open steps, since the coordinator gives them up and cannot say so.
func (m *Machine) SessionEnded() {
	for _, step := range m.openSteps() {
		m.End(step, m.spared...)
	}
}

// FleetWillRun notes that the fleet runs for a user's step, until that ends or FleetStopped.
func (m *Machine) FleetWillRun(step uint64, now time.Time, beside ...uint64) {
	if m.Open(step, now, beside...) == nil {
		m.fleetRuns = step
	}
}

// FleetStopped says that a pause has begun.
func (m *Machine) FleetStopped() { m.fleetRuns = 0 }

// FleetRuns reports whether the fleet runs for a user's step, so that no other stop may be shown.
func (m *Machine) FleetRuns() bool { return m.IsOpen(m.fleetRuns) }

// AddLeg gives an open step a leg in a process, whose traps the owner then arms.
func (m *Machine) AddLeg(step uint64, pid int, vital, review bool, now time.Time) (LegID, error) {
	if !m.IsOpen(step) {
		return 0, ErrOver
	}
	l := &leg{id: m.nextLeg(), step: step, pid: pid, vital: vital, since: now}
	if review {
		l.review = firstReview
	}
	m.legs = append(m.legs, l)
	return l.id, nil
}

func (m *Machine) find(id LegID) *leg {
	if i := slices.IndexFunc(m.legs, func(l *leg) bool { return l.id == id }); i >= 0 {
		return m.legs[i]
	}
	return nil
}

// IsVital reports whether the step ends or fails with a leg.
func (m *Machine) IsVital(id LegID) bool {
	l := m.find(id)
	return l != nil && l.vital
}

// Drop closes a leg whose traps could not be armed.
func (m *Machine) Drop(id LegID) {
	if l := m.find(id); l != nil {
		m.close(l, false)
	}
}

// Exited says that a leg's process has.
func (m *Machine) Exited(id LegID, why error) {
	if m.IsVital(id) {
		m.fail(m.find(id), why)
	}
}

// RunAlone thaws a leg's process in the pause, for as long as the leg makes progress.
func (m *Machine) RunAlone(id LegID, now time.Time) {
	l := m.find(id)
	if l == nil || !m.pauses.RunAlone(l.pid) {
		m.emit(RanAlone{id, l == nil})
		return
	}
	if l.alone = true; l.phase == waiting {
		m.proceed(l, now)
	}
}

// Thawed answers AwaitThaw.
func (m *Machine) Thawed(id LegID, now time.Time) {
	if l := m.find(id); l != nil && l.phase == thawing {
		l.phase, l.since = waiting, now
	}
}

// Trapped takes in a thread at a leg's trap, and reports false if the process has no such leg.
func (m *Machine) Trapped(id LegID, pid int, thread pause.Thread, now time.Time) bool {
	l := m.find(id)
	if l == nil || l.pid != pid {
		return false
	}
	l.threads = append(l.threads, thread)
	// From here on the leg's leases, and the step's deadline, bound the thread's wait.
	if err := m.pauses.Extend(thread, hostapi.StepLimit, now); err != nil {
		m.fail(l, err)
	} else if l.phase == waiting || l.phase == thawing {
		m.plan(l, now)
	}
	return true
}

// plan asks a reader about the first thread, or for a review if there is none.
func (m *Machine) plan(l *leg, now time.Time) {
	lease, err := m.pauses.Lease(l.pid, now)
	if err != nil {
		m.fail(l, err)
		return
	}
	m.pauses.Return(l.lease) // only now, so that the process does not thaw between two plans
	l.phase, l.lease, l.asked = planning, lease, pause.Thread{}
	if len(l.threads) > 0 {
		l.asked = l.threads[0]
	}
	m.emit(Plan{l.id, l.asked, lease})
}

// Planned answers Plan. The owner has armed the plan's places.
func (m *Machine) Planned(id LegID, plan hostapi.LegPlan, err error, now time.Time) {
	switch l := m.find(id); {
	case l == nil:
	case err != nil:
		m.fail(l, err)
	case plan.Progress == hostapi.Going || l.asked == pause.Thread{}:
		switch {
		case !plan.Review:
			l.review = 0
		case l.asked == pause.Thread{}:
			l.review = min(2*l.review, longestReview)
		default:
			l.review = firstReview
		}
		m.proceed(l, now)
	case plan.Progress == hostapi.Early:
		l.early, l.earlyAt = append(l.early, l.asked), now
		l.threads, l.asked = l.threads[1:], pause.Thread{}
		m.proceed(l, now)
	case plan.Progress == hostapi.Leaving:
		m.leave(l, len(plan.Places) > 0, now)
	default:
		m.arrive(l, now)
	}
}

func (m *Machine) leave(l *leg, stays bool, now time.Time) {
	if err := m.pauses.Extend(l.asked, hostapi.ReaderLimit, now); err != nil { // the caller's leg needs a reader too
		m.fail(l, err)
		return
	}
	l.phase, l.stays = leaving, stays
	m.emit(Leave{l.id, l.asked})
}

// Left answers Leave. If the step does not go on in the caller, it ends where it is.
func (m *Machine) Left(id LegID, goesOn bool, now time.Time) {
	switch l := m.find(id); {
	case l == nil:
	case !goesOn:
		m.arrive(l, now)
	case l.stays:
		l.vital, l.review = false, 0
		m.endAlone(l, false)
		m.proceed(l, now)
	default:
		m.close(l, false)
	}
}

// proceed lets the thread that was asked about go on, and turns to the next.
func (m *Machine) proceed(l *leg, now time.Time) {
	if l.asked != (pause.Thread{}) {
		m.emit(Release{l.asked})
		l.threads, l.asked = l.threads[1:], pause.Thread{}
		if now.Sub(l.earlyAt) >= longestAside { // other hits must not keep them waiting for ever
			l.recallEarly()
		}
	}
	if len(l.threads) > 0 {
		m.plan(l, now)
		return
	}
	m.returnLease(l)
	if l.phase, l.since = waiting, now; l.alone || len(l.early) > 0 {
		l.phase = thawing
		m.emit(AwaitThaw{l.id})
	}
}

func (m *Machine) arrive(l *leg, now time.Time) {
	if err := m.pauses.Stop(l.asked, pause.AnswerLimit, now); err != nil {
		m.fail(l, errors.New("the fleet could not be stopped, because "+err.Error()))
		return
	}
	m.emit(Arrive{l.id, l.asked, l.lease})
	l.threads, l.lease = l.threads[1:], 0
	m.close(l, true)
}

func (m *Machine) fail(l *leg, why error) {
	m.emit(Fail{l.step, why})
	m.close(l, true)
}

// close ends a leg, and lets go of all that it holds.
func (m *Machine) close(l *leg, endsStep bool) {
	m.legs = slices.DeleteFunc(m.legs, func(other *leg) bool { return other == l })
	m.endAlone(l, endsStep)
	m.emit(Closed{l.id})
	for _, thread := range slices.Concat(l.threads, l.early) {
		m.emit(Release{thread})
	}
	m.returnLease(l)
}

func (m *Machine) returnLease(l *leg) {
	m.pauses.Return(l.lease)
	l.lease = 0
}

func (m *Machine) endAlone(l *leg, ended bool) {
	if l.alone {
		l.alone = false
		m.pauses.Refreeze(l.pid)
		m.emit(RanAlone{l.id, ended})
	}
}

func (l *leg) recallEarly() { l.threads, l.early = append(l.threads, l.early...), nil }

// due returns when a leg has waited long enough for something, or the zero time.
func (l *leg) due() time.Time {
	switch {
	case l.phase == waiting && (l.alone || len(l.early) > 0):
		return l.since.Add(aloneLimit)
	case l.phase == waiting && l.review > 0:
		return l.since.Add(l.review)
	}
	return time.Time{}
}

// Due returns when Tick has work to do, or the zero time.
func (m *Machine) Due() time.Time {
	if len(m.open) == 0 {
		return time.Time{}
	}
	due := slices.MinFunc(slices.Collect(maps.Values(m.open)), time.Time.Compare)
	for _, l := range m.legs {
		if at := l.due(); !at.IsZero() && at.Before(due) {
			due = at
		}
	}
	return due
}

// Tick does what is due.
func (m *Machine) Tick(now time.Time) {
	for _, step := range m.openSteps() {
		if !now.Before(m.open[step]) {
			m.End(step, m.spared...)
		}
	}
	for _, l := range slices.Clone(m.legs) {
		switch at := l.due(); {
		case at.IsZero() || now.Before(at):
		case l.alone && len(l.early) == 0:
			m.endAlone(l, false)
		default:
			l.recallEarly()
			m.plan(l, now)
		}
	}
}
