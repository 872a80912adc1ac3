package agent

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// followFrom marks the request in which a step begins.
func (a *stepService) followFrom(course hostapi.Course, m *members.Member, plan hostapi.LegPlan, found *hostapi.Followed) error {
	found.Above = plan.Link
	return cmp.Or(a.join(course, m, plan.Inbound, plan.Mark), a.listCalls(course, m, found))
}

// join makes a step follow a request, if there is one, in a member that does not run.
// A goroutine, if there is one, counts as that request's with no other proof.
func (a *stepService) join(course hostapi.Course, m *members.Member, request uint64, own token.Goroutine) error {
	mark := token.MarkOf(course.Step)
	err := a.steps.mark(course.Step, m, func(records *token.Process) error {
		if request == 0 {
			return nil
		}
		return records.MarkRequest(m.Local, request, mark)
	})
	if err != nil || course.Kind != api.StepUntil || !course.MayEndIn(m.Group) || !a.steps.place(course.Step, m) {
		return err
	}
	plans, err := a.arming.plansOf(m, []hostapi.Goal{course.Until})
	location := plans[course.Until]
	switch {
	case location == nil:
		return err
	case location.Lacks && course.Until.AnyGroup:
		return nil
	case location.Problem != "":
		return errors.New(location.Problem)
	}
	move := hostapi.LegRequest{Leg: rand.Text(), Move: hostapi.ToPlaces, Mark: mark, Goroutines: []token.Goroutine{own}}
	move.Places = m.BreakpointOf(0, hostapi.Intent{}, location).Places
	plan, err := a.planLeg(m, move)
	if err != nil {
		return err
	}
	l, err := a.startLeg(course.Step, m, move.Leg, plan, false)
	m.ShowAs(l.trapID, location)
	return err
}

func (a *stepService) listCalls(course hostapi.Course, m *members.Member, found *hostapi.Followed) error {
	records, err := m.Local.CallRecords(m.Local)
	if err != nil {
		return err
	}
	calls, err := records.CallsOf(token.MarkOf(course.Step))
	found.Processes, found.Calls = append(found.Processes, m.Incarnation), append(found.Calls, calls...)
	return err
}

// joinCallee takes a step into a call that has come in, and on to its handler if it may end there.
func (a *stepService) joinCallee(course hostapi.Course, m *members.Member, chain token.Chain) error {
	err := a.join(course, m, chain.Inbound, token.Goroutine{})
	if err != nil || course.Kind == api.StepUntil || !course.MayEndIn(m.Group) {
		return err
	}
	move := hostapi.LegRequest{Leg: rand.Text(), Move: hostapi.ToHandler, Goroutines: chain.Goroutines[:1]}
	plan, err := a.planLeg(m, move)
	if err == nil {
		_, err = a.startLeg(course.Step, m, move.Leg, plan, false)
	}
	return err
}

func (a *stepService) followCalls(_ context.Context, request hostapi.FollowRequest) (found hostapi.Followed, _ error) {
	for _, m := range a.members.Living() {
		if m.Local == nil || m.Starting.Load() || !request.Up.IsZero() && m.Incarnation != uint64(request.Up.Incarnation) {
			continue
		}
		records, err := m.Local.CallRecords(m.Local)
		if err != nil { // it has no hooks
			continue
		}
		release := a.pausing.holdStill(m)
		switch {
		case !request.Up.IsZero():
			err = a.followUp(request, m, records, &found)
		case !request.Shared.IsZero():
			err = limitToOneMessage(request, m, records)
		default:
			err = a.followDown(request, m, records, &found)
		}
		release()
		a.failToFollow(request.Course, m, err)
	}
	return found, nil
}

func (a *stepService) followUp(request hostapi.FollowRequest, m *members.Member, records *token.Process, found *hostapi.Followed) error {
	chain, err := records.Resolve(request.Up)
	if found.Shared = errors.Is(err, token.ErrShared) || chain.Opener && chain.Unproven; chain.Inbound == 0 || chain.Unproven {
		return nil
	}
	found.Above = chain.Token.Caller
	return cmp.Or(a.join(request.Course, m, chain.Inbound, token.Goroutine{}), a.listCalls(request.Course, m, found))
}

