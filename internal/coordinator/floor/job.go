package floor

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// A job copies a hit's processes, perhaps records steps from there, and then stores the copies.
// It keeps the fleet paused only while it copies or steps, and those end with its user. Storing
// holds nobody. While only jobs keep a pause, everyone is told that the fleet runs.

const (
	// copyLimit is the longest that the fleet waits for one moment's copies.
	copyLimit = 4 * time.Second
	// partingLimit is that for a user who has vanished, whose hold must end within 10 s.
	partingLimit = 1250 * time.Millisecond
	// lapseLimit is that in the last second of a pause that a silent host is about to end.
	lapseLimit = 700 * time.Millisecond
	// copyGrace is how long a copier has, past its limit, to hand in what it got.
	copyGrace = 250 * time.Millisecond
	// jobLimit is how long a record may step, and how long storing may take.
	jobLimit = 15 * time.Minute
)

// ErrPauseEnded fails a copy whose parts may be of different pauses.
var ErrPauseEnded = errors.New("the pause ended while its processes were being copied")

type job struct {
	id   uint64
	kind api.JobKind
	user Holder
	hit  *Hit
	time allowance

	last    *Hit      // the latest that it was to copy
	copyBy  time.Time // zero unless that copy is under way
	pending int       // copies that are under way; only a record has several
	pause   uint32    // that it was in
	moments int       // copied so far
	record  *record   // nil once it takes no more steps
	failure error     // why it has fewer moments than it should
	storing bool

	awaitsCopy bool // its first, which cannot begin while a step runs some process
	isParting  bool // its user has vanished
	lostAgent  bool // in a recorded step, which has ended its record
	hasOneCopy bool // as in Stored
}

func (j *job) copies() bool { return !j.copyBy.IsZero() }

func (j *job) keepsPause() bool { return j.copies() || j.awaitsCopy || j.record.keepsPause() }

func (m *Machine) jobsKeepPause() bool { return slices.ContainsFunc(m.jobs, (*job).keepsPause) }

// ofStop reports whether the job keeps a stop that was shown. Its snapshot takes the place
// of that stop's recorded stack, so it is whole or it is not kept.
func (j *job) ofStop() bool { return j.kind == api.JobKeep || j.kind == api.JobRescue }

// Copying reports whether some process must not run or change yet.
func (m *Machine) Copying() bool { return slices.ContainsFunc(m.jobs, (*job).copies) }

// CopiesBefore says what a step's process must wait for. A record's own copies need it only until its host has copied it.
func (m *Machine) CopiesBefore(step uint64) (others, own bool) {
	record := m.recordOf(step)
	return m.findJob(func(j *job) bool { return j != record && j.copies() }) != nil, record != nil && record.copies()
}

// Jobs describes the step and the jobs that are under way.
func (m *Machine) Jobs() (list []api.Job) {
	if s := m.step; s != nil {
		list = append(list, api.Job{Kind: api.JobStep, Owner: s.by.User, Hit: s.from.ID, Stage: api.Stepping, Expires: s.time.endAsOf(m.now)})
	}
	for _, j := range m.jobs {
		about := api.Job{Kind: j.kind, Owner: j.user.User, Hit: j.hit.ID, Stage: api.Copying, Steps: max(0, j.moments-1), Expires: j.time.endAsOf(m.now)}
		switch {
		case j.storing:
			about.Stage = api.Storing
		case j.record == nil && j.copies():
			about.Expires = j.copyBy
		case j.moments > 0:
			about.Stage = api.Stepping
		}
		list = append(list, about)
	}
	return list
}

func (m *Machine) findJob(match func(*job) bool) *job {
	if i := slices.IndexFunc(m.jobs, match); i >= 0 {
		return m.jobs[i]
	}
	return nil
}

func (m *Machine) addJob(kind api.JobKind, user Holder, hit *Hit) *job {
	m.lastJob++
	j := &job{id: m.lastJob, kind: kind, user: user, hit: hit, time: allowance{end: m.now.Add(jobLimit)}}
	m.jobs = append(m.jobs, j)
	m.emit(JobBegun{j.id, kind, user.User, hit})
	return j
}

