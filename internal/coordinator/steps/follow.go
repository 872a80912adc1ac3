package steps

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/breakpoints"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/stacks"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

const (
	// checkPeriod is how often hosts are asked about a step that has not arrived.
	checkPeriod = 200 * time.Millisecond
	// idleChecks find a request nowhere before it counts as ended. It may be between hosts, or in a pool's queue.
	idleChecks = 5
	// recordedStepTime is how much fleet time one recorded step may take, so a stall does not use it up.
	// Nobody is there to interrupt such a step, and the clock is slow meanwhile.
	recordedStepTime = 1200 * time.Millisecond
)

// courseOf checks a step, and settles its location, before anything moves.
func (c *Service) courseOf(ctx context.Context, request api.StepRequest) (hostapi.Course, error) {
	course := hostapi.Course{Kind: request.Kind, Group: request.Group, Patience: cmp.Or(request.Wait, hostapi.StepPatience), Within: access.GroupsOf(ctx)}
	switch until := request.Kind == api.StepUntil; {
	case !course.Follows() && !slices.Contains([]api.StepKind{api.StepOver, api.StepInto, api.StepLibraries, api.StepOut}, request.Kind):
		return course, rpc.Errorf(rpc.Invalid, "a step is remote, until, libraries, next, step or stepout")
	case request.Wait < 0 || request.Wait > hostapi.StepLimit:
		return course, rpc.Errorf(rpc.Invalid, "a step can wait for at most %v", hostapi.StepLimit)
	case until && (strings.TrimSpace(request.Group) == "" || strings.TrimSpace(request.Location) == ""):
		return course, rpc.Errorf(rpc.Invalid, "until needs a group and a location, such as `lull until pricing quote.go:42`")
	case !until && request.Location != "", !course.Follows() && request.Group != "":
		return course, rpc.Errorf(rpc.Invalid, "only until takes a location, and only that and step --remote take a group")
	case request.Group != "" && request.Group != api.AnyGroup:
		if _, err := c.Hosts.Members(request.Group); err != nil {
			return course, err
		}
		if err := access.CheckGroup(ctx, request.Group); err != nil {
			return course, err
		}
	}
	if request.Kind != api.StepUntil {
		return course, nil
	}
	intent := hostapi.Intent{BreakpointSpec: api.BreakpointSpec{Group: request.Group, Within: course.Within, Location: request.Location, InModule: request.InModule, OwnCopy: request.OwnCopy}}
	if err := breakpoints.CheckSpec(intent.BreakpointSpec); err != nil {
		return course, err
	}
	err := c.Breakpoints.ResolveFrom(ctx, &intent, c.Floor.State().Hit)
	course.Until = intent.Goal()
	return course, err
}

// A following has a stopped request marked wherever it already is. It is for one goroutine.
type following struct {
	*Service
	step    *floor.Step
	callers map[token.Link]func() hostapi.Followed
}

// send asks a host at once. Nothing comes of its answer, or of its failure, until that is awaited.
func (f *following) send(process hosts.Resident, request hostapi.FollowRequest) (await func() hostapi.Followed) {
	s := f.step
	request.Course = s.Course
	var found hostapi.Followed
	var link *hosts.Link
	var err error
	var asking sync.WaitGroup
	asking.Go(func() { found, link, err = askAcrossRestart(f.Hosts, s, hostapi.FollowCalls, process, request) })
	return sync.OnceValue(func() hostapi.Followed {
		asking.Wait()
		if err != nil && rpc.CodeOf(err) != rpc.NotFound { // the request cannot go on in a process that is gone, but may in any other
			f.Floor.Tell(floor.FailStep{Step: s.Step, Why: "it cannot follow its request: " + err.Error(), Stop: true})
		}
		for _, incarnation := range found.Processes {
			s.Marking.Store(incarnation, true)
			f.depend(s, link)
		}
		return found
	})
}

// askCallers asks a caller, and with it all above it that the stop's stack has proven.
func (f *following) askCallers(first token.Link) {
	for up := first; !up.IsZero() && f.callers[up] == nil; up = f.step.From.Reading.(*stacks.Stop).ProvenAbove(up) {
		f.callers[up] = f.send(f.Hosts.Find(uint64(up.Incarnation)), hostapi.FollowRequest{Up: up})
	}
}

