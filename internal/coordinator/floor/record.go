package floor

import (
	"cmp"
	"errors"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

// A record is either parked at a hit, which keeps the fleet paused, or in a step. Its callers stand still while its own process
// runs alone, so their copies may be some steps behind.
//
// No thread may stay at a breakpoint while the fleet runs. So the fleet runs for a step only once every record is in a step that needs it too.
// Those steps keep their traps through any pause that comes next, whoever's it is, and the fleet runs for them again afterwards.
// That way no record ends because of another's record, stop, step or pause.

// recordedStepLimit bounds each time that the fleet runs for a recorded step, with the longest stall that it can
// outlast. The crew gives up sooner if there is no stall.
const recordedStepLimit = 5 * time.Second

// mostPending bounds how many steps a record is ahead of its copies.
const mostPending = 8

var errLostPause = errors.New("its pause ended")

type record struct {
	at    *Hit  // where it is parked, or was before its step
	step  *step // nil while it is parked
	steps int   // begun so far
}

// keepsPause reports whether the record needs the pause that it is in. A nil record does not.
func (r *record) keepsPause() bool { return r != nil && (r.step == nil || r.step.runsAlone()) }

// recordRunsAlone reports whether some record's process may be running, though the fleet is paused.
func (m *Machine) recordRunsAlone() bool {
	return m.findJob(func(j *job) bool { return j.record != nil && j.record.step.runsAlone() }) != nil
}

// isRecordsTurn reports whether no user needs the fleet to stand still.
func (m *Machine) isRecordsTurn() bool {
	if m.step != nil {
		return m.step.needsFleet
	}
	return len(m.holds)+len(m.queue) == 0
}

func (m *Machine) advanceRecord(j *job) {
	r := j.record
	if r.step != nil || !m.stopped || j.pending == mostPending || m.runsAlone() {
		return
	}
	if r.at.Note == api.LeftOwnCode {
		m.endRecord(j, errors.New(api.LeftOwnCode))
		return
	}
	if r.at != j.last {
		m.copy(j, r.at, copyLimit)
	}
	switch {
	case r.steps == j.hit.Record:
		m.endRecord(j, nil)
	case m.isRecordsTurn():
		course := hostapi.Course{StepID: hostapi.StepID{Record: j.hit.ID}, Kind: api.StepOver, Patience: hostapi.StepPatience, Within: j.hit.Within}
		if j.hit.Into {
			course.Kind = api.StepInto
		}
		r.steps++
		r.step = m.startStep(r.at, course, hostapi.ReaderLimit+time.Second)
	}
}

// endRecord ends a job's steps, if it has any, and notes why if that is early. A copy that is under way goes on.
func (m *Machine) endRecord(j *job, why error) {
	r := j.record
	j.record, j.failure = nil, cmp.Or(j.failure, why)
	if r != nil && r.step != nil {
		m.emit(StepEnded{Step: r.step.id, Failure: "its record ended"})
	}
	m.version++
}

// endRecords ends those that match.
func (m *Machine) endRecords(match func(*job) bool, why error) {
	for _, j := range m.jobs {
		if j.record != nil && match(j) {
			m.endRecord(j, why)
		}
	}
}

// recordOf returns the job that makes a step, or nil.
func (m *Machine) recordOf(step uint64) *job {
	return m.findJob(func(j *job) bool { return j.record != nil && j.record.step != nil && j.record.step.id == step })
}

// parkRecord ends a record's step at its arrival.
func (m *Machine) parkRecord(j *job, hit *Hit) {
	r := j.record
	m.emit(StepEnded{Step: r.step.id, Pause: m.pause})
	r.at, r.step = hit, nil
}

func (m *Machine) failRecordedStep(j *job, why string) {
	m.emit(StepEnded{Step: j.record.step.id, Failure: why})
	j.record.step = nil
	m.endRecord(j, errors.New("the step did not finish: "+why))
}
