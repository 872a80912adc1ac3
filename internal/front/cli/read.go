package cli

import (
	"cmp"
	"errors"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
)

func readCommands() []*cobra.Command {
	return []*cobra.Command{
		statusCommand(), stackCommand(), treeCommand(), callsCommand(), printCommand(), localsCommand(), setCommand(),
		listCommand(), goroutinesCommand(), requestsCommand(), hitsCommand(),
	}
}

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show the fleet's state, clock, hosts and processes"}
	all := cmd.Flags().Bool("all", false, "list every process, even in a large fleet")
	return asking(cmd, api.GetStatus, &api.None{}, nil, func(in *invocation, status api.Status) { in.out.Status(status, *all) })
}

// stackFlags defines the options that pick a stack.
func stackFlags(cmd *cobra.Command, hit, process *string, goroutine *int64) {
	cmd.Flags().StringVar(hit, "hit", client.DefaultHit(), "use the hit with this `id` (default: the current one)")
	cmd.Flags().StringVar(process, "process", "", "use the process with this `name`, in the paused fleet or the hit's snapshot")
	cmd.Flags().Int64Var(goroutine, "goroutine", 0, "with --process, use the goroutine with this `id`")
}

// scopeFlags defines the options that pick a frame.
func scopeFlags(cmd *cobra.Command, scope *api.Scope) {
	stackFlags(cmd, &scope.Hit, &scope.Process, &scope.Goroutine)
	frameFlag(cmd, scope)
}

func frameFlag(cmd *cobra.Command, scope *api.Scope) {
	cmd.Flags().IntVar(&scope.Frame, "frame", 0, "use the frame with this `number` in the stack")
	flag := cmd.Flags().Lookup("frame")
	scope.Opening, flag.Value = true, frameValue{flag.Value, scope}
}

// A frameValue is that of --frame, which takes the place of the stack's opening frame.
type frameValue struct {
	pflag.Value
	scope *api.Scope
}

func (v frameValue) Set(text string) error {
	v.scope.Opening = false
	return v.Value.Set(text)
}

func stackCommand() *cobra.Command {
	var request api.StackRequest
	cmd := &cobra.Command{Use: "stack", Aliases: []string{"bt"}, Short: "Show the stack across services, innermost frame first"}
	stackFlags(cmd, &request.Hit, &request.Process, &request.Goroutine)
	cmd.Flags().BoolVar(&request.Locals, "locals", false, "show each frame's arguments and variables")
	all := cmd.Flags().Bool("all", false, "unfold library frames")
	wait := cmd.Flags().Duration("wait", 0, "wait this `long` for a hit, and only for the hosts in its stack to stop; exit with 3 on time-out")
	for _, other := range []string{"hit", "process", "goroutine"} {
		cmd.MarkFlagsMutuallyExclusive("wait", other)
	}
	return reporting(cmd, func(in *invocation) (stack api.Stack, err error) {
		request.Library = *all && request.Locals
		if request.Wait = *wait > 0; request.Wait {
			stack, err = await(in, api.GetStack, request, *wait)
		} else {
			stack, err = call(in, api.GetStack, request)
		}
		for i, frame := range stack.Frames {
			switch {
			case !request.Locals: // a recording comes with its variables
				stack.Frames[i].Locals = nil
			case frame.Gap == "" && frame.Locals == nil:
				stack.Frames[i].Locals = []api.Variable{}
			}
		}
		return stack, err
	}, func(in *invocation, stack api.Stack) {
		in.out.Stack(stack, render.StackOptions{Unfold: *all, Locals: request.Locals, Selected: stack.Opening, Address: stack.Address})
	})
}

func treeCommand() *cobra.Command {
	var request api.StackRequest
	cmd := &cobra.Command{Use: "tree", Short: "Show every call that the request has in flight"}
	stackFlags(cmd, &request.Hit, &request.Process, &request.Goroutine)
	return asking(cmd, api.GetTree, &request, nil, func(in *invocation, root api.Call) { in.out.Tree(root) })
}

func callsCommand() *cobra.Command {
	var request api.StackRequest
	cmd := &cobra.Command{Use: "calls", Short: "List the calls that a tagged or picked request has made, with what each got back"}
	stackFlags(cmd, &request.Hit, &request.Process, &request.Goroutine)
	return asking(cmd, api.GetCalls, &request, nil, func(in *invocation, list api.CallList) { in.out.Calls(list) })
}

func printCommand() *cobra.Command {
	var request api.EvalRequest
	cmd := &cobra.Command{
		Use:   "print EXPRESSION",
		Short: "Evaluate a Go expression in any frame, remote ones too",
		Example: `  lull print 'order.Items[0]' --frame 12
  lull print 'err.Error()'
  lull print req --depth 2
  lull print cache --start 100 --count 50
  lull print main.config.Region --group pricing`,
		Args: takes(1, many),
	}
	scopeFlags(cmd, &request.Scope)
	client.PageFlags(cmd.Flags(), &request.Page)
	group := cmd.Flags().String("group", "", "evaluate over globals in every member of the group with this `name`")
	for _, other := range []string{"process", "goroutine", "frame", "start", "count", "depth"} {
		cmd.MarkFlagsMutuallyExclusive("group", other)
	}
	return reporting(cmd, func(in *invocation) (any, error) {
		request.Expr = strings.Join(in.args, " ")
		if *group != "" {
			values, err := call(in, api.EvalGroup, api.EvalGroupRequest{Hit: request.Hit, Group: *group, Expr: request.Expr})
			return &values, err
		}
		value, err := call(in, api.Eval, request)
		if !value.Unavailable { // only a private step shows what was not read from the process
			value.Basis = cmp.Or(value.Basis, api.Happened)
		}
		return &value, err
	}, func(in *invocation, result any) {
		switch result := result.(type) {
		case *api.GroupValues:
			in.out.Variables(result.Values)
		case *api.Variable:
			// A script that reads the value gets nothing else.
			bare := *result
			bare.Inferred, bare.Basis = false, ""
			in.out.Value(bare, request.Page)
			render.New(cmd.ErrOrStderr(), false).Basis(result.Basis)
			if result.Inferred {
				render.New(cmd.ErrOrStderr(), false).Warnf("(unsure: this value is inferred from optimised code, and in rare cases is wrong)")
			}
		}
	})
}

