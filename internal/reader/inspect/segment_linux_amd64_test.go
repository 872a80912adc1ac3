package inspect

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/target"
)

// callers follows the links of a segment, all of which lead back into the subject.
func (x *subject) callers(segment api.Segment) []api.Frame {
	x.t.Helper()
	frames := segment.Frames
	for !segment.Caller.IsZero() {
		var err error
		segment, err = x.AtLink(segment.Caller, api.Detail{Locals: true})
		must.Succeed(x.t, err)
		frames = append(frames, segment.Frames...)
	}
	return frames
}

func secrets(frames []api.Frame) (list []string) {
	for _, f := range frames {
		if f.Function == "main.call" {
			list = append(list, variable(f.Locals, "secret").Value)
		}
	}
	return list
}

const threeCalls = "work serve call serve call serve call request main <untraced>"

func TestLinksLeadToCallers(t *testing.T) {
	t.Parallel()
	x := start(t, woven)
	hit := x.stopAt(mark("work"), "request", 2)
	segment := must.Get(x.AtHit(hit, api.Detail{Locals: true}))
	frames := x.callers(segment)
	equal(t, "stack", outline(frames), threeCalls)
	equal(t, "secrets", fmt.Sprint(secrets(frames)), "[1000 1001 1002]")
	caller := frameOf(t, frames, "main.call")
	equal(t, "line", caller.Line, lineOf("call"))
	equal(t, "an expression in a caller", x.eval(caller, "secret*2").Value, "2000")
	caller.Place.G = 0
	equal(t, "the same, found by number", x.eval(caller, "secret*2").Value, "2000")
	if library := frameOf(t, frames, "net/http.(*conn).serve"); !library.Library || library.Locals != nil {
		t.Errorf("got %+v, want a library frame with no locals", library)
	}

	other := segment.Caller
	other.Sequence++
	equal(t, "another call of that record", outline(must.Get(x.AtLink(other, api.Detail{})).Frames), "<returned>")
	x.release(hit)
	x.answer()
	equal(t, "a call that has ended", outline(must.Get(x.AtLink(segment.Caller, api.Detail{})).Frames), "<returned>")
	if _, err := x.AtHit(hit, api.Detail{}); !errors.Is(err, trap.ErrNotParked) {
		t.Errorf("a released hit: %v", err)
	}
	memory := must.Get(os.Open(fmt.Sprintf("/proc/%d/mem", x.cmd.Process.Pid)))
	defer memory.Close()
	if x.kill(); !x.file.Exited() {
		t.Error("a process that was killed has not exited")
	}
	// The kernel keeps a dead process's memory while anyone else is looking at it through /proc.
	must.Happen(t, "the kernel frees its memory", func() bool {
		_, err := memory.Read(make([]byte, 1))
		return errors.Is(err, io.EOF)
	})
	if _, err := x.AtLink(segment.Caller, api.Detail{}); !errors.Is(err, target.ErrExited) {
		t.Errorf("a process that has exited: %v", err)
	}
}

// awaitWaitingCallers waits until the handlers and clients above a hit in work have blocked. They may get a core only after the hit.
func (x *subject) awaitWaitingCallers() {
	x.t.Helper()
	isOnItsWay := func(stack api.GoroutineStack) bool {
		names := strings.Fields(outline(stack.Frames))
		isCaller := !slices.Contains(names, "work") && (slices.Contains(names, "serve") || slices.Contains(names, "call"))
		return isCaller && !slices.Contains([]string{"select", "chan receive", "sync.WaitGroup.Wait"}, stack.State)
	}
	must.Happen(x.t, "the callers wait", func() bool {
		x.freeze()
		defer x.thaw()
		return !slices.ContainsFunc(must.Get(x.Goroutines()), isOnItsWay)
	})
}