func (m *Machine) beginJob(kind api.JobKind, user Holder, hit *Hit, limit time.Duration) {
	j := m.addJob(kind, user, hit)
	j.isParting = limit == partingLimit
	m.copy(j, hit, limit)
}

func (m *Machine) adopt(hit *Hit) { m.addJob(api.JobSnapshot, hit.Holder, hit).moments = 1 }

func (m *Machine) copy(j *job, hit *Hit, limit time.Duration) {
	j.last, j.pause, j.copyBy = hit, m.pause, m.now.Add(limit+copyGrace)
	j.pending++
	m.emit(Copy{j.id, hit, limit, j.pending > 1})
}

// prolongCopy does nothing for a user who has vanished, whose hold must end.
func (m *Machine) prolongCopy(id uint64) {
	j := m.findJob(func(j *job) bool { return j.id == id && j.copies() && !j.isParting })
	if j != nil && !m.hasPassed(j.time.due()) {
		j.copyBy = m.now.Add(copyLimit + copyGrace)
		m.emit(Prolong{j.id, copyLimit})
	}
}

func (m *Machine) keep(e Keep) {
	conflict := func(text string) { m.emit(Refused{rpc.Errorf(rpc.Conflict, "%s", text)}) }
	switch {
	case !m.isHeld():
		conflict("the fleet is running, so there is no stop to keep")
	case m.current == nil:
		conflict("the fleet was paused by hand, so there is no request to keep; continue without --keep")
	case m.stop != e.Stop:
		conflict("that stop has ended, so it cannot be kept")
	case m.isBeingKept(m.current):
		conflict("that stop is already being kept")
	case m.mayChange(Change{User: e.User}):
		m.beginJob(api.JobKeep, Holder{e.Name, e.Session}, m.current, copyLimit)
	}
}

func (m *Machine) keepPause(e KeepPause) {
	if !m.isHeld() || m.step != nil || m.stop != e.Stop {
		m.emit(Refused{rpc.Errorf(rpc.Conflict, "that pause has ended")})
		return
	}
	m.beginJob(api.JobKeep, e.Holder, e.Hit, copyLimit)
}

func (m *Machine) isBeingKept(hit *Hit) bool {
	return m.findJob(func(j *job) bool { return j.hit == hit }) != nil
}

// rescue keeps the stop that is shown, if its holder is about to lose it unasked. It returns the end of the notice.
func (m *Machine) rescue(loses func(hold) bool, limit time.Duration) string {
	if m.current == nil || m.recordRunsAlone() || m.step != nil || !loses(m.holds[0]) {
		return ""
	}
	if !m.isBeingKept(m.current) {
		m.beginJob(api.JobRescue, Holder{User: m.current.Owner}, m.current, limit)
	}
	m.rescued = m.current.ID
	return keepingNotice(m.current)
}

// A lapseRescue is the last rescue that a silent host has caused.
type lapseRescue struct {
	hit    *Hit
	notice string // what to add to the pause's, if that does lapse
}

// rescueBeforeLapse keeps the stop that is shown while the other hosts still stand still.
func (m *Machine) rescueBeforeLapse() {
	if m.current == m.beforeLapse.hit || m.isBeingKept(m.current) {
		return
	}
	if notice := m.rescue(func(hold) bool { return true }, lapseLimit); notice != "" {
		m.beforeLapse = lapseRescue{m.current, notice}
		m.version++
	}
}

func keepingNotice(hit *Hit) string { return "; its stop is being kept, as hit " + hit.ID + "." }

func (m *Machine) copied(e Copied) {
	j := m.findJob(func(j *job) bool { return j.id == e.Job && j.copies() })
	if j == nil {
		return
	}
	if e.Err == nil && e.Lacks != "" && j.ofStop() {
		e.Err = errors.New(e.Lacks)
	}
	m.endCopy(j, e.Err)
}

func (m *Machine) endCopy(j *job, err error) {
	if err == nil {
		j.moments++
		j.pending--
	} else {
		j.pending = 0
		m.endRecord(j, err)
	}
	if j.pending == 0 {
		j.copyBy, j.awaitsCopy = time.Time{}, false
	}
	m.version++
}

