package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/hostapi"
)

// completionTimeout keeps a shell responsive when the fleet is not.
const completionTimeout = time.Second

func controlCommands() []*cobra.Command {
	return []*cobra.Command{
		breakCommand(), breakpointsCommand(), clearCommand(),
		switchCommand("disable", "Turn a breakpoint off, and keep it", true), switchCommand("enable", "Turn a breakpoint on again", false),
		conditionCommand(), sendCommand(), proxyCommand(), waitCommand(), pauseCommand(), continueCommand(),
		stepCommand(api.StepOver, "Run the current hit's request to its next line"),
		stepIntoCommand(),
		stepCommand(api.StepOut, "Step out to the caller, in this service or a remote one"),
		untilCommand(), backCommand(),
	}
}

func breakCommand() *cobra.Command {
	var spec api.BreakpointSpec
	cmd := &cobra.Command{
		Use:   "break GROUP LOCATION",
		Short: "Set a breakpoint in every member of a group, later ones too",
		Long:  "Set a breakpoint in every member of a group, later ones too.\n\nLOCATION is file.go:LINE (any unambiguous end of the path), a function, panic, handler-panic, fatal,\nor error: where a handler answers with a 5xx or a gRPC error. The GROUP '*' means every group whose build has the location.",
		Example: `  lull break pricing quote.go:42 --if 'sku == 7'
  lull break pricing main.quote --capture --mine
  lull break pricing main.quote --record 20 --into --mine
  lull break api handler.go:80 --log 'order {order.ID} costs {total}'`,
		Args:              takes(2, 2),
		ValidArgsFunction: completeGroup,
	}
	client.BreakpointFlags(cmd.Flags(), &spec)
	return asking(cmd, api.Break, &spec,
		func(in *invocation) error {
			spec.Group, spec.Location = in.args[0], in.args[1]
			if err := hostapi.CheckOptions(spec); err != nil {
				return usageError(cmd, "%v", err)
			}
			if client.Locate(&spec); !spec.Stops() {
				return nil
			}
			return warnOfPause(in)
		},
		func(in *invocation, b api.Breakpoint) { in.out.Breakpoint(b) })
}

func completeGroup(cmd *cobra.Command, args []string, _ string) ([]cobra.Completion, cobra.ShellCompDirective) {
	var groups []string
	if c, err := connect(); err == nil && len(args) == 0 {
		ctx, cancel := context.WithTimeout(cmd.Context(), completionTimeout)
		defer cancel()
		status, _ := api.GetStatus.Call(ctx, c, api.None{}) // no fleet, no completions
		for _, process := range status.Processes {
			groups = append(groups, process.Group)
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups), cobra.ShellCompDirectiveNoFileComp
}

func breakpointsCommand() *cobra.Command {
	return asking(&cobra.Command{Use: "breakpoints", Short: "List everyone's breakpoints"}, api.GetBreakpoints, &api.None{}, nil,
		func(in *invocation, list api.BreakpointList) { in.out.Breakpoints(list.Breakpoints) })
}

func clearCommand() *cobra.Command {
	var request api.ClearRequest
	cmd := &cobra.Command{Use: "clear ID | --all", Short: "Remove your breakpoints", Args: takes(0, 1)}
	cmd.Flags().BoolVar(&request.All, "all", false, "remove all of your breakpoints")
	return asking(cmd, api.Clear, &request, func(in *invocation) (err error) {
		if request.All == (len(in.args) == 1) {
			return usageError(cmd, "give either a breakpoint's number or --all")
		}
		if !request.All {
			request.ID, err = breakpointID(in)
		}
		return err
	}, func(in *invocation, list api.BreakpointList) { in.out.Cleared(list.Breakpoints) })
}

func waitCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "wait", Short: "Wait until the fleet is stopped; exit with 3 on time-out"}
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "how long to wait; 0 means for ever")
	return reporting(cmd, func(in *invocation) (api.FleetState, error) {
		defer tellOfMissed(in)()
		return await(in, api.Wait, api.None{}, *timeout)
	}, showState)
}

// await makes a call that returns when the fleet stops. It outlasts a restart of the coordinator.
func await[Request, Reply any](in *invocation, method rpc.Method[Request, Reply], request Request, timeout time.Duration) (reply Reply, err error) {
	c, err := in.client()
	if err != nil {
		return reply, err
	}
	ctx := in.ctx
	if timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	switch reply, err = client.Retry(ctx, c, method, request); {
	case err == nil || ctx.Err() == nil:
		return reply, err
	case rpc.CodeOf(err) == rpc.Unavailable:
		return reply, exitError{exitTimeout, fmt.Errorf("the fleet did not stop within %s: %w", timeout, client.Advise(err))}
	}
	return reply, exitError{exitTimeout, fmt.Errorf("the fleet did not stop within %s; `lull breakpoints` shows what is armed and what was hit", timeout)}
}

