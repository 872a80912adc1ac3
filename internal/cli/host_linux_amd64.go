package cli

import (
	"context"
	"errors"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/home"
	"lull.example/lull/internal/up"
)

// untilSignal runs a daemon until SIGINT or SIGTERM.
func untilSignal(cmd *cobra.Command, run func(context.Context) error) error {
	ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); ctx.Err() == nil || !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func runUp(cmd *cobra.Command, config up.Config) error {
	config.Stdout, config.Stderr = cmd.OutOrStdout(), cmd.ErrOrStderr()
	err := untilSignal(cmd, func(ctx context.Context) error { return up.Run(ctx, config) })
	if errors.Is(err, up.ErrReported) {
		return exitError{code: exitFailure}
	}
	return err
}

func runCoordinator(*cobra.Command, home.Home, coordinatorOptions) error {
	return errors.ErrUnsupported
}

func runAgent(*cobra.Command, home.Home, agentOptions) error { return errors.ErrUnsupported }

func hiddenCommands() []*cobra.Command { return nil }