// cutShort ends the parts of a job that hold the fleet.
func (m *Machine) cutShort(j *job, why error) {
	switch {
	case j.copies(), j.awaitsCopy:
		m.endCopy(j, why)
	case j.record != nil:
		m.endRecord(j, why)
	}
}

// evictJobs ends the jobs of holders who have gone. What they have copied is still stored.
func (m *Machine) evictJobs(e Evict) {
	for _, j := range m.jobs {
		switch why := errors.New(e.Why); {
		case !e.Match(j.user):
		case e.Vanished && j.copies():
			j.isParting = true
			j.copyBy = slices.MinFunc([]time.Time{j.copyBy, m.now.Add(partingLimit + copyGrace)}, time.Time.Compare)
			if j.record != nil {
				m.endRecord(j, why)
			}
		default:
			m.cutShort(j, why)
		}
	}
}

// advanceJobs does whatever the last event has made possible.
func (m *Machine) advanceJobs() {
	if len(m.holds) == 0 && len(m.queue) > 0 && !m.recordRunsAlone() {
		m.showNext()
		m.version++
	}
	for _, j := range m.jobs {
		if j.awaitsCopy && !m.runsAlone() {
			j.awaitsCopy = false
			m.copy(j, j.hit, copyLimit)
		}
	}
	for _, j := range m.jobs {
		if j.record != nil {
			m.advanceRecord(j)
		}
	}
	m.runForStep()
	if m.pause != 0 && len(m.holds) == 0 && !m.jobsKeepPause() {
		m.resume()
	}
	for _, j := range m.jobs {
		if !j.storing && !j.keepsPause() && j.record == nil {
			m.store(j)
		}
	}
}

func (m *Machine) store(j *job) {
	j.storing, j.time = true, allowance{end: m.now.Add(jobLimit)}
	store := Store{Job: j.id, Moments: j.moments, Whole: j.ofStop()}
	if j.kind != api.JobKeep { // whose user resumes only once it is stored
		store.After = j.pause
	}
	if j.failure != nil && j.moments > 0 {
		store.Note = fmt.Sprintf("%d of %d steps were recorded: %v", j.moments-1, j.hit.Record, j.failure)
		store.MetFault = j.lostAgent || slices.Contains([]error{ErrPauseEnded, errLostPause, errWithdrawn}, j.failure)
	}
	m.emit(store)
}

func (m *Machine) stored(e Stored) {
	if j := m.findJob(func(j *job) bool { return j.id == e.Job && j.storing }); j != nil {
		j.hasOneCopy = e.HasOneCopy
		m.endJob(j, e.Err)
	}
}

func (m *Machine) endJob(j *job, err error) {
	if j.moments == 0 {
		err = cmp.Or(j.failure, err)
	}
	m.jobs = slices.DeleteFunc(m.jobs, func(other *job) bool { return other == j })
	m.emit(JobEnded{j.id, err})
	outcome := "; its stop was kept, and reads with --hit " + j.hit.ID
	if err != nil {
		outcome = "; its stop could not be kept: " + err.Error()
	} else if j.hasOneCopy {
		outcome = "; its stop reads with --hit " + j.hit.ID + ", but is safe only once `lull hits` no longer calls it storing"
	}
	m.notice = strings.Replace(m.notice, keepingNotice(j.hit), outcome, 1)
	m.beforeLapse.notice = strings.Replace(m.beforeLapse.notice, keepingNotice(j.hit), outcome, 1)
	m.version++
}

// due returns the job's nearest deadline, or the zero time.
func (j *job) due() time.Time {
	if j.copies() {
		return j.copyBy
	}
	return j.time.due()
}

func (m *Machine) expireJobs() {
	for _, j := range slices.Clone(m.jobs) {
		switch {
		case !m.hasPassed(j.due()):
		case j.storing:
			m.endJob(j, fmt.Errorf("it was not stored in %v", jobLimit))
		case j.copies(), j.awaitsCopy:
			m.endCopy(j, errors.New("its processes were not copied in time"))
		default:
			m.endRecord(j, fmt.Errorf("a record may take %v", jobLimit))
		}
	}
}
