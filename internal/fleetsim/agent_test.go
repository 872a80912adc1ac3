package fleetsim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lull.example/lull/internal/agent/pass"
	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/agent/step"
	"lull.example/lull/internal/horizon"
	"lull.example/lull/internal/horizon/sim"
	"lull.example/lull/internal/hostapi"
)

var errUnanswered = errors.New("the call was not answered")

// An agent drives the real machines as pause.Owner, step.Runner and the agent's visits do.
type agent struct {
	sim.Daemon
	*host
	alarm   alarm
	core    *horizon.Host
	pauses  *pause.Machine
	steps   *step.Machine
	session *session

	task    horizon.Task // that the pauses have been given
	took    map[*thread]bool
	ended   map[*thread]bool // its pass has come to an outcome
	waits   map[pause.Thread]*context
	leases  map[pause.Lease]*context
	legs    map[step.LegID]*leg
	waiters []waiter
}

type leg struct {
	step     uint64
	pid      int
	ranAlone func(ended bool)
}

// A waiter is a goroutine that waits for the machines to come to some state.
type waiter struct {
	until func() bool
	then  func()
}

func (f *fleet) StartAgent(daemon sim.Daemon, core *horizon.Host) func() {
	h := f.hosts[daemon.Node-1]
	a := &agent{
		Daemon: daemon, host: h, core: core, took: map[*thread]bool{}, ended: map[*thread]bool{},
		waits: map[pause.Thread]*context{}, leases: map[pause.Lease]*context{}, legs: map[step.LegID]*leg{},
	}
	a.pauses = pause.NewMachine(f.flaw.clock(a))
	a.steps = step.NewMachine(leasing{a.pauses, a}, func() step.LegID {
		f.lastLeg++
		return f.lastLeg
	})
	h.agent = a
	a.later(0, a.scan)
	return a.settle
}

// leasing gives each lease a context, as pause.Owner does.
type leasing struct {
	*pause.Machine
	agent *agent
}

func (l leasing) Lease(pid int, now time.Time) (pause.Lease, error) {
	id, err := l.Machine.Lease(pid, now)
	if err == nil {
		l.agent.leases[id] = new(context)
	}
	return id, err
}

func (l leasing) Return(id pause.Lease) {
	if l.Machine.Return(id); id != 0 {
		l.agent.Do(l.agent.leases[id].end)
	}
}

func (a *agent) later(d time.Duration, run func()) { a.After(d, func() { a.Do(run) }) }

func (a *agent) await(until func() bool, then func()) {
	a.waiters = append(a.waiters, waiter{until, then})
}

func (a *agent) sessionBegan(s *session) {
	if !s.over {
		a.session = s
		a.pauses.SessionBegan()
	}
}

func (a *agent) sessionEnded() {
	a.session = nil
	a.steps.SessionEnded()
	if a.pauses.SessionEnded(a.time()); a.flaw == alwaysHeard {
		a.pauses.SessionBegan()
	}
}

// settle carries out all that the machines want, after each event.
func (a *agent) settle() {
	for a.advance() {
	}
	a.alarm.set(a.fleet, a.Daemon, func() {
		a.pauses.Tick(a.time())
		a.steps.Tick(a.time())
	}, a.pauses.Due(), a.steps.Due())
}

// advance reports whether there was anything to do.
func (a *agent) advance() bool {
	stepEffects, pauseEffects := a.steps.Effects(), a.pauses.Effects()
	for _, effect := range stepEffects {
		a.carryOutStep(effect)
	}
	for _, effect := range pauseEffects {
		a.carryOutPause(effect)
	}
	if task, found := a.pauses.Next(); found {
		a.later(a.upTo(a.freezeTime), func() { a.freeze(task) })
	}
	if len(stepEffects)+len(pauseEffects) > 0 {
		return true
	}
	if i := slices.IndexFunc(a.waiters, func(w waiter) bool { return w.until() }); i >= 0 {
		then := a.waiters[i].then
		a.waiters = slices.Delete(a.waiters, i, i+1)
		then()
		return true
	}
	if a.task.Serial != 0 || a.core.Task().Serial == 0 {
		return false
	}
	if a.task = a.core.Task(); a.task.Freeze {
		a.steps.FleetStopped()
		a.pauses.Pause()
	} else {
		a.pauses.Resume()
	}
	a.await(a.pauses.Settled, func() {
		a.core.Done(a.task)
		a.task = horizon.Task{}
		a.Do(func() {}) // so that the clock has its Tick
	})
	return true
}