func localsCommand() *cobra.Command {
	var request api.LocalsRequest
	cmd := &cobra.Command{Use: "locals", Short: "Show a frame's arguments and variables"}
	scopeFlags(cmd, &request.Scope)
	return asking(cmd, api.GetLocals, &request, nil, func(in *invocation, list api.VariableList) { in.out.Variables(list.Variables) })
}

func setCommand() *cobra.Command {
	var request api.SetRequest
	cmd := &cobra.Command{
		Use: "set VARIABLE = VALUE", Short: "Change a variable in the paused fleet, or in a private copy of a snapshot",
		Example: "  lull set 'discount = -5' --frame 3", Args: takes(1, many),
	}
	scopeFlags(cmd, &request.Scope)
	return invoking(cmd, func(in *invocation) error {
		var ok bool
		if request.Target, request.Value, ok = client.SplitAssignment(strings.Join(in.args, " ")); !ok {
			if len(in.args) != 2 {
				return usageError(cmd, "that is not an assignment")
			}
			request.Target, request.Value = in.args[0], in.args[1]
		}
		c, err := in.client()
		if err != nil {
			return err
		}
		if isCopy, err := client.IsSnapshot(in.ctx, c, request.Hit); err != nil {
			return err
		} else if isCopy {
			return stepCopy(in, request.InCopy())
		}
		v, err := api.Set.Call(in.ctx, c, request)
		if err != nil {
			return err
		}
		if in.json {
			return in.printJSON(&v)
		}
		in.out.Linef("%s = %s", request.Target, v.Value)
		return nil
	})
}

func listCommand() *cobra.Command {
	type listing struct {
		api.Frame
		api.Source
	}
	var scope api.Scope
	cmd := &cobra.Command{Use: "list", Short: "Show the source around a frame"}
	scopeFlags(cmd, &scope)
	radius := cmd.Flags().Int("lines", 5, "how many lines to show on each side")
	return reporting(cmd, func(in *invocation) (l listing, err error) {
		c, err := in.client()
		if err != nil {
			return l, err
		}
		if l.Frame, err = client.Select(in.ctx, c, &scope); err != nil {
			return l, err
		}
		l.Source, err = client.Source(in.ctx, c, l.Frame)
		l.Marks = api.SourceMarks{}
		return l, err
	}, func(in *invocation, l listing) {
		in.out.Frame(scope.Frame, l.Frame)
		in.out.Source(l.Source, l.Line, l.Line, *radius)
	})
}

func requestsCommand() *cobra.Command {
	var request api.RequestsRequest
	cmd := &cobra.Command{Use: "requests", Short: "List the requests in flight, and the line at which each waits", Example: "  lull requests --older 2s"}
	all := client.RequestFlags(cmd.Flags(), &request)
	return asking(cmd, api.GetRequests, &request, nil, func(in *invocation, list api.RequestList) { in.out.Requests(list, *all) })
}

func goroutinesCommand() *cobra.Command {
	var request api.GoroutinesRequest
	cmd := &cobra.Command{Use: "goroutines [GROUP | '*']", Short: "List goroutines, merged by equal stacks, the rarest first", Args: takes(0, 1)}
	cmd.Flags().StringVar(&request.Hit, "hit", client.DefaultHit(), "list those in the snapshot of the hit with this `id`")
	cmd.Flags().StringVar(&request.Process, "process", "", "list those of the process with this `name` (default: the current hit's)")
	cmd.Flags().StringVar(&request.Group, "group", "", "list those of every member of the group with this `name`")
	cmd.MarkFlagsMutuallyExclusive("process", "group")
	all := cmd.Flags().Bool("all", false, "unfold library frames")
	var filter client.GoroutineFilter
	filter.Flags(cmd.Flags())
	return reporting(cmd, func(in *invocation) (api.GoroutineList, error) {
		for _, group := range in.args {
			if request.Process+request.Group != "" {
				return api.GoroutineList{}, usageError(cmd, "name only one group or process")
			}
			request.Group = group
		}
		if request == (api.GoroutinesRequest{}) {
			status, err := call(in, api.GetStatus, api.None{})
			if err != nil {
				return api.GoroutineList{}, err
			}
			if status.Hit == nil {
				return api.GoroutineList{}, errors.New("the fleet is not stopped at a hit; name a --process, a --group or '*'")
			}
			request.Process = status.Hit.Process
		}
		list, err := call(in, api.GetGoroutines, request)
		return filter.Apply(list), err
	}, func(in *invocation, list api.GoroutineList) { in.out.Goroutines(list, *all) })
}
