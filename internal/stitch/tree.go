package stitch

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/token"
)

// A Worker is a goroutine that works for a request. One with several calls comes once for each.
type Worker struct {
	Frames []api.Frame `json:"frames"`
	Call   token.Link  `json:"call,omitzero"`   // the call that it waits on
	Serves token.Link  `json:"serves,omitzero"` // the call that it works for
	// Unproven says that the request only started it.
	Unproven bool `json:"unproven,omitempty"`
	// Via is how Serves came.
	Via token.Via `json:"via,omitempty"`

	g uint64 // set in a hop of the stack, whose own goroutines lose their frames
}

// A Fleet finds workers in a paused fleet. Its methods are called concurrently,
// list handlers first, and return what they did find along with an error.
type Fleet interface {
	// Related returns the workers for the same request as a frame's goroutine.
	Related(context.Context, api.Place) ([]Worker, error)
	// Serving returns the workers for any of the calls, wherever they are.
	Serving(context.Context, []token.Link) ([]Worker, error)
}

// Tree returns a request's calls in flight: those on the stack's own path, and
// all that branch off it. A goroutine that a handler started is a branch too. A
// call that no process serves ends in a gap.
func Tree(ctx context.Context, stack []api.Frame, fleet Fleet) api.Call {
	path := splitHops(stack)
	sides := make([][]Worker, len(path))
	var reads sync.WaitGroup
	for hop, frames := range path {
		reads.Go(func() { sides[hop] = sideWorkers(ctx, frames, fleet) })
	}
	reads.Wait()
	for hop := 1; hop < len(path); hop++ {
		dropPath(sides[hop], path[hop], sides[hop-1])
	}

	callees := findCallees(ctx, slices.Concat(sides...), fleet)
	var root api.Call
	for hop, frames := range path {
		var below []api.Call
		if hop > 0 {
			below = []api.Call{root}
		}
		root = callees.onPath(frames, sides[hop], below)
	}
	eachCall(&root, addDatabases)
	pickTitles(&root)
	return root
}

// addDatabases gives a call a gap below it for each database that its frames wait for.
func addDatabases(call *api.Call) {
	for _, f := range call.Frames {
		if f.Awaits != nil && f.Gap == "" {
			call.Calls = append(call.Calls, api.Call{Frames: []api.Frame{{Gap: api.GapOutside, Awaits: f.Awaits}}})
		}
	}
}

// onPath returns the node of one hop of the stack, given the node of the hop below, if there is one.
// The hop's last goroutine, usually its handler, has a node of its own above the others if the stack
// starts here, or if the request branches here. Otherwise one would seem to make the other's calls.
func (c callees) onPath(frames []api.Frame, sides []Worker, below []api.Call) api.Call {
	var first, last uint64
	split := 0
	for i, f := range frames {
		if f.Place.G != 0 && f.Place.G != last {
			first, last, split = cmp.Or(first, f.Place.G), f.Place.G, i
		}
	}
	tie := func(calls []api.Call, to api.Frame) []api.Call {
		if len(calls) > 0 && to.Tie == api.StartedBy {
			calls[0].Tie = api.StartedBy
		}
		return calls
	}
	var ofFirst, ofOthers []Worker
	for _, w := range sides {
		if w.g == first && first != last {
			ofFirst = append(ofFirst, w)
		} else {
			ofOthers = append(ofOthers, w)
		}
	}
	inner, outer := c.branches(ofFirst), c.branches(ofOthers)
	if first == last || below != nil && len(outer) == 0 {
		return api.Call{Frames: frames, OnPath: true, Calls: slices.Concat(tie(below, frames[len(frames)-1]), inner, outer)}
	}
	worker := api.Call{Frames: frames[:split], OnPath: true, Calls: slices.Concat(tie(below, frames[0]), inner)}
	return api.Call{Frames: frames[split:], OnPath: true, Calls: slices.Concat(tie([]api.Call{worker}, frames[split]), outer)}
}

func splitHops(stack []api.Frame) (path [][]api.Frame) {
	for i, frame := range stack {
		if i == 0 || frame.Hop != stack[i-1].Hop {
			path = append(path, nil)
		}
		path[len(path)-1] = append(path[len(path)-1], frame)
	}
	return path
}

