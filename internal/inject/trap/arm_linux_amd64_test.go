package trap

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/token"
)

func TestProgramsThatCannotHaveTrapsStillRun(t *testing.T) {
	x, err := converse(t, exec.Command(buildTarget(t, "-ldflags=-s -w")))
	if !errors.Is(err, ErrStripped) || x.ask("scale", 4) != "2" {
		t.Errorf("a stripped program gave %v", err)
	}
	x, err = converse(t, exec.Command("cat"))
	if !errors.Is(err, ErrNotGo) || x.ask("echo") != "echo" {
		t.Errorf("cat gave %v", err)
	}
}

func TestArmedBeforeTheFirstInstruction(t *testing.T) {
	x := must.Get(launch(t, exec.Command(buildTarget(t)), func(x *target) {
		x.arm(Breakpoint{Places: append(x.entry("os.init"), x.entry("main.main")...), Mode: Record})
	}))
	must.Succeed(t, x.cmd.Wait())
	if hits := x.fresh(); len(hits) != 2 {
		t.Errorf("init and main gave %v", hits)
	}
}

func TestRefusalChangesNothing(t *testing.T) {
	x := start(t)
	good := x.entry("main.work")
	x.arm(Breakpoint{Places: good, Mode: Record})
	for want, pc := range map[string]uint64{
		"runtime.sighandler":         x.symbol("runtime.sighandler").Value,
		"gogo":                       x.symbol("gogo").Value,
		"main.deep: no instruction":  x.symbol("main.deep").Value + 1,
		"outside the program's code": 8,
	} {
		var refused *RefusedError
		err := x.Arm(Breakpoint{Places: append(x.entry("main.scale"), Place{PC: pc})})
		if !errors.As(err, &refused) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", want, err)
		}
	}
	if err := x.Arm(Breakpoint{Places: good, Owner: token.TagOf("ann")}); !errors.Is(err, token.ErrNotWoven) {
		t.Errorf("an owner in a plain build gave %v", err)
	}
	x.ask("scale")
	x.ask("work", 1, 1)
	if hits := x.fresh(); len(hits) != 1 || hits[0].Outcome != Recorded {
		t.Errorf("hits: %+v", hits)
	}
}

func TestForeignTrapReachesGo(t *testing.T) {
	var stderr bytes.Buffer
	cmd := exec.Command(buildTarget(t))
	cmd.Stderr = &stderr
	x := must.Get(converse(t, cmd))
	x.send("breakpoint")
	if err := cmd.Wait(); err == nil || !strings.Contains(stderr.String(), "SIGTRAP: trace trap") {
		t.Errorf("runtime.Breakpoint gave %v: %s", err, &stderr)
	}
}

func TestStackGrowthDoesNotRepeatAHit(t *testing.T) {
	x := start(t)
	x.arm(Breakpoint{Places: x.entry("main.deep"), Mode: Record})
	x.ask("deep", 500)
	if hits := x.fresh(); len(hits) != 500 {
		t.Errorf("500 calls gave %d hits", len(hits))
	}
}

func TestDisplacedFaultsPanicAsUsual(t *testing.T) {
	t.Run("plain", func(t *testing.T) { checkPanics(t, start(t)) })
	t.Run("cgo", func(t *testing.T) {
		needC(t)
		checkPanics(t, start(t, "-ldflags=-linkmode=external"))
	})
}

func checkPanics(t *testing.T, x *target) {
	want := x.ask("panics")
	x.arm(Breakpoint{Places: x.instructions("main.load", "main.divide", "main.method", "main.call"), Mode: Record})
	if got := x.ask("panics"); got != want || strings.Count(got, "runtime error") != 4 || len(x.fresh()) < 4 {
		t.Errorf("with traps: %s\nwithout: %s", got, want)
	}
}

