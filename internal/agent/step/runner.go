package step

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"lull.example/lull/internal/agent/lend"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/clock"
)

// Config is what a Runner works with.
type Config struct {
	Members *members.Table
	Parked  *parked.Set
	Pauses  *pause.Owner
	Uplink  *uplink.Link
	Page    *clock.Page
	// Plans finds some locations in a member's build.
	Plans func(*members.Member, []hostapi.Goal) (map[hostapi.Goal]*hostapi.Plan, error)
	// Describe returns what is known of a thread's hit with no reader.
	Describe func(*parked.Thread) hostapi.HitRecord
	// CopyEarly begins a record's copy of the process in which its step has ended.
	CopyEarly func(m *members.Member, at hostapi.Start, record string)
}

// A Runner runs a Machine, and answers the coordinator's calls about steps. It is safe for concurrent use.
type Runner struct {
	config Config
	ctx    context.Context

	mu      sync.Mutex // taken before the pauses'; guards the rest, the courses and each leg's traps
	machine *Machine
	alarm   notify.Alarm
	courses map[uint64]*course // of the steps that are open
	legs    map[LegID]*legTraps
}

// NewRunner returns a runner that works until ctx ends.
func NewRunner(ctx context.Context, config Config) *Runner {
	made := uint32(time.Now().UnixMilli()) // unlike the IDs in an earlier agent's hits
	nextLeg := func() LegID {
		made++
		return members.EntryTrap + 1 + made%(1<<30)
	}
	r := &Runner{config: config, ctx: ctx, machine: NewMachine(config.Pauses, nextLeg), courses: map[uint64]*course{}, legs: map[LegID]*legTraps{}}
	r.alarm.Ring = func() { r.do(func(m *Machine) { m.Tick(time.Now()) }) }
	return r
}

// do calls the machine, and carries out what comes of that.
func (r *Runner) do(call func(*Machine)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	call(r.machine)
	for _, effect := range r.machine.Effects() {
		r.carryOut(effect)
	}
	r.alarm.Set(r.machine.Due())
}

func (r *Runner) carryOut(effect Effect) {
	switch e := effect.(type) {
	case Plan:
		go r.advance(r.legs[e.Leg], r.legs[e.Leg].plan, e)
	case Release:
		if p := r.config.Parked.At(e.Thread); p != nil {
			p.Release()
		}
	case AwaitThaw:
		go func() {
			r.config.Pauses.Settle()
			r.do(func(m *Machine) { m.Thawed(e.Leg, time.Now()) })
		}()
	case RanAlone:
		if l := r.legs[e.Leg]; l != nil {
			l.ranAlone <- e.Ended
		}
	case Leave:
		go r.leave(r.legs[e.Leg], r.legs[e.Leg].plan, r.config.Parked.At(e.Thread))
	case Arrive:
		l, p := r.legs[e.Leg], r.config.Parked.At(e.Thread)
		show(p, l.plan)
		go r.arrive(l.course.step, p, l.plan, e.Lease)
		go r.copyEarly(l, e.Thread)
	case Fail:
		go r.fail(e.Step, e.Why.Error())
	case Closed:
		r.disarm(r.legs[e.Leg])
		delete(r.legs, e.Leg)
	case Ended:
		r.endCourse(e.Step)
	}
}

// open returns the course of a step that has not ended.
func (r *Runner) open(id hostapi.StepID) (c *course, err error) {
	r.do(func(m *Machine) {
		err = m.Open(id.Step, time.Now(), id.Beside...)
		if err == nil && r.courses[id.Step] == nil {
			r.courses[id.Step] = newCourse(r.ctx, id)
		}
		c = r.courses[id.Step]
	})
	return c, err
}

