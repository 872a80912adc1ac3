package fleettest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"lull.example/lull/internal/api"
)

// A Client runs lull commands in one home. It is safe for concurrent use.
type Client struct {
	Binary string
	Home   string
}

// Command returns a lull command that has not been started.
func (c Client) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.Binary, args...)
	cmd.Env = append(os.Environ(), "LULL_HOME="+c.Home)
	return cmd
}

// Run runs a command and returns its output. An error holds its stderr, and
// wraps an *exec.ExitError.
func (c Client) Run(ctx context.Context, args ...string) (string, error) {
	return output(c.Command(ctx, args...))
}

// Ask runs a command with --json, and decodes the result.
func Ask[Result any](ctx context.Context, c Client, command string, args ...string) (Result, error) {
	var result Result
	text, err := c.Run(ctx, append([]string{command, "--json"}, args...)...)
	if err != nil {
		return result, err
	}
	if err := json.Unmarshal([]byte(text), &result); err != nil {
		return result, fmt.Errorf("lull %s printed %q: %w", command, text, err)
	}
	return result, nil
}

// Status returns the fleet's status.
func (c Client) Status(ctx context.Context) (api.Status, error) {
	return Ask[api.Status](ctx, c, "status")
}

// Until polls the status until done likes it, or ctx ends.
func (c Client) Until(ctx context.Context, done func(api.Status) bool) (api.Status, error) {
	for {
		status, err := c.Status(ctx)
		if err == nil && done(status) {
			return status, nil
		}
		if ended := Sleep(ctx, 50*time.Millisecond); ended != nil {
			return status, fmt.Errorf("%w; the last status was %+v (error: %w)", ended, status, err)
		}
	}
}

// Sleep waits for d, or returns the cause of ctx's end.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}

func output(cmd *exec.Cmd) (string, error) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s %s: %w: %s", filepath.Base(cmd.Path), strings.Join(cmd.Args[1:], " "), err, bytes.TrimSpace(stderr.Bytes()))
	}
	return string(stdout), err
}
