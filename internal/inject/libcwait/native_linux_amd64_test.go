package libcwait

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/must"
)

// expectNative runs a scenario of testdata/native.cc on a slow clock, with each way to link it.
func expectNative(t *testing.T, scenario, want string) {
	for _, link := range []string{"-pie", "-static"} {
		t.Run(link, func(t *testing.T) {
			t.Parallel()
			if archive, _ := command(t, "g++", "-print-file-name=libc.a").Output(); link == "-static" && !bytes.Contains(archive, []byte("/")) {
				t.Skip("there is no static C library")
			}
			program := filepath.Join(t.TempDir(), "native")
			if out, err := command(t, "g++", "-O2", "-pthread", link, "-o", program, "testdata/native.cc").CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			if alone, err := exec.Command(program, scenario).Output(); string(alone) != want+"\n" {
				t.Fatalf("with no hook it printed %q (%v)", alone, err)
			}
			page := newPage(t, 0)
			must.Get(0, page.Update(atRate(0.5)))
			lines := start(t, page, exec.Command(program, scenario), true)
			if lines.Scan(); lines.Text() != want {
				t.Errorf("got %q, want %q", lines.Text(), want)
			}
		})
	}
}

func TestCancelledThreadsRunDestructors(t *testing.T) {
	t.Parallel()
	expectNative(t, "cancel", "77")
}

func TestProgramMayTurnOffTheTimeStampCounter(t *testing.T) {
	t.Parallel()
	expectNative(t, "no-counter", "1 1")
}

func TestHookOutlivesDroppedCode(t *testing.T) {
	t.Parallel()
	expectNative(t, "drop-code", "1 1")
}

func TestSemaphoreRefusesWithoutWaiting(t *testing.T) {
	t.Parallel()
	expectNative(t, "no-wait", "1 1")
}
