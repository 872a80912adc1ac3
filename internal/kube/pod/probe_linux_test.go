package pod

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/kube/grace"
)

func TestAProbeThatCannotStartRestartsNothing(t *testing.T) {
	const missing = "no-such-program"
	script := filepath.Join(t.TempDir(), "check")
	must.Succeed(t, os.WriteFile(script, []byte("#!/no/such/shell\n"), 0o700))
	forbidden := filepath.Join(t.TempDir(), "check")
	must.Succeed(t, os.WriteFile(forbidden, []byte("#!/dev/null\n"), 0o700))
	for _, test := range []struct {
		kind     string
		commands []string // one for each try that the verdict takes
		want     string
	}{
		{"liveness", []string{missing}, "passed"},
		{"liveness", []string{"/dev/null"}, "passed"},
		{"liveness", []string{"false"}, "failed"},
		{"liveness", []string{script}, "failed"},
		{"liveness", []string{forbidden}, "failed"},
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
		} else if errors.As(err, new(*exec.ExitError)) || errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrPermission) {
			got = "failed"
		} else if err != nil {
			got = "broken"
		}
		if got != test.want {
			t.Errorf("a %s probe of %q has %s (%v), want %s", test.kind, test.commands, got, err, test.want)
		}
	}
}

func TestATimeoutSparesACommandThatHasEnded(t *testing.T) {
	dir := t.TempDir()
	said, heard := filepath.Join(dir, "said"), filepath.Join(dir, "heard")
	must.Succeed(t, errors.Join(unix.Mkfifo(said, 0o600), unix.Mkfifo(heard, 0o600)))
	ctx, timeOut := context.WithCancel(t.Context())
	verdict := make(chan error, 1)
	// The child keeps the command's output open. It speaks once the command is gone, and again when it is told to.
	script := fmt.Sprintf("{ while kill -0 $$ 2>/dev/null; do sleep 0.01; done; echo >&3; read word <%s; echo $word >&3; } 3>%s &", heard, said)
	go func() { verdict <- runCommand(ctx, []string{"sh", "-c", script}) }()
	toChild, fromChild := must.Get(os.OpenFile(heard, os.O_RDWR, 0)), must.Get(os.Open(said))
	defer toChild.Close()
	defer fromChild.Close()
	must.Get(fromChild.Read(make([]byte, 1)))
	timeOut()
	must.Succeed(t, <-verdict)
	must.Get(toChild.WriteString("alive\n"))
	if got := string(must.Get(io.ReadAll(fromChild))); got != "alive\n" {
		t.Errorf("the child said %q", got)
	}
}
