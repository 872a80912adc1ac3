package freeze

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/tracee"
)

const wavePages, pageWords = 64, 512

// playWave writes ever higher numbers to some pages, in order. It puts their address in a file.
func playWave(counter *atomic.Int64) {
	megabytes, _ := strconv.Atoi(os.Args[1])
	words := make([]atomic.Uint64, wavePages*pageWords+megabytes<<17)
	for i := 0; i < len(words); i += pageWords {
		words[i].Store(1)
	}
	must.Get(0, os.WriteFile(os.Args[2], fmt.Append(nil, uintptr(unsafe.Pointer(&words[0]))), 0o600))
	go func() {
		for ; ; time.Sleep(time.Millisecond) {
			runtime.GC() // which needs every thread, and their signals
			counter.Add(1)
			if words[1].Swap(0) != 0 { // a test asks it to grow
				runtime.KeepAlive(bytes.Repeat([]byte{1}, 32<<20))
			}
		}
	}()
	for n := uint64(2); ; n++ {
		for page := range wavePages {
			words[page*pageWords].Store(n)
		}
	}
}

// startWave returns a member in that role, and its pages.
func startWave(t testing.TB, megabytes int) (s subject, pages []uint64) {
	gate, file := must.Get(family.Open(filepath.Join(t.TempDir(), "gate"))), filepath.Join(t.TempDir(), "address")
	enrolled := func(cmd *exec.Cmd) error {
		return tracee.Start(cmd, func(t *tracee.Tracee) error { return gate.Enrol(t, family.Family{}) })
	}
	s = startWith(t, enrolled, "wave", strconv.Itoa(megabytes), file)
	first := must.Get(strconv.ParseUint(string(must.Get(os.ReadFile(file))), 10, 64))
	for page := range uint64(wavePages) {
		pages = append(pages, first+page*8*pageWords)
	}
	return s, pages
}

func awaitReady(t testing.TB, fork proc.ID) {
	must.Happen(t, "the fork is ready", func() bool { return string(must.Get(proc.Read(fork.Pid, "comm"))) == family.ForkName+"\n" })
}

func endFork(t testing.TB, fork proc.ID) {
	must.Get(0, unix.Kill(fork.Pid, unix.SIGKILL))
	must.Happen(t, "the fork is collected", func() bool {
		stat, err := proc.ReadStat(fork.Pid)
		return err != nil || stat.ID != fork
	})
}

func TestAGlanceIsOfOneMoment(t *testing.T) {
	t.Parallel()
	s, pages := startWave(t, 0)
	f := freezer(t)
	for compared := 0; compared < 20; {
		glimpse := must.Get(f.Glance(GlanceRequest{PID: s.pid, Pages: pages, Fork: true}))
		s.awaitProgress(t)
		awaitReady(t, glimpse.Fork)
		numbers := make([]uint64, len(pages))
		for i, page := range pages {
			must.Get(0, proc.Peek(glimpse.Fork.Pid, page, &numbers[i]))
			if i > 0 && numbers[i] > numbers[i-1] || numbers[i] < numbers[0]-1 {
				t.Fatalf("the fork is torn: %v", numbers)
			}
			if i < len(glimpse.Pages) && binary.LittleEndian.Uint64(glimpse.Pages[i]) != numbers[i] {
				t.Fatalf("page %d was read at another moment than the fork's", i)
			}
		}
		if files := must.Get(os.ReadDir(proc.Path(glimpse.Fork.Pid, "fd"))); len(files) > 0 {
			t.Fatalf("the fork has %d files open", len(files))
		}
		if endFork(t, glimpse.Fork); len(glimpse.Pages) > 0 && len(glimpse.Threads) > 0 {
			compared++
		}
	}
}

func TestAGlanceLeavesAFrozenProcessAsItWas(t *testing.T) {
	t.Parallel()
	s, _ := startWave(t, 0)
	f := freezer(t)
	for range 20 {
		racing := make(chan Glimpse)
		go func() { racing <- must.Get(f.Glance(GlanceRequest{PID: s.pid, Fork: true})) }()
		freeze(t, f, s.pid)
		at, first := s.counter.Load(), <-racing
		since := must.Get(f.Since(s.pid))
		second := must.Get(f.Glance(GlanceRequest{PID: s.pid, Fork: true}))
		awaitReady(t, second.Fork)
		time.Sleep(5 * time.Millisecond)
		if s.counter.Load() != at || !must.Get(f.Since(s.pid)).Equal(since) || len(second.Threads) == 0 {
			t.Fatalf("it counted from %d to %d while frozen, and had %d threads", at, s.counter.Load(), len(second.Threads))
		}
		go func() { racing <- must.Get(f.Glance(GlanceRequest{PID: s.pid, Fork: true})) }()
		f.ThawAll()
		for _, glimpse := range []Glimpse{first, second, <-racing} {
			endFork(t, glimpse.Fork)
		}
		s.awaitProgress(t)
	}
}

