package agent

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

// alonePatience is how long a step's process runs alone, with the clock held,
// since it began or last made progress. Most lines need no more.
const alonePatience = 2 * time.Millisecond

// The stepService runs the legs of steps, as a reader plans them.
type stepService struct {
	*host
	arming  *armService
	pausing *pauseService
}

func (a *stepService) beginStep(ctx context.Context, request hostapi.BeginStepRequest) (hostapi.StepBegun, error) {
	a.steps.end(request.Step - 1)
	return reading(a.host, request.At.Incarnation, func(m *members.Member) (begun hostapi.StepBegun, err error) {
		from := a.parked.Find(m, request.At.Hit)
		if from == nil {
			return begun, rpc.Errorf(rpc.Conflict, "the hit's thread has gone on")
		}
		move := hostapi.LegRequest{Leg: rand.Text(), Move: hostapi.FromHit, Start: request.At, Kind: request.Kind}
		plan, err := a.planLeg(m, move)
		if err != nil {
			return begun, err
		}
		l, err := a.startLeg(request.Step, m, move.Leg, plan, true)
		if err != nil {
			return begun, err
		}
		if request.Follows() {
			if err := a.followFrom(request.Course, m, plan, &begun.Followed); err != nil {
				return begun, err
			}
		}
		m.Traps.Resume(from.Hit) // other users' hits may share the thread
		from.Release()
		begun.NeedsFleet = request.Follows() || !a.runAlone(ctx, l)
		return begun, nil
	})
}

// runAlone thaws a leg's process for a moment, and reports whether the leg ended.
func (a *stepService) runAlone(ctx context.Context, l *leg) (ended bool) {
	a.pausing.letRunAlone(l.member)
	defer a.pausing.refreeze(l.member)
	for {
		select {
		case <-l.progressed:
		case <-l.ended:
			return l.finished.Load()
		case <-ctx.Done():
			return false
		case <-time.After(alonePatience):
			if !l.busy.Load() {
				return false
			}
		}
	}
}

// planLeg asks a reader about a member, which the caller holds still.
func (a *stepService) planLeg(m *members.Member, request hostapi.LegRequest) (hostapi.LegPlan, error) {
	ctx, cancel := context.WithTimeout(a.ctx, readerPatience)
	defer cancel()
	request.Incarnation = m.Incarnation
	plan, err := uplink.Call(ctx, &a.uplink, hostapi.PlanLeg, request)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("the reader did not answer in %v", readerPatience)
	}
	return plan, err
}

func (a *stepService) awaitReturn(_ context.Context, request hostapi.ReturnRequest) (hostapi.ReturnPlan, error) {
	return reading(a.host, uint64(request.Link.Incarnation), func(m *members.Member) (hostapi.ReturnPlan, error) {
		defer a.pausing.holdStill(m)()
		move := hostapi.LegRequest{Leg: rand.Text(), Move: hostapi.ToCaller, Start: hostapi.Start{Link: request.Link}}
		plan, err := a.planLeg(m, move)
		if plan.Progress == hostapi.NoOwnCaller {
			return hostapi.ReturnPlan{Above: plan.Link}, nil
		}
		if err == nil {
			_, err = a.startLeg(request.Step, m, move.Leg, plan, true)
		}
		return hostapi.ReturnPlan{Armed: err == nil}, err
	})
}

func (a *stepService) runForStep(_ context.Context, id hostapi.StepID) (api.None, error) {
	a.steps.runFor(id.Step)
	return api.None{}, nil
}

func (a *stepService) endStep(_ context.Context, id hostapi.StepID) (api.None, error) {
	a.steps.end(id.Step)
	return api.None{}, nil
}

// startLeg arms a plan. If the leg is vital, the step fails with its process.
func (a *stepService) startLeg(step uint64, m *members.Member, name string, plan hostapi.LegPlan, vital bool) (*leg, error) {
	ctx, cancel := context.WithTimeout(a.ctx, hostapi.StepLimit)
	l := &leg{step: step, member: m, name: name, vital: vital, ended: ctx.Done(), cancel: cancel, progressed: make(chan struct{}, 1)}
	var err error
	if plan.Mark.Addr != 0 {
		err = a.steps.mark(step, m, func(*token.Process) error { return nil })
	}
	a.steps.add(l)
	context.AfterFunc(ctx, func() { a.steps.remove(l) })
	err = cmp.Or(err, l.arm(plan))
	if err == nil && vital {
		err = proc.Watch(ctx, m.ID, func() { a.failStep(l, "process "+m.Name+" exited") })
	}
	if err != nil {
		a.steps.remove(l)
	}
	return l, err
}

