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
	"lull.example/lull/internal/hostapi"
)

const (
	// unclaimedLimit is how long a pause that a host began may wait for its hit to be announced.
	unclaimedLimit = 250 * time.Millisecond
	// rememberedRulings bounds the hits for which a repeated announcement gets the same answer.
	rememberedRulings = 10_000
)

// Why a hit or a hold does not stop the fleet.
var (
	ErrStopsOff  = errors.New("stops are off")
	ErrStepping  = errors.New(hostapi.StepNote)
	errWithdrawn = errors.New("its host gave up waiting for the coordinator")
)

// A Machine is the floor's state.
type Machine struct {
	holdLimit time.Duration

	pause      uint32 // the pause that is held, or 0
	stopped    bool   // every host has confirmed it
	holds      []hold // the first owns the stop
	current    *Hit
	queue      []*Hit
	jobs       []*job
	lastJob    uint64
	step       *step // a user's, or nil
	notice     string
	stepNotice string // the last notice of a failed step
	lagWarning string
	rescued    string   // the last hit whose stop was kept unasked
	yielded    string   // the last hit whose stop was kept because its user was idle
	refused    []string // the users who were refused something in this pause, because another held it
	version    uint64
	stop       uint64
	sets       uint64
	steps      uint64                 // the number of the last
	moves      uint64                 // grows whenever a process may have run
	lastTurn   map[string]uint64      // the stop at which each user's hit was last shown
	rulings    map[string]uint32      // the pause in which each recent hit was queued
	withdrawn  map[hostapi.Start]bool // recent threads whose announcements must be refused, should they come late
	unclaimed  uint32                 // the last pause that was seen with no hold

	inheriting  *Inherit // until it is known whether the clock takes that pause over
	firstStop   uint64
	beforeLapse lapseRescue
	noticeLasts bool              // the notice is of a hold that was taken away, which a colleague's continue must not erase
	lastRun     uint64            // the last stop after which some process may have run
	continued   map[string]uint64 // the stop at which each user last ended their own hold

	// These last for one Step.
	now     time.Time
	effects []Effect
}

// NewMachine counts from the time, which keeps a client from mistaking a new coordinator's state for the old one's.
func NewMachine(holdLimit time.Duration, now time.Time) *Machine {
	start := uint64(now.UnixMicro())
	return &Machine{holdLimit: holdLimit, version: start, stop: start, firstStop: start, steps: start, lastTurn: map[string]uint64{}, lastRun: start, continued: map[string]uint64{}, rulings: map[string]uint32{}, withdrawn: map[hostapi.Start]bool{}}
}

// State is what everyone is shown.
func (m *Machine) State() api.FleetState {
	state := api.FleetState{Version: m.version, State: api.Running, Stop: m.stop, Sets: m.sets, Notice: m.notice, Yielded: m.yielded}
	state.NoticeIsOfStep = m.notice != "" && m.notice == m.stepNotice
	if strings.Contains(m.notice, m.rescued) {
		state.KeptStop = m.rescued
	}
	if !m.isHeld() {
		state.Stopping = m.current != nil || len(m.queue) > 0
		return state
	}
	state.State, state.Queued, state.LagWarning = api.Paused, len(m.queue), m.lagWarning
	if m.current != nil {
		state.Hit, state.SteppedFrom = new(m.current.Hit), m.current.steppedFrom
	}
	for _, h := range m.holds {
		state.Holds = append(state.Holds, api.Hold{Owner: h.User, Reason: h.reason(), Expires: h.expires()})
	}
	return state
}

// isHeld reports whether the fleet has stopped for some user. It has not while a record finishes a step that had begun before.
func (m *Machine) isHeld() bool {
	return m.stopped && len(m.holds) > 0 && (m.step != nil || !m.recordRunsAlone())
}

// ErrOtherStop refuses a command that was meant for a stop which has ended.
var ErrOtherStop = rpc.Errorf(rpc.Conflict, "what you were last shown has ended, and the fleet is at another stop; look at that one first")

// CheckStop fails if the fleet is at another stop than the one that a user was shown. Zero fits any.
// A pause at no hit is still the same one after it has passed to another user.
func (m *Machine) CheckStop(shown uint64) error {
	isSamePause := m.current == nil && m.lastRun < shown && shown < m.stop
	if shown != 0 && shown != m.stop && !isSamePause && len(m.holds) > 0 {
		return ErrOtherStop
	}
	return nil
}

