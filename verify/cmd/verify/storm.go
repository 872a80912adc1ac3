package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"lull.example/lull/internal/fleettest"
	"lull.example/lull/verify/local"
)

// isolated is set in the environment of a storm that has its namespaces.
const isolated = "VERIFY_ISOLATED"

func runStorm(flags *flag.FlagSet) func(context.Context) error {
	c := local.Config{Mode: local.Debugged, Hosts: 6, Starters: 3, Storm: new(local.Storm)}
	flags.StringVar(&c.Lull, "lull", "", "the lull `binary` (default: build the checkout's)")
	flags.IntVar(&c.Idle, "idle", 44, "hosts with no services, besides the six that have some; over 48 in all use relays")
	flags.DurationVar(&c.Calm, "calm", 8*time.Second, "the mean time between rounds of faults")
	flags.DurationVar(&c.Election, "election", 100*time.Millisecond, "the store's and the ledger's election timeout")
	flags.DurationVar(&c.Think, "think", 40*time.Millisecond, "a client's wait between requests")
	flags.Uint64Var(&c.Seed, "seed", 1, "the seed of the engineers' and the faults' choices")
	flags.DurationVar(&c.Storm.For, "for", 10*time.Minute, "how long to draw faults")
	flags.IntVar(&c.Storm.AtOnce, "at-once", 2, "the faults in each round")
	flags.BoolVar(&c.Storm.Control, "control", false, "do the same work, with a wait in place of each fault")
	only := flags.String("only", "", "draw only the faults whose names match this `pattern`")
	keep := flags.Bool("keep", false, "keep the record and the logs of a run that passes")
	return func(ctx context.Context) (err error) {
		if c.Storm.Only, err = regexp.Compile(*only); err != nil {
			return err
		}
		if c.Storm.AtOnce < 1 {
			return errors.New("--at-once must be 1 or more; for no faults, use --control")
		}
		if os.Getenv(isolated) == "" {
			return isolate(ctx)
		}
		if c.Dir, err = fleettest.TempDir(); err != nil {
			return err
		}
		if err = local.Run(ctx, c); ctx.Err() == nil {
			err = errors.Join(err, judge(c.Records(), false))
		}
		if err != nil || *keep {
			return errors.Join(err, saveRecord(c))
		}
		return nil
	}
}

// isolate runs this command again with a network, mounts, process ids and /dev/shm of its own. All of them end with it.
func isolate(ctx context.Context) error {
	const script = `mount -t proc proc /proc; mount -t tmpfs shm /dev/shm; ip link set lo up
		"$0" "$@" & trap 'kill $!; wait $!' TERM INT; wait $!`
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, "sh", append([]string{"-ec", script, self}, os.Args[1:]...)...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), isolated+"=1"), os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // so that a stalled disk is thawed
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("a storm needs root, for its namespaces: %w", err)
	}
	return cmd.Wait()
}

// saveRecord copies the record and the logs out of the storm's /dev/shm, into one folder.
func saveRecord(c local.Config) error {
	kept, err := os.MkdirTemp("", "storm")
	if err != nil {
		return err
	}
	fmt.Println("the record and the logs are in", kept)
	logs, err := filepath.Glob(filepath.Join(c.Dir, "*.log"))
	for _, log := range logs {
		err = errors.Join(err, os.Rename(log, filepath.Join(c.Records(), filepath.Base(log))))
	}
	return errors.Join(err, os.CopyFS(kept, os.DirFS(c.Records())))
}
