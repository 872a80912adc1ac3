package floor

import (
	"fmt"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
)

// A step first runs its one process, within the pause that it began in. If that
// is not enough, the pause ends, and the step's arrival begins the next one.
type step struct {
	id         uint64
	by         Holder
	from       *Hit
	limit      time.Duration
	deadline   time.Time
	needsFleet bool // the fleet is to run for it, once nothing is being copied
	running    bool // the fleet runs for it
	held       hold // that it began in
}

func (m *Machine) stepEvent(event Event) {
	switch e := event.(type) {
	case BeginStep:
		m.beginStep(e)
	case RunForStep:
		if m.isStep(e.Step) {
			m.step.needsFleet = true
		}
	case Arrive:
		if m.withdrawn[e.At] {
			m.failStep(e.Step, errWithdrawn.Error())
		} else if pause, ruled := m.rulings[e.ID]; ruled {
			m.emit(Granted{pause, true})
		} else if m.isStep(e.Step) {
			m.emit(Stop{e})
		}
	case FailStep:
		m.giveUpStep(e)
	case CancelStep:
		if m.isStep(e.Step) {
			m.endStep(StepEnded{Failure: e.Why.Error(), Refusal: e.Why})
		}
	default:
		panic(fmt.Sprintf("%T is not an event", event))
	}
}

func (m *Machine) isStep(id uint64) bool { return m.step != nil && m.step.id == id }

func (m *Machine) beginStep(e BeginStep) {
	conflict := func(text string) { m.emit(Refused{rpc.Errorf(rpc.Conflict, "%s", text)}) }
	switch {
	case m.step != nil:
		conflict("a step is under way; wait for it, or end it with `lull pause`")
	case !m.stopped || !m.isHeld():
		conflict("the fleet is running; wait for a hit with `lull wait`, then step")
	case m.current == nil:
		conflict("the fleet was paused by hand, so there is no request to step; set a breakpoint and continue")
	case len(m.holds) > 1 || !m.current.isShown() || m.current.Owner != e.User && !e.Admin:
		m.refuseHeld(e.User)
	default:
		m.emit(Audit{e.User, string(e.Course.Kind), "from hit " + m.current.ID})
		if h := m.holds[0]; h.User == e.User && e.Session != "" && h.expiryOf(e.Session).IsZero() { // the stop is this client's too
			m.holds[0] = h.with(claim{session: e.Session, reason: h.reason(), expires: h.expires()})
		}
		m.startStep(e.Holder, e.Course, hostapi.StepLimit)
	}
}

func (m *Machine) startStep(by Holder, course hostapi.Course, limit time.Duration) {
	m.steps++
	m.moves++
	m.step = &step{id: m.steps, by: by, from: m.current, limit: limit, deadline: m.now.Add(limit), held: m.holds[0]}
	course.Step = m.steps
	m.emit(StepBegun{course, m.current})
}

// runForStep ends the pause for a step that needs that, once it may.
func (m *Machine) runForStep() {
	switch s := m.step; {
	case s == nil || !s.needsFleet || s.running:
	case len(m.holds) > 1:
		m.failStep(s.id, "someone else took a hold of the fleet")
	case m.Copying():
	case s.by.records() && slices.ContainsFunc(m.queue, (*Hit).isShown):
		m.failStep(s.id, "another hit was waiting to be shown")
	default:
		if s.running = true; s.by.records() {
			s.limit, s.deadline = recordedStepLimit, m.now.Add(recordedStepLimit)
		}
		m.emit(Resume{m.pause, pacer.Step})
		m.letGo("the fleet ran for a step of "+s.from.Owner+"'s", true)
		m.clear()
	}
}

// giveUpStep leaves a user with the fleet stopped, if that is asked for. Nobody would look at a record's.
func (m *Machine) giveUpStep(e FailStep) {
	if e.Stop && m.isStep(e.Step) && m.step.running && !m.step.by.records() {
		m.emit(Stop{e})
	} else {
		m.failStep(e.Step, e.Why)
	}
}

func (m *Machine) expireStep() {
	if s := m.step; s != nil && !m.now.Before(s.deadline) {
		m.giveUpStep(FailStep{Step: s.id, Why: fmt.Sprintf("its goroutine was still waiting after %v", s.limit), Stop: true})
	}
}

func (m *Machine) arrive(hit *Hit) {
	s := m.step
	hit.Breakpoint, hit.Owner, hit.Holder = s.from.Breakpoint, s.from.Owner, s.from.Holder
	m.rulings[hit.ID] = m.pause
	m.dequeue(hit.overtakes)
	m.show(hit, s.held.claims)
	m.endStep(StepEnded{Pause: m.pause})
}

// overtakes reports whether h is the end of a step that has taken in another hit. A record's takes in none, since nobody sees it.
func (h *Hit) overtakes(other *Hit) bool {
	return h.isShown() && h.Kind == api.HitStep && h.At.Incarnation == other.At.Incarnation && h.Goroutine == other.Goroutine
}

// failStep leaves a pause that is still held as if it had been taken by hand.
func (m *Machine) failStep(id uint64, why string) {
	if !m.isStep(id) {
		return
	}
	if m.step.running && !m.step.by.records() {
		why += "; the fleet is running"
	}
	if m.current = nil; !m.step.by.records() {
		m.notice = "a step did not finish: " + why
	}
	m.stop++
	m.version++
	m.endStep(StepEnded{Failure: why})
}

// endOvertakenStep ends a step that another command, or a lapse, has overtaken.
func (m *Machine) endOvertakenStep() {
	switch s := m.step; {
	case s == nil:
	case s.running && len(m.holds) > 0:
		m.endStep(StepEnded{Failure: m.holds[0].User + " paused the fleet"})
	case !s.running && m.current != s.from:
		m.endStep(StepEnded{Failure: "its pause ended"})
	}
}

func (m *Machine) endStep(ended StepEnded) {
	if ended.Step = m.step.id; ended.Failure != "" {
		m.stepFailed(m.step.by, ended.Failure)
	}
	m.emit(ended)
	m.step = nil
	m.version++
}
