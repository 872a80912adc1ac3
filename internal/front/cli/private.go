package cli

import (
	"github.com/spf13/cobra"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
)

// copyFlag defines the option that makes a step a private one.
func copyFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("hit", client.DefaultHit(), "step a private copy, from the snapshot or the private step with this `id`")
}

func backCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "back --hit ID", Short: "Go back by one step in a private copy of a snapshot"}
	hit := copyFlag(cmd)
	return invoking(cmd, func(in *invocation) error {
		if *hit == "" {
			return usageError(cmd, "only a private copy can go back, so give the --hit of a private step")
		}
		return stepCopy(in, api.CopyStepRequest{Scope: api.Scope{Hit: *hit}, Kind: api.StepBack})
	})
}

func stepCopy(in *invocation, request api.CopyStepRequest) error {
	c, err := in.client()
	if err != nil {
		return err
	}
	step, err := api.StepCopy.Call(in.ctx, c, request)
	if err != nil {
		return err
	}
	if in.json {
		return in.printJSON(&step)
	}
	if in.out.CopyStep(request.Kind, step); request.Kind != api.StepSet {
		showSource(in, step.Hit, step.Hit.ID)
	}
	in.out.GoOn(step.Hit)
	return nil
}
