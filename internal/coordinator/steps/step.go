// Package steps does all of a step that needs I/O. The floor decides what a step may do.
package steps

import (
	"context"
	"strings"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/breakpoints"
	"lull.example/lull/internal/coordinator/clock"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/stacks"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/token"
)

const (
	// warningPatience is how long a step waits for hosts to hear that the fleet
	// will run for it. One that hears late may stop the fleet for a moment.
	warningPatience = 5 * time.Millisecond
	// strayPatience is the same once one has. The fleet is stopped then, so the wait costs it no time.
	strayPatience = 200 * time.Millisecond
	// maxProxies bounds the walk up through callers that have no code of their own.
	maxProxies = 16
)

// A Service keeps only the plans that it has made ahead. Each step has its own state, in a floor.Step.
type Service struct {
	Ctx         context.Context // ends at shutdown
	Orders      *intents.Book
	Hosts       *hosts.Table
	Tickets     *access.Tickets
	Clock       *clock.Clock
	Floor       *floor.Floor
	Reach       *reach.Service
	Stacks      *stacks.Service
	Breakpoints *breakpoints.Service

	ahead       firstLegs
	recordsLegs sync.Map // of *firstLeg, by hit
}

// Step moves the current hit's request to its next stop.
func (c *Service) Step(ctx context.Context, request api.StepRequest) (api.FleetState, error) {
	course, err := c.courseOf(ctx, request)
	if err != nil {
		return api.FleetState{}, err
	}
	who := access.CallerOf(ctx)
	begin := floor.BeginStep{Holder: who.Holder(), Admin: who.Role.Includes(api.RoleAdmin), Stop: request.Stop, Course: course}
	begun, err := c.Floor.Ask(begin, func() error { return c.Tickets.CheckRevoked(ctx) })
	if err != nil {
		return api.FleetState{}, err
	}
	ended := c.Floor.AwaitStep(ctx, begun.Step)
	c.Stacks.ForgetQueuedStacks() // before the user can ask for one
	passedOver := sync.OnceValue(func() string { return c.passedOver(ctx, begun.Step) })
	if ended.Failure == "" {
		go passedOver()                // while the hosts stop
		if len(c.Floor.Steps()) == 0 { // or else a record may yet run its process
			c.readEnd(begun.Step)
		}
	}
	switch {
	case ended.Refusal != nil:
		return api.FleetState{}, ended.Refusal
	case ended.Failure != "":
		c.Floor.AwaitStop(c.Ctx, c.Clock.Status().Pause)
		if note := passedOver(); note != "" {
			ended.Failure += "; " + note
		}
		return api.FleetState{}, rpc.Errorf(rpc.Conflict, "the step did not finish: %s", ended.Failure)
	case !c.Floor.AwaitStop(ctx, ended.Pause):
		return api.FleetState{}, rpc.Errorf(rpc.Conflict, "the fleet did not stay stopped after the step; see `lull status`")
	}
	c.Floor.AwaitRecord(ctx)
	c.prepareNext(begun.Step)
	state := c.Floor.State()
	if note := passedOver(); note != "" && state.Hit != nil {
		hit := *state.Hit
		hit.Note, state.Hit = strings.TrimPrefix(hit.Note+"; "+note, "; "), &hit
	}
	return state, nil
}

// Run carries out a step for the floor. It returns when the step has ended.
func (c *Service) Run(s *floor.Step) {
	defer c.Clock.NeedStops()()
	defer c.endStep(s)
	c.Stacks.Fresh.Await(s.Ctx)
	process := c.Hosts.Find(s.From.At.Incarnation)
	s.Marking.Store(process.Incarnation, true)
	begin := c.beginning(s)
	following := c.beginFollowing(s, begin.Ready)
	var warning sync.WaitGroup
	defer warning.Wait()
	warn := sync.OnceFunc(func() { warning.Go(func() { c.warnOfStep(s, warningPatience) }) })
	if s.Kind == api.StepRemote && !s.IsRecorded() && begin.Ready != nil { // it will need the fleet
		warn()
	}
	reply, link, err := askAcrossRestart(c.Hosts, s, hostapi.BeginStep, process, begin)
	c.depend(s, link)
	switch {
	case rpc.CodeOf(err) == rpc.Unavailable, err != nil && link != process.Link: // the thread may have moved all the same
		c.Floor.Tell(floor.FailStep{Step: s.Step, Why: err.Error(), IsAgentLost: link != process.Link || link != nil && link.Ctx.Err() != nil})
	case err != nil:
		c.Floor.Tell(floor.CancelStep{Step: s.Step, Why: err})
	case reply.NeedsFleet:
		if !s.IsRecorded() {
			warn()
		}
		following.follow(reply.Followed)
		warning.Wait()
		c.Stacks.Fresh.Await(s.Ctx)
		c.Stacks.ForgetQueuedStacks()
		c.Floor.Tell(floor.RunForStep{Step: s.Step})
		c.watchStep(s)
	}
	<-s.Ctx.Done()
}

