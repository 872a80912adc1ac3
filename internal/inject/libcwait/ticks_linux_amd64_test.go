package libcwait

import (
	"errors"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
)

func TestTimerfdGivesNoTickTwice(t *testing.T) {
	timer := must.Get(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC))
	defer func() { _ = unix.Close(timer) }()
	if _, err := unix.Preadv2(timer, [][]byte{make([]byte, 8)}, -1, unix.RWF_NOWAIT); !errors.Is(err, unix.EAGAIN) {
		t.Skip("this kernel cannot read a blocking timerfd at once: ", err)
	}
	program := filepath.Join(t.TempDir(), "ticks")
	if out, err := command(t, "gcc", "-O2", "-o", program, "testdata/ticks.c").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	lines := start(t, newPage(t, 0), exec.Command(program), true)
	if lines.Scan(); lines.Text() != "0" {
		t.Errorf("it got %q ticks too many", lines.Text())
	}
}
