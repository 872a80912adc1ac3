package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/agent/fence"
	"lull.example/lull/internal/agent/processes"
	"lull.example/lull/internal/agent/watchdog"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/logqueue"
	"lull.example/lull/internal/coordinator"
	"lull.example/lull/internal/coordinator/inquest"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/front/web"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/inject/launch"
	"lull.example/lull/internal/reader"
	"lull.example/lull/internal/up"
)

// untilSignal runs a daemon until SIGINT or SIGTERM.
func untilSignal(cmd *cobra.Command, run func(context.Context) error) error {
	// A daemon goes on whether its log's reader ends or hangs.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	log.SetOutput(logqueue.New(os.Stderr))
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

func runRestart(_ *cobra.Command, h home.Home, name string) (api.Restarted, error) {
	return up.Restart(h, name)
}

func runUnfence(cmd *cobra.Command) error {
	count, err := fence.RemoveAll()
	if err != nil {
		return fmt.Errorf("cannot change this machine's nftables rules, which needs root or CAP_NET_ADMIN: %w", err)
	}
	if count == 0 {
		_, err = fmt.Fprintln(cmd.OutOrStdout(), "This machine has no fences.")
	} else {
		_, err = fmt.Fprintln(cmd.OutOrStdout(), "This machine's fences are down.")
	}
	return err
}

func runCoordinator(cmd *cobra.Command, h home.Home, o coordinatorOptions) error {
	config := coordinator.Config{Home: h, Listen: o.listen, Advertise: o.advertise, TightestTimeout: o.tightestTimeout, SnapshotWait: o.snapshotWait, HoldLimit: o.holdLimit, StepWallClock: o.stepWallClock}
	config.MaxLag = o.maxLag
	config.Join, config.IdleLimit = o.join, o.idleLimit
	config.Restore, config.Alone, config.Recover, config.FoundThree = o.restore, o.alone, o.recover, o.foundThree
	if o.goneCheck != "" {
		check, err := inquest.Program(o.goneCheck)
		if err != nil {
			return err
		}
		config.GoneCheck = check
	}
	if o.tlsCert != "" || o.tlsKey != "" {
		certificate, err := web.OpenCertificate(o.tlsCert, o.tlsKey)
		if err != nil {
			return err
		}
		config.Certificate = certificate.Current
	}
	config.BuildsBytes = int64(o.buildsDisk)
	config.Snapshots = snapshots.Limits{Bytes: int64(o.snapshotDisk), Life: o.snapshotLife, HeapLife: o.heapLife}
	if !o.noReader {
		config.Reader = []string{"reader", "--child", "--listen=127.0.0.1:0"}
	}
	return untilSignal(cmd, func(ctx context.Context) error { return coordinator.Run(ctx, config) })
}

func runReader(cmd *cobra.Command, h home.Home, o readerOptions) error {
	if o.child {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin)
			os.Exit(0)
		}()
	}
	return untilSignal(cmd, func(ctx context.Context) error {
		return reader.Run(ctx, reader.Config{Home: h, Listen: o.listen, Advertise: o.advertise})
	})
}

// hideTicket runs the same command again in this process, with the ticket in
// the environment. Every user of a machine can read a process's arguments.
func hideTicket(_ *cobra.Command, ticket string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var args []string
	for i := 0; i < len(os.Args); i++ {
		if arg := os.Args[i]; arg == "--join" {
			i++
		} else if !strings.HasPrefix(arg, "--join=") {
			args = append(args, arg)
		}
	}
	if err := os.Setenv(up.TicketVariable, ticket); err != nil {
		return err
	}
	return fmt.Errorf("run %s again: %w", self, syscall.Exec(self, args, os.Environ()))
}

func runAgent(cmd *cobra.Command, h home.Home, o agentOptions) error {
	return untilSignal(cmd, func(ctx context.Context) error {
		return watchdog.Run(ctx, watchdog.Config{Home: h, Join: o.join, Name: o.name, Users: o.users, PodDir: o.podDir, SnapshotMemory: int(o.snapshotMemory), Disk: int64(o.disk), Listen: o.listen, Advertise: o.advertise})
	})
}

// hiddenCommands are those that lull runs for itself.
func hiddenCommands() []*cobra.Command {
	return []*cobra.Command{{
		Use:    watchdog.ChildCommand,
		Hidden: true,
		RunE:   func(cmd *cobra.Command, _ []string) error { return untilSignal(cmd, watchdog.RunAgent) },
	}, {
		Use:    launch.StandbyCommand,
		Hidden: true,
		RunE:   func(*cobra.Command, []string) error { return launch.Standby(os.Stdin, processes.StandIn) },
	}, {
		Use:    freeze.HolderCommand,
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE:   func(_ *cobra.Command, args []string) error { return freeze.Hold(os.Stdin, args[0]) },
	}, {
		Use:    hostapi.PlanCommand,
		Hidden: true,
		RunE: func(*cobra.Command, []string) error {
			return reader.PlanAlone(os.NewFile(3, "binary"), os.Stdin, os.Stdout)
		},
	}}
}