// askAcrossRestart asks a process's agent, and the next agent if that one has died: a pause outlasts an
// agent's restart, so a step should too. It also returns the session that it asked last.
func askAcrossRestart[Request, Reply any](table *hosts.Table, s *floor.Step, method rpc.Method[Request, Reply], process hosts.Resident, request Request) (Reply, *hosts.Link, error) {
	involve(s, process.Link)
	reply, err := hosts.Ask(s.Ctx, method, process, request)
	if rpc.CodeOf(err) != rpc.Unavailable || s.Ctx.Err() != nil {
		return reply, process.Link, err
	}
	notify.Sleep(process.Link.Ctx, hosts.EndPatience)
	if next := table.Successor(s.Ctx, process.Link); next != nil {
		process.Link = next
		involve(s, next)
		reply, err = hosts.Ask(s.Ctx, method, process, request)
	}
	return reply, process.Link, err
}

// warnOfStep tells the hosts that have stopping breakpoints to capture their hits.
func (c *Service) warnOfStep(s *floor.Step, patience time.Duration) {
	groups, links := map[string]bool{}, map[*hosts.Link]bool{}
	for _, intent := range c.Orders.Get().Intents.ByID {
		groups[intent.Group] = groups[intent.Group] || intent.Stops()
	}
	for _, process := range c.Hosts.Residents(func(p api.Process) bool { return groups[p.Group] || groups[api.AnyGroup] }) {
		links[process.Link] = true
	}
	patient, told := context.WithTimeout(c.Ctx, patience)
	var calls sync.WaitGroup
	for link := range links {
		involve(s, link)
		calls.Go(func() { _, _ = hosts.Ask(c.Ctx, hostapi.RunForStep, hosts.Resident{Link: link}, s.StepID) })
	}
	go func() {
		calls.Wait()
		told()
	}()
	notify.Sleep(patient, patience)
}

// endStep clears a step's traps. A host that does not hear drops them at the step's limit.
func (c *Service) endStep(s *floor.Step) {
	c.Stacks.ForgetQueuedStacks()
	own, frozen := c.Hosts.Find(s.From.At.Incarnation).Link, sync.WaitGroup{}
	for link := range s.Hosts.Range {
		end := func() { _, _ = hosts.Ask(c.Ctx, hostapi.EndStep, hosts.Resident{Link: link.(*hosts.Link)}, s.StepID) }
		if link == own { // which may be running its process alone
			frozen.Go(end)
		} else {
			go end()
		}
	}
	frozen.Wait()
}

// WarnAgain is for a pause that a host began in a step, since it had no breakpoint when the others were warned.
// Each host forgets its warning as it stops, so they are all told once they have.
func (c *Service) WarnAgain(ctx context.Context) {
	s := c.Floor.Running()
	if s == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, strayPatience)
	defer cancel()
	_, _ = c.Clock.Until(ctx, func(status pacer.Status) bool { return !status.Paused || status.Confirmed })
	c.warnOfStep(s, strayPatience)
}

// ReportStep rules on what an agent has seen of a step.
func (c *Service) ReportStep(ctx context.Context, report hostapi.StepReport) (ruling hostapi.StepRuling, err error) {
	link, err := c.Reach.Calling(ctx)
	if err != nil {
		return ruling, err
	}
	switch s := c.Floor.FindStep(report.Step); {
	case report.Arrived != nil:
		c.planRecordsNext(s, report)
		ruling.Pause = c.arrive(s, report.Step, *report.Arrived)
	case !report.Entered.Caller.IsZero():
		ruling.Course = c.enter(link, report)
	case s == nil:
	case report.Failed != "":
		c.Floor.Tell(floor.FailStep{Step: s.Step, Why: report.Failed, Stop: true})
	case c.returnToCaller(ctx, s, report.Leaving):
		ruling.StepID = s.StepID
	}
	return ruling, nil
}

