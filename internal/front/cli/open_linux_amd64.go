package cli

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/coordinator"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/reader"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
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
	hit, err := unpackSaved(path, h)
	if err != nil {
		return fmt.Errorf("%s is not a whole file from `lull save`: %w", path, err)
	}
	self, err := os.Executable()
	if err := errors.Join(err, os.Setenv(home.Variable, dir), os.Setenv(client.HitVariable, hit)); err != nil {
		return err
	}
	slog.SetLogLoggerLevel(slog.LevelError)
	var daemons sync.WaitGroup
	defer daemons.Wait()
	serving, end := context.WithCancelCause(cmd.Context())
	defer end(nil)
	daemons.Go(func() {
		end(coordinator.Run(serving, coordinator.Config{Home: h, Listen: "127.0.0.1:0", Snapshots: snapshots.Limits{Life: math.MaxInt64 / 2}}))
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

// unpackSaved puts a saved snapshot into an empty home, and returns the hit to show first.
func unpackSaved(path string, h home.Home) (hit string, _ error) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return "", err
	}
	defer archive.Close()
	var manifest *snapshot.Manifest
	store := builds.Open(h.Builds())
	for _, entry := range archive.File {
		if build, isBuild := strings.CutPrefix(entry.Name, client.SavedBuilds); isBuild && target.BuildID(build).IsValid() && entry.UncompressedSize64 <= builds.MaxSize {
			err = store.Put(target.BuildID(build), func(file *os.File) error { return client.Extract(entry, file) })
		} else if entry.Name == client.SavedSnapshot && entry.Method == zip.Store {
			manifest, err = unpackSnapshot(entry, h)
		}
		if err != nil {
			return "", err
		}
	}
	if manifest == nil {
		return "", errors.New("it has no snapshot")
	}
	for _, moment := range manifest.Moments {
		if moment.Hit.Kind == api.HitStep && moment.Hit.ID == archive.Comment {
			return archive.Comment, nil
		}
	}
	return manifest.ID(), nil
}

func unpackSnapshot(entry *zip.File, h home.Home) (*snapshot.Manifest, error) {
	if err := os.MkdirAll(h.Snapshots(), 0o700); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(h.Snapshots(), "saved"+snapshots.Extension))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := client.Extract(entry, file); err != nil {
		return nil, err
	}
	return snapshot.ReadManifest(file, int64(entry.UncompressedSize64))
}