func limitToOneMessage(request hostapi.FollowRequest, m *members.Member, records *token.Process) error {
	handlers, err := records.Handlers([]token.Link{request.Shared})
	for _, chain := range handlers {
		err = cmp.Or(err, records.MarkGoroutine(m.Local, chain.Goroutines[0], token.MarkOf(request.Step)))
	}
	return err
}

func (a *stepService) followDown(request hostapi.FollowRequest, m *members.Member, records *token.Process, found *hostapi.Followed) error {
	err := a.steps.mark(request.Step, m, func(records *token.Process) error { return records.Await(m.Local, request.Down) })
	if err != nil {
		return err
	}
	handlers, err := records.Handlers(request.Down)
	for _, chain := range handlers {
		err = cmp.Or(err, a.joinCallee(request.Course, m, chain))
	}
	if len(handlers) > 0 {
		err = cmp.Or(err, a.listCalls(request.Course, m, found))
	}
	return err
}

// enter follows a marked call that has come in, if the step under way made it.
func (a *stepService) enter(p *parked.Thread) {
	defer p.Release()
	m := p.Member
	thread, errThread := m.Local.Thread(p.Hit)
	records, errRecords := m.Local.CallRecords(m.Local)
	if errThread != nil || errRecords != nil {
		return
	}
	chain, err := records.Trace(thread.Registers.G())
	if err != nil || chain.Token.Caller.IsZero() {
		return
	}
	if course := a.reportStep(hostapi.StepReport{Entered: chain.Token, In: m.Incarnation}).Course; course.Step != 0 {
		defer a.pausing.holdStill(m)()
		if m.Traps.IsParked(p.Hit) { // or else the request's memory may be another's by now
			a.failToFollow(course, m, a.joinCallee(course, m, chain))
		}
	}
}

func (a *stepService) failToFollow(course hostapi.Course, m *members.Member, err error) {
	switch {
	case err == nil, errors.Is(err, errLegOver), m.Local.Exited():
	case course.Follows():
		go a.reportStep(hostapi.StepReport{StepID: course.StepID, Failed: fmt.Sprintf("it cannot follow the request in %s: %v", m.Name, err)})
	default: // the caller's own traps will end the step
		slog.Warn("cannot step into a call", "process", m.Name, "error", err)
	}
}

// checkStep looks at running processes. It stops one only once the step's patience has run out.
func (a *stepService) checkStep(_ context.Context, course hostapi.Course) (outlook hostapi.StepOutlook, _ error) {
	now, _ := a.page.Now()
	legs, marked, waited := a.steps.partsOf(course.Step, now)
	awaited := map[*members.Member][]token.Goroutine{}
	for _, l := range legs {
		if l.vital && !course.Follows() {
			awaited[l.member] = append(awaited[l.member], l.awaited())
		}
	}
	for m, records := range marked {
		if working, _ := records.Marked(token.MarkOf(course.Step)); len(working) > 0 {
			awaited[m] = append(awaited[m], working...)
		}
	}
	if outlook.Busy = len(awaited) > 0; waited < course.Patience {
		return outlook, nil
	}
	for m, goroutines := range awaited {
		release := a.pausing.holdStill(m)
		deadline := a.page.Monotonic() + int64(hostapi.StepLimit-waited-stepRamp)
		plan, _ := a.planLeg(m, hostapi.LegRequest{Move: hostapi.Foresee, Goroutines: goroutines, Deadline: deadline})
		if release(); plan.Outlook.Stuck != "" {
			plan.Outlook.Stuck += " in " + m.Name
		}
		outlook = outlook.With(plan.Outlook)
	}
	return outlook, nil
}

// stepRamp is about the real time that a step loses while the clock gathers speed.
const stepRamp = time.Second
