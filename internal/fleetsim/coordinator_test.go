package fleetsim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/agent/pass"
	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/horizon"
	"lull.example/lull/internal/horizon/sim"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

const (
	holdLimit = 5 * time.Second
	// slowestStore is a large snapshot on a slow link.
	slowestStore = 26 * time.Second
)

// A coordinator drives the real floor as floor.Floor and its crew do.
type coordinator struct {
	sim.Daemon
	*fleet
	alarm    alarm
	core     *horizon.Coordinator
	floor    *floor.Machine
	credit   readers.Credit
	version  uint64
	sessions map[int]*session

	step      uint64           // a user's
	stepHosts map[uint64][]int // on which each step depends
	jobs      map[uint64]*job
	revoked   map[string]bool
	away      map[string]bool // revoked or vanished, and so with no breakpoints
}

type job struct {
	floor.JobBegun
	whole bool
	ended func(error)
}

func (f *fleet) StartCoordinator(daemon sim.Daemon, core *horizon.Coordinator) func() {
	c := &coordinator{
		Daemon: daemon, fleet: f, core: core, floor: floor.NewMachine(holdLimit, f.time()),
		stepHosts: map[uint64][]int{}, sessions: map[int]*session{}, jobs: map[uint64]*job{}, revoked: map[string]bool{}, away: map[string]bool{},
	}
	f.coordinator = c
	if len(f.legacy.Holds) > 0 {
		c.tell(floor.Inherit{Legacy: f.legacy, Reading: func(hit api.Hit, _ hostapi.Start) any { return f.threadOf(hit.ID) }})
		core.Attend(f.legacy.Pause)
		c.later(0, c.settleInheritance)
	}
	c.later(0, c.keepHouse)
	return func() {
		for core.Version() != c.version {
			c.version = core.Version()
			c.tell(floor.Clock{Status: core.Status()})
		}
		c.alarm.set(f, daemon, func() { c.tell(floor.Tick{}) }, c.floor.Due())
	}
}

func (c *coordinator) later(d time.Duration, run func()) { c.After(d, func() { c.Do(run) }) }

// settleInheritance is as in package pauses, for one of three coordinators.
func (c *coordinator) settleInheritance() {
	status := c.core.Status()
	if status.MayInherit {
		c.later(5*time.Millisecond, c.settleInheritance)
		return
	}
	c.tell(floor.Clock{Status: status})
	if status.Inherited == 0 {
		return
	}
	c.count("a pause is inherited")
	var departed []hostapi.Start
	for _, t := range c.threads {
		if !t.parked {
			departed = append(departed, t.at)
		}
	}
	c.tell(floor.Departed{Threads: departed})
}

func (c *coordinator) keepHouse() {
	c.tell(floor.Expire{Before: c.time(), Why: "its time ran out"})
	c.later(250*time.Millisecond, c.keepHouse)
}

// An outcome is what an event's sender needs to know of its effects.
type outcome struct {
	pause uint32
	job   *job
}

func (c *coordinator) tell(event floor.Event) (o outcome) {
	for _, effect := range c.floor.Step(event, c.time()) {
		switch e := effect.(type) {
		case floor.Stop:
			number, _ := c.core.Pause() // zero if stops are off
			status := c.core.Status()
			o = c.tell(floor.Stopped{For: e.For, Pause: number, Confirmed: number != 0 && status.Confirmed})
		case floor.Resume:
			c.core.Resume(e.Pause, e.Pace)
		case floor.Remind:
			c.later(e.After, func() { c.tell(e.Event) })
		case floor.Granted:
			o.pause = e.Pause
		case floor.StepBegun:
			c.stepHosts[e.Step] = []int{e.From.Reading.(*thread).host.id}
			if !e.IsRecorded() {
				c.step = e.Step
			}
			c.Do(func() { c.beginStep(e) })
		case floor.StepEnded:
			c.endStep(e)
		case floor.JobBegun:
			o.job = &job{JobBegun: e, whole: true, ended: func(error) {}}
			c.jobs[e.Job] = o.job
			c.jobBegun(e)
		case floor.Copy:
			c.Do(func() { c.copy(e) })
		case floor.Store:
			c.later(c.between(time.Millisecond, slowestStore), func() { c.store(e) })
		case floor.JobEnded:
			c.jobEnded(c.jobs[e.Job], e.Err)
			c.Do(func() { c.jobs[e.Job].ended(e.Err) })
		}
	}
	c.checkShown()
	c.legacy = c.floor.Legacy()
	c.core.Attend(c.legacy.Pause)
	return o
}

