package client

import (
	"context"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/render"
)

// StepInRecord finds the next step that is in no deeper a frame, or for StepOut in a caller's. It returns 0 if the record ends first.
func StepInRecord(ctx context.Context, c *rpc.Client, steps []api.Hit, at int, kind api.StepKind) (int, error) {
	from, err := depthOf(ctx, c, steps[at])
	for to := at + 1; err == nil && to < len(steps); to++ {
		var depth int // and it stays 0 if the record has gone on in another goroutine
		if steps[to].Process == steps[at].Process && steps[to].Goroutine == steps[at].Goroutine {
			depth, err = depthOf(ctx, c, steps[to])
		}
		if err == nil && (depth < from || depth == from && kind == api.StepOver) {
			return to, nil
		}
	}
	return 0, err
}

// depthOf counts the frames of a step's own goroutine.
func depthOf(ctx context.Context, c *rpc.Client, step api.Hit) (depth int, _ error) {
	stack, err := api.GetStack.Call(ctx, c, api.StackRequest{Hit: step.ID})
	for depth < len(stack.Frames) && render.SameHop(stack.Frames[0], stack.Frames[depth]) && stack.Frames[depth].Place.Goroutine == stack.Frames[0].Place.Goroutine {
		depth++
	}
	return depth, err
}
