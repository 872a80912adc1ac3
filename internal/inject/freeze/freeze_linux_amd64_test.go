package freeze

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
)

func freeze(t testing.TB, f *Freezer, pids ...int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := f.Freeze(ctx, pids...); err != nil {
		t.Fatal(err)
	}
}

func TestNothingRunsWhileFrozen(t *testing.T) {
	for _, role := range []string{"serve", "threads", "exec"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			s, f := start(t, role), freezer(t)
			for round := range 300 {
				time.Sleep(time.Duration(round%30) * 100 * time.Microsecond)
				freeze(t, f, s.pid)
				at := s.counter.Load()
				time.Sleep(5 * time.Millisecond)
				if now := s.counter.Load(); now != at {
					t.Fatalf("round %d: counted from %d to %d while frozen", round, at, now)
				}
				must.Happen(t, "every thread is in a ptrace stop", func() bool { c := states(s.pid); return len(c) == 1 && c['t'] > 0 })
				f.ThawAll()
				s.awaitProgress(t)
			}
		})
	}
}

func TestThawOneAndReadAnother(t *testing.T) {
	a, b, f := start(t, "serve"), start(t, "serve"), freezer(t)
	freeze(t, f, a.pid, b.pid)
	at := b.counter.Load()
	f.Thaw(a.pid)
	a.awaitProgress(t)
	if b.counter.Load() != at {
		t.Error("the other process ran too")
	}
	if _, err := f.Threads(a.pid); !errors.Is(err, ErrNotFrozen) {
		t.Errorf("threads of a running process: %v", err)
	}
	threads := must.Get(f.Threads(b.pid))
	if want := must.Get(proc.ThreadCount(b.pid)); len(threads) != want {
		t.Fatalf("got %d threads, want %d", len(threads), want)
	}
	for _, th := range threads {
		const mxcsr, masked = 24, 0x80 // every exception is masked in Go
		if state := th.Float; th.Regs.Rip == 0 || state[mxcsr]&masked == 0 {
			t.Errorf("thread %d: rip %#x, mxcsr %#x", th.TID, th.Regs.Rip, state[mxcsr])
		}
	}
}

// The shell answers each signal with a line, so a lost one hangs the test.
func TestNoSignalIsLost(t *testing.T) {
	pid, line := shell(t, `trap 'echo got' USR1; echo ready; while :; do :; done`)
	line()
	f := freezer(t)
	for round := range 1000 {
		go func() {
			for spin := time.Now(); time.Since(spin) < time.Duration(round%200)*time.Microsecond; {
			}
			must.Get(0, unix.Kill(pid, unix.SIGUSR1))
		}()
		freeze(t, f, pid)
		f.Thaw(pid)
		line()
	}
}

func TestSignalInHandSurvivesThawAndTracerDeath(t *testing.T) {
	for name, end := range map[string]func(*process){"thaw": (*process).release, "death": func(*process) {}} {
		t.Run(name, func(t *testing.T) {
			pid, line := shell(t, `trap 'echo got' USR1; echo ready; while :; do :; done`)
			line()
			onDoomedThread(func() {
				must.Get(0, unix.PtraceSeize(pid))
				must.Get(0, unix.Kill(pid, unix.SIGUSR1))
				p := &process{pid: pid, threads: []thread{{tid: pid}}, since: time.Now().Add(time.Hour)}
				for !p.frozen {
					p.settle()
				}
				if th, _ := describe(pid); th.Signal != unix.SIGUSR1 {
					t.Errorf("stopped with signal %v", th.Signal)
				}
				end(p)
			})
			if got := line(); got != "got" {
				t.Fatalf("read %q", got)
			}
		})
	}
}

func TestParentSeesAFrozenChildKilled(t *testing.T) {
	counter := filepath.Join(t.TempDir(), "counter")
	_, line := shell(t, `FREEZE_ROLE=serve FREEZE_COUNTER=$2 "$1" & echo $!; wait $! 2>/dev/null; echo $?`, os.Args[0], counter)
	s := subject{pid: must.Get(strconv.Atoi(line())), counter: mapCounter(counter)}
	s.awaitProgress(t)
	f := freezer(t)
	freeze(t, f, s.pid)
	must.Get(0, unix.Kill(s.pid, unix.SIGKILL))
	if status := line(); status != "137" {
		t.Fatalf("the parent saw status %q", status)
	}
	freeze(t, f, s.pid) // a dead process is no error
}

func TestJobControlStopOutlastsAPause(t *testing.T) {
	s, f := start(t, "serve"), freezer(t)
	userStopped := func() bool { c := states(s.pid); return len(c) == 1 && c['T'] > 0 }
	must.Get(0, unix.Kill(s.pid, unix.SIGSTOP))
	must.Happen(t, "stops", userStopped)
	at := s.counter.Load()
	freeze(t, f, s.pid)
	f.ThawAll()
	must.Happen(t, "stays stopped", userStopped)

	freeze(t, f, s.pid)
	must.Get(0, unix.Kill(s.pid, unix.SIGCONT))
	time.Sleep(20 * time.Millisecond)
	if s.counter.Load() != at {
		t.Fatal("it ran")
	}
	f.ThawAll()
	s.awaitProgress(t)
}

func TestThreadBlockedInTheKernelHoldsNothingUp(t *testing.T) {
	fifo := filepath.Join(t.TempDir(), "fifo")
	must.Get(0, unix.Mkfifo(fifo, 0o600))
	s, f := start(t, "vfork", fifo), freezer(t)
	unblock := func() {
		if file, err := os.OpenFile(fifo, os.O_WRONLY|unix.O_NONBLOCK, 0); err == nil {
			_ = file.Close()
		}
	}
	defer unblock()
	must.Happen(t, "a thread waits for its vfork child", func() bool { return states(s.pid)['D'] == 1 })
	for range 3 {
		freeze(t, f, s.pid)
		if !slices.ContainsFunc(must.Get(f.Threads(s.pid)), func(th Thread) bool { return th.InKernel && th.Regs.Rsp != 0 }) {
			t.Error("the blocked thread is not shown")
		}
		f.ThawAll()
		s.awaitProgress(t)
	}
	must.Happen(t, "the late thread is let go", func() bool {
		unblock()
		return !slices.ContainsFunc(must.Get(proc.Threads(s.pid)), func(tid int) bool { return proc.Tracer(tid) != 0 })
	})
}

func TestOtherTracerIsNamedAndItsDeathThaws(t *testing.T) {
	if proc.YamaScope() > 0 && os.Geteuid() != 0 {
		t.Skip("Yama forbids tracing a sibling")
	}
	taken, free := start(t, "serve"), start(t, "serve")
	other := start(t, "freezer", strconv.Itoa(taken.pid))
	f := freezer(t)
	var failed *Error
	if err := f.Freeze(t.Context(), taken.pid, free.pid); !errors.As(err, &failed) || len(failed.Causes) != 1 || !strings.Contains(err.Error(), "is tracing it") {
		t.Fatalf("got %v", err)
	}
	must.Get(f.Threads(free.pid))
	must.Get(0, unix.Kill(other.pid, unix.SIGKILL))
	taken.awaitProgress(t)
}

func TestFreezeAfterCloseFails(t *testing.T) {
	pid := run(t, exec.Command("sleep", "60"), (*exec.Cmd).Start)
	f := New()
	f.Close()
	if err := f.Freeze(t.Context(), pid); err == nil {
		t.Fatal("a closed Freezer froze a process")
	}
}
