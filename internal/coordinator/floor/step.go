package floor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// A step first runs its one process, within the pause that it began in. Only one does that at a time. If that
// is not enough, the pause ends, and the step's arrival begins the next one.
type step struct {
	id         uint64
	from       *Hit
	limit      time.Duration
	time       allowance
	needsFleet bool // the fleet is to run for it, once nothing else needs the pause

	// These are for a user's step.
	by      Holder
	running bool // its user's pause has ended
	held    hold // that it began in. While the fleet runs, that hold is only here.
	// abandoned says why the client that began it has gone. The fleet stops again for the others who share the hold.
	abandoned string
}

// runsAlone is false of a nil step.
func (s *step) runsAlone() bool { return s != nil && !s.needsFleet }

// runsAlone reports whether some process may be running, though the fleet is paused.
func (m *Machine) runsAlone() bool { return m.step.runsAlone() || m.recordRunsAlone() }

// allSteps returns the user's step and the records'.
func (m *Machine) allSteps() (steps []*step) {
	if m.step != nil {
		steps = append(steps, m.step)
	}
	for _, j := range m.jobs {
		if j.record != nil && j.record.step != nil {
			steps = append(steps, j.record.step)
		}
	}
	return steps
}

func (m *Machine) findStep(id uint64) *step {
	for _, s := range m.allSteps() {
		if s.id == id {
			return s
		}
	}
	return nil
}

func (m *Machine) stepEvent(event Event) {
	switch e := event.(type) {
	case BeginStep:
		m.beginStep(e)
	case RunForStep:
		m.awaitFleet(m.findStep(e.Step))
	case Arrive:
		if m.withdrawn[e.At] {
			m.failStep(e.Step, errWithdrawn.Error())
		} else if pause, ruled := m.rulings[e.ID]; ruled {
			m.emit(Granted{pause, true})
		} else if m.findStep(e.Step) != nil {
			m.emit(Stop{e})
		}
	case FailStep:
		m.giveUpStep(e)
	case CancelStep:
		if m.isStep(e.Step) {
			m.endStep(StepEnded{Failure: e.Why.Error(), Refusal: e.Why})
		} else {
			m.failStep(e.Step, e.Why.Error())
		}
	default:
		panic(fmt.Sprintf("%T is not an event", event))
	}
}

// isStep reports whether a step is the user's that is under way.
func (m *Machine) isStep(id uint64) bool { return m.step != nil && m.step.id == id }

func (m *Machine) beginStep(e BeginStep) {
	conflict := func(text string) { m.emit(Refused{rpc.Errorf(rpc.Conflict, "%s", text)}) }
	switch {
	case m.step != nil:
		conflict("a step is under way; wait for it, or end it with `lull pause`")
	case !m.isHeld():
		conflict("the fleet is running; wait for a hit with `lull wait`, then step")
	case m.CheckStop(e.Stop) != nil:
		m.emit(Refused{ErrOtherStop})
	case m.current == nil:
		conflict("the fleet was paused by hand, so there is no request to step; set a breakpoint and continue")
	case len(m.holds) > 1 || m.current.Owner != e.User && !e.Admin:
		m.refuseHeld(e.User)
	case !e.Course.Within.Allow(m.current.Group):
		m.emit(Refused{e.Course.Within.Refuse("a step in process " + m.current.Process)})
	default:
		m.emit(Audit{e.User, string(e.Course.Kind), "from hit " + m.current.ID})
		if h := m.holds[0]; h.User == e.User && h.expiryOf(e.Session).IsZero() { // the stop is this client's too
			m.holds[0] = h.with(claim{session: e.Session, reason: h.reason(), expires: h.expires()})
		}
		m.step = m.startStep(m.current, e.Course, hostapi.StepLimit)
		m.step.by, m.step.held, m.lastRun = e.Holder, m.holds[0], m.stop
	}
}

func (m *Machine) startStep(from *Hit, course hostapi.Course, limit time.Duration) *step {
	for _, other := range m.allSteps() {
		course.Beside = append(course.Beside, other.id)
	}
	m.steps = token.NextStep(m.steps, course.Beside)
	m.moves++
	m.version++
	course.Step = m.steps
	m.emit(StepBegun{course, from})
	return &step{id: m.steps, from: from, limit: limit, time: allowance{end: m.now.Add(limit)}}
}

// awaitFleet notes that a step, unless it is nil, cannot finish in its pause.
func (m *Machine) awaitFleet(s *step) {
	if !s.runsAlone() {
		return
	}
	s.needsFleet = true
	m.version++
	if s != m.step {
		s.limit, s.time = recordedStepLimit, allowance{end: m.now.Add(recordedStepLimit)}
	}
}

// renewRecordedStep lets a recorded step have all its fleet time under a slow clock.
func (m *Machine) renewRecordedStep(id uint64) {
	if j := m.recordOf(id); j != nil {
		j.record.step.time = allowance{end: m.now.Add(recordedStepLimit)}
	}
}

// runForStep ends a user's pause for her step, if that needs the fleet and nothing else needs the pause.
func (m *Machine) runForStep() {
	s := m.step
	if s == nil || !s.needsFleet || s.running {
		return
	}
	if m.keepQueued(s.from); !m.jobsKeepPause() {
		s.running = true
		m.letGo("the fleet ran for a step of "+s.from.Owner+"'s", true)
		m.resume()
	}
}