func TestWaitingGoroutinesAreShown(t *testing.T) {
	t.Parallel()
	for command, want := range map[string]string{
		"fanout": "work serve.func1 serve call fanout main <untraced>",
		"poller": "work poll call serve call poller main <untraced>",
		"loops":  "work serve.func2 serve call loops main <untraced>",
		"pool":   "work listen.func1 serve call pool main <untraced>",
	} {
		x := start(t, woven)
		x.arm(trap.Capture, mark("work"), "")
		x.send(command)
		hit, _ := x.next()
		x.awaitWaitingCallers()
		x.freeze()
		segment := x.copyHit(hit, copier.Options{}).Segment
		equal(t, command, outline(x.callers(segment)), want)
		if last := segment.Frames[len(segment.Frames)-1]; command == "poller" && (last.Tie != api.StartedBy || !last.Unproven) {
			t.Errorf("the poller's starter is shown as %+v", last)
		}
		equal(t, command+", frozen", outline(x.callers(must.Get(x.AtHit(hit, api.Detail{})))), want)
	}
}

func TestPlainBuildEndsInAGap(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		frames := x.frames(x.stopAt(mark("work"), "fanout"))
		equal(t, "stack", outline(frames), "work serve.func1 <untraced>")
		equal(t, "the dependency is a library", frameOf(t, frames, "golang.org/x/sync/errgroup.(*Group).Go.func1").Library, true)
	}, optimised, trimmed, pie)
}

// Whenever the park runs out, a capture is whole.
func TestCaptureOfAThreadThatGoesOn(t *testing.T) {
	t.Parallel()
	x := start(t, woven)
	x.arm(trap.Capture, mark("work"), "")
	x.traps.SetParkLimit(trap.DefaultParkLimit)
	for wait := time.Duration(0); wait < 2*trap.DefaultParkLimit; wait += trap.DefaultParkLimit / 16 {
		time.Sleep(12 * trap.DefaultParkLimit) // the stub's budget for parks recovers
		x.send("request", 0)
		hit, _ := x.next()
		time.Sleep(wait)
		segment := x.copyHit(hit, copier.Options{}).Segment
		x.traps.Release(hit)
		x.answer()
		equal(t, "stack", outline(segment.Frames), "work serve")
		equal(t, "home", variable(segment.Frames[0].Locals, "home").Value, `*main.Address {City: "fresh", Zip: 42}`)
	}
}

// A running goroutine may be frozen in its own code, in the clock stub, in the trap
// stub, in Go's signal handler, or in the slot of a displaced instruction.
func TestRunningGoroutinesUnwind(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		const spinners = 3
		x.run("spin", spinners)
		for round := range 150 {
			if round == 50 {
				x.arm(trap.Stop, mark("tick"), "limit < 0")
			}
			time.Sleep(time.Duration(round) * time.Microsecond)
			x.freeze()
			found := 0
			for _, stack := range must.Get(x.Goroutines()) {
				if len(stack.Frames) == 0 {
					t.Fatalf("goroutines %v have no frames", stack.Members)
				}
				names := outline(stack.Frames)
				if !slices.Contains([]string{"main", "spinner", "tick spinner", "use[...] spinner", "use[...] tick spinner", "spin.gowrap1", "spin main", ""}, names) {
					t.Fatalf("got %s: %+v", names, stack.Frames)
				}
				if strings.HasSuffix(names, "spinner") || strings.Contains(stack.Frames[0].Function, "gowrap") {
					found += stack.Count
				}
				if strings.HasSuffix(names, "tick spinner") {
					frame := frameOf(t, must.Get(x.AtGoroutine(stack.Members[0].IDs[0], api.Detail{Locals: true})).Frames, "main.spinner")
					equal(t, "line", frame.Line, lineOf("spinner"))
					equal(t, "secret", variable(frame.Locals, "secret").Value, "77")
				}
			}
			equal(t, "spinners", found, spinners)
			x.thaw()
		}
	}, optimised, pie)
}

