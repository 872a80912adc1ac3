package client

import (
	"context"
	"fmt"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/render"
)

// StackOf names the stack that a scope lies in.
func StackOf(scope api.Scope) api.StackRequest {
	return api.StackRequest{Hit: scope.Hit, Stop: scope.Stop, Process: scope.Process, Goroutine: scope.Goroutine}
}

// Frame returns a scope's frame. A gap is an error.
func Frame(ctx context.Context, c *rpc.Client, scope api.Scope) (api.Frame, error) {
	return Select(ctx, c, &scope)
}

// Select is Frame, and gives a scope that picks the opening frame that frame's number.
func Select(ctx context.Context, c *rpc.Client, scope *api.Scope) (api.Frame, error) {
	stack, err := api.GetStack.Call(ctx, c, StackOf(*scope))
	if scope.Opening {
		scope.Frame, scope.Opening = stack.Opening, false
	}
	switch {
	case err != nil:
		return api.Frame{}, err
	case scope.Frame < 0 || scope.Frame >= len(stack.Frames):
		return api.Frame{}, fmt.Errorf("there is no frame %d; the stack has frames 0 to %d", scope.Frame, len(stack.Frames)-1)
	case stack.Frames[scope.Frame].Gap != "":
		return api.Frame{}, fmt.Errorf("frame %d is a gap (%s)", scope.Frame, render.Gap(stack.Frames[scope.Frame]))
	}
	stack.Frames[scope.Frame].Hit = scope.Hit
	return stack.Frames[scope.Frame], nil
}
