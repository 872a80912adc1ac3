package libcwait

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/freeze"
)

// startTimers returns once the program has printed its first line.
func startTimers(t *testing.T, page *clock.Page, scenario string) (pid int, line string) {
	program := filepath.Join(t.TempDir(), "timers")
	if out, err := command(t, "gcc", "-O2", "-o", program, "testdata/timers.c", "-lrt").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	cmd := exec.Command(program, scenario)
	lines := start(t, page, cmd, true)
	lines.Scan()
	return cmd.Process.Pid, lines.Text()
}

// awaitSleep returns what a process has asked the kernel to sleep for.
func awaitSleep(t *testing.T, pid int) time.Duration {
	var asked unix.Timespec
	must.Happen(t, "it sleeps", func() bool {
		var number, unused, address uint64
		_, _ = fmt.Sscan(string(must.Get(proc.Read(pid, "syscall"))), &number, &unused, &unused, &address)
		return number == unix.SYS_CLOCK_NANOSLEEP && proc.Peek(pid, address, &asked) == nil
	})
	return time.Duration(asked.Nano())
}

func TestAPOSIXTimerCountsItsOverruns(t *testing.T) {
	if _, line := startTimers(t, newPage(t, 0), "overruns"); line != "ok" {
		t.Error(line)
	}
}

func TestALongSleepLeavesRoomForACatchUp(t *testing.T) {
	pid, _ := startTimers(t, newPage(t, 0), "sleep")
	if asked := awaitSleep(t, pid); asked/100*104 > 1000*time.Second {
		t.Errorf("the first slice of 1000 s is %v", asked)
	}
}

func TestARousedSleeperEndsAPinnedHold(t *testing.T) {
	page := newPage(t, 0)
	pid, _ := startTimers(t, page, "sleep")
	awaitSleep(t, pid)
	f := freeze.New()
	defer f.Close()
	page.Hold()
	must.Succeed(t, f.Freeze(t.Context(), pid))
	page.Pin()
	f.Rouse(pid)
	ranOut := page.Real() + int64(time.Second)
	must.Succeed(t, page.Update(func(real, fleet int64) clock.Curve {
		return clock.Curve{Segments: []clock.Segment{{Real: real, Fleet: fleet, Rate: 1}}, HoldUntil: ranOut}
	}))
	f.ThawAll()
	must.Happen(t, "the sleeper reads the clock", func() bool { return page.Curve().HoldUntil != ranOut })
	if _, held := page.Now(); held {
		t.Error("to its agent, the clock still stands")
	}
	must.Happen(t, "it sleeps on", func() bool { return awaitSleep(t, pid) > 800*time.Second })
}

func TestASignalInAPauseEndsARousedSleep(t *testing.T) {
	pid, _ := startTimers(t, newPage(t, 0), "sleep")
	awaitSleep(t, pid)
	f := freeze.New()
	defer f.Close()
	must.Succeed(t, f.Freeze(t.Context(), pid))
	f.Rouse(pid)
	must.Succeed(t, unix.Kill(pid, unix.SIGTERM))
	f.ThawAll()
	must.Happen(t, "the sleep ends", func() bool { return proc.HasExited(pid) })
}
