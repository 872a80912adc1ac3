package client

import (
	"context"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// Step takes a step so many times, or until one leaves the fleet at no hit. Arrive gets the state after each.
func Step(ctx context.Context, c *rpc.Client, request api.StepRequest, count int, arrive func(api.FleetState)) error {
	for range count {
		state, err := api.Step.Call(ctx, c, request)
		if err != nil {
			return err
		}
		arrive(state)
		if request.Stop = state.Stop; state.Hit == nil {
			break
		}
	}
	return nil
}