func (a *agent) freeze(task pause.Task) {
	defer a.pauses.Done()
	if a.page == nil || task.Freeze && a.page.Real() >= a.page.Curve().HoldUntil { // a freeze is given up when the hold ends
		return
	}
	if task.All && !task.Freeze {
		a.page.Unpin()
	}
	for pid := range a.processes {
		if slices.Contains(task.PIDs, pid) != task.All {
			a.setFrozen(pid, task.Freeze)
		}
	}
	if task.All && task.Freeze {
		a.page.Pin()
	}
}

func (a *agent) carryOutPause(effect pause.Effect) {
	switch e := effect.(type) {
	case pause.Revoke:
		a.count("a lease is revoked")
		a.leases[e.Lease].end()
	case pause.Hurry:
		a.count("a thread is hurried")
		a.waits[e.Thread].end()
	case pause.Unpark:
		a.release(a.threadAt(e.Thread))
	case pause.Unclaim:
		if a.flaw == alwaysHeard {
			a.pauses.Unclaimed()
			return
		}
		insist(a, new(context), func(c *coordinator, reply func(struct{})) {
			c.unclaim(e.Threads)
			reply(struct{}{})
		}, func(struct{}, bool) { a.pauses.Unclaimed() })
	case pause.Rescan:
		a.later(0, a.scan)
	}
}

// scan reads the rings.
func (a *agent) scan() {
	if a.page == nil {
		return
	}
	mark := a.page.Mark()
	for _, t := range a.ring {
		if a.took[t] {
			continue
		}
		a.took[t], a.waits[t.at] = true, new(context)
		if t.held {
			a.pauses.Parked(t.at, a.time())
		}
		if t.leg != 0 {
			a.dispatchStep(t)
			continue
		}
		p := pass.Arrive(pass.Arrival{Holds: t.held, Untested: t.breakpoint.tested, Counts: t.breakpoint.counted})
		a.later(0, func() { a.visit(t, &p) })
	}
	if _, held := a.page.Now(); held {
		a.pauses.Scanned(mark)
	}
}

func (a *agent) release(t *thread) {
	t.parked = false
	if t.held {
		a.pauses.Released(t.at)
		a.waits[t.at].end()
	}
}

// visit does what a pass needs next.
func (a *agent) visit(t *thread, p *pass.Pass) {
	next, ctx := func() { a.visit(t, p) }, a.waits[t.at]
	test := func(c *coordinator, reply func(pass.Answer)) { c.test(t, p.Holds(), reply) }
	switch action := p.Next(); action {
	case pass.Count:
		if !p.Holds() {
			ctx = new(context) // the pass waits on the disk
		}
		insist(a, ctx, func(_ *coordinator, reply func(bool)) { reply(!t.breakpoint.isUnmet) }, func(met, answered bool) {
			if answered {
				p.Counted(pass.Known(met))
			} else {
				p.Counted(pass.Unknown)
			}
			next()
		})
	case pass.Test:
		if t.breakpoint.record > 0 || !a.steps.FleetRuns() {
			_ = a.stopFor(t, pause.TestLimit) // it is tested all the same
		}
		callUp(a, ctx, test, func(met pass.Answer, _ bool) {
			if met != pass.Unknown || a.flaw == errorIsNoHit {
				p.Read(met == pass.Yes, "")
			} else {
				p.Refused("no reader answered")
			}
			next()
		})
	case pass.Stop:
		a.stop(t, p, next)
	case pass.Capture:
		a.pauses.Withdraw(t.at)
		a.later(a.upTo(time.Millisecond), func() {
			if t.parked {
				p.Captured(pass.Yes, false)
			} else {
				p.Unreadable("it had gone on")
			}
			a.release(t)
			next()
		})
	case pass.Ask:
		insist(a, new(context), test, func(met pass.Answer, _ bool) {
			p.Read(met == pass.Yes, "")
			next()
		})
	case pass.List, pass.Drop, pass.ListUndecided:
		a.release(t)
		a.endPass(t, action, p.Outcome())
	case pass.Done:
		a.endPass(t, pass.List, p.Outcome())
	default:
		panic(action)
	}
}

func (a *agent) stopFor(t *thread, limit time.Duration) error {
	if !t.parked {
		return pause.ErrStopsOff
	}
	return a.pauses.Stop(t.at, limit, a.time())
}

func (a *agent) stop(t *thread, p *pass.Pass, next func()) {
	if t.breakpoint.record == 0 && a.steps.FleetRuns() || a.stopFor(t, pause.AnswerLimit) != nil {
		p.Refused("it may not stop the fleet")
		next()
		return
	}
	insist(a, a.waits[t.at], func(c *coordinator, reply func(uint32)) { reply(c.announce(t)) }, func(number uint32, _ bool) {
		if number != 0 && a.pauses.Shown(t.at, number) {
			p.Handed()
		} else {
			p.Refused("it is not shown")
		}
		next()
	})
}