// playGlancer forks a process for ever.
func playGlancer(counter *atomic.Int64) {
	pid, _ := strconv.Atoi(os.Args[1])
	for f := New(); ; counter.Add(1) {
		if glimpse, err := f.Glance(GlanceRequest{PID: pid, Fork: true}); err == nil {
			_ = unix.Kill(glimpse.Fork.Pid, unix.SIGKILL)
		}
	}
}

func TestAProcessOutlivesATracerThatDiesInAGlance(t *testing.T) {
	t.Parallel()
	s, _ := startWave(t, 0)
	for round := range 40 {
		glancer := start(t, "glancer", strconv.Itoa(s.pid))
		time.Sleep(time.Duration(round) * 50 * time.Microsecond)
		must.Get(0, unix.Kill(glancer.pid, unix.SIGKILL))
		must.Happen(t, "the tracer has ended", func() bool { return proc.HasExited(glancer.pid) })
		s.awaitProgress(t)
	}
	must.Happen(t, "its forks have ended, and no thread blocks signals or has a real-time priority", func() bool {
		return !slices.ContainsFunc(must.Get(proc.Threads(s.pid)), func(tid int) bool {
			children, _ := proc.Read(s.pid, fmt.Sprintf("task/%d/children", tid))
			blocked, _ := proc.Status(tid, "SigBlk")
			return len(children) > 0 || isUrgent(tid) || !slices.Equal(blocked, []string{"0000000000000000"})
		})
	})
}

func isUrgent(tid int) bool {
	attr, err := unix.SchedGetAttr(tid, 0)
	return err == nil && attr.Policy != unix.SCHED_NORMAL
}

func TestAForkAloneStopsNoRunningThreadAndLeavesNoPriority(t *testing.T) {
	t.Parallel()
	s, _ := startWave(t, 0)
	f := freezer(t)
	must.Happen(t, "a fork has stopped just one thread", func() bool { // it needs another if that one was awake
		glimpse := must.Get(f.Glance(GlanceRequest{PID: s.pid, Fork: true, SparesRunning: true}))
		awaitReady(t, glimpse.Fork)
		if slices.ContainsFunc(must.Get(proc.Threads(s.pid)), isUrgent) {
			t.Fatal("a thread has kept its real-time priority")
		}
		must.Happen(t, "the fork has the ordinary priority", func() bool { return !isUrgent(glimpse.Fork.Pid) && glimpse.Fork.Alive() })
		endFork(t, glimpse.Fork)
		return len(glimpse.Threads) == 1
	})
}

// BenchmarkGlance measures how long a busy process stands still for a fork. Run it with -benchtime 200x.
func BenchmarkGlance(b *testing.B) {
	proc.WakePromptly()
	for _, megabytes := range []int{16, 64, 128, 256, 1024} {
		b.Run(fmt.Sprint(megabytes, "MiB"), func(b *testing.B) {
			s, _ := startWave(b, megabytes)
			f := freezer(b)
			var stood []time.Duration
			torn := 0
			for b.Loop() {
				glimpse := must.Get(f.Glance(GlanceRequest{PID: s.pid, Fork: true}))
				if stood = append(stood, glimpse.Stood); len(glimpse.Threads) == 0 {
					torn++
				}
				b.StopTimer()
				endFork(b, glimpse.Fork)
				b.StartTimer()
			}
			slices.Sort(stood)
			b.ReportMetric(stood[len(stood)/2].Seconds()*1e3, "frozen-median-ms")
			b.ReportMetric(stood[len(stood)*99/100].Seconds()*1e3, "frozen-p99-ms")
			b.ReportMetric(float64(torn)/float64(len(stood)), "without-registers")
		})
	}
}

// No agent takes part: the fork is never renewed, and would last for a minute.
func TestAProcessEndsItsForksOnceItHasTakenTheirHeadroom(t *testing.T) {
	t.Parallel()
	s, pages := startWave(t, 0)
	f := freezer(t)
	fork := func(headroom int64) proc.ID {
		must.Succeed(t, family.GuardForks(s.pid, proc.FootprintOf(s.pid).Usage+headroom, time.Millisecond))
		return must.Get(f.Glance(GlanceRequest{PID: s.pid, Fork: true, ForkLife: time.Minute})).Fork
	}
	roomy := fork(1 << 40)
	for range 20 { // a pause interrupts the guard's sleep, and a glance must not borrow its thread
		freeze(t, f, s.pid)
		f.ThawAll()
		s.awaitProgress(t)
		endFork(t, fork(1<<40))
	}
	if !roomy.Alive() {
		t.Fatal("a fork with ample headroom has ended")
	}
	const headroom = 16 << 20
	limit := proc.FootprintOf(s.pid).Usage + headroom
	must.Succeed(t, family.GuardForks(s.pid, limit, time.Millisecond))
	must.Succeed(t, proc.Poke(s.pid, pages[0]+8, uint64(1)))
	must.Happen(t, "the fork is collected", func() bool {
		stat, err := proc.ReadStat(roomy.Pid)
		return err != nil || stat.ID != roomy
	})
	if usage := proc.FootprintOf(s.pid).Usage; usage < limit-headroom/2 {
		t.Errorf("the fork ended %d bytes below its limit", limit-usage)
	}
	s.awaitProgress(t)
}
