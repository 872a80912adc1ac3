package inspect

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
)

func TestAConditionDoesNotReadAFreedObject(t *testing.T) {
	t.Parallel()
	location := fmt.Sprint("main.go:", 1+slices.Index(strings.Split(written("reused").Files["main.go"], "\n"), "\tuse(1)"))
	for _, build := range []string{"default", "debug-main"} {
		x := startWritten(t, "reused", build)
		x.arm(trap.Record, location, "o.id != 1")
		met, _ := x.arm(trap.Record, location, "o.id == 1")
		x.run()
		var hits []uint32
		for _, hit := range x.fresh() {
			hits = append(hits, hit.Breakpoint)
		}
		equal(t, build+": the breakpoints that were hit", fmt.Sprint(hits), fmt.Sprint([]uint32{met}))
	}
}

func TestObjectsAreKeptOnlyWhileAConditionNeedsThem(t *testing.T) {
	t.Parallel()
	x, location := startWritten(t, "lingering", "default"), markIn("lingering", "watched")
	expect := func(when, function, want string) {
		t.Helper()
		x.send(function)
		equal(t, when, x.answer(), want)
	}
	x.arm(trap.Record, location, "o != nil")
	expect("with a condition that follows no pointer", "watched", "freed")
	first, _ := x.arm(trap.Record, location, "o.id == 1")
	second, _ := x.arm(trap.Record, location, "o.id == 2")
	expect("with two that do", "watched", "kept")
	expect("in another function", "bystander", "freed")
	x.adopt()
	must.Succeed(t, x.traps.Disarm(first))
	expect("with one of the two", "watched", "kept")
	must.Succeed(t, x.traps.Disarm(second))
	expect("with neither", "watched", "freed")
}

// adopt does what a restarted agent does.
func (x *subject) adopt() {
	must.Succeed(x.t, x.traps.Close())
	x.traps = must.Get(trap.Adopt(x.cmd.Process.Pid, x.trapFile))
}

func TestAConditionOnAStackThatNowHoldsObjectsIsRightOrLabelled(t *testing.T) {
	t.Parallel()
	for _, build := range []string{"debug-main", "unoptimised"} {
		r := &trial{T: t, build: build, dir: t.TempDir()}
		must.Succeed(t, written("lingering").Write(r.dir))
		r.compile()
		for _, size := range []string{"small", "large"} {
			x := r.start(t)
			id, _ := x.arm(trap.Record, markIn("lingering", "moved"), "o.id == 1")
			x.run(size)
			equal(t, fmt.Sprint(build, ", ", size, ": hits and labelled misses"), uint64(len(x.fresh()))+x.traps.Faults(id)[cond.MayBeFreed], 1)
		}
	}
}