// sideWorkers returns what a hop's request does besides the stack. Goroutines
// that the hop already shows come with no frames.
func sideWorkers(ctx context.Context, hop []api.Frame, fleet Fleet) []Worker {
	shown := slices.DeleteFunc(slices.Clone(hop), func(f api.Frame) bool { return f.Place.G == 0 })
	if len(shown) == 0 {
		return nil
	}
	workers, err := fleet.Related(ctx, shown[len(shown)-1].Place)
	workers = worthShowing(workers)
	for i, w := range workers {
		g := w.Frames[0].Place.G
		workers[i].g = g
		if slices.ContainsFunc(shown, func(f api.Frame) bool { return f.Place.G == g }) {
			workers[i].Frames = nil
		}
	}
	if err != nil {
		workers = append(workers, Worker{Frames: Missing(api.GapUnreachable, shown[0].Process).Frames})
	}
	return workers
}

// dropPath takes out of a hop's workers the call that leads down the stack: the one that
// the workers below serve, or else whatever the hop's first goroutine is in.
func dropPath(workers []Worker, hop []api.Frame, below []Worker) {
	leadsDown := func(w Worker) bool {
		return !w.Call.IsZero() && slices.ContainsFunc(below, func(b Worker) bool { return b.Serves == w.Call })
	}
	if !slices.ContainsFunc(workers, leadsDown) {
		leadsDown = func(w Worker) bool { return w.g == hop[0].Place.G }
	}
	for i, w := range workers {
		if leadsDown(w) {
			workers[i].Call = token.Link{}
		}
	}
}

// worthShowing leaves out goroutines that only a library has a use for.
func worthShowing(workers []Worker) []Worker {
	return slices.DeleteFunc(slices.Clone(workers), func(w Worker) bool {
		return len(w.Frames) == 0 || w.Call.IsZero() && !slices.ContainsFunc(w.Frames, func(f api.Frame) bool { return !f.Library })
	})
}

// callees holds the workers for each call, or one whose only frame is a gap.
type callees map[token.Link][]Worker

// findCallees asks the fleet once for each level of the tree.
func findCallees(ctx context.Context, level []Worker, fleet Fleet) callees {
	found := callees{}
	for range maxHops {
		var links []token.Link
		for _, w := range level {
			if !w.Call.IsZero() && found[w.Call] == nil {
				links = append(links, w.Call)
			}
		}
		if len(links) == 0 {
			break
		}
		var err error
		level, err = fleet.Serving(ctx, links)
		for _, w := range level {
			found[w.Serves] = append(found[w.Serves], w)
		}
		for _, link := range links {
			switch shown := worthShowing(found[link]); {
			case len(shown) > 0:
				found[link] = shown
			case found[link] != nil: // the server has not reached its handler, or has left it
				found[link] = found[link][:1]
			case err != nil:
				found[link] = []Worker{{Frames: Missing(api.GapUnreachable, "").Frames}}
			default:
				found[link] = []Worker{{Frames: Missing(api.GapUnserved, "").Frames}}
			}
		}
	}
	return found
}

// branches returns the subtrees of workers. It uses up each call, so that even
// forged links make no cycle.
func (c callees) branches(workers []Worker) (calls []api.Call) {
	listed := map[api.Place]int{}
	for _, w := range workers {
		below, tie := c.callee(w.Call), api.Tie("")
		if w.Unproven {
			tie = api.StartedBy
		}
		if w.Frames == nil {
			for _, call := range below {
				call.Tie = cmp.Or(tie, call.Tie)
				calls = append(calls, call)
			}
		} else if i, ok := listed[w.Frames[0].Place]; ok && w.Frames[0].Gap == "" {
			calls[i].Calls = append(calls[i].Calls, below...)
		} else {
			listed[w.Frames[0].Place] = len(calls)
			calls = append(calls, api.Call{Frames: w.Frames, Tie: tie, Calls: below})
		}
	}
	return calls
}

// callee returns the subtree of a call, if it has one.
func (c callees) callee(link token.Link) []api.Call {
	serving := c[link]
	if len(serving) == 0 {
		return nil
	}
	delete(c, link)
	first := serving[0]
	for i, w := range serving {
		if i == 0 || len(w.Frames) > 0 && len(first.Frames) > 0 && w.Frames[0].Place == first.Frames[0].Place {
			serving[i].Frames = nil
		}
	}
	call := api.Call{Frames: first.Frames, Tie: tieOf(first.Via), Calls: c.branches(serving)}
	if first.Unproven {
		call.Tie = api.StartedBy
	}
	return []api.Call{call}
}
