package pod

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/kube/grace"
)

func TestAProbeThatCannotStartRestartsNothing(t *testing.T) {
	const missing = "no-such-program"
	script := filepath.Join(t.TempDir(), "check")
	must.Succeed(t, os.WriteFile(script, []byte("#!/no/such/shell\n"), 0o700))
	for _, test := range []struct {
		kind     string
		commands []string // one for each try that the verdict takes
		want     string
	}{
		{"liveness", []string{missing}, "passed"},
		{"liveness", []string{"/dev/null"}, "passed"},
		{"liveness", []string{"false"}, "failed"},
		{"liveness", []string{script}, "failed"},
		{"readiness", []string{missing}, "not started"},
		{"startup", []string{missing, missing, "true"}, "passed"},
		{"startup", []string{missing, "false"}, "failed"},
	} {
		began, tries := time.Now(), 0
		now := func() time.Duration { return 1000 * time.Since(began) } // which keeps the periods short
		args := []string{"-container=web", "-kind=" + test.kind, "-timeout=9999h", "-period=1s", "check"}
		err := runProbe(t.Context(), now, grace.Notes(t.TempDir()), args, func([]string) (action, error) {
			return func(ctx context.Context) error {
				tries++
				return runCommand(ctx, []string{test.commands[min(tries, len(test.commands))-1]})
			}, nil
		})
		got := "passed"
		if errors.Is(err, errNotStarted) {
			got = "not started"
		} else if errors.As(err, new(*exec.ExitError)) || errors.Is(err, os.ErrNotExist) {
			got = "failed"
		} else if err != nil {
			got = "broken"
		}
		if got != test.want {
			t.Errorf("a %s probe of %q has %s (%v), want %s", test.kind, test.commands, got, err, test.want)
		}
	}
}