func (a *stepService) reportStep(report hostapi.StepReport) hostapi.StepRuling {
	ctx, cancel := context.WithTimeout(a.ctx, announcePatience)
	defer cancel()
	ruling, _ := uplink.Insist(ctx, &a.uplink, hostapi.ReportStep, report) // with no answer, the step is over
	return ruling
}

func (a *stepService) failStep(l *leg, why string) {
	l.finished.Store(true)
	a.steps.remove(l)
	a.reportStep(hostapi.StepReport{StepID: hostapi.StepID{Step: l.step}, Failed: why})
}

// dispatchStep starts on a hit of a step's trap. It must not wait.
func (a *stepService) dispatchStep(m *members.Member, hit trap.Hit) {
	p := a.parked.Add(m, hit, a.page.Ring)
	p.AfterRelease(func() { a.settle(m, hit) })
	switch l := a.steps.find(hit.Breakpoint); {
	case l != nil && l.member == m:
		l.busy.Store(true)
		go a.advance(l, p)
	case m.Local == nil || !m.Traps.IsParked(hit):
		p.Release()
	case hit.Breakpoint == members.EntryTrap:
		go a.enter(p)
	default: // the last agent may have left it on show
		go a.arrive(0, p, hostapi.LegPlan{}) // the coordinator knows where it is, if it still shows it
	}
}

// advance takes a leg past a hit of its traps.
func (a *stepService) advance(l *leg, p *parked.Thread) {
	release := a.pausing.holdStill(l.member)
	l.advancing.Lock()
	defer l.advancing.Unlock()
	if l.isOver() {
		release()
		p.Release()
		return
	}
	plan, err := a.planLeg(l.member, hostapi.LegRequest{Leg: l.name, Move: hostapi.Advance, Start: hostapi.Start{Hit: p.Seq}})
	if err == nil && plan.Progress == hostapi.Going {
		err = l.arm(plan)
	}
	id := hostapi.StepID{Step: l.step}
	switch {
	case errors.Is(err, errLegOver) || l.isOver():
	case err != nil:
		a.failStep(l, err.Error())
	case plan.Progress == hostapi.Going:
	case plan.Progress == hostapi.Early:
		release()
		time.AfterFunc(alonePatience, func() { a.advance(l, p) })
		return
	case plan.Progress == hostapi.Leaving && a.reportStep(hostapi.StepReport{StepID: id, Leaving: plan.Link}).Step != 0:
		a.steps.remove(l)
	default:
		if p.SetStopping(true, 0); !a.stopFleet() {
			a.failStep(l, "the fleet could not be stopped; see `lull status`")
			break
		}
		if plan.Depth > 0 {
			l.member.ShowAs(l.trapID, &hostapi.Plan{Depths: map[uint64]int{l.member.Local.ToFile(p.PC): plan.Depth}})
		}
		l.finished.Store(true)
		a.steps.remove(l)
		a.pausing.refreeze(l.member)
		release()
		a.arrive(l.step, p, plan)
		return
	}
	release()
	l.busy.Store(false)
	select {
	case l.progressed <- struct{}{}:
	default:
	}
	p.Release()
}

// arrive offers a parked thread as the end of a step.
func (a *stepService) arrive(step uint64, p *parked.Thread, plan hostapi.LegPlan) {
	record := a.describe(p, hostapi.Intent{}, nil)
	record.Kind, record.Note, record.Trace = api.HitStep, plan.Note, a.traceOf(p)
	record.File, record.Line, record.Function, record.Goroutine = plan.At.File, plan.At.Line, plan.At.Function, plan.At.Place.Goroutine
	report := hostapi.StepReport{StepID: hostapi.StepID{Step: step}}
	report.Arrived = &hostapi.Announcement{Hit: record, At: hostapi.Start{Incarnation: p.Member.Incarnation, Hit: p.Seq}}
	if pause := a.reportStep(report).Pause; pause != 0 {
		a.keepForPause(p, pause)
	} else {
		p.Release()
	}
}