// Begin arms a step, and lets its process run for a moment.
func (r *Runner) Begin(ctx context.Context, request hostapi.BeginStepRequest) (hostapi.StepBegun, error) {
	return members.Read(r.config.Members, request.At.Incarnation, func(m *members.Member) (begun hostapi.StepBegun, err error) {
		c, err := r.open(request.StepID)
		if err != nil {
			return begun, err
		}
		from := r.config.Parked.Find(m, request.At.Hit)
		if from == nil || !r.config.Pauses.AwaitShown(ctx, from.At()) {
			return begun, rpc.Errorf(rpc.Conflict, "the hit's thread has gone on")
		}
		if request.AfterCopy != "" && from.AwaitCopied(c.ctx, request.AfterCopy) != nil {
			return begun, ErrOver
		}
		var l *legTraps
		var plan hostapi.LegPlan
		err = r.frozen(c, m, func(ctx context.Context) (err error) {
			l, plan, err = r.startFirstLeg(ctx, c, m, request)
			if err == nil && request.Follows() {
				err = r.followFrom(ctx, c, request.Course, m, plan, &begun.Followed)
			}
			return err
		})
		if err != nil {
			return begun, err
		}
		if plan.Progress == hostapi.Arrived {
			r.arriveInPlace(request.Step, from, plan)
			return begun, nil
		}
		if err := r.config.Pauses.AwaitRenewal(c.ctx); err != nil {
			return begun, err
		}
		// Other hits may share the thread. A user's step takes it from other stops. Otherwise it goes on once all have let it.
		if !request.IsRecorded() && !r.config.Parked.IsAlsoRecorded(from) {
			m.Traps.Resume(from.Hit)
		}
		from.Release()
		begun.NeedsFleet = request.Follows() || !r.runAlone(l)
		r.config.Pauses.Settle() // another record may copy the process next, and a thaw that is yet to come would spoil that
		return begun, nil
	})
}

// runAlone reports whether the step has ended.
func (r *Runner) runAlone(l *legTraps) bool {
	r.do(func(m *Machine) { m.RunAlone(l.id, time.Now()) })
	select {
	case ended := <-l.ranAlone:
		return ended
	case <-l.ctx.Done():
		return len(l.ranAlone) == 0 || <-l.ranAlone
	}
}

// AwaitReturn makes a step end where a remote call returns.
func (r *Runner) AwaitReturn(_ context.Context, request hostapi.ReturnRequest) (hostapi.ReturnPlan, error) {
	return members.Read(r.config.Members, uint64(request.Link.Incarnation), func(m *members.Member) (reply hostapi.ReturnPlan, err error) {
		c, err := r.open(request.StepID)
		if err != nil {
			return reply, err
		}
		err = r.frozen(c, m, func(ctx context.Context) error {
			l, plan, err := r.startLeg(ctx, c, m, hostapi.LegRequest{Move: hostapi.ToCaller, Start: hostapi.Start{Link: request.Link}}, true)
			if reply.Armed = l != nil; !reply.Armed {
				reply.Above = plan.Link
			}
			return err
		})
		return reply, err
	})
}

// RunFor says that the fleet is about to run for a step.
func (r *Runner) RunFor(_ context.Context, id hostapi.StepID) (api.None, error) {
	r.do(func(m *Machine) { m.FleetWillRun(id.Step, time.Now(), id.Beside...) })
	return api.None{}, nil
}

// End removes what is left of a step. If that was running its process alone, that is frozen on return.
func (r *Runner) End(_ context.Context, id hostapi.StepID) (api.None, error) {
	r.do(func(m *Machine) { m.End(id.Step, id.Beside...) })
	r.config.Pauses.Settle()
	return api.None{}, nil
}

// SessionEnded ends the steps.
func (r *Runner) SessionEnded() { r.do((*Machine).SessionEnded) }

// FleetStopped says that a pause has begun.
func (r *Runner) FleetStopped() { r.do((*Machine).FleetStopped) }

// FleetRuns reports whether the fleet runs for a user's step, so that no other stop may be shown.
func (r *Runner) FleetRuns() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.machine.FleetRuns()
}

// Dispatch starts on a thread at a step's trap. It waits for no reader.
func (r *Runner) Dispatch(p *parked.Thread) {
	var known bool
	r.do(func(m *Machine) {
		known = m.Trapped(p.Breakpoint, p.Member.PID, p.At(), time.Now())
		if known && r.legs[p.Breakpoint].course.record != "" {
			p.MarkAsRecorded()
		}
	})
	switch {
	case known:
	case p.Member.Local == nil || !p.Member.Traps.IsParked(p.Hit):
		p.Release()
	case p.Breakpoint == members.EntryTrap:
		go r.enter(p)
	default: // the last agent may have left it on show; the coordinator knows where it is, if it still shows it
		go r.arrive(0, p, hostapi.LegPlan{}, 0)
	}
}

