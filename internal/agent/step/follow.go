package step

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// Each function here that takes a context and a member needs that member frozen for as long as the context lasts.

// followFrom marks the request in which a step begins.
func (r *Runner) followFrom(ctx context.Context, c *course, to hostapi.Course, m *members.Member, plan hostapi.LegPlan, found *hostapi.Followed) error {
	found.Above = plan.Link
	return cmp.Or(r.join(ctx, c, to, m, plan.Inbound, plan.Mark), listCalls(c, m, found))
}

// mark marks a member for the step, and then calls write.
func (r *Runner) mark(ctx context.Context, c *course, m *members.Member, write func(*marking) error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if ctx.Err() != nil { // the process may run again, and its requests' memory be another's
		return context.Cause(ctx)
	}
	marked, err := r.claim(c, m)
	if err != nil {
		return err
	}
	return write(marked)
}

// join makes a step follow a request, if there is one.
// A goroutine, if there is one, counts as that request's with no other proof.
func (r *Runner) join(ctx context.Context, c *course, to hostapi.Course, m *members.Member, request uint64, own token.Goroutine) error {
	mark, needsPlace := token.MarkOf(c.step), false
	err := r.mark(ctx, c, m, func(marked *marking) error {
		needsPlace = to.Kind == api.StepUntil && to.MayEndIn(m.Group) && !marked.placed
		marked.placed = true
		if request == 0 {
			return nil
		}
		return marked.records.MarkRequest(m.Local, request, mark)
	})
	if err != nil || !needsPlace {
		return err
	}
	plans, err := r.config.Plans(m, []hostapi.Goal{to.Until})
	location := plans[to.Until]
	switch {
	case location == nil:
		return err
	case location.Lacks && to.Until.AnyGroup:
		return nil
	case location.Problem != "":
		return errors.New(location.Problem)
	}
	move := hostapi.LegRequest{Move: hostapi.ToPlaces, Mark: mark, Goroutines: []token.Goroutine{own}}
	move.Places = m.BreakpointOf(0, hostapi.Intent{}, location).Places
	l, _, err := r.startLeg(ctx, c, m, move, false)
	if l != nil {
		m.ShowAs(l.id, location)
	}
	return err
}

func listCalls(c *course, m *members.Member, found *hostapi.Followed) error {
	records, err := m.Local.CallRecords(m.Local)
	if err != nil {
		return err
	}
	calls, err := records.CallsOf(token.MarkOf(c.step))
	found.Processes, found.Calls = append(found.Processes, m.Incarnation), append(found.Calls, calls...)
	return err
}

// joinCallee takes a step into a call that has come in, and on to its handler if it may end there.
// The leg to the handler is planned only then, unless that has begun already.
func (r *Runner) joinCallee(ctx context.Context, c *course, to hostapi.Course, m *members.Member, chain token.Chain, toHandler planner) error {
	err := r.join(ctx, c, to, m, chain.Inbound, token.Goroutine{})
	if err != nil || to.Kind == api.StepUntil || !to.MayEndIn(m.Group) {
		return err
	}
	leg, err := toHandler()
	if err == nil {
		_, _, err = r.armLeg(c, m, leg.Leg, leg.Plan, false)
	}
	return err
}

// A planner asks a reader for a leg, once.
type planner func() (hostapi.ReadyLeg, error)

// planToHandler takes the hit at which a call has come in, if there is one, so that the reader gets the goroutine's stack unasked.
func (r *Runner) planToHandler(ctx context.Context, m *members.Member, chain token.Chain, at hostapi.Start) planner {
	return sync.OnceValues(func() (leg hostapi.ReadyLeg, err error) {
		leg.Leg = rand.Text()
		leg.Plan, err = r.ask(ctx, m, hostapi.LegRequest{Leg: leg.Leg, Move: hostapi.ToHandler, Start: at, Goroutines: chain.Goroutines[:1]})
		return leg, err
	})
}

// FollowCalls makes a step follow its request to the other ends of some calls, in a pause.
func (r *Runner) FollowCalls(_ context.Context, request hostapi.FollowRequest) (found hostapi.Followed, _ error) {
	c, err := r.open(request.StepID)
	if err != nil {
		return found, err
	}
	for _, m := range r.config.Members.Living() {
		if m.Local == nil || m.Starting.Load() || !request.Up.IsZero() && m.Incarnation != uint64(request.Up.Incarnation) {
			continue
		}
		records, err := m.Local.CallRecords(m.Local)
		if err != nil { // it has no hooks
			continue
		}
		r.failToFollow(request.Course, m, r.frozen(c, m, func(ctx context.Context) error {
			switch {
			case !request.Up.IsZero():
				return r.followUp(ctx, c, request, m, records, &found)
			case !request.Shared.IsZero():
				return limitToOneMessage(request, m, records)
			}
			return r.followDown(ctx, c, request, m, records, &found)
		}))
	}
	return found, nil
}

func (r *Runner) followUp(ctx context.Context, c *course, request hostapi.FollowRequest, m *members.Member, records *token.Process, found *hostapi.Followed) error {
	chain, err := records.Resolve(request.Up)
	if found.Shared = errors.Is(err, token.ErrShared) || chain.Opener && chain.Unproven; chain.Inbound == 0 || chain.Unproven {
		return nil
	}
	found.Above = chain.Token.Caller
	return cmp.Or(r.join(ctx, c, request.Course, m, chain.Inbound, token.Goroutine{}), listCalls(c, m, found))
}

func limitToOneMessage(request hostapi.FollowRequest, m *members.Member, records *token.Process) error {
	handlers, err := records.Handlers([]token.Link{request.Shared})
	for _, chain := range handlers {
		err = cmp.Or(err, records.MarkGoroutine(m.Local, chain.Goroutines[0], token.MarkOf(request.Step)))
	}
	return err
}