// With a trap on every instruction of a loop that makes no calls, each signal
// finds the thread in a slot.
func TestHotLoopCanBePreemptedAndProfiled(t *testing.T) {
	x := start(t)
	places := x.instructions("main.spin")
	for i := range places {
		places[i].Condition = cond.Load(cond.Const(1<<47), 8)
	}
	x.arm(Breakpoint{Places: places})
	x.ask("profile")
	x.ask("spin", 2)
	must.Happen(t, "the loop runs", func() bool { return slices.Max(new(x.Faults(0))[:]) > 1000 })
	began := time.Now()
	ranBefore, queuedBefore := x.coreTimes()
	for i := range 200 {
		x.ask("collect", 1)
		// Only waits for a core are left out of the time. Those of several threads overlap, so what each of the two loops ran is the least that counts.
		ran, queued := x.coreTimes()
		took := time.Since(began)
		if own := max(took-(queued-queuedBefore), min(took, (ran-ranBefore)/2)); own > patience {
			t.Fatalf("%d collections took %v, and %v without the waits for a core", i+1, took, own)
		}
	}
	x.ask("stop")
	if x.Head() != 0 {
		t.Errorf("a faulting condition gave %d hits", x.Head())
	}
}

// coreTimes adds up for how long the target's threads have run, and have waited for a core.
func (x *target) coreTimes() (ran, queued time.Duration) {
	for _, thread := range must.Get(proc.Threads(x.cmd.Process.Pid)) {
		var r, q time.Duration
		text, _ := proc.Read(x.cmd.Process.Pid, "task/"+strconv.Itoa(thread)+"/schedstat") // with no figures, all time counts
		_, _ = fmt.Sscan(string(text), &r, &q)
		ran, queued = ran+r, queued+q
	}
	return ran, queued
}

func TestChurnUnderLoadKeepsCountsExact(t *testing.T) {
	x := start(t)
	steady := Breakpoint{ID: 1, Places: x.entry("main.work"), Mode: Record}
	steady.Places[0].Condition = cond.Const(1)
	churned := Breakpoint{ID: 2, Places: x.instructions("main.work", "main.run.func2"), Mode: Capture}
	x.arm(steady)
	x.ask("profile")
	x.ask("start", 2)
	counted := 0
	drain := func() {
		for _, hit := range x.fresh() {
			if x.Release(hit); hit.Breakpoint == steady.ID {
				counted++
			}
		}
	}
	for i := range 1000 {
		x.arm(churned)
		x.arm(steady)
		drain()
		if i%2 == 0 { // the agent dies with the breakpoint armed
			must.Succeed(t, x.Close())
			x.Process = must.Get(Adopt(x.cmd.Process.Pid, x.file))
		}
		if i%50 == 0 {
			x.ask("collect", 1)
		}
		must.Succeed(t, x.Disarm(churned.ID))
	}
	calls := must.Get(strconv.Atoi(x.ask("stop")))
	drain()
	if lost := int(x.Lost()); counted > calls || counted+lost < calls || counted == 0 {
		t.Errorf("%d calls gave %d hits, and %d lost", calls, counted, lost)
	}
}

func TestHeapIsReused(t *testing.T) {
	x := start(t)
	b := Breakpoint{Places: x.entry("main.work")}
	x.arm(b)
	before := x.header.heapEnd
	for range 1000 {
		x.arm(b)
		must.Succeed(t, x.Disarm(b.ID))
	}
	if used := x.header.heapEnd - before; used > 1024 {
		t.Errorf("one breakpoint at a time took %d bytes", used)
	}
}

func TestSlotsMapBackToTheProgram(t *testing.T) {
	x := start(t)
	places := x.instructions("main.call")
	x.arm(Breakpoint{Places: places})
	for pc, s := range x.siteAt {
		if got, sp := x.Original(s.slot, 100); got != pc || sp != 100 {
			t.Errorf("the slot of %#x maps to %#x, %d", pc, got, sp)
		}
	}
	if again := x.instructions("main.call"); len(again) != len(places) {
		t.Errorf("%d instructions became %d once unpatched", len(places), len(again))
	}
}