// Standstill returns a number that stays the same for as long as no process may run. It is zero while one may.
func (m *Machine) Standstill() uint64 {
	if m.pause == 0 || m.step != nil || m.recordRunsAlone() {
		return 0
	}
	return m.moves
}

// Step takes in one event.
func (m *Machine) Step(event Event, now time.Time) []Effect {
	m.now, m.effects = now, nil
	m.settleLegacy(event)
	switch e := event.(type) {
	case Hold:
		m.emit(Stop{e})
	case Announce:
		m.announce(e)
	case StepAdvanced:
		m.renewRecordedStep(e.Step)
	case KeepPause:
		m.keepPause(e)
	case Adopt:
		m.adopt(e.Hit)
	case Withdraw:
		m.withdraw(e.Threads)
	case Stopped:
		m.inPause(e)
	case Continue:
		m.proceed(e)
	case QuitStep:
		m.quitStep(e)
	case Change:
		m.mayChange(e)
	case Changed:
		m.sets++
		m.noteChange()
		m.version++
	case Dequeue:
		m.dequeue(func(hit *Hit) bool { return slices.Contains(e.Breakpoints, hit.Breakpoint) })
	case Retested:
		m.retested(e)
	case Evict:
		m.evict(e)
	case Active:
		m.noteActive(e.User)
	case Yield:
		m.yield(e)
	case Expire:
		m.expireHolds(e)
	case Clock:
		m.follow(e)
	case Lagging:
		m.warnOfLag(e.Warning)
	case Endangered:
		m.endHarmfulPause(e)
	case Inherit:
		m.inheriting = &e
	case Departed:
		m.depart(e.Threads)
	case Unclaimed:
		m.resumeUnclaimed(e.Pause)
	case Keep:
		m.keep(e)
	case Copied:
		m.copied(e)
	case Waiting:
		m.prolongCopy(e.Job)
	case Stored:
		m.stored(e)
	case Tick:
		m.expireJobs()
		m.expireSteps()
	default:
		m.stepEvent(event)
	}
	m.endOvertakenStep()
	m.advanceJobs()
	m.suspendAllowances()
	if s := m.step; s != nil && s.abandoned != "" { // last, since no Resume may follow a Stop
		m.giveUpStep(FailStep{Step: s.id, Why: s.abandoned, Stop: true})
	}
	return m.effects
}

// Due returns the next deadline of a step or a job, or the zero time.
func (m *Machine) Due() time.Time {
	var deadlines []time.Time
	for _, s := range m.allSteps() {
		deadlines = append(deadlines, s.time.due())
	}
	for _, j := range m.jobs {
		deadlines = append(deadlines, j.due())
	}
	deadlines = slices.DeleteFunc(deadlines, time.Time.IsZero)
	if len(deadlines) == 0 {
		return time.Time{}
	}
	return slices.MinFunc(deadlines, time.Time.Compare)
}

func (m *Machine) emit(effect Effect) { m.effects = append(m.effects, effect) }

func (m *Machine) holdOf(user string) int {
	return slices.IndexFunc(m.holds, func(h hold) bool { return h.User == user })
}

// letGo empties the queue, and tells of each hit in it.
func (m *Machine) letGo(why string, spendsNothing bool) {
	for _, hit := range m.queue {
		m.emit(LetGo{hit, why, spendsNothing})
	}
	m.dequeue(func(*Hit) bool { return true })
}

// Queues reports whether a hit of some breakpoint waits for its turn.
func (m *Machine) Queues(breakpoint int) bool {
	return slices.ContainsFunc(m.queue, func(hit *Hit) bool { return hit.Breakpoint == breakpoint })
}

func (m *Machine) clear() {
	m.letGo("the pause ended", true)
	m.pause, m.stopped, m.holds, m.current = 0, false, nil, nil
	m.refused, m.lastRun = nil, m.stop
	m.moves++
	for _, j := range m.jobs {
		if j.copies() || j.awaitsCopy {
			m.endCopy(j, ErrPauseEnded)
		}
	}
	m.endRecords((*job).keepsPause, errLostPause)
	m.version++
}