func (c *coordinator) hitOf(t *thread, kind api.HitKind) *floor.Hit {
	b := t.breakpoint
	hit := &floor.Hit{
		Hit:    api.Hit{ID: t.id(), Owner: b.owner, Kind: kind, Goroutine: int64(t.at.Hit)},
		Holder: floor.Holder{User: b.owner, Session: "prompt"}, At: t.at, Copy: b.snapshot || b.record > 0, Record: b.record, Reading: t,
	}
	if c.flaw == recordHasNoUser && b.record > 0 {
		hit.Holder = floor.Holder{User: "nobody"}
	}
	return hit
}

func (c *coordinator) announce(t *thread) uint32 {
	if c.away[t.breakpoint.owner] {
		return 0
	}
	return c.tell(floor.Announce{Hit: c.hitOf(t, api.HitStop)}).pause
}

func (c *coordinator) unclaim(threads []pause.Thread) {
	if c.flaw != noWithdrawal {
		c.tell(floor.Withdraw{Threads: threads})
	}
	if status := c.core.Status(); status.Paused {
		c.tell(floor.Unclaimed{Pause: status.Pause})
	}
}

// read has a reader do something, once it no longer stalls.
func (c *coordinator) read(done func()) {
	c.later(max(0, c.readerStallsUntil-c.Now())+c.upTo(2*time.Millisecond), done)
}

// test has a reader say whether a pass meets its condition.
func (c *coordinator) test(t *thread, holds bool, reply func(pass.Answer)) {
	ctx := new(context)
	answer := within(ctx, func(met pass.Answer, _ bool) { reply(met) })
	if holds && c.flaw != readerHoldsInTurn {
		c.later(c.credit.Deadline("", c.time()).Sub(c.time()), ctx.end)
	}
	c.read(func() {
		if !ctx.ended {
			c.credit.Answered("")
			answer(pass.Known(!t.breakpoint.isFalse), true)
		}
	})
}

func (c *coordinator) awaitCopies(wanted bool, then func()) {
	if wanted && c.floor.Copying() {
		c.later(time.Millisecond, func() { c.awaitCopies(true, then) })
	} else {
		then()
	}
}

func (c *coordinator) randomPlan(review bool) (plan hostapi.LegPlan) {
	switch n := c.Random().IntN(16); {
	case review || n < 4:
		plan.Review = n%2 == 0
	case n == 4:
		plan.Progress = hostapi.Early
	case n == 5:
		plan.Progress = hostapi.Leaving
	case n == 6:
		plan.Progress, plan.Places = hostapi.Leaving, make([]trap.Place, 1)
	default:
		plan.Progress = hostapi.Arrived
	}
	return plan
}

func (c *coordinator) beginStep(e floor.StepBegun) {
	from := e.From.Reading.(*thread)
	c.stepBegun(e)
	callDown(c, from.host.id, func(a *agent, reply func(stepBegun)) { a.beginStep(e.Step, from, reply) }, func(begun stepBegun, answered bool) {
		switch {
		case !answered:
			c.tell(floor.FailStep{Step: e.Step, Why: "its host does not answer"})
		case begun.err != nil:
			c.tell(floor.CancelStep{Step: e.Step, Why: begun.err})
		case begun.needsFleet && c.stepHosts[e.Step] != nil:
			c.count("the fleet runs for a step")
			if !e.IsRecorded() {
				c.tellHosts(func(a *agent) { a.steps.FleetWillRun(e.Step, a.time(), e.Beside...) })
			}
			c.later(time.Millisecond, func() { c.tell(floor.RunForStep{Step: e.Step}) })
			c.later(hostapi.StepPatience, func() { c.failStep(e.Step, "it is stuck") })
		}
	})
}

func (c *coordinator) tellHosts(hear func(*agent)) {
	for _, h := range c.hosts {
		callDown(c, h.id, func(a *agent, reply func(struct{})) {
			hear(a)
			reply(struct{}{})
		}, func(struct{}, bool) {})
	}
}

func (c *coordinator) endStep(e floor.StepEnded) {
	delete(c.stepHosts, e.Step)
	if c.step == e.Step {
		c.step = 0
	}
	if e.Failure == "" {
		c.count("a step arrives")
	}
	if c.flaw != resumeForgetsLease { // which the step's end would otherwise cut short
		c.tellHosts(func(a *agent) { a.steps.End(e.Step, c.beside[e.Step]...) })
	}
}

func (c *coordinator) failStep(number uint64, why string) {
	c.tell(floor.FailStep{Step: number, Why: why, Stop: true})
}

func (c *coordinator) sessionEnded(host int) {
	for _, step := range slices.Sorted(maps.Keys(c.stepHosts)) {
		if slices.Contains(c.stepHosts[step], host) {
			c.failStep(step, "an agent was lost")
		}
	}
}

