package floor

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

// A record has its turn when no user's hit waits, under a holder that nobody is shown. It then steps,
// and each step's processes are copied while the next is planned.

const (
	// recordedStepLimit bounds the time that the fleet runs for one recorded step, with the longest stall that it can
	// outlast. The crew gives up sooner if there is no stall.
	recordedStepLimit = 5 * time.Second

	recorderPrefix = "the record of hit " // no user's name has a space
)

var errNoTurn = errors.New("someone else had the fleet")

type record struct {
	Holder
	steps int // begun so far
}

func (h Holder) records() bool { return strings.HasPrefix(h.User, recorderPrefix) }

func (h *Hit) isShown() bool { return h != nil && !h.Holder.records() }

// holder is whoever has the stop while the hit is the current one.
func (h *Hit) holder() Holder {
	if h.Holder.records() {
		return h.Holder
	}
	return Holder{h.Owner, h.Holder.Session}
}

// isHeld reports whether some user holds the pause.
func (m *Machine) isHeld() bool {
	return slices.ContainsFunc(m.holds, func(h hold) bool { return !h.records() })
}

// beginRecord also gives the hit to its recorder.
func (m *Machine) beginRecord(hit *Hit) {
	j := m.beginJob(api.JobRecord, hit.Holder, hit, copyLimit)
	hit.Holder = Holder{User: recorderPrefix + hit.ID}
	j.record = &record{Holder: hit.Holder}
}

func (m *Machine) advanceRecord(j *job) {
	r := j.record
	if m.current == nil || m.current.Holder != r.Holder {
		stepping := m.step != nil && m.step.by == r.Holder
		if !stepping && !slices.ContainsFunc(m.queue, func(hit *Hit) bool { return hit.Holder == r.Holder }) {
			m.giveWay(j, errNoTurn)
		}
		return
	}
	if m.step != nil || !m.stopped || j.copies() {
		return
	}
	if m.current.Note == api.LeftOwnCode {
		m.endRecord(j, errors.New(api.LeftOwnCode))
		return
	}
	if m.current != j.last {
		m.copy(j, m.current, copyLimit)
	}
	switch {
	case r.steps == j.hit.Record:
		m.endRecord(j, nil)
	case slices.ContainsFunc(m.queue, (*Hit).isShown): // its thread stays parked, so it goes on when they have continued
		m.queue = append(m.queue, m.current)
		m.release(func(h hold) bool { return h.User == r.User }, m.notice)
	case len(m.holds) > 1:
		m.giveWay(j, errors.New(m.holds[1].User+" paused the fleet"))
	default:
		course := hostapi.Course{Kind: api.StepOver, Patience: hostapi.StepPatience}
		if r.steps++; j.hit.Into {
			course.Kind = api.StepInto
		}
		m.startStep(r.Holder, course, hostapi.ReaderLimit+time.Second)
	}
}

// endRecord ends a job's steps, if it has any, and notes why if that is early. A copy that is under way goes on.
func (m *Machine) endRecord(j *job, why error) {
	r := j.record
	if j.record, j.failure = nil, cmp.Or(j.failure, why); r == nil {
		return
	}
	if m.step != nil && m.step.by == r.Holder {
		m.endStep(StepEnded{Failure: "its record ended"})
	}
	m.dequeue(func(hit *Hit) bool { return hit.Holder == r.Holder })
	m.release(func(h hold) bool { return h.User == r.User }, m.notice)
}

// giveWay ends a record's steps for another stop, which may be its own user's.
func (m *Machine) giveWay(j *job, why error) {
	j.gaveWay = m.isUsedByOtherThan(j.hit.Owner)
	m.endRecord(j, why)
}

// isUsedByOtherThan reports whether some other user holds the fleet, steps, or has a hit in this pause.
func (m *Machine) isUsedByOtherThan(user string) bool {
	isOthers := func(hit *Hit) bool { return hit != nil && hit.Owner != user }
	holds := slices.ContainsFunc(m.holds, func(h hold) bool { return !h.records() && h.User != user })
	return holds || m.step != nil && isOthers(m.step.from) || isOthers(m.current) || slices.ContainsFunc(m.queue, isOthers)
}

// stepFailed notes why a recorder's step did. The record ends once the event is over.
func (m *Machine) stepFailed(by Holder, why string) {
	if j := m.findJob(func(j *job) bool { return j.record != nil && j.record.Holder == by }); j != nil {
		j.failure, j.record.steps = errors.New("the step did not finish: "+why), j.hit.Record
		j.gaveWay = m.isUsedByOtherThan(j.hit.Owner)
	}
}