// beginFollowing saves a remote step a round trip, if both its plan and its stop's stack name its caller. The leg may be nil.
func (c *Service) beginFollowing(s *floor.Step, leg *hostapi.ReadyLeg) *following {
	f := &following{c, s, map[token.Link]func() hostapi.Followed{}}
	if s.Kind == api.StepRemote && !s.IsRecorded() && leg != nil && s.From.Reading.(*stacks.Stop).HasCaller(leg.Plan.Link) {
		f.askCallers(leg.Plan.Link)
	}
	return f
}

// follow marks the request in its callers, and in the callees of its calls in flight.
func (f *following) follow(from hostapi.Followed) {
	ask := func(process hosts.Resident, request hostapi.FollowRequest) hostapi.Followed {
		return f.send(process, request)()
	}
	calls, seen := from.Calls, map[token.Link]bool{}
	for up, callee := from.Above, f.step.From.At.Incarnation; !up.IsZero() && !seen[up]; {
		f.askCallers(up)
		found := f.callers[up]()
		if found.Shared {
			ask(f.Hosts.Find(callee), hostapi.FollowRequest{Shared: up})
		}
		seen[up], callee = true, uint64(up.Incarnation)
		up, calls = found.Above, append(calls, found.Calls...)
	}
	for {
		var down []token.Link
		for _, call := range calls {
			if !seen[call] {
				seen[call], down = true, append(down, call)
			}
		}
		if calls = nil; down == nil {
			return
		}
		var all []hosts.Resident
		links := map[*hosts.Link]bool{}
		for _, process := range f.Hosts.Residents(func(p api.Process) bool { return !p.NotGo }) {
			if !links[process.Link] {
				links[process.Link], all = true, append(all, process)
			}
		}
		for _, found := range reach.Each(all, func(host hosts.Resident) hostapi.Followed { return ask(host, hostapi.FollowRequest{Down: down}) }) {
			calls = append(calls, found.Calls...)
		}
	}
}

// watchStep fails a step for which the fleet runs, once nothing is known to work for its request or it has waited long enough.
func (c *Service) watchStep(s *floor.Step) {
	fleetTime := func() time.Time { return time.Now().Add(-c.Clock.Status().Lag) }
	began := fleetTime()
	advanced := began
	for idle := 0; ; {
		select {
		case <-s.Ctx.Done():
			return
		case <-time.After(checkPeriod):
		}
		var why string
		outlook := c.outlookOf(s)
		if c.Clock.Status().Paused { // for someone else; the hosts keep the step for as long as they are asked about it
			continue
		}
		if now := fleetTime(); now.Sub(advanced) > recordedStepTime/20 {
			advanced = now
			c.Floor.Tell(floor.StepAdvanced{Step: s.Step})
		}
		if idle++; outlook.Busy || !s.Follows() {
			idle = 0
		}
		switch {
		case s.IsRecorded() && fleetTime().Sub(began) >= recordedStepTime:
			why = fmt.Sprintf("its goroutine was still waiting after %v of fleet time", recordedStepTime)
		case idle >= idleChecks && c.hasWaitingMessage(s):
			if fleetTime().Sub(began) < s.Patience {
				idle = 0
				continue
			}
			why = fmt.Sprintf("after %v of fleet time, no consumer was known to have taken its request's message; --wait gives a step longer", s.Patience)
		case idle >= idleChecks:
			why = "it lost its request on the way to " + destinationOf(s.Course) + ": either that request ended, or its work went on where a step " +
				"cannot follow, as in a goroutine with no context or in another request's handler; a breakpoint would stop there"
		case outlook.Stuck != "" && !outlook.Due:
			why = fmt.Sprintf("after %v of fleet time, %s; --wait gives a step longer", s.Patience, outlook.Stuck)
		default:
			continue
		}
		c.Floor.Tell(floor.FailStep{Step: s.Step, Why: why, Stop: true})
		return
	}
}

func (c *Service) outlookOf(s *floor.Step) (all hostapi.StepOutlook) {
	var links []*hosts.Link
	for link, depends := range s.Hosts.Range {
		if depends == true {
			links = append(links, link.(*hosts.Link))
		}
	}
	for _, one := range reach.Each(links, func(link *hosts.Link) hostapi.StepOutlook {
		outlook, err := hosts.Ask(s.Ctx, hostapi.CheckStep, hosts.Resident{Link: link}, s.Course)
		outlook.Busy = outlook.Busy || err != nil
		return outlook
	}) {
		all = all.With(one)
	}
	return all
}

func destinationOf(course hostapi.Course) string {
	switch {
	case course.Kind == api.StepUntil:
		return course.Until.Location + " in " + course.Group
	case course.Group != "":
		return "a handler in " + course.Group
	}
	return "a handler in another service"
}
