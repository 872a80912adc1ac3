package floor

import (
	"fmt"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/horizon/pacer"
)

// A step first runs its one process, within the pause that it began in. If that
// is not enough, the pause ends, and the step's arrival begins the next one.
type step struct {
	id      uint64
	by      Holder
	from    *Hit
	running bool      // the fleet runs for it
	held    time.Time // when the hold that it gave up to run the fleet would have ended
}

func (m *Machine) stepEvent(event Event) {
	switch e := event.(type) {
	case BeginStep:
		m.beginStep(e)
	case RunForStep:
		m.runForStep(e.Step)
	case Arrive:
		if pause, ruled := m.rulings[e.ID]; ruled {
			m.emit(Granted{pause, true})
		} else if m.isStep(e.Step) {
			m.emit(Stop{e})
		}
	case FailStep:
		if e.Stop && m.isStep(e.Step) && m.step.running {
			m.emit(Stop{e})
		} else {
			m.failStep(e.Step, e.Why)
		}
	case CancelStep:
		if m.isStep(e.Step) {
			m.endStep(0, "it could not begin")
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
	case !m.stopped || !m.isHeld() && !e.records():
		conflict("the fleet is running; wait for a hit with `lull wait`, then step")
	case m.current == nil:
		conflict("the fleet was paused by hand, so there is no request to step; set a breakpoint and continue")
	case len(m.holds) > 1 || m.current.Holder.records() != e.records() || m.current.Owner != e.User && !e.Admin:
		m.refuseHeld(e.User)
	default:
		m.steps++
		m.step = &step{id: m.steps, by: e.Holder, from: m.current}
		m.emit(StepBegun{m.steps, m.current})
	}
}

func (m *Machine) runForStep(id uint64) {
	switch {
	case !m.isStep(id) || m.step.running:
	case len(m.holds) > 1:
		m.failStep(id, "someone else took a hold of the fleet")
	case len(m.copying) > 0:
		m.emit(Remind{time.Millisecond, RunForStep{id}})
	case m.step.by.records() && slices.ContainsFunc(m.queue, (*Hit).isShown):
		m.failStep(id, "another hit was waiting to be shown")
	default:
		m.step.running, m.step.held = true, m.holds[0].expires
		m.emit(Resume{m.pause, pacer.Step})
		m.clear()
	}
}

func (m *Machine) arrive(hit *Hit) {
	s := m.step
	hit.Breakpoint, hit.Owner, hit.Holder = s.from.Breakpoint, s.from.Owner, s.from.Holder
	m.rulings[hit.ID] = m.pause
	m.dequeue(hit.overtakes)
	m.show(hit, s.held)
	m.endStep(m.pause, "")
}

// overtakes reports whether h is the end of a step that has taken in another hit.
func (h *Hit) overtakes(other *Hit) bool {
	return h != nil && h.Kind == api.HitStep && h.At.Incarnation == other.At.Incarnation && h.Goroutine == other.Goroutine
}

// failStep leaves a pause that is still held as if it had been taken by hand.
func (m *Machine) failStep(id uint64, why string) {
	if !m.isStep(id) {
		return
	}
	if m.step.running {
		why += "; the fleet is running"
	}
	if m.current = nil; !m.step.by.records() {
		m.notice = "a step did not finish: " + why
	}
	m.stop++
	m.version++
	m.endStep(0, why)
}

// endOvertakenStep ends a step that another command, or a lapse, has overtaken.
func (m *Machine) endOvertakenStep() {
	switch s := m.step; {
	case s == nil:
	case s.running && len(m.holds) > 0:
		m.endStep(0, m.holds[0].User+" paused the fleet")
	case !s.running && m.current != s.from:
		m.endStep(0, "its pause ended")
	}
}

func (m *Machine) endStep(pause uint32, failure string) {
	m.emit(StepEnded{m.step.id, pause, failure})
	m.step = nil
}