// frozen calls work with a member frozen. Its context ends with the lease, or with the step.
func (r *Runner) frozen(c *course, m *members.Member, work func(context.Context) error) error {
	return r.leased(m, func(ctx context.Context, cancel context.CancelCauseFunc) error {
		defer context.AfterFunc(c.ctx, func() { cancel(ErrOver) })()
		return work(ctx)
	})
}

// leased is frozen for work whose step is not known yet.
func (r *Runner) leased(m *members.Member, work func(context.Context, context.CancelCauseFunc) error) error {
	lease, err := r.config.Pauses.Lease(m.PID, time.Now())
	if err != nil {
		return err
	}
	defer r.config.Pauses.Return(lease)
	ctx, cancel := context.WithCancelCause(r.config.Pauses.Frozen(lease))
	defer cancel(nil)
	return work(ctx, cancel)
}

// ask asks a reader about a member, which is frozen for as long as ctx lasts.
func (r *Runner) ask(ctx context.Context, m *members.Member, request hostapi.LegRequest) (hostapi.LegPlan, error) {
	request.Incarnation = m.Incarnation
	request.View = r.viewFor(ctx, m, request.Start)
	plan, err := uplink.Call(ctx, r.config.Uplink, hostapi.PlanLeg, request)
	return plan, cmp.Or(context.Cause(ctx), err)
}

// viewFor returns nil if the reader had better ask for the view itself, and so meet any error.
func (r *Runner) viewFor(ctx context.Context, m *members.Member, start hostapi.Start) *hostapi.View {
	const mostBytes, mostParked = 48 << 10, 8
	_, isFrozen := m.Local.Moment()
	if !isFrozen {
		return nil
	}
	lender := lend.Lender{Members: r.config.Members, Parked: r.config.Parked, Pauses: r.config.Pauses}
	view, err := lender.Look(ctx, hostapi.LookRequest{Start: start})
	if err != nil || len(view.Memory.Data) > mostBytes || len(view.Parked) > mostParked {
		return nil
	}
	return &view
}

func (r *Runner) startFirstLeg(ctx context.Context, c *course, m *members.Member, request hostapi.BeginStepRequest) (*legTraps, hostapi.LegPlan, error) {
	if request.Ready != nil && ctx.Err() == nil && m.Local.IsAsAt(request.Ready.Plan.Moment) {
		return r.armLeg(c, m, request.Ready.Leg, request.Ready.Plan, true)
	}
	return r.startLeg(ctx, c, m, hostapi.LegRequest{Move: hostapi.FromHit, Start: request.At, Kind: request.Kind}, true)
}

// startLeg has a leg planned, and arms it. There is none for a caller with no code of its own, or a step that need not move.
// If the leg is vital, the step fails with its process.
func (r *Runner) startLeg(ctx context.Context, c *course, m *members.Member, move hostapi.LegRequest, vital bool) (*legTraps, hostapi.LegPlan, error) {
	move.Leg = rand.Text()
	plan, err := r.ask(ctx, m, move)
	if err != nil {
		return nil, plan, err
	}
	return r.armLeg(c, m, move.Leg, plan, vital)
}

func (r *Runner) armLeg(c *course, m *members.Member, name string, plan hostapi.LegPlan, vital bool) (_ *legTraps, _ hostapi.LegPlan, err error) {
	if plan.Progress != hostapi.Going {
		return nil, plan, nil
	}
	l := newLegTraps(c, m, name)
	l.plan = plan
	r.do(func(machine *Machine) {
		if l.id, err = machine.AddLeg(c.step, m.PID, vital, plan.Review, time.Now()); err != nil {
			return
		}
		r.legs[l.id] = l
		if err = r.arm(l, plan); err == nil && vital {
			exited := errors.New("process " + m.Name + " exited")
			err = proc.Watch(l.ctx, m.ID, func() { go r.do(func(machine *Machine) { machine.Exited(l.id, exited) }) })
		}
		if err != nil {
			machine.Drop(l.id)
		}
	})
	if err != nil {
		return nil, plan, err
	}
	return l, plan, nil
}