// inPause goes on with an event that needed the fleet to be stopped.
func (m *Machine) inPause(e Stopped) {
	if e.Pause == 0 {
		switch cause := e.For.(type) {
		case Arrive:
			m.failStep(cause.Step, "the fleet could not be stopped; see `lull status`")
		case FailStep:
			m.failStep(cause.Step, cause.Why)
		}
		m.emit(Refused{ErrStopsOff})
		return
	}
	if e.Pause != m.pause {
		m.clear()
		m.pause = e.Pause
	}
	if len(m.holds) == 0 && m.isForUser(e.For) {
		m.notice, m.noticeLasts = "", false
		m.nextStop()
	}
	m.stopped = m.stopped || e.Confirmed
	m.version++
	switch cause := e.For.(type) {
	case Hold:
		m.returnSteppersHold()
		m.hold(cause)
		if m.step != nil && !m.step.running { // or its process would run alone in this hold
			m.failStep(m.step.id, api.PausedBy(cause.User))
		}
		m.endRecords(func(j *job) bool { return j.user.User == cause.User }, errors.New(api.PausedBy(cause.User)))
	case Announce:
		m.admit(cause.Hit)
	case Arrive:
		m.arrive(cause)
	case FailStep:
		m.returnSteppersHold()
		if m.step.running = false; m.step.abandoned == "" {
			m.hold(Hold{Holder: m.step.by, Reason: "a step did not finish"})
		}
		m.failStep(cause.Step, cause.Why)
	}
	m.emit(Granted{Pause: m.pause})
}

// isForUser reports whether someone is to be shown the stop that an event has caused.
func (m *Machine) isForUser(cause Event) bool {
	switch e := cause.(type) {
	case Announce:
		return !e.Copy
	case Arrive:
		return m.isStep(e.Step)
	}
	return true
}

func (m *Machine) hold(e Hold) {
	expires := m.now.Add(cmp.Or(e.For, m.holdLimit))
	if s := m.step; s != nil && s.held.User == e.User && e.For == 0 {
		expires = later(expires, s.held.expires())
	}
	i, reason := m.holdOf(e.User), "paused by hand"
	if i >= 0 {
		if reason = m.holds[i].reason(); e.For == 0 {
			expires = later(expires, m.holds[i].expiryOf(e.Session))
		}
	} else {
		i, m.holds = len(m.holds), append(m.holds, hold{User: e.User, since: m.stop})
	}
	m.holds[i] = m.holds[i].with(claim{session: e.Session, reason: cmp.Or(e.Reason, reason), expires: expires, chosen: e.For != 0})
	m.holds[i].active = m.now
	m.emit(Audit{e.User, "pause", e.Reason})
}

func (m *Machine) announce(e Announce) {
	switch pause, ruled := m.rulings[e.ID]; {
	case m.withdrawn[e.At]:
		m.emit(Refused{errWithdrawn})
	case ruled:
		m.emit(Granted{pause, true})
	case m.step != nil && m.step.running && !e.Copy:
		m.emit(Refused{ErrStepping})
	default:
		m.emit(Stop{e})
	}
}

// withdraw keeps the fleet from being held at hits whose threads have gone on.
func (m *Machine) withdraw(threads []hostapi.Start) {
	if len(m.withdrawn) >= rememberedRulings {
		clear(m.withdrawn)
	}
	for _, at := range threads {
		m.withdrawn[at] = true
	}
	m.dequeue(func(hit *Hit) bool { return m.withdrawn[hit.At] })
	m.endRecords(func(j *job) bool { return j.record.step == nil && m.withdrawn[j.record.at.At] }, errWithdrawn)
	if hit := m.current; hit != nil && m.withdrawn[hit.At] {
		why := fmt.Sprintf("hit %s went on, because %v", hit.ID, errWithdrawn)
		m.emit(Audit{hit.Owner, "hold ended", why})
		m.release(func(h hold) bool { return h.User == hit.Owner }, why)
	}
}

func (m *Machine) admit(hit *Hit) {
	if len(m.rulings) >= rememberedRulings && len(m.holds) == 0 {
		clear(m.rulings)
	}
	hit.moves, m.rulings[hit.ID] = m.moves, m.pause
	switch {
	case hit.Record > 0:
		j := m.addJob(api.JobRecord, hit.Holder, hit)
		j.awaitsCopy, j.record = true, &record{at: hit}
	case hit.Copy:
		m.addJob(api.JobSnapshot, hit.Holder, hit).awaitsCopy = true
	case m.current.overtakes(hit):
		m.takeIn(m.current, hit)
	default:
		m.queue = append(m.queue, hit)
	}
	m.emit(Audit{hit.Owner, "pause", "hit " + hit.ID})
}

// showNext shows the waiting hit whose owner has gone longest without a turn.
func (m *Machine) showNext() {
	hit := slices.MinFunc(m.queue, func(a, b *Hit) int { return cmp.Compare(m.lastTurn[a.Owner], m.lastTurn[b.Owner]) })
	m.show(hit, []claim{{session: hit.Holder.Session}})
}