// keepQueued keeps as a snapshot the first queued hit of each breakpoint, before a user's step lets them all go.
// That user's own are left out, or each step on a busy line would leave a snapshot.
func (m *Machine) keepQueued(from *Hit) {
	seen := map[int]bool{}
	for _, hit := range m.queue {
		hasMoved := hit.At.Incarnation == from.At.Incarnation && hit.Goroutine == from.Goroutine
		if !seen[hit.Breakpoint] && hit.Owner != from.Owner && !hasMoved && !hit.isKept {
			hit.isKept = true
			m.beginJob(api.JobRescue, Holder{User: hit.Owner}, hit, partingLimit)
		}
		seen[hit.Breakpoint] = true
	}
}

// resume ends the pause.
func (m *Machine) resume() {
	m.emit(Resume{m.pause, m.pace()})
	for _, s := range m.allSteps() {
		if s != m.step { // the clock starts slowly again, so the time that it has had was of little use
			s.time = allowance{end: m.now.Add(recordedStepLimit)}
		}
	}
	m.clear()
}

func (m *Machine) pace() pacer.Pace {
	if len(m.allSteps()) > 0 {
		return pacer.Step
	}
	return pacer.Normal
}

// giveUpStep leaves a user with the fleet stopped, if that is asked for. Nobody would look at a record's.
func (m *Machine) giveUpStep(e FailStep) {
	if j := m.recordOf(e.Step); j != nil {
		j.lostAgent = e.IsAgentLost || e.IsCrowdedOut
	}
	if e.Stop && m.isStep(e.Step) && m.step.running {
		m.emit(Stop{e})
	} else {
		m.failStep(e.Step, e.Why)
	}
}

func (m *Machine) expireSteps() {
	for _, s := range m.allSteps() {
		if m.hasPassed(s.time.due()) {
			m.giveUpStep(FailStep{Step: s.id, Why: fmt.Sprintf("its goroutine was still waiting after %v", s.limit), Stop: true})
		}
	}
}

func (m *Machine) arrive(e Arrive) {
	s, hit := m.findStep(e.Step), e.Hit
	if s == nil { // it has ended with its pause, and this is another
		return
	}
	hit.Breakpoint, hit.Owner, hit.Holder = s.from.Breakpoint, s.from.Owner, s.from.Holder
	hit.steppedFrom = cmp.Or(s.from.steppedFrom, s.from.ID)
	hit.RanAlone = s.runsAlone() && s.from.moves+1 == m.moves
	hit.moves, m.rulings[hit.ID] = m.moves, m.pause
	if j := m.recordOf(s.id); j != nil {
		m.parkRecord(j, hit)
		return
	}
	for _, other := range m.queue {
		if hit.overtakes(other) {
			m.takeIn(hit, other)
		}
	}
	m.dequeue(hit.overtakes)
	m.show(hit, s.held.claims)
	m.endStep(StepEnded{Pause: m.pause})
}

// overtakes reports whether h is the end of a step that has taken in another hit.
func (h *Hit) overtakes(other *Hit) bool {
	return h != nil && h.Kind == api.HitStep && h.At.Incarnation == other.At.Incarnation && h.Goroutine == other.Goroutine
}

// takeIn gives a colleague back the stop that a step has overtaken. The step has shown its own user's.
func (m *Machine) takeIn(end, overtaken *Hit) {
	if overtaken.Owner != end.Owner {
		m.emit(LetGo{overtaken, "a step of " + end.Owner + "'s moved its request", true})
	}
}

// returnSteppersHold gives a new pause to the user for whose step the fleet ran.
func (m *Machine) returnSteppersHold() {
	if s := m.step; s != nil && s.running {
		s.held.since, s.held.active = m.stop, m.now
		m.holds = slices.Insert(m.holds, 0, s.held)
	}
}

func (m *Machine) quitStep(e QuitStep) {
	if s := m.step; s != nil && s.running && s.held.User == e.User && s.held.since <= e.Stop && e.Stop <= m.stop {
		m.failStep(s.id, e.User+" continued")
		m.emit(Audit{e.User, "continue", ""})
	}
}

// failStep leaves a pause that is still held as if it had been taken by hand.
func (m *Machine) failStep(id uint64, why string) {
	if j := m.recordOf(id); j != nil {
		m.failRecordedStep(j, why)
	}
	if !m.isStep(id) {
		return
	}
	if m.step.running {
		why += "; the fleet is running"
	}
	m.stepNotice = api.StepFailed + ": " + why
	m.current, m.notice = nil, m.stepNotice
	m.nextStop()
	m.version++
	m.endStep(StepEnded{Failure: why})
}

// endOvertakenStep ends a user's step that another command, or a lapse, has overtaken.
func (m *Machine) endOvertakenStep() {
	switch s := m.step; {
	case s == nil:
	case s.running && len(m.holds) > 0:
		m.endStep(StepEnded{Failure: api.PausedBy(m.holds[len(m.holds)-1].User)})
	case !s.running && m.current != s.from:
		m.endStep(StepEnded{Failure: errLostPause.Error()})
	case s.needsFleet && len(m.holds) > 1:
		m.failStep(s.id, "someone else took a hold of the fleet")
	}
}

func (m *Machine) endStep(ended StepEnded) {
	ended.Step = m.step.id
	m.emit(ended)
	m.step = nil
	m.version++
}