// advance carries out a Plan, for a leg that has the traps of armed.
func (r *Runner) advance(l *legTraps, armed hostapi.LegPlan, e Plan) {
	move := hostapi.LegRequest{Leg: l.name, Move: hostapi.Advance, Start: e.Thread}
	if e.Thread == (pause.Thread{}) {
		move.Move = hostapi.Review
	}
	plan, isEnd := plannedEnd(armed, r.config.Parked.At(e.Thread))
	frozen := r.config.Pauses.Frozen(e.Lease)
	err := context.Cause(frozen)
	if !isEnd {
		plan, err = r.ask(frozen, l.member, move)
	}
	r.do(func(m *Machine) {
		if l.plan = plan; err == nil && (plan.Progress == hostapi.Going || plan.Progress == hostapi.Leaving && len(plan.Places) > 0) {
			err = r.arm(l, plan)
		}
		m.Planned(l.id, plan, err, time.Now())
	})
}

func (r *Runner) leave(l *legTraps, plan hostapi.LegPlan, p *parked.Thread) {
	goesOn := p != nil && r.report(p.Context(), hostapi.StepReport{StepID: hostapi.StepID{Step: l.course.step}, Leaving: plan.Link}).Step != 0
	r.do(func(m *Machine) { m.Left(l.id, goesOn, time.Now()) })
}

// arrive offers a parked thread as the end of a step.
func (r *Runner) arrive(step uint64, p *parked.Thread, plan hostapi.LegPlan, lease pause.Lease) {
	if p == nil { // its hold ran out just now
		r.config.Pauses.Return(lease)
		r.fail(step, "its goroutine ran on, because "+pause.ErrStopsOff.Error())
		return
	}
	ruling := r.report(p.Context(), r.arrival(step, p, plan))
	r.config.Pauses.Return(lease)
	if ruling.Pause == 0 || !r.config.Pauses.Shown(p.At(), ruling.Pause) {
		p.Release()
	}
}

func (r *Runner) copyEarly(l *legTraps, at pause.Thread) {
	r.mu.Lock() // which waits until the leg's traps are gone
	record := l.course.record
	r.mu.Unlock()
	if record != "" {
		r.config.CopyEarly(l.member, at, record)
	}
}

// arriveInPlace ends a step in a call that is inlined at the very instruction where it began. The thread stays parked for its pause.
func (r *Runner) arriveInPlace(step uint64, p *parked.Thread, plan hostapi.LegPlan) {
	show(p, plan)
	report := r.arrival(step, p, plan)
	report.Arrived.Hit.ID += fmt.Sprint(".", plan.Depth) // it is another moment of the same hit
	r.report(p.Context(), report)
}

func (r *Runner) arrival(step uint64, p *parked.Thread, plan hostapi.LegPlan) hostapi.StepReport {
	record := r.config.Describe(p)
	record.Kind, record.Note, record.Returned, record.LineInferred = api.HitStep, plan.Note, plan.Returned, plan.At.LineInferred
	record.File, record.Line, record.Function, record.Goroutine = plan.At.File, plan.At.Line, plan.At.Function, plan.At.Place.Goroutine
	report := hostapi.StepReport{StepID: hostapi.StepID{Step: step}, Arrived: &hostapi.Announcement{Hit: record, At: p.At()}}
	if r.config.Parked.IsAlsoRecorded(p) {
		report.View = r.viewFor(p.Context(), p.Member, p.At())
	}
	return report
}

// fail holds nothing while it waits, so it may insist for as long as the step can last.
func (r *Runner) fail(step uint64, why string) {
	ctx, cancel := context.WithTimeout(r.ctx, hostapi.StepLimit)
	defer cancel()
	r.report(ctx, hostapi.StepReport{StepID: hostapi.StepID{Step: step}, Failed: why})
}

func (r *Runner) report(ctx context.Context, report hostapi.StepReport) hostapi.StepRuling {
	ruling, _ := uplink.Insist(ctx, r.config.Uplink, hostapi.ReportStep, report) // with no answer, the step is over
	return ruling
}
