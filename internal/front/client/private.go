package client

import (
	"context"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// IsSnapshot reports whether a hit, which may be empty, is one that private steps can go on from: a snapshot's, or that of such a step.
func IsSnapshot(ctx context.Context, c *rpc.Client, hit string) (bool, error) {
	if _, path := api.CutPath(hit); hit == "" || path != "" {
		return hit != "", nil
	}
	stack, err := api.GetStack.Call(ctx, c, api.StackRequest{Hit: hit})
	return stack.Snapshot, err
}
