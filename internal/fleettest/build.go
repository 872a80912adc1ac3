package fleettest

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
)

// Root returns the root of the checkout that holds the working directory.
func Root(ctx context.Context) (string, error) {
	dir, err := output(exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "lull.example/lull"))
	if err != nil {
		return "", errors.Join(errors.New("run this inside lull's checkout, outside its nested modules"), err)
	}
	return strings.TrimSpace(dir), nil
}

// BuildLull builds lull into dir, and returns the binary's path. It has the race detector if the caller does.
func BuildLull(ctx context.Context, dir string) (string, error) {
	binary := filepath.Join(dir, "lull")
	caller, ok := debug.ReadBuildInfo()
	race := ok && slices.Contains(caller.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	return binary, Build(ctx, "go", ".", "-race="+strconv.FormatBool(race), "-o", binary, "./cmd/lull")
}

// Build runs "TOOL build ARGS" in a folder of the checkout. The tool is go, or a lull binary.
func Build(ctx context.Context, tool, folder string, args ...string) error {
	root, err := Root(ctx)
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, tool, append([]string{"build", "-buildvcs=false"}, args...)...)
	cmd.Dir = filepath.Join(root, folder)
	_, err = output(cmd)
	return err
}

// TempDir makes a folder for a fleet. It prefers memory, since a busy disk alone
// can cause elections, and has a short path, since homes hold Unix sockets.
func TempDir() (string, error) {
	dir, err := os.MkdirTemp("/dev/shm", "fleet")
	if err != nil {
		if dir, err = os.MkdirTemp("", "fleet"); err != nil {
			return "", err
		}
	}
	return dir, os.Chmod(dir, 0o711) // services may run as other users
}
