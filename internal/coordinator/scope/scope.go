// Package scope keeps a ticket that names groups inside them. It says how each route is scoped, and hides other groups' data.
// Such a ticket is refused on any route that Filters leaves out.
package scope

import (
	"context"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
)

// Filters returns a filter for each route that a ticket with groups may call.
func Filters() rpc.Filters {
	set := rpc.Filters{}

	// These have nothing of any service.
	api.WhoAmI.Filter(set, pass)
	api.GetMasks.Filter(set, pass)
	api.GetTimeline.Filter(set, pass)
	api.GetClockHistory.Filter(set, pass)
	api.EndSession.Filter(set, pass)
	api.Ready.Filter(set, pass)

	// These list what anyone has done, so other groups' parts of the reply are hidden.
	api.GetStatus.Filter(set, hiding[api.None](status))
	api.Watch.Filter(set, hiding[api.WatchRequest](state))
	api.Wait.Filter(set, hiding[api.None](state))
	api.Pause.Filter(set, hiding[api.PauseRequest](state))
	api.Continue.Filter(set, hiding[api.ContinueRequest](state))
	api.GetBreakpoints.Filter(set, hiding[api.None](breakpoints))
	api.Clear.Filter(set, hiding[api.ClearRequest](breakpoints))
	api.GetHits.Filter(set, hiding[api.HitsRequest](hits))
	api.GetSnapshots.Filter(set, hiding[api.None](snapshots))
	api.GetSteps.Filter(set, hiding[api.HitRequest](steps))
	api.Discard.Filter(set, hiding[api.HitRequest](snapshot))
	api.GetTree.Filter(set, hiding[api.StackRequest](tree))
	api.GetCalls.Filter(set, hiding[api.StackRequest](calls))

	// These pick a frame by its index. Package stacks hides frames before it picks one, and a gap has no variables.
	api.GetStack.Filter(set, pass)
	api.GetLocals.Filter(set, pass)
	api.Eval.Filter(set, pass)
	api.Set.Filter(set, pass)

	// These name processes. Each handler checks those that it has found, since a name may pass to another group's process.
	api.EvalGroup.Filter(set, pass)
	api.GetGoroutines.Filter(set, pass)
	api.GetSource.Filter(set, pass)
	api.GetSymbols.Filter(set, pass)
	api.GetRequests.Filter(set, pass)
	api.TakeSnapshot.Filter(set, pass)
	api.GetSaved.Filter(set, pass)

	// A breakpoint is armed Within the caller's groups. A step, live or private, begins and ends in them.
	api.Break.Filter(set, within)
	api.Locate.Filter(set, within)
	api.Change.Filter(set, pass)
	api.Step.Filter(set, hiding[api.StepRequest](state))
	api.StepCopy.Filter(set, pass)
	return set
}

// pass is the filter of a route that needs none, or whose handler looks at the caller's groups itself.
func pass[Request, Reply any](ctx context.Context, request Request, next rpc.Handler[Request, Reply]) (Reply, error) {
	return next(ctx, request)
}

// hiding returns a filter that gives the reply as the caller may see it.
func hiding[Request, Reply any](seen func(api.Groups, Reply) Reply) rpc.Filter[Request, Reply] {
	return func(ctx context.Context, request Request, next rpc.Handler[Request, Reply]) (Reply, error) {
		reply, err := next(ctx, request)
		return seen(access.GroupsOf(ctx), reply), err
	}
}

// within refuses a breakpoint on another group, and narrows one on AnyGroup.
func within(ctx context.Context, spec api.BreakpointSpec, next rpc.Handler[api.BreakpointSpec, api.Breakpoint]) (api.Breakpoint, error) {
	if err := access.CheckGroup(ctx, spec.Group); err != nil {
		return api.Breakpoint{}, err
	}
	if spec.Group == api.AnyGroup || spec.Record > 0 { // no other can leave its group
		spec.Within = access.GroupsOf(ctx)
	}
	return next(ctx, spec)
}

// CheckBreakpoint refuses a breakpoint that the caller's groups do not include. Its owner may have set it with a wider ticket.
func CheckBreakpoint(ctx context.Context, spec api.BreakpointSpec) error {
	if groups := access.GroupsOf(ctx); !allowsBreakpoint(groups, spec) {
		return groups.Refuse("a breakpoint on " + spec.Group)
	}
	return nil
}
