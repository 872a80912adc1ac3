package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/coordinator"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/reader"
)

// runOpen runs a command against a coordinator and a reader of its own, on loopback, which have only a saved snapshot.
func runOpen(cmd *cobra.Command, path string, args []string) error {
	// The command gets the terminal's interrupts too, and this process must outlive it to remove the folder.
	signal.Notify(make(chan os.Signal, 1), os.Interrupt)
	ended, stop := signal.NotifyContext(cmd.Context(), syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	dir, err := os.MkdirTemp("", "lull-open-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	h := home.Home(dir)
	hit, memory, err := unpackSaved(path, h)
	if _, isSystems := errors.AsType[*fs.PathError](err); isSystems { // such as a missing file or a full disk
		return err
	} else if err != nil {
		return fmt.Errorf("%s is not a whole file from `lull save`: %w", path, err)
	}
	defer memory.Close()
	doubt, errDoubt := savedDoubt(path)
	self, err := os.Executable()
	if err := errors.Join(err, errDoubt, os.Setenv(home.Variable, dir), os.Setenv(client.HitVariable, hit)); err != nil {
		return err
	}
	slog.SetLogLoggerLevel(slog.LevelError)
	var daemons sync.WaitGroup
	defer daemons.Wait()
	serving, end := context.WithCancelCause(cmd.Context())
	defer end(nil)
	daemons.Go(func() {
		end(coordinator.Run(serving, coordinator.Config{Home: h, Listen: "127.0.0.1:0", Saved: true, BuildsBytes: math.MaxInt64, SavedDoubt: doubt, Snapshots: snapshots.Limits{Bytes: math.MaxInt64 / 2, Life: math.MaxInt64 / 2}}))
	})
	if awaitFleet(serving); serving.Err() != nil {
		return context.Cause(serving)
	}
	daemons.Go(func() { end(reader.Run(serving, reader.Config{Home: h, Listen: "127.0.0.1:0"})) })

	command := exec.CommandContext(ended, self, args...)
	command.Stdin, command.Stdout, command.Stderr = cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	err = command.Run()
	if exit, failed := errors.AsType[*exec.ExitError](err); failed {
		return exitError{code: max(exitFailure, exit.ExitCode())}
	}
	return err
}
