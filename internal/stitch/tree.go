package stitch

import (
	"context"
	"slices"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/token"
)

// A Worker is a goroutine that works for a request.
type Worker struct {
	Frames []api.Frame `json:"frames"`
	Call   token.Link  `json:"call,omitzero"`   // the call that it waits on
	Serves token.Link  `json:"serves,omitzero"` // the call that it works for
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
		reads.Go(func() { sides[hop] = sideWorkers(ctx, frames, hop > 0, fleet) })
	}
	reads.Wait()

	callees := findCallees(ctx, slices.Concat(sides...), fleet)
	var root api.Call
	for hop, frames := range path {
		node := api.Call{Frames: frames, OnPath: true}
		if hop > 0 {
			node.Calls = []api.Call{root}
		}
		node.Calls = append(node.Calls, callees.branches(sides[hop])...)
		root = node
	}
	pickTitles(&root)
	return root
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
func sideWorkers(ctx context.Context, hop []api.Frame, isCaller bool, fleet Fleet) []Worker {
	shown := slices.DeleteFunc(slices.Clone(hop), func(f api.Frame) bool { return f.Place.G == 0 })
	if len(shown) == 0 {
		return nil
	}
	workers, err := fleet.Related(ctx, shown[len(shown)-1].Place)
	workers = worthShowing(workers)
	for i, w := range workers {
		g := w.Frames[0].Place.G
		if isCaller && g == shown[0].Place.G {
			workers[i].Call = token.Link{} // it leads down the path
		}
		if slices.ContainsFunc(shown, func(f api.Frame) bool { return f.Place.G == g }) {
			workers[i].Frames = nil
		}
	}
	if err != nil {
		workers = append(workers, Worker{Frames: Missing(api.GapUnreachable, shown[0].Process).Frames})
	}
	return workers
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
				found[link] = []Worker{{Frames: Missing(api.GapUntraced, "").Frames}}
			}
		}
	}
	return found
}

// branches returns the subtrees of workers. It uses up each call, so that even
// forged links make no cycle.
func (c callees) branches(workers []Worker) (calls []api.Call) {
	for _, w := range workers {
		var below []api.Call
		if serving := c[w.Call]; len(serving) > 0 {
			delete(c, w.Call)
			first := serving[0]
			serving[0].Frames = nil
			below = []api.Call{{Frames: first.Frames, Calls: c.branches(serving)}}
		}
		if w.Frames == nil {
			calls = append(calls, below...)
		} else {
			calls = append(calls, api.Call{Frames: w.Frames, Calls: below})
		}
	}
	return calls
}
