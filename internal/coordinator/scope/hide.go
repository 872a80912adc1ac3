package scope

import (
	"slices"

	"lull.example/lull/internal/api"
)

// What is hidden is built anew from the fields that may be seen, so a new field stays hidden until it is named here.
// Nothing here changes its argument, which may be shared with other users' calls.

// Hit returns a hit as the holder of some groups sees it. Of another group's, that is whose it is, when and in which process.
func Hit(groups api.Groups, hit api.Hit) api.Hit {
	if groups.Allow(hit.Group) {
		return hit
	}
	return api.Hit{
		ID: hit.ID, Breakpoint: hit.Breakpoint, Owner: hit.Owner, Kind: hit.Kind, Time: hit.Time, Process: hit.Process, Group: hit.Group, Host: hit.Host,
		Kept: hit.Kept, Storing: hit.Storing, LetGo: hit.LetGo, Missed: hit.Missed,
		NotAllowed: true, Function: api.NotAllowed, Note: "not allowed: your ticket leaves out its group",
	}
}

func hitAt(groups api.Groups, hit *api.Hit) *api.Hit {
	if hit == nil {
		return nil
	}
	return new(Hit(groups, *hit))
}

// each returns a new list with each item as it is seen.
func each[Item any](groups api.Groups, items []Item, seen func(api.Groups, Item) Item) []Item {
	items = slices.Clone(items)
	for i, item := range items {
		items[i] = seen(groups, item)
	}
	return items
}

// Frames puts one gap in place of each run of frames in another group's process. It also returns the new index of the frame at an index.
func Frames(groups api.Groups, frames []api.Frame, index int) (seen []api.Frame, newIndex int) {
	if groups == "" {
		return frames, index
	}
	seen = frames[:0:0]
	for i, frame := range frames {
		last := len(seen) - 1
		switch {
		case frame.Gap != "" || groups.Allow(frame.Group):
			seen = append(seen, frame)
		case last < 0 || seen[last].Gap != api.GapNotAllowed || seen[last].Process != frame.Process || seen[last].Hop != frame.Hop:
			seen = append(seen, api.Frame{
				Gap: api.GapNotAllowed, Process: frame.Process, Group: frame.Group, Host: frame.Host,
				Hop: frame.Hop, Tie: frame.Tie, Unproven: frame.Unproven, Forwarded: frame.Forwarded,
			})
		}
		if i == index {
			newIndex = len(seen) - 1
		}
	}
	return seen, newIndex
}

// Stack returns a stack as it is seen. One that would open in another group opens in the first frame that can be read.
func Stack(groups api.Groups, stack api.Stack) api.Stack {
	if groups == "" {
		return stack
	}
	stack.Hit = hitAt(groups, stack.Hit)
	stack.Frames, stack.Opening = Frames(groups, stack.Frames, stack.Opening)
	if len(stack.Frames) > 0 && stack.Frames[stack.Opening].Gap == api.GapNotAllowed {
		stack.Opening = max(0, slices.IndexFunc(stack.Frames, api.Frame.IsOwn))
	}
	return stack
}

func tree(groups api.Groups, call api.Call) api.Call {
	call.Frames, call.Title = Frames(groups, call.Frames, call.Title)
	isHiddenQuery := func(below api.Call) bool {
		return len(below.Frames) > 0 && below.Frames[0].Gap == api.GapOutside &&
			!slices.ContainsFunc(call.Frames, func(frame api.Frame) bool { return frame.Awaits == below.Frames[0].Awaits })
	}
	call.Calls = slices.DeleteFunc(each(groups, call.Calls, tree), isHiddenQuery)
	return call
}

// allowsBreakpoint reports whether all the groups in which a breakpoint may be armed are among some.
func allowsBreakpoint(groups api.Groups, spec api.BreakpointSpec) bool {
	return groups.Allow(spec.Group) || spec.Group == api.AnyGroup && groups.Include(spec.Within)
}

// breakpoint keeps of another group's breakpoint only whose it is, and what it does to the fleet.
func breakpoint(groups api.Groups, b api.Breakpoint) api.Breakpoint {
	if allowsBreakpoint(groups, b.BreakpointSpec) {
		return b
	}
	spec := api.BreakpointSpec{
		Group: b.Group, Within: b.Within, Location: api.NotAllowed,
		Capture: b.Capture, Snapshot: b.Snapshot, Pause: b.Pause, Record: b.Record, Disabled: b.Disabled, Idle: b.Idle, AlwaysReady: b.AlwaysReady,
	}
	if b.Log != "" {
		spec.Log = api.NotAllowed
	}
	return api.Breakpoint{ID: b.ID, BreakpointSpec: spec, Owner: b.Owner, Expires: b.Expires, Armed: b.Armed, Pending: b.Pending, Hits: b.Hits}
}

func breakpoints(groups api.Groups, list api.BreakpointList) api.BreakpointList {
	return api.BreakpointList{Breakpoints: each(groups, list.Breakpoints, breakpoint)}
}

func state(groups api.Groups, state api.FleetState) api.FleetState {
	state.Hit, state.Kept, state.Notice = hitAt(groups, state.Hit), hitAt(groups, state.Kept), state.NoticeFor(groups)
	return state
}

func status(groups api.Groups, status api.Status) api.Status {
	status.FleetState = state(groups, status.FleetState)
	status.Processes = slices.DeleteFunc(slices.Clone(status.Processes), func(p api.Process) bool { return !groups.Allow(p.Group) })
	status.Crashed = slices.DeleteFunc(slices.Clone(status.Crashed), func(c api.Crash) bool { return !groups.Allow(c.Group) })
	status.Groups = groups
	return status
}

func hits(groups api.Groups, list api.HitList) api.HitList {
	list.Hits = each(groups, list.Hits, Hit)
	return list
}

func steps(groups api.Groups, list api.StepList) api.StepList {
	return api.StepList{Steps: each(groups, list.Steps, Hit)}
}

func snapshot(groups api.Groups, about api.Snapshot) api.Snapshot {
	about.Hit = Hit(groups, about.Hit)
	return about
}

func snapshots(groups api.Groups, list api.SnapshotList) api.SnapshotList {
	list.Snapshots = each(groups, list.Snapshots, snapshot)
	return list
}

// calls keeps of each call that another group made only its place in the list, and its times.
func calls(groups api.Groups, list api.CallList) api.CallList {
	list.Calls = each(groups, list.Calls, func(groups api.Groups, call api.LoggedCall) api.LoggedCall {
		if groups.Allow(call.Group) {
			return call
		}
		return api.LoggedCall{
			Operation: api.NotAllowed, Status: api.NotAllowed, Process: call.Process, Group: call.Group, Depth: call.Depth,
			StartMS: call.StartMS, DurationMS: call.DurationMS, Finished: call.Finished, LeadsToHit: call.LeadsToHit,
		}
	})
	return list
}