// frozen calls work once a process is frozen under a lease, and returns the lease when that is done.
func (a *agent) frozen(pid int, work func(ctx *context, done func()), refused func(error)) {
	leases := leasing{a.pauses, a}
	lease, err := leases.Lease(pid, a.time())
	if err != nil {
		refused(err)
		return
	}
	a.await(a.pauses.Settled, func() { work(a.leases[lease], func() { leases.Return(lease) }) })
}

// startLeg has a leg planned, and arms it.
func (a *agent) startLeg(number uint64, pid int, from *thread, started func(step.LegID, error)) {
	if err := a.steps.Open(number, a.time(), a.beside[number]...); err != nil {
		started(0, err)
		return
	}
	a.frozen(pid, func(ctx *context, done func()) {
		callUp(a, ctx, func(c *coordinator, reply func(struct{})) {
			c.read(func() { c.awaitCopies(from != nil, func() { reply(struct{}{}) }) })
		}, func(_ struct{}, answered bool) {
			defer done()
			if !answered {
				started(0, errUnanswered)
				return
			}
			id, err := a.steps.AddLeg(number, pid, true, a.Random().IntN(4) == 0, a.time())
			if err == nil {
				a.legs[id] = &leg{step: number, pid: pid}
				a.walk(id, pid, from)
			}
			started(id, err)
		})
	}, func(err error) { started(0, err) })
}

type stepBegun struct {
	needsFleet bool
	err        error
}

func (a *agent) beginStep(number uint64, from *thread, reply func(stepBegun)) {
	a.await(func() bool { return a.pauses.IsShown(from.at) || !from.parked }, func() {
		if !from.parked {
			reply(stepBegun{err: errors.New("the hit's thread has gone on")})
			return
		}
		a.startLeg(number, from.pid, from, func(id step.LegID, err error) {
			if err != nil {
				reply(stepBegun{err: err})
				return
			}
			a.release(from)
			a.legs[id].ranAlone = func(ended bool) { reply(stepBegun{needsFleet: !ended}) }
			a.steps.RunAlone(id, a.time())
		})
	})
}

func (a *agent) dispatchStep(t *thread) {
	switch {
	case a.steps.Trapped(t.leg, t.pid, t.at, a.time()):
	case t.parked:
		a.arrive(0, t, 0)
	default:
		a.release(t)
	}
}

func (a *agent) carryOutStep(effect step.Effect) {
	switch e := effect.(type) {
	case step.Plan:
		a.await(a.pauses.Settled, func() { a.plan(e) })
	case step.Release:
		a.release(a.threadAt(e.Thread))
	case step.AwaitThaw:
		a.await(a.pauses.Settled, func() { a.steps.Thawed(e.Leg, a.time()) })
	case step.RanAlone:
		a.legs[e.Leg].ranAlone(e.Ended)
	case step.Leave:
		number := a.legs[e.Leg].step
		insist(a, a.waits[e.Thread], func(c *coordinator, reply func(bool)) { c.returnToCaller(number, reply) }, func(goesOn, _ bool) {
			a.steps.Left(e.Leg, goesOn, a.time())
		})
	case step.Arrive:
		a.arrive(a.legs[e.Leg].step, a.threadAt(e.Thread), e.Lease)
	case step.Fail:
		insist(a, new(context), func(c *coordinator, reply func(struct{})) {
			c.failStep(e.Step, e.Why.Error())
			reply(struct{}{})
		}, func(struct{}, bool) {})
	case step.Closed:
		delete(a.legs, e.Leg)
		a.walkers = slices.DeleteFunc(a.walkers, func(w *walker) bool { return w.leg == e.Leg })
	case step.Ended:
	default:
		panic(fmt.Sprint(effect))
	}
}

func (a *agent) plan(e step.Plan) {
	callUp(a, a.leases[e.Lease], func(c *coordinator, reply func(hostapi.LegPlan)) {
		c.read(func() { reply(c.randomPlan(e.Thread == pause.Thread{})) })
	}, func(plan hostapi.LegPlan, answered bool) {
		l, err := a.legs[e.Leg], error(nil)
		switch {
		case !answered:
			err = errUnanswered
		case l != nil && e.Thread != pause.Thread{} && (plan.Progress == hostapi.Going || len(plan.Places) > 0):
			a.walk(e.Leg, l.pid, a.threadAt(e.Thread))
		}
		a.steps.Planned(e.Leg, plan, err, a.time())
	})
}

func (a *agent) arrive(number uint64, t *thread, lease pause.Lease) {
	insist(a, a.waits[t.at], func(c *coordinator, reply func(uint32)) { reply(c.arrive(number, t)) }, func(shownIn uint32, _ bool) {
		leasing{a.pauses, a}.Return(lease)
		if shownIn == 0 || !a.pauses.Shown(t.at, shownIn) {
			a.release(t)
		}
	})
}
