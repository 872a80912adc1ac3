package breakpoints

import (
	"context"
	"maps"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/reader/source"
	"lull.example/lull/internal/readerapi"
)

// plan resolves breakpoints for a process's build. After an error it returns the first that it has.
func (c *Service) plan(ctx context.Context, process hosts.Resident, goals ...hostapi.Goal) ([]hostapi.Plan, error) {
	return c.plans.Get(ctx, process.Build, goals, func(batch []hostapi.Goal) ([]hostapi.Plan, error) {
		plans, err := reach.Read(c.Ctx, c.Reach, readerapi.Plans, process, batch)
		if err == nil && len(plans) != len(batch) {
			err = rpc.Errorf(rpc.Failed, "a reader gave %d plans for %d breakpoints", len(plans), len(batch))
		}
		return plans, err
	})
}

func (c *Service) GetPlans(ctx context.Context, request hostapi.PlanRequest) ([]hostapi.Plan, error) {
	link, err := c.Reach.Calling(ctx)
	if err != nil {
		return nil, err
	}
	poll, cancel := context.WithTimeout(ctx, hostapi.PlanPoll)
	defer cancel()
	plans, err := c.plan(poll, hosts.Resident{Process: request.Process, Link: link}, request.Goals...)
	if err != nil && poll.Err() == nil && len(plans) == 0 {
		return nil, err
	}
	c.pin(request, plans)
	return plans, nil
}

// pin settles what breakpoints mean, if this is the first build to have their locations.
func (c *Service) pin(request hostapi.PlanRequest, plans []hostapi.Plan) {
	found := map[hostapi.Goal]hostapi.Plan{}
	for i, plan := range plans {
		if plan.Statement != "" {
			found[request.Goals[i]] = plan
		}
	}
	if len(found) == 0 {
		return
	}
	c.Orders.Change(func(orders *hostapi.Orders) {
		orders.Intents.ByID = maps.Clone(orders.Intents.ByID)
		for id, intent := range orders.Intents.ByID {
			plan, planned := found[intent.Goal()]
			byNumber := intent.File != "" && intent.Statement == "" // as an earlier release set it
			if !planned || byNumber || !intent.Covers(request.Process.Group) {
				continue
			}
			intent.Statement, _ = source.Agree(intent.BreakpointSpec, intent.Statement, plan.Statement) // if it is ambiguous, the first stays
			if intent.File == "" {
				intent.File, intent.Line, intent.Function = plan.File, plan.Line, plan.Function
			}
			orders.Intents.ByID[id] = intent
		}
	})
}

// A trial is a breakpoint tried on one build.
type trial struct {
	hostapi.Plan
	process api.Process
	err     error
}

// tryBuilds plans a breakpoint for each Go build that it covers. Any other program may be a
// wrapper or a launcher that has yet to start one, so it has no say.
func (c *Service) tryBuilds(ctx context.Context, intent hostapi.Intent) []trial {
	var builds [][]hosts.Resident
	for _, member := range c.Hosts.Residents(func(p api.Process) bool { return intent.Covers(p.Group) && !p.NotGo && !p.MayExec }) {
		i := slices.IndexFunc(builds, func(members []hosts.Resident) bool {
			return members[0].Build == member.Build && members[0].Note == member.Note
		})
		switch {
		case member.Link.Ctx.Err() != nil: // a host that does not answer has no say
		case i < 0:
			builds = append(builds, []hosts.Resident{member})
		default:
			builds[i] = append(builds[i], member)
		}
	}
	return reach.Each(builds, func(members []hosts.Resident) (t trial) {
		if t.process = members[0].Process; t.process.Build == "" {
			return trial{Plan: hostapi.Plan{Problem: t.process.Note, Lacks: true}, process: t.process}
		}
		const attempts = 3
		if heard := slices.DeleteFunc(slices.Clone(members), func(m hosts.Resident) bool { return m.Link.IsSilent() }); len(heard) > 0 {
			members = heard
		}
		members = members[:min(len(members), attempts)]
		for _, member := range members {
			var plans []hostapi.Plan
			if plans, t.err = c.plan(ctx, member, intent.Goal()); t.err == nil {
				t.Plan = plans[0]
				break
			}
		}
		if rpc.CodeOf(t.err) == rpc.Unavailable && haveAllDisconnected(ctx, members) {
			t.err = hosts.Exited(members[0]) // they have no say, as if that had been known a moment sooner
		}
		return t
	})
}

// haveAllDisconnected reports whether the agents of some members have died, as after a call to each has failed.
func haveAllDisconnected(ctx context.Context, members []hosts.Resident) bool {
	ctx, cancel := context.WithTimeout(ctx, hosts.EndPatience)
	defer cancel()
	return !slices.ContainsFunc(members, func(member hosts.Resident) bool { return notify.Await(ctx, member.Link.Ctx.Done()) != nil })
}

// Resolve settles where a breakpoint goes, and fails if it fits no member. With no member it changes nothing.
func (c *Service) Resolve(ctx context.Context, intent *hostapi.Intent) error {
	return c.ResolveFrom(ctx, intent, nil)
}

// ResolveFrom is Resolve for a user who is at a hit, which may be nil. Where builds differ, a line's number is that of the hit's build.
func (c *Service) ResolveFrom(ctx context.Context, intent *hostapi.Intent, hit *api.Hit) (err error) {
	trials := c.tryBuilds(ctx, *intent)
	var stopped []hosts.Resident
	if hit != nil {
		stopped = c.Hosts.Residents(func(p api.Process) bool { return p.Name == hit.Process })
	}
	var statements []string
	for _, t := range trials {
		if len(stopped) > 0 && t.process.Build == stopped[0].Build {
			statements = slices.Insert(statements, 0, t.Statement)
		} else {
			statements = append(statements, t.Statement)
		}
	}
	if intent.Statement, err = source.Agree(intent.BreakpointSpec, statements...); err != nil {
		return rpc.Errorf(rpc.Invalid, "%v", err)
	}
	if intent.Statement != "" {
		trials = c.tryBuilds(ctx, *intent)
	}
	if trials = slices.DeleteFunc(trials, func(t trial) bool { return rpc.CodeOf(t.err) == rpc.NotFound }); len(trials) == 0 {
		return nil
	}
	best := slices.MinFunc(trials, func(a, b trial) int { return a.rank() - b.rank() })
	if best.err == nil && best.Problem != "" {
		return rpc.Errorf(rpc.Invalid, "%s: %s", best.process.Name, best.Problem)
	}
	intent.File, intent.Line, intent.Function = best.File, best.Line, best.Function
	return best.err
}

// rank puts a success first, and then the most telling problem.
func (t trial) rank() int {
	return slices.Index([]bool{t.err == nil && t.Problem == "", t.err == nil && !t.Lacks, t.err != nil, t.process.Build != "", true}, true)
}
