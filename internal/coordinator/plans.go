package coordinator

import (
	"context"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/readerapi"
)

type planKey struct {
	build string
	goal  hostapi.Goal
}

// plan resolves a breakpoint for a process's build, once for all who run that.
func (c *breakpointService) plan(ctx context.Context, process hosts.Resident, goal hostapi.Goal) (plan hostapi.Plan, err error) {
	done := make(chan struct{})
	var made hostapi.Plan
	var failure error
	go func() { // others may be waiting for it when this caller leaves
		defer close(done)
		made, failure = c.plans.Get(planKey{process.Build, goal}, func() (hostapi.Plan, error) {
			return read(c.ctx, c.fleet, readerapi.Plan, process, goal)
		})
	}()
	if err := notify.Await(ctx, done); err != nil {
		return plan, err
	}
	return made, failure
}

func (c *breakpointService) getPlan(ctx context.Context, request hostapi.PlanRequest) (*hostapi.Plan, error) {
	link, err := c.calling(ctx)
	if err != nil {
		return nil, err
	}
	poll, cancel := context.WithTimeout(ctx, hostapi.PlanPoll)
	defer cancel()
	plan, err := c.plan(poll, hosts.Resident{Process: request.Process, Link: link}, request.Goal)
	if err != nil && poll.Err() != nil {
		return nil, nil
	}
	if plan.Statement != "" {
		c.pin(request, plan)
	}
	return &plan, err
}

// pin settles what a breakpoint means, if this is the first build to have its location.
func (c *breakpointService) pin(request hostapi.PlanRequest, plan hostapi.Plan) {
	c.orders.Change(func(orders *hostapi.Orders) {
		for id, intent := range orders.Intents.ByID {
			if intent.Goal() != request.Goal || !intent.Covers(request.Process.Group) {
				continue
			}
			if agreed, _ := inspect.Agree(intent.BreakpointSpec, intent.Statement, plan.Statement); agreed != intent.Statement {
				if intent.Statement = agreed; intent.File == "" {
					intent.File, intent.Line, intent.Function = plan.File, plan.Line, plan.Function
				}
				orders.Intents = orders.Intents.With(id, intent)
			}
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
// wrapper that has yet to start one, so it has no say.
func (c *breakpointService) tryBuilds(ctx context.Context, intent hostapi.Intent) []trial {
	var builds [][]hosts.Resident
	for _, member := range c.hosts.Residents(func(p api.Process) bool { return intent.Covers(p.Group) && !p.NotGo }) {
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
	return each(builds, func(members []hosts.Resident) (t trial) {
		if t.process = members[0].Process; t.process.Build == "" {
			return trial{Plan: hostapi.Plan{Problem: t.process.Note, Lacks: true}, process: t.process}
		}
		const attempts = 3
		for _, member := range members[:min(len(members), attempts)] {
			if t.Plan, t.err = c.plan(ctx, member, intent.Goal()); t.err == nil {
				break
			}
		}
		return t
	})
}

// resolve settles where a breakpoint goes, and fails if it fits no member. With no member it changes nothing.
func (c *breakpointService) resolve(ctx context.Context, intent *hostapi.Intent) (err error) {
	trials := c.tryBuilds(ctx, *intent)
	var statements []string
	for _, t := range trials {
		statements = append(statements, t.Statement)
	}
	if intent.Statement, err = inspect.Agree(intent.BreakpointSpec, statements...); err != nil {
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
