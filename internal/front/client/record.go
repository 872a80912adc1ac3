package client

import (
	"context"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/render"
)

// StepInRecord finds the next step that is in no deeper a frame, or for StepOut in a caller's. It returns 0 if the record ends first.
func StepInRecord(ctx context.Context, c *rpc.Client, steps []api.Hit, at int, kind api.StepKind) (int, error) {
	from, err := api.GetStack.Call(ctx, c, api.StackRequest{Hit: steps[at].ID})
	if err != nil {
		return 0, err
	}
	for to := at + 1; to < len(steps); to++ {
		next, err := api.GetStack.Call(ctx, c, api.StackRequest{Hit: steps[to].ID})
		if err != nil {
			return 0, err
		}
		if steps[to].Process == steps[at].Process && steps[to].Goroutine == steps[at].Goroutine {
			if deeper := depthOf(next) - depthOf(from); deeper < 0 || deeper == 0 && kind == api.StepOver {
				return to, nil
			}
		} else if !hasGoroutineOf(next, steps[at]) && (hasGoroutineOf(from, steps[to]) || hasGapIn(from, steps[to].Process)) {
			return to, nil
		}
	}
	return 0, nil
}

// depthOf counts the frames of a step's own goroutine.
func depthOf(stack api.Stack) (depth int) {
	for depth < len(stack.Frames) && render.SameHop(stack.Frames[0], stack.Frames[depth]) && stack.Frames[depth].Place.Goroutine == stack.Frames[0].Place.Goroutine {
		depth++
	}
	return depth
}

// hasGoroutineOf tells a caller from a callee, since only the callee's stack leads through the other.
func hasGoroutineOf(stack api.Stack, step api.Hit) bool {
	return slices.ContainsFunc(stack.Frames, func(f api.Frame) bool { return f.Process == step.Process && f.Place.Goroutine == step.Goroutine })
}

// hasGapIn reports whether a stack has a caller in a process, whose goroutine is not known.
func hasGapIn(stack api.Stack, process string) bool {
	return slices.ContainsFunc(stack.Frames, func(f api.Frame) bool { return f.Gap != "" && f.Process == process })
}