// show makes a hit the current one, and gives the stop to some clients of its owner.
// Each has it for the usual time, unless it has been granted longer.
func (m *Machine) show(hit *Hit, clients []claim) {
	h := hold{User: hit.Owner}
	if i := m.holdOf(h.User); i >= 0 {
		h = m.holds[i]
		m.holds = slices.Delete(m.holds, i, i+1)
	}
	m.nextStop()
	m.current, m.lastTurn[hit.Owner] = hit, m.stop
	m.dequeue(func(other *Hit) bool { return other == hit })
	reason := fmt.Sprintf("breakpoint %d in %s", hit.Breakpoint, hit.Process)
	for _, c := range clients {
		granted := later(c.expires, h.expiryOf(c.session))
		h = h.with(claim{session: c.session, reason: reason, expires: later(granted, m.now.Add(m.holdLimit)), askedUntil: c.askedUntil})
	}
	h.since, h.active = m.stop, m.now
	m.holds = slices.Insert(m.holds, 0, h)
}

func (m *Machine) dequeue(match func(*Hit) bool) {
	if slices.ContainsFunc(m.queue, match) {
		m.queue = slices.DeleteFunc(m.queue, match)
		m.version++
	}
}

func (m *Machine) proceed(e Continue) {
	holdsIt, everyones := m.holdOf(e.Name) >= 0, e.Name+" resumed the fleet as an administrator"
	switch {
	case e.Stop > m.stop, e.Force && e.Stop != 0 && e.Stop != m.stop: // it is an earlier coordinator's stop, or has ended
	case e.Force:
		m.letGo(everyones, false)
		m.endSteps(everyones)
		m.release(func(hold) bool { return true }, everyones)
		m.emit(Audit{e.Name, "continue", everyones})
	case !m.isHeld(): // a hit that nobody has seen yet must not be skipped
		m.quitStep(QuitStep{e.Name, e.Stop})
	case holdsIt:
		if m.release(func(h hold) bool { return h.User == e.Name && h.since <= e.Stop }, "") {
			m.continued[e.Name] = e.Stop
			m.emit(Audit{e.Name, "continue", ""})
		}
	case e.Stop != m.stop: // that stop has ended, and the fleet is someone else's now
	case e.NamesStop && m.continued[e.Name] == e.Stop: // it is a repetition
	case e.Role.Includes(api.RoleAdmin):
		m.release(func(hold) bool { return true }, everyones)
		m.emit(Audit{e.Name, "continue", everyones})
	default:
		m.refuseHeld(e.Name)
	}
}

// endSteps ends the user's step, and every record.
func (m *Machine) endSteps(why string) {
	if m.step != nil {
		m.failStep(m.step.id, why)
	}
	m.endRecords(func(*job) bool { return true }, errors.New(why))
}

// noteChange keeps each record from taking any process for unchanged at its next step.
func (m *Machine) noteChange() {
	for _, j := range m.jobs {
		if j.record != nil {
			j.record.at.moves = 0
		}
	}
}

func (m *Machine) refuseHeld(user string) {
	if !slices.Contains(m.refused, user) {
		m.refused = append(m.refused, user)
	}
	var holds []string
	for _, h := range m.holds {
		if h.User != user {
			holds = append(holds, fmt.Sprintf("%s (%s, for at most %v more)", h.User, h.reason(), h.expires().Sub(m.now).Round(time.Second)))
		}
	}
	m.emit(Refused{rpc.Errorf(rpc.Denied, "the fleet is held by %s; ask them, or an administrator", strings.Join(holds, " and "))})
}

// mayChange reports whether a user may, and refuses if not.
func (m *Machine) mayChange(e Change) bool {
	queued := slices.IndexFunc(m.queue, func(hit *Hit) bool { return hit.ID == e.Hit })
	switch {
	case !m.isHeld() || m.step != nil:
		m.emit(Refused{rpc.Errorf(rpc.Conflict, "the fleet is running, or a step is under way; wait for it to stop")})
	case m.CheckStop(e.Stop) != nil:
		m.emit(Refused{ErrOtherStop})
	case e.Role.Includes(api.RoleAdmin):
		return true
	case m.holds[0].User != e.Name:
		m.refuseHeld(e.Name)
	case queued >= 0 && m.queue[queued].Owner != e.Name:
		m.emit(Refused{rpc.Errorf(rpc.Denied, "hit %s belongs to %s; ask them, or an administrator", e.Hit, m.queue[queued].Owner)})
	default:
		return true
	}
	return false
}

