package cli

import (
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
)

func snapshotCommands() []*cobra.Command {
	return []*cobra.Command{snapshotCommand(), snapshotsCommand(), stepsCommand(), saveCommand(), openCommand(), discardCommand()}
}

// needsHit defines --hit, and returns the check that it has a value.
func needsHit(cmd *cobra.Command, hit *string) func(*invocation) error {
	cmd.Flags().StringVar(hit, "hit", client.DefaultHit(), "the `id` of the snapshot's hit, or of one of its steps")
	return func(*invocation) error {
		if *hit == "" {
			return usageError(cmd, "name a hit with --hit; `lull snapshots` lists them")
		}
		return nil
	}
}

func snapshotCommand() *cobra.Command {
	var request api.TakeRequest
	cmd := &cobra.Command{Use: "snapshot --request ID | --group GROUP", Short: "Take a snapshot now, with no breakpoint"}
	client.TakeFlags(cmd.Flags(), &request)
	cmd.MarkFlagsMutuallyExclusive("request", "group")
	return asking(cmd, api.TakeSnapshot, &request, func(*invocation) error {
		if request == (api.TakeRequest{}) {
			return usageError(cmd, "say what to copy with --request or --group")
		}
		return nil
	}, func(in *invocation, taken api.Taken) {
		in.out.Hit(taken.Hit)
		in.out.Linef("`lull stack --hit %s` reads it.", taken.Hit.ID)
	})
}

func snapshotsCommand() *cobra.Command {
	return invoking(&cobra.Command{Use: "snapshots", Short: "List everyone's snapshots"}, func(in *invocation) error {
		list, err := call(in, api.GetSnapshots, api.None{})
		switch {
		case err != nil:
		case in.json:
			err = in.printJSON(&list)
		case len(list.Snapshots) > 0 || list.Incomplete == "":
			in.out.Snapshots(list.Snapshots)
		}
		if err == nil && list.Incomplete != "" {
			return errors.New(list.Incomplete)
		}
		return err
	})
}

func stepsCommand() *cobra.Command {
	var request api.HitRequest
	cmd := &cobra.Command{Use: "steps --hit ID", Short: "List a hit and its recorded steps, each of which reads with --hit"}
	check, expr := needsHit(cmd, &request.Hit), cmd.Flags().String("changes", "", "list only the steps at which this Go `expression` has a new value")
	return reporting(cmd, func(in *invocation) (api.StepList, error) {
		if err := check(in); err != nil {
			return api.StepList{}, err
		}
		c, err := in.client()
		if err != nil {
			return api.StepList{}, err
		}
		return client.StepsOf(in.ctx, c, request.Hit, *expr)
	}, func(in *invocation, list api.StepList) { in.out.Steps(list, "") })
}

func discardCommand() *cobra.Command {
	var request api.HitRequest
	cmd := &cobra.Command{Use: "discard --hit ID", Short: "Delete your snapshot before it expires"}
	return asking(cmd, api.Discard, &request, needsHit(cmd, &request.Hit), func(in *invocation, s api.Snapshot) {
		in.out.Linef("Discarded the snapshot of hit %s.", s.Hit.ID)
	})
}

func saveCommand() *cobra.Command {
	var hit string
	cmd := &cobra.Command{Use: "save --hit ID FILE", Short: "Write your snapshot and its binaries to one file", Args: takes(1, 1)}
	cmd.ValidArgsFunction = cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault)
	check := needsHit(cmd, &hit)
	return reporting(cmd, func(in *invocation) (api.Snapshot, error) {
		if err := check(in); err != nil {
			return api.Snapshot{}, err
		}
		c, err := in.client()
		if err != nil {
			return api.Snapshot{}, err
		}
		// Where an unfinished file must have a name, Save has to outlive a signal to remove it.
		ctx, stop := signal.NotifyContext(in.ctx, os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
		defer stop()
		return client.Save(ctx, c, hit, in.args[0])
	}, func(in *invocation, _ api.Snapshot) {
		in.out.Linef("Saved. `lull open %s` reads it with no fleet.", in.args[0])
		if _, path := api.CutPath(hit); path != "" {
			in.out.Linef("It opens at the snapshot. Your private step's id works there too.")
		}
		in.out.Warnf("The file has the services' memory, with any secrets in it.")
	})
}

func openCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "open FILE [COMMAND...]",
		Short:   "Read a saved snapshot with no fleet, in the prompt or with one command",
		Example: "  lull open bug.lull\n  lull open bug.lull print order --frame 3\n  lull open bug.lull dap",
		Args:    takes(1, many),
	}
	cmd.Flags().SetInterspersed(false)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 1 {
			args = append(args, "debug")
		}
		return runOpen(cmd, args[0], args[1:])
	}
	return cmd
}