func TestGoroutinesAreMerged(t *testing.T) {
	t.Parallel()
	x := start(t, optimised)
	x.run("idle", 2000)
	var stacks []api.GoroutineStack
	describe := func() string {
		var parts []string
		for _, s := range stacks {
			parts = append(parts, fmt.Sprint(s.State, " ", s.Count, " ", outline(s.Frames)))
		}
		slices.Sort(parts)
		return strings.Join(parts, ", ")
	}
	want := "chan receive 2000 receive, sleep 1 , syscall 1 blockInKernel, syscall 1 main"
	for deadline := time.Now().Add(patience); describe() != want && time.Now().Before(deadline); x.thaw() {
		time.Sleep(10 * time.Millisecond)
		x.freeze()
		stacks = must.Get(x.Goroutines())
	}
	equal(t, "stacks", describe(), want)
	equal(t, "the commonest comes last", len(stacks[len(stacks)-1].Members[0].IDs), 2000)

	second := slices.Clone(stacks[len(stacks)-1:])
	second[0].Members = []api.GoroutineIDs{{Process: "other", IDs: second[0].Members[0].IDs}}
	merged := stitch.MergeGoroutines(second, stacks)
	equal(t, "stacks in two processes", len(merged), len(stacks))
	equal(t, "their commonest", fmt.Sprint(merged[len(merged)-1].Count, len(merged[len(merged)-1].Members)), "4000 2")
}

func TestFramesAgreeWithDelves(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		x.run("idle", 1)
		x.stopAt(mark("work"), "request", 2)
		s := must.Get(x.tables())
		groups := must.Get(x.stacks(s, x.newMemory()).Groups(MaxFrames))
		for _, group := range groups {
			st := must.Get(x.stillOf(s, group.First.Addr, group.First.ID))
			must.Succeed(t, st.read(MaxFrames, func() error {
				return st.withDelve(func(d *delveTarget, thread *thread) error {
					var got, want []string
					for _, f := range st.frames {
						got = append(got, fmt.Sprintln(f.Func.Name, f.File, f.Line, f.PC, f.Offset()))
					}
					for _, f := range must.Get(proc.GoroutineStacktrace(d.target, must.Get(proc.GetG(thread)), MaxFrames, 0)) {
						want = append(want, fmt.Sprintln(f.Call.Fn.Name, f.Call.File, f.Call.Line, f.Current.PC, f.FrameOffset()))
					}
					equal(t, "frames", fmt.Sprint(got), fmt.Sprint(want))
					return nil
				})
			}))
		}
		if len(groups) < 15 {
			t.Errorf("only %d stacks were compared", len(groups))
		}
	}, woven, pie, unoptimised)
}

func TestDeepStackIsCut(t *testing.T) {
	t.Parallel()
	x := start(t, optimised)
	frames := x.frames(x.stopAt(mark("deep"), "deep", 5000))
	equal(t, "frames", len(frames), MaxFrames+1)
	equal(t, "the last", frames[MaxFrames].Function, "(outer frames are not shown)")
}

func TestFreedMemoryIsNotShown(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		zips := func(frames []api.Frame) (list []string) {
			frame := frameOf(t, frames, "main.stale")
			for _, name := range []string{"onStack", "onHeap", "kept"} {
				v := variable(must.Get(x.Locals(frame.Place)), name)
				if _, err := x.Eval(frame.Place, name+".Zip", api.Page{}); v.Unavailable && errors.Is(err, errStale) {
					list = append(list, "stale")
				} else {
					list = append(list, variable(v.Children, "Zip").Value)
				}
			}
			return list
		}
		hit := x.stopAt(mark("churned"), "stale", 1)
		equal(t, "before a collection", fmt.Sprint(zips(x.frames(hit))), "[1 1 1]")
		x.release(hit)
		x.answer()
		x.stopAt(mark("collected"), "stale", 2)
		equal(t, "after one", fmt.Sprint(zips(must.Get(x.AtGoroutine(1, api.Detail{Locals: true})).Frames)), "[stale stale 2]")
	}, optimised, unoptimised)
}