// release ends the holds that match, and reports whether any did. The next hit is then shown.
func (m *Machine) release(match func(hold) bool, notice string) bool {
	if !slices.ContainsFunc(m.holds, match) {
		return false
	}
	if m.version++; match(m.holds[0]) && (m.current != nil || len(m.holds) > 1) {
		m.current = nil
		m.nextStop()
	}
	if m.holds = slices.DeleteFunc(m.holds, match); m.current == nil && len(m.queue) > 0 {
		m.showNext()
	}
	if notice != "" || len(m.holds) == 0 && !m.noticeLasts {
		m.notice, m.noticeLasts = notice, notice != ""
	}
	return true
}

// Absent returns the users who have left a hit, or a pause of the usual length, until its time ran out.
// One who has chosen the length of a pause may have meant it to end so.
func (m *Machine) Absent(now time.Time) (users []string) {
	for i, h := range m.holds {
		atHit := i == 0 && m.current != nil
		if now.After(h.expires()) && (atHit || !h.hasChosenLength()) {
			users = append(users, h.User)
		}
	}
	return users
}

func (m *Machine) expireHolds(e Expire) {
	m.dropAbsent(func(h hold) bool { return e.Before.After(h.expires()) }, e.Why)
}

// dropAbsent also skips their users' queued hits, each of which would hold the fleet for as long again.
func (m *Machine) dropAbsent(absent func(hold) bool, why string) {
	for _, h := range m.holds {
		if absent(h) {
			m.dequeue(func(hit *Hit) bool { return hit.Owner == h.User })
		}
	}
	m.drop(absent, why, copyLimit)
}

// drop ends holds whose owners did not ask for it.
// If there is time for a rescue, their stop is kept.
func (m *Machine) drop(match func(hold) bool, why string, rescue time.Duration) {
	if rescue > 0 {
		why += m.rescue(match, rescue)
	}
	for _, h := range m.holds {
		if match(h) {
			m.emit(Audit{h.User, "hold ended", why})
		}
	}
	m.release(match, "the hold ended: "+why)
}

func (m *Machine) warnOfLag(warning string) {
	if warning != m.lagWarning {
		m.lagWarning = warning
		m.version++
	}
}

func (m *Machine) endHarmfulPause(e Endangered) {
	if e.Pause != m.pause {
		return
	}
	m.letGo(e.Why, true)
	m.endSteps(e.Why)
	m.drop(func(hold) bool { return true }, e.Why, partingLimit)
}

func (m *Machine) evict(e Evict) {
	for _, hit := range m.queue {
		if e.Vanished && e.Match(hit.Holder) {
			m.emit(LetGo{hit, e.Why, true})
		}
	}
	m.dequeue(func(hit *Hit) bool { return e.Match(hit.Holder) })
	if s := m.step; s != nil {
		if s.held = s.held.without(e.Match); s.held.isUnclaimed() || e.Match(s.by) && !s.running {
			m.failStep(s.id, e.Why)
		} else if e.Match(s.by) {
			s.abandoned = e.Why
		}
	}
	m.evictJobs(e)
	var rescue time.Duration
	if e.Vanished {
		rescue = partingLimit
	}
	for i, h := range m.holds {
		if m.holds[i] = h.without(e.Match); len(m.holds[i].claims) < len(h.claims) {
			m.version++
		}
	}
	m.drop(hold.isUnclaimed, e.Why, rescue)
}

func (m *Machine) follow(e Clock) {
	switch {
	case m.pause == 0:
		if e.Paused && e.Pause != m.unclaimed {
			m.unclaimed = e.Pause
			m.emit(Remind{unclaimedLimit, Unclaimed{e.Pause}})
		}
	case e.Lapsed >= m.pause:
		notice := "the pause ended by itself: " + cmp.Or(e.StopsOff, "a host was silent for too long")
		if m.current != nil && m.current == m.beforeLapse.hit {
			notice += m.beforeLapse.notice
		}
		m.clear()
		m.notice = notice
		m.emit(Audit{"", "resume", m.notice})
	case !m.stopped && e.Paused && e.Pause == m.pause && e.Confirmed:
		m.stopped = true
		m.version++
	case m.stopped && e.Ending && len(e.Silent) > 0:
		m.rescueBeforeLapse()
	}
}

func (m *Machine) resumeUnclaimed(pause uint32) {
	if m.pause == 0 && m.inheriting == nil {
		m.emit(Resume{pause, m.pace()})
	}
}
