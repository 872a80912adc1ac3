package clock

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/clock/internal/native"
	"lull.example/lull/internal/inject/tracee"
)

const roleVariable = "CLOCK_TEST_ROLE"

func TestMain(m *testing.M) {
	roles := map[string]func(){"reader": readForever, "writer": writeForever, "teller": tellTime, "timer": timeReads}
	if role := roles[os.Getenv(roleVariable)]; role != nil {
		role()
		return
	}
	os.Exit(m.Run())
}

// A child is this test program in a role, with the stub unless its page is nil.
type child struct {
	*exec.Cmd
	stub Stub
	in   io.Writer
	out  *bufio.Reader
}

func startChild(t testing.TB, p *Page, role string, args ...string) *child {
	c := &child{Cmd: exec.Command(must.Get(os.Executable()), args...)}
	c.Env, c.Stderr = append(os.Environ(), roleVariable+"="+role), os.Stderr
	c.in, c.out = must.Get(c.StdinPipe()), bufio.NewReader(must.Get(c.StdoutPipe()))
	err := tracee.Start(c.Cmd, func(process *tracee.Tracee) (err error) {
		if p != nil {
			c.stub, err = p.Install(process)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.kill)
	return c
}

func (c *child) kill() {
	_ = c.Process.Kill()
	_ = c.Wait()
}

func (c *child) answer() (n int64) {
	must.Get(fmt.Fscanln(c.out, &n))
	return n
}

// A ledger is memory that all readers share.
type ledger struct {
	latest   atomic.Int64 // the highest time that any has seen
	reads    atomic.Int64
	failures atomic.Int64
}

func openLedger(path string) *ledger {
	f := must.Get(os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600))
	defer f.Close()
	must.Get(0, f.Truncate(4096))
	return (*ledger)(must.Get(unix.MmapPtr(int(f.Fd()), 0, nil, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)))
}

// readForever checks that time rises across all processes, and never faster than
// real time. The profiler's signal handler reads the clock too.
func readForever() {
	l := openLedger(os.Args[1])
	var hold uint64
	must.Get(fmt.Scan(&hold))
	must.Get(0, pprof.StartCPUProfile(io.Discard))
	for range 2 {
		go func() {
			realBefore, last := kernelTime(unix.CLOCK_MONOTONIC), time.Now().UnixNano()
			for i := 1; ; i++ {
				seen := l.latest.Load()
				now := time.Now().UnixNano()
				if now < seen {
					l.failures.Add(1)
					println("time went back by", seen-now)
				}
				l.latest.CompareAndSwap(seen, max(seen, now))
				if i%1000 == 0 {
					real := kernelTime(unix.CLOCK_MONOTONIC)
					if jump := now - last - (real - realBefore); jump > rounding {
						l.failures.Add(1)
						println("time jumped by", jump)
					}
					realBefore, last = real, time.Now().UnixNano()
					l.reads.Add(1000)
				}
				if i%20000 == 0 {
					native.Call(hold, 0, nil)
				}
			}
		}()
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
}

// writeForever changes the curve as fast as it can. Each curve ends at full rate.
func writeForever() {
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	p := must.Get(OpenPage(os.Args[1]))
	var seed uint64
	must.Get(fmt.Sscan(os.Args[2], &seed))
	r := rand.New(rand.NewPCG(seed, 0))
	fmt.Println(0)
	short := func() time.Duration { return time.Duration(r.IntN(300_000)) }
	rate := func() float64 { return []float64{0, 0.01, 0.5, 1}[r.IntN(4)] }
	for {
		plan := planOf(10*short(), stretch{short(), rate()}, stretch{short(), rate()}, stretch{Rate: 1})
		if r.IntN(4) == 0 {
			plan = planOf(short(), stretch{Rate: 1})
		}
		switch r.IntN(8) {
		case 0:
			p.Hold()
		case 1, 2, 3:
			must.Get(0, p.Update(plan))
		default:
			must.Get(p.Release(p.Mark(), plan))
		}
		for until := p.Real() + int64(r.IntN(10_000)); p.Real() < until; {
		}
	}
}

func TestReadersSurviveWritersAndHoldersThatStopAndDie(t *testing.T) {
	dir := t.TempDir()
	page, ledgerPath := filepath.Join(dir, "clock"), filepath.Join(dir, "ledger")
	p, l := must.Get(OpenPage(page)), openLedger(ledgerPath)
	readers := make([]*child, 4)
	for i := range readers {
		readers[i] = startChild(t, p, "reader", ledgerPath)
		fmt.Fprintln(readers[i].in, readers[i].stub.Hold)
	}
	p.Close()
	readersGoOn := func() {
		before := l.reads.Load()
		must.Happen(t, "readers go on", func() bool { return l.reads.Load() > before+20_000 })
	}
	r := rand.New(rand.NewPCG(1, 2))
	for round := range 60 {
		writer := startChild(t, nil, "writer", page, fmt.Sprint(round))
		writer.answer()
		for range 10 {
			stopped := []*child{writer, readers[r.IntN(len(readers))]}[r.IntN(2)]
			time.Sleep(time.Duration(r.IntN(2_000_000)))
			must.Get(0, stopped.Process.Signal(unix.SIGSTOP))
			readersGoOn()
			must.Get(0, stopped.Process.Signal(unix.SIGCONT))
		}
		time.Sleep(time.Duration(r.IntN(2_000_000)))
		if writer.kill(); writer.ProcessState.Exited() {
			t.Fatal("the writer failed")
		}
		readersGoOn()
	}
	for _, reader := range readers {
		if reader.kill(); reader.ProcessState.Exited() {
			t.Error("a reader failed")
		}
	}
	if t.Log(l.reads.Load(), "reads"); l.failures.Load() != 0 {
		t.Errorf("%d reads were wrong", l.failures.Load())
	}
}

// tellTime answers each line with the time.
func tellTime() {
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		fmt.Println(time.Now().UnixNano())
	}
}

func TestBlockedReadersAreWokenOnlyToRun(t *testing.T) {
	p := newPage(t)
	c := startChild(t, p, "teller")
	fmt.Fprintln(c.in)
	c.answer()
	still := planOf(0, stretch{time.Hour, 0}, stretch{Rate: 1})
	must.Get(0, p.Update(still))
	stoppedAt, _ := p.Now()
	fmt.Fprintln(c.in)
	must.Happen(t, "a reader sleeps", func() bool { return atomic.LoadUint64(&p.mem.control)&sleepers != 0 })

	for i := range 1000 {
		must.Get(0, p.Update(planOf(0, stretch{time.Minute - time.Duration(i)*time.Millisecond, 0}, stretch{Rate: 1})))
		if atomic.LoadUint64(&p.mem.control)&sleepers == 0 {
			t.Fatal("an update that left the clock still woke its readers")
		}
	}
	must.Get(0, p.Update(fullRate))
	if atomic.LoadUint64(&p.mem.control)&(sleepers|hurry) != 0 {
		t.Error("the update that restarted the clock woke nobody")
	}
	got := c.answer()
	if now, _ := p.Now(); got <= stoppedAt || got > now {
		t.Errorf("the reader got %d; the clock went from %d to %d", got, stoppedAt, now)
	}
}

func TestLibcProgramSeesFleetTime(t *testing.T) {
	p := newPage(t)
	p.Set(time.Date(2001, 2, 3, 0, 0, 0, 0, time.UTC).UnixNano())
	var out strings.Builder
	cmd := exec.Command("date", "-u", "+%F")
	cmd.Stdout = &out
	must.Get(0, tracee.Start(cmd, func(process *tracee.Tracee) error {
		_, err := p.Install(process)
		return err
	}))
	if err := cmd.Wait(); err != nil || out.String() != "2001-02-03\n" {
		t.Errorf("date said %q, %v", out.String(), err)
	}
}

// elsewhere is this process's memory with another's pid.
type elsewhere struct {
	self
	pid int
}

func (e elsewhere) Pid() int { return e.pid }

func TestAnotherTimeNamespaceIsRefused(t *testing.T) {
	cmd := exec.Command("unshare", "--map-root-user", "--time", "--monotonic", "100", "sh", "-c", "echo; read line")
	in, out := must.Get(cmd.StdinPipe()), must.Get(cmd.StdoutPipe())
	if err := cmd.Start(); err != nil {
		t.Skip(err)
	}
	defer func() { in.Close(); _ = cmd.Wait() }()
	if _, err := out.Read(make([]byte, 1)); err != nil {
		t.Skip("time namespaces are not allowed here")
	}
	if _, err := newPage(t).Install(elsewhere{pid: cmd.Process.Pid}); err == nil || !strings.Contains(err.Error(), "time namespace") {
		t.Errorf("got %v", err)
	}
}

var lastRead time.Time

// timeReads calls time.Now as often as each line says, and tells how long that took.
func timeReads() {
	for {
		var n int
		if _, err := fmt.Scan(&n); err != nil {
			return
		}
		start := kernelTime(unix.CLOCK_MONOTONIC)
		for range n {
			lastRead = time.Now()
		}
		fmt.Println(kernelTime(unix.CLOCK_MONOTONIC) - start)
	}
}

// BenchmarkTimeNow alternates short runs in three processes, so that a busy
// machine slows them alike. It reports medians.
func BenchmarkTimeNow(b *testing.B) {
	const calls = 20_000
	running, armed := newPage(b), newPage(b)
	must.Get(0, armed.Update(planOf(0, stretch{time.Hour, 0.9}, stretch{time.Second, 0}, stretch{Rate: 1})))
	plain := startChild(b, nil, "timer")
	stubbed := map[string]*child{"running": startChild(b, running, "timer"), "armed": startChild(b, armed, "timer")}
	cost := func(c *child) float64 {
		fmt.Fprintln(c.in, calls)
		return float64(c.answer()) / calls
	}
	samples := map[string][]float64{}
	for b.Loop() {
		for name, c := range stubbed {
			base := cost(plain)
			samples["plain-ns"] = append(samples["plain-ns"], base)
			samples[name+"-added-ns"] = append(samples[name+"-added-ns"], cost(c)-base)
		}
	}
	b.ReportMetric(0, "ns/op")
	for unit, values := range samples {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], unit)
	}
}