func showState(in *invocation, state api.FleetState) {
	if hit := state.Kept; hit != nil {
		in.out.Linef("The stop is kept: `lull stack --hit %s` reads it.", hit.ID)
		if hit.Note != "" {
			in.out.Warnf("Note: %s.", hit.Note)
		}
	}
	in.out.State(state)
	in.out.Holds(state.Holds)
}

func pauseCommand() *cobra.Command {
	var request api.PauseRequest
	cmd := &cobra.Command{Use: "pause", Short: "Stop the fleet, or extend your hold on it"}
	cmd.Flags().DurationVar(&request.For, "for", 0, "how long to hold the fleet at most (default: the coordinator's hold limit)")
	client.Limit(cmd.Flags().Lookup("for"), hostapi.MaxHold)
	cmd.Flags().StringVar(&request.Reason, "reason", "", "what others see in the status")
	return asking(cmd, api.Pause, &request, warnOfPause, showState)
}

func continueCommand() *cobra.Command {
	var request api.ContinueRequest
	cmd := &cobra.Command{Use: "continue", Short: "Resume the fleet, or move to the next queued hit"}
	cmd.Flags().Uint64Var(&request.Stop, "stop", 0, "end only the stop with this `number`, the \"stop\" of wait --json")
	cmd.Flags().BoolVar(&request.Force, "force", false, "end everyone's holds and skip queued hits (administrators only)")
	cmd.Flags().BoolVar(&request.Keep, "keep", false, "first keep the stop as a snapshot, which reads with --hit")
	return asking(cmd, api.Continue, &request, nil, showState)
}

func stepCommand(kind api.StepKind, summary string) *cobra.Command {
	return stepping(&cobra.Command{Use: string(kind), Short: summary}, &api.StepRequest{Kind: kind}, nil)
}

func stepIntoCommand() *cobra.Command {
	request := api.StepRequest{Kind: api.StepInto}
	cmd := &cobra.Command{Use: "step [--libraries | --remote [GROUP]]", Short: "Step to the program's own next statement, in this service or a remote one", Args: takes(0, 1), ValidArgsFunction: completeGroup}
	into := client.IntoFlags(cmd.Flags())
	return stepping(cmd, &request, func(in *invocation) error {
		if err := into.Apply(&request, strings.Join(in.args, "")); err != nil {
			return usageError(cmd, "%v", err)
		}
		return nil
	})
}

func untilCommand() *cobra.Command {
	var request api.StepRequest
	var changes api.CopyStepRequest
	cmd := &cobra.Command{
		Use: "until GROUP LOCATION | --changes EXPR [--back]", Short: "Run the request to a place in any member of a group, or to the writer of a variable",
		Args: takes(0, 2), ValidArgsFunction: completeGroup,
	}
	cmd.Flags().StringVar(&changes.Expr, "changes", "", "with --hit, go to the next statement that writes this `expression`")
	cmd.Flags().BoolVar(&changes.Back, "back", false, "with --changes, go to the last statement that wrote it")
	frameFlag(cmd, &changes.Scope)
	return stepping(cmd, &request, func(in *invocation) error {
		if changes.Expr != "" && len(in.args) == 0 {
			request.Kind = api.StepChanges
			return nil
		}
		if changes.Expr != "" || changes.Back || !changes.Opening || len(in.args) != 2 {
			return usageError(cmd, "give either a group and a location, or --changes")
		}
		spec := api.BreakpointSpec{Group: in.args[0], Location: in.args[1]}
		client.Locate(&spec)
		request.Until(spec)
		return nil
	}, func(step *api.CopyStepRequest) {
		step.Expr, step.Back, step.Frame, step.Opening = changes.Expr, changes.Back, changes.Frame, changes.Opening
	})
}

// stepping completes a command that steps the current stop, or with --hit a private copy. Each adjust completes the request for a copy.
func stepping(cmd *cobra.Command, request *api.StepRequest, prepare func(*invocation) error, adjust ...func(*api.CopyStepRequest)) *cobra.Command {
	client.StepFlags(cmd.Flags(), request)
	hit := copyFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("hit", "wait")
	return invoking(cmd, func(in *invocation) error {
		if prepare != nil {
			if err := prepare(in); err != nil {
				return err
			}
		}
		if *hit != "" {
			step := request.InCopy(*hit)
			for _, complete := range adjust {
				complete(&step)
			}
			return stepCopy(in, step)
		}
		if request.Kind == api.StepChanges {
			return usageError(cmd, "--changes works in a private copy, so give it the --hit of a snapshot")
		}
		state, err := call(in, api.Step, *request)
		if err != nil {
			return err
		}
		if in.json {
			return in.printJSON(&state)
		}
		if in.out.State(state); state.Hit != nil {
			showSource(in, *state.Hit, "")
		}
		return nil
	})
}

// showSource follows a step, which is done with or without its source. The id is that of a snapshot, or empty.
func showSource(in *invocation, hit api.Hit, id string) {
	if source, err := client.Source(in.ctx, in.connection, api.Frame{Process: hit.Process, File: hit.File, Hit: id}); err == nil {
		in.out.Source(source, hit.Line, hit.Line, 2)
	}
}
