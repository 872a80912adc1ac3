package client

import (
	"context"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// PauseWarnings returns what will notice a pause, the first time that a user is
// about to cause one. If the call fails, so will the pause, with a better message.
func PauseWarnings(ctx context.Context, c *rpc.Client) []api.Finding {
	diagnosis, _ := api.Diagnose.Call(ctx, c, api.DiagnoseRequest{BeforePause: true})
	return diagnosis.Findings
}
