package freeze

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/tracee"
)

// BenchmarkFreeze times a stop and a resume of busy Go processes, by ptrace and,
// for comparison, by SIGSTOP, with the clock held.
// Run it with -benchtime 30x. GOMAXPROCS in the
// environment sets how many threads each process has.
func BenchmarkFreeze(b *testing.B) {
	for _, size := range []int{10, 20, 100, 600} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			page := must.Get(clock.OpenPage(filepath.Join(b.TempDir(), "clock")))
			withClock := func(cmd *exec.Cmd) error {
				return tracee.Start(cmd, func(t *tracee.Tracee) error { _, err := page.Install(t); return err })
			}
			var pids []int
			for range size {
				pids = append(pids, startWith(b, withClock, "serve").pid)
			}
			b.Run("sigstop", func(b *testing.B) {
				measure(b, page, pids, func() { stopBySignal(pids) }, func() { signalAll(pids, unix.SIGCONT) })
			})
			for _, tracers := range []int{1, maxTracers} {
				b.Run(fmt.Sprint("ptrace", tracers), func(b *testing.B) {
					f := newFreezer(tracers)
					defer f.Close()
					measure(b, page, pids, func() { freeze(b, f, pids...) }, func() { f.ThawAll() })
				})
			}
		})
	}
}

func signalAll(pids []int, signal unix.Signal) {
	for _, pid := range pids {
		must.Get(0, unix.Kill(pid, signal))
	}
}

// stopBySignal confirms with waitid, which is SIGSTOP's best case: only a parent
// can do that, and an agent is not one.
func stopBySignal(pids []int) {
	signalAll(pids, unix.SIGSTOP)
	for _, pid := range pids {
		var info unix.Siginfo
		must.Get(0, unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED, nil))
	}
}

func measure(b *testing.B, page *clock.Page, pids []int, stop, resume func()) {
	times := map[string][]float64{}
	timed := func(name string, f func()) {
		began := time.Now()
		f()
		times[name] = append(times[name], time.Since(began).Seconds()*1e3)
	}
	run := func(real, fleet int64) clock.Curve {
		return clock.Curve{Segments: []clock.Segment{{Real: real, Fleet: fleet, Rate: 1}}, HoldUntil: real + int64(time.Minute)}
	}
	must.Get(0, page.Update(run))
	for b.Loop() {
		time.Sleep(50 * time.Millisecond)
		timed("stop", func() { page.Hold(); stop() })
		time.Sleep(10 * time.Millisecond)
		timed("thaw", resume)
		timed("release", func() { must.Get(page.Release(page.Mark(), run)) })
	}
	threads := 0
	for _, pid := range pids {
		threads += must.Get(proc.ThreadCount(pid))
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(threads), "threads")
	for name, ms := range times {
		slices.Sort(ms)
		b.ReportMetric(ms[len(ms)/2], name+"-median-ms")
		b.ReportMetric(ms[len(ms)-1], name+"-worst-ms")
	}
}