func (r *Runner) followDown(ctx context.Context, c *course, request hostapi.FollowRequest, m *members.Member, records *token.Process, found *hostapi.Followed) error {
	if err := r.mark(ctx, c, m, func(marked *marking) error { return marked.records.Await(m.Local, request.Down) }); err != nil {
		return err
	}
	handlers, err := records.Handlers(request.Down)
	for _, chain := range handlers {
		err = cmp.Or(err, r.joinCallee(ctx, c, request.Course, m, chain, r.planToHandler(ctx, m, chain, hostapi.Start{})))
	}
	if len(handlers) > 0 {
		err = cmp.Or(err, listCalls(c, m, found))
	}
	return err
}

// enter follows a marked call that has come in, if the step under way made it.
func (r *Runner) enter(p *parked.Thread) {
	defer p.Release()
	m := p.Member
	thread, errThread := m.Local.Thread(p.Hit)
	records, errRecords := m.Local.CallRecords(m.Local)
	if errThread != nil || errRecords != nil {
		return
	}
	chain, err := records.Trace(thread.Registers.G())
	if err != nil || chain.Token.Caller.IsZero() || token.Series(chain.Token.Step).IsValid() { // an older build takes that for a step's mark
		return
	}
	// The process is frozen, and its leg planned, while the coordinator says whose step that is.
	ruling := sync.OnceValue(func() hostapi.Course {
		return r.report(p.Context(), hostapi.StepReport{Entered: chain.Token, In: m.Incarnation}).Course
	})
	go ruling()
	err = r.leased(m, func(ctx context.Context, cancel context.CancelCauseFunc) error {
		toHandler := r.planToHandler(ctx, m, chain, hostapi.Start{Hit: p.Seq})
		go toHandler() //nolint:errcheck // joinCallee meets any error, if it needs the leg
		c, err := r.open(ruling().StepID)
		if err != nil {
			return err
		}
		defer context.AfterFunc(c.ctx, func() { cancel(ErrOver) })()
		err = r.config.Pauses.Extend(p.At(), hostapi.StepLimit, time.Now()) // the lease bounds its wait
		if err != nil || !m.Traps.IsParked(p.Hit) {                         // the request's memory may be another's by now
			return err
		}
		return r.joinCallee(ctx, c, ruling(), m, chain, toHandler)
	})
	if to := ruling(); to.Step != 0 {
		r.failToFollow(to, m, err)
	}
}

func (r *Runner) failToFollow(to hostapi.Course, m *members.Member, err error) {
	switch {
	case err == nil, errors.Is(err, ErrOver), m.Local.Exited():
	case to.Follows():
		go r.fail(to.Step, fmt.Sprintf("it cannot follow the request in %s: %v", m.Name, err))
	default: // the caller's own traps will end the step
		slog.Warn("cannot step into a call", "process", m.Name, "error", err)
	}
}

// ramp is about the real time that a step loses while the clock gathers speed.
const ramp = time.Second

// Check says whether a step can still arrive. It looks at running processes,
// and freezes one only once the step has waited for as long as it may.
func (r *Runner) Check(_ context.Context, to hostapi.Course) (outlook hostapi.StepOutlook, _ error) {
	c, err := r.open(to.StepID)
	if err != nil {
		return outlook, err
	}
	r.renewLegs(c)
	awaited, waited := r.awaited(c, to)
	if outlook.Busy = len(awaited) > 0; waited < to.Patience {
		return outlook, nil
	}
	for m, goroutines := range awaited {
		var plan hostapi.LegPlan
		_ = r.frozen(c, m, func(ctx context.Context) (err error) { // with no outlook, the step goes on to its limit
			deadline := r.config.Page.Monotonic() + int64(hostapi.StepLimit-waited-ramp)
			plan, err = r.ask(ctx, m, hostapi.LegRequest{Move: hostapi.Foresee, Goroutines: goroutines, Deadline: deadline})
			return err
		})
		if plan.Outlook.Stuck != "" {
			plan.Outlook.Stuck += " in " + m.Name
		}
		outlook = outlook.With(plan.Outlook)
	}
	return outlook, nil
}

// renewLegs has their readers keep a step's legs, which may wait through a long pause.
func (r *Runner) renewLegs(c *course) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.legs {
		if l.course == c && time.Since(l.renewed) > hostapi.StepLimit {
			l.renewed = time.Now()
			request := hostapi.LegRequest{Leg: l.name, Move: hostapi.Renew, Start: hostapi.Start{Incarnation: l.member.Incarnation}}
			go uplink.Call(l.ctx, r.config.Uplink, hostapi.PlanLeg, request) //nolint:errcheck // the leg's next move meets any error
		}
	}
}

// awaited returns the goroutines that a step waits for here, and the fleet time since that was first asked.
func (r *Runner) awaited(c *course, to hostapi.Course) (awaited map[*members.Member][]token.Goroutine, waited time.Duration) {
	now, _ := r.config.Page.Now()
	awaited, marked := map[*members.Member][]token.Goroutine{}, map[*members.Member]*token.Process{}
	r.do(func(machine *Machine) {
		c.checked = cmp.Or(c.checked, now)
		waited = time.Duration(now - c.checked)
		for id, l := range r.legs {
			if l.course == c && machine.IsVital(id) && !to.Follows() {
				awaited[l.member] = append(awaited[l.member], l.goroutine)
			}
		}
		for m, marking := range c.marked {
			marked[m] = marking.records
		}
	})
	for m, records := range marked {
		if working, _ := records.Marked(token.MarkOf(c.step)); len(working) > 0 {
			awaited[m] = append(awaited[m], working...)
		}
	}
	return awaited, waited
}
