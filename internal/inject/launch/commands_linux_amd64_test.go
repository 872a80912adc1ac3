package launch

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
)

func buildCommander(t *testing.T, flags ...string) string {
	if _, err := os.Stat("/proc/thread-self/children"); err != nil {
		t.Skip(err)
	}
	commander := filepath.Join(t.TempDir(), "commander")
	if out, code := result(exec.Command("go", append(append([]string{"build", "-o", commander}, flags...), "./testdata/commander")...)); code != 0 {
		t.Fatal(out)
	}
	return commander
}

func TestWaitingCommandKeepsOnlyTheSocketsThatItInherits(t *testing.T) {
	h := newHost(t)
	d := h.talk(t, buildCommander(t), "port")
	d.pid()
	h.stop()
	d.proceed()
	if got := d.line(); got != "<nil>" {
		t.Errorf("the address could not be used again: %s", got)
	}
	h.serve(t)
	if got := d.line(); got != "<nil>" {
		t.Errorf("the command lacks its socket: %s", got)
	}
}

func TestWaitingCommandKeepsNoFileLocked(t *testing.T) {
	h := newHost(t)
	d := h.talk(t, buildCommander(t), "lock", filepath.Join(t.TempDir(), "lock"))
	d.pid()
	h.stop()
	d.proceed()
	if got := d.line(); got != "<nil>" {
		t.Errorf("the file could not be locked again: %s", got)
	}
	h.serve(t)
	if got := d.line(); got != "<nil>" {
		t.Errorf("the command lacks its program or its file: %s", got)
	}
}

func TestWaitingCommandKeepsNoPipeOpen(t *testing.T) {
	h := newHost(t)
	d := h.talk(t, buildCommander(t), "pipe")
	d.pid()
	h.stop()
	d.proceed()
	var err error
	if got := d.line(); got != "<nil>" {
		err = fmt.Errorf("a pipe whose writer was closed has not ended: %s", got)
	}
	h.serve(t)
	if got := d.line(); got != "<nil>" {
		t.Errorf("the command failed: %s", got)
	}
	must.Succeed(t, err)
}

func TestGoServiceRunsOnWhileItsCommandsWaitForTheAgent(t *testing.T) {
	for name, flags := range map[string][]string{"plain": nil, "stripped pie": {"-buildmode=pie", "-ldflags=-s -w"}, "unoptimised": {"-gcflags=all=-N -l"}} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			d := h.talk(t, "env", "GOMAXPROCS=1", buildCommander(t, flags...))
			pid := d.pid()
			defer time.AfterFunc(must.Patience, func() { _ = syscall.Kill(pid, syscall.SIGKILL) }).Stop()
			for range 2 { // the second time, in the rooms of the first
				h.stop()
				d.proceed()
				if got := d.line(); got != "collected while 3 waited" {
					t.Fatalf("with no agent it said %q", got)
				}
				h.serve(t)
				const want = fleetYear + " <nil>;  fork/exec /no/such/file: no such file or directory; 100000 100001 hello <nil>"
				if got := d.line(); got != want {
					t.Fatalf("got %q, want %q", got, want)
				}
			}
		})
	}
}
