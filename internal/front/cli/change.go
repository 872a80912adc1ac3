package cli

import (
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/api"
)

func switchCommand(name, summary string, disabled bool) *cobra.Command {
	cmd := &cobra.Command{Use: name + " ID", Short: summary, Args: takes(1, 1)}
	return changing(cmd, func(_ *invocation, request *api.ChangeRequest) error {
		request.Disabled = &disabled
		return nil
	})
}

func conditionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "condition ID EXPR | ID --clear", Short: "Give a breakpoint a new condition, or none", Args: takes(1, 2)}
	none := cmd.Flags().Bool("clear", false, "remove its condition")
	return changing(cmd, func(in *invocation, request *api.ChangeRequest) error {
		request.Condition = new(strings.TrimSpace(strings.Join(in.args[1:], "")))
		if *none != (*request.Condition == "") {
			return usageError(cmd, "give either a condition or --clear")
		}
		return nil
	})
}

// changing makes a command that changes the breakpoint whose number is its first argument.
func changing(cmd *cobra.Command, fill func(*invocation, *api.ChangeRequest) error) *cobra.Command {
	var request api.ChangeRequest
	return asking(cmd, api.Change, &request, func(in *invocation) (err error) {
		if request.ID, err = breakpointID(in); err != nil {
			return err
		}
		return fill(in, &request)
	}, func(in *invocation, b api.Breakpoint) { in.out.Breakpoint(b) })
}

func breakpointID(in *invocation) (int, error) {
	id, err := strconv.Atoi(in.args[0])
	if err != nil || id < 1 {
		return 0, usageError(in.cmd, "%q is not a breakpoint's number; `lull breakpoints` lists them", in.args[0])
	}
	return id, nil
}