func (c *coordinator) returnToCaller(number uint64, reply func(bool)) {
	if c.stepHosts[number] == nil {
		reply(false)
		return
	}
	caller := c.randomHost().id
	c.stepHosts[number] = append(c.stepHosts[number], caller)
	callDown(c, caller, func(a *agent, armed func(bool)) {
		if a.page == nil {
			armed(false)
			return
		}
		a.startLeg(number, 0, nil, func(_ uint32, err error) { armed(err == nil) })
	}, func(armed, _ bool) { reply(armed) })
}

func (c *coordinator) arrive(number uint64, t *thread) uint32 {
	return c.tell(floor.Arrive{Step: number, Hit: c.hitOf(t, api.HitStep)}).pause
}

// copy asks for the hit's own process, and for a caller's on some host.
func (c *coordinator) copy(e floor.Copy) {
	t, j, ctx := e.Hit.Reading.(*thread), c.jobs[e.Job], new(context)
	c.later(e.Limit, ctx.end)
	dump := func(host, pid int, dumped func(ok bool)) {
		callDown(c, host, func(a *agent, reply func(bool)) {
			giveUp := a.Now() + hostapi.FreezePatience
			a.await(func() bool { return a.processes[pid].frozen || a.Now() > giveUp }, func() {
				a.later(c.between(100*time.Microsecond, 50*time.Millisecond), func() { reply(a.processes[pid].frozen && (host != t.host.id || t.parked)) })
			})
		}, within(ctx, func(ok, _ bool) { dumped(ok) }))
	}
	dump(t.host.id, t.pid, func(ok bool) {
		if !ok {
			c.tell(floor.Copied{Job: e.Job, Err: errors.New("its process was not copied")})
			return
		}
		dump(c.randomHost().id, t.pid, func(ok bool) {
			copied := floor.Copied{Job: e.Job}
			if j.whole = ok; !ok && c.flaw != keepsInPart {
				copied.Lacks = "a caller was not copied"
			}
			c.tell(copied)
		})
	})
}

func (c *coordinator) store(e floor.Store) {
	stored := floor.Stored{Job: e.Job}
	if e.Moments == 0 || c.Random().IntN(10) == 0 {
		stored.Err = errors.New("it could not be stored")
	}
	c.tell(stored)
}

// command is what the user of the stop that is shown does. If none is, it is anyone's.
func (c *coordinator) command(op sim.Op) {
	state, user := c.floor.State(), api.User{Name: c.randomUser(), Role: api.RoleDebug}
	if len(state.Holds) > 0 {
		user.Name = state.Holds[0].Owner
	} else if jobs := c.floor.Jobs(); len(jobs) > 0 && op == revoke {
		user.Name = c.ownerOf(jobs[len(jobs)-1].Hit)
	}
	who := floor.Holder{User: user.Name, Session: "prompt"}
	isUser := func(h floor.Holder) bool { return h.User == user.Name }
	resume := func() { c.tell(floor.Continue{User: user, ContinueRequest: api.ContinueRequest{Stop: state.Stop}}) }
	switch {
	case c.away[user.Name]:
	case op == hold:
		c.tell(floor.Hold{Holder: who})
	case op == next:
		c.tell(floor.BeginStep{Holder: who})
	case op == proceed:
		resume()
	case op == force:
		c.tell(floor.Continue{User: api.User{Name: "root", Role: api.RoleAdmin}, ContinueRequest: api.ContinueRequest{Force: true}})
	case op == keep:
		if j := c.tell(floor.Keep{User: user, Session: who.Session, Stop: state.Stop}).job; j != nil {
			j.ended = func(error) { resume() }
		}
	case op == revoke:
		c.revoked[user.Name] = true
		c.goAway(user.Name)
		c.tell(floor.Evict{Match: isUser, Why: "revoked"})
	case op == vanish:
		c.goAway(user.Name)
		c.userVanished(state)
		c.vanish(user, state, floor.Evict{Match: isUser, Why: "vanished", Vanished: true})
	}
}

func (c *coordinator) goAway(user string) {
	c.away[user] = true
	c.later(2*time.Second, func() { c.away[user], c.revoked[user] = false, false }) // she is invited again
}

func (c *coordinator) vanish(user api.User, state api.FleetState, eviction floor.Evict) {
	if c.flaw == rescueBeforeResume {
		if j := c.tell(floor.Keep{User: user, Stop: state.Stop}).job; j != nil {
			j.ended = func(error) { c.tell(eviction) }
			return
		}
	}
	c.tell(eviction)
}
