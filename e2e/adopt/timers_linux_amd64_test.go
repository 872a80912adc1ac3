package adopt

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
)

// A catch-up may begin at any moment of the wait, and runs the clock 4% fast.
func TestAnIdleGoProgramWakesInTimeForAFastClock(t *testing.T) {
	if os.Geteuid() != 0 && proc.YamaScope() != 0 {
		t.Skip("needs root, to see a thread's system call")
	}
	r, program := newSite(t), rig.Program("go", "e2e/adopt/testdata/sleeper")
	r.start(nil, "--", program)
	pid := r.process(func(p api.Process) bool { return p.Executable == program }).PID
	var milliseconds uint32
	rig.Until(t, "it waits for its timer", func() bool {
		for _, file := range rig.Must(filepath.Glob(proc.Path(pid, "task/*/syscall"))) {
			var number int
			var other uint64
			call, _ := os.ReadFile(file)
			if _, err := fmt.Sscan(string(call), &number, &other, &other, &other, &milliseconds); err == nil && number == unix.SYS_EPOLL_PWAIT && milliseconds > 500_000 {
				return true
			}
		}
		return false
	})
	if float64(milliseconds)*1.04 > 1_000_000 {
		t.Errorf("it asked the kernel for %d ms", milliseconds)
	}
}

func TestSystemCallsWakeInTimeForAFastClock(t *testing.T) {
	if os.Geteuid() != 0 && proc.YamaScope() != 0 {
		t.Skip("needs root, to see a thread's system call")
	}
	r, program := newSite(t), rig.Program(rig.Lull(), "e2e/adopt/testdata/longpoll")
	r.start(nil, "--", program)
	pid := r.process(func(p api.Process) bool { return p.Executable == program }).PID
	for _, wait := range []struct {
		call, timeoutAt int
		seconds         int64
	}{{unix.SYS_PPOLL, 2, 1000}, {unix.SYS_FUTEX, 3, 10_000}} {
		var asked unix.Timespec
		rig.Until(t, "it waits", func() bool {
			return slices.ContainsFunc(rig.Must(filepath.Glob(proc.Path(pid, "task/*/syscall"))), func(file string) bool {
				var number int
				var args [4]uint64
				call, _ := os.ReadFile(file)
				_, err := fmt.Sscan(string(call), &number, &args[0], &args[1], &args[2], &args[3])
				return err == nil && number == wait.call && proc.Peek(pid, args[wait.timeoutAt], &asked) == nil && asked.Sec > wait.seconds/2 && asked.Sec <= wait.seconds
			})
		})
		if float64(asked.Sec)*1.04 > float64(wait.seconds) {
			t.Errorf("it asked the kernel for %d s of %d", asked.Sec, wait.seconds)
		}
	}
}