// enter returns the course of the step that has marked a call, if that is under way.
func (c *Service) enter(link *hosts.Link, report hostapi.StepReport) hostapi.Course {
	for _, s := range c.Floor.Steps() {
		_, marking := s.Marking.Load(uint64(report.Entered.Caller.Incarnation))
		if marking && token.MarkOf(s.Step).IsIn(report.Entered) {
			c.depend(s, link)
			s.Marking.Store(report.In, true)
			s.Entered.Store(report.Entered.Caller, report.Entered.Via)
			c.endPassedOver(s)
			return s.Course
		}
	}
	return hostapi.Course{}
}

// endPassedOver ends the records that should have entered the call that a step has. A call carries the mark of only one step.
func (c *Service) endPassedOver(entering *floor.Step) {
	for _, s := range c.Floor.Steps() {
		isSameGoroutine := s.From.At.Incarnation == entering.From.At.Incarnation && s.From.Goroutine == entering.From.Goroutine
		if s != entering && s.IsRecorded() && s.Kind == api.StepInto && isSameGoroutine {
			why := "its call to another service was followed for " + entering.From.Owner + ", and only one step can follow a call"
			c.Floor.Tell(floor.FailStep{Step: s.Step, Why: why, IsCrowdedOut: true})
		}
	}
}

// arrive shows the end of a step, and returns its pause, or 0 if nobody waits for it.
func (c *Service) arrive(s *floor.Step, id uint64, at hostapi.Announcement) uint32 {
	if s != nil {
		at.Hit.Breakpoint, at.Hit.Owner = s.From.Breakpoint, s.From.Owner
		if caller := s.ClosedCaller.Load(); caller != nil && !s.IsRecorded() { // a record ends at the note as it is
			at.Hit.Note = strings.TrimPrefix(at.Hit.Note+"; "+s.Within.Refuse("a step into the caller "+*caller).Error(), "; ")
		}
	}
	hit := stacks.NewStoppedHit(at.Hit.Hit, at.At)
	hit.Step = id
	close(hit.Recorded) // its stack is not stored
	return c.Floor.Tell(floor.Arrive{Step: id, Hit: hit.ForFloor(floor.Holder{})}).Pause
}

// involve notes a host that must hear of a step's end.
func involve(s *floor.Step, link *hosts.Link) {
	if link != nil {
		s.Hosts.LoadOrStore(link, false) // it is true if the step depends on the host
	}
}

// depend fails a step if an agent that has its traps goes away, since the next one knows nothing of them.
func (c *Service) depend(s *floor.Step, link *hosts.Link) {
	if link == nil {
		return
	}
	if depends, _ := s.Hosts.Swap(link, true); depends == true {
		return
	}
	go func() {
		select {
		case <-s.Ctx.Done():
		case <-link.Ctx.Done():
			c.Floor.Tell(floor.FailStep{Step: s.Step, Why: "the agent of host " + link.Name + " was lost", Stop: true, IsAgentLost: true})
		}
	}()
}

// returnToCaller makes a step end where a call returns, and reports whether it could.
func (c *Service) returnToCaller(ctx context.Context, s *floor.Step, link token.Link) bool {
	_ = c.Floor.AwaitCopies(ctx) // of a record's callers; the next call meets any error
	for i := 0; i < maxProxies && !link.IsZero(); i++ {
		caller := c.Hosts.Find(uint64(link.Incarnation))
		if caller.Link != nil && caller.Build != "" && !s.Within.Allow(caller.Group) {
			s.ClosedCaller.Store(&caller.Name) // it ends where it is, as with no caller
			return false
		}
		involve(s, caller.Link)
		plan, err := hosts.Ask(ctx, hostapi.AwaitReturn, caller, hostapi.ReturnRequest{StepID: s.StepID, Link: link})
		if code := rpc.CodeOf(err); err != nil && code != rpc.NotFound && caller.Build != "" { // there may be a caller, so the step must not end elsewhere
			c.Floor.Tell(floor.FailStep{Step: s.Step, Why: "it cannot go on in the caller " + caller.Name + ": " + err.Error(), Stop: true})
		}
		if err != nil || plan.Armed {
			if plan.Armed {
				c.depend(s, caller.Link)
			}
			return err == nil
		}
		link = plan.Above
	}
	return false
}

// PlanLeg passes an agent's question on to the reader of its process.
func (c *Service) PlanLeg(ctx context.Context, request hostapi.LegRequest) (hostapi.LegPlan, error) {
	process, err := c.Reach.OwnProcess(ctx, request.Incarnation)
	if err != nil {
		return hostapi.LegPlan{}, err
	}
	plan, err := reach.Read(ctx, c.Reach, readerapi.PlanLeg, process, request)
	if err == nil && request.Move == hostapi.FromHit { // the process runs once it has its plan
		err = c.Floor.AwaitCopies(ctx)
	}
	return plan, err
}
