package trap

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hitcount"
)

func TestStopHoldsTheClockAndShowsRegisters(t *testing.T) {
	builds := map[string][]string{"plain": nil, "pie": {"-buildmode=pie"}, "unoptimised": {"-gcflags=-N -l"}}
	if _, err := exec.LookPath("gcc"); err == nil {
		builds["cgo"] = []string{"-ldflags=-linkmode=external"}
		builds["cgo pie"] = []string{"-ldflags=-linkmode=external", "-buildmode=pie"}
	}
	for name, flags := range builds {
		t.Run(name, func(t *testing.T) { checkStop(t, start(t, flags...)) })
	}
	t.Run("namespaces", func(t *testing.T) {
		attr := &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWPID | syscall.CLONE_NEWNS}
		trial, cmd := exec.Command(buildTarget(t)), exec.Command(buildTarget(t))
		trial.SysProcAttr, cmd.SysProcAttr = attr, attr
		if err := trial.Run(); err != nil {
			t.Skipf("not allowed here: %v", err)
		}
		checkStop(t, must.Get(converse(t, cmd)))
	})
}

func checkStop(t *testing.T, x *target) {
	x.allowHolds(time.Hour)
	x.arm(Breakpoint{ID: 7, Places: x.entry("main.scale")})
	x.send("scale", 6)
	hit := x.await()[0]
	must.Happen(t, "the clock is held", x.clockHeld)
	time.Sleep(3 * DefaultParkLimit)

	thread := must.Get(x.Thread(hit))
	x0 := thread.Float[160:]
	if hit.Breakpoint != 7 || hit.Outcome != Held || hit.PC != x.symbol("main.scale").Value || thread.PC != hit.PC ||
		thread.General[0] != 6 || math.Float64frombits(binary.LittleEndian.Uint64(x0)) != 0.5 {
		t.Fatalf("hit %+v has thread %+v", hit, thread)
	}
	_, err := os.Stat(fmt.Sprintf("/proc/%d/task/%d", x.pid, thread.ID))
	must.Succeed(t, err)

	thread.General[0] = 10
	binary.LittleEndian.PutUint64(x0, math.Float64bits(1.5))
	must.Succeed(t, x.SetRegisters(hit, thread.Registers))
	if !x.Release(hit) || x.Release(hit) {
		t.Error("only the first release should find the thread parked")
	}
	x.allowHolds(0)
	if got := x.answer(); got != "15" {
		t.Errorf("10 * 1.5 came to %s", got)
	}
	if _, err := x.Thread(hit); !errors.Is(err, ErrNotParked) {
		t.Errorf("a released thread gave %v", err)
	}
}

func TestHundredGoroutinesGiveHundredHits(t *testing.T) {
	x := start(t)
	x.allowHolds(time.Hour)
	x.arm(Breakpoint{Places: x.entry("main.work")})
	x.send("work", 100, 1)
	for x.seen < 100 {
		for _, hit := range x.await() {
			if !x.Release(hit) {
				t.Fatalf("hit %+v was not parked", hit)
			}
		}
		x.allowHolds(time.Hour)
		time.Sleep(time.Millisecond) // a hold that follows its release ends on the next turn
		x.allowHolds(time.Hour)
	}
	x.allowHolds(0)
	if calls := x.answer(); calls != "100" || x.Head() != 100 {
		t.Errorf("%s calls gave %d hits", calls, x.Head())
	}
}

func TestHoldEndsByItself(t *testing.T) {
	x := start(t)
	x.ask("ready")
	x.arm(Breakpoint{Places: x.entry("main.work")})
	x.allowHolds(time.Hour)
	x.send("work", 1, 1)
	hit := x.await()[0]
	x.allowHolds(50 * time.Millisecond)
	if x.answer(); x.Release(hit) {
		t.Error("the thread ran on, yet was still parked")
	}
	if thread, err := x.Thread(hit); err != nil || thread.PC != hit.PC {
		t.Errorf("it left no copy of itself: %+v, %v", thread, err)
	}
}

func TestParksWithNoAgentDoNotAddUp(t *testing.T) {
	for _, mode := range []Mode{Stop, Capture} {
		x := start(t)
		x.arm(Breakpoint{Places: x.entry("main.work"), Mode: mode})
		x.ask("work", 1, 100_000)
		hits := x.fresh()
		count := outcomes(hits)
		elapsed := time.Duration(hits[len(hits)-1].Real - hits[0].Real)
		parked := time.Duration(count[Parked]) * DefaultParkLimit
		if count[Parked] == 0 || count[Parked]+count[Copied]+count[Overloaded] != 100_000 || parked > elapsed/expiredCost+2*DefaultParkLimit {
			t.Errorf("mode %d: outcomes %v in %v", mode, count, elapsed)
		}
		if x.page.Mark() != 0 {
			t.Errorf("mode %d held the clock", mode)
		}
	}
}

func TestExtendedParkLastsTwoLimits(t *testing.T) {
	t.Parallel()
	const limit = 300 * time.Millisecond
	x := start(t)
	x.SetParkLimit(limit)
	x.arm(Breakpoint{Places: x.entry("main.work"), Mode: Capture})
	x.send("work", 1, 1)
	hit := x.await()[0]
	extended := x.Extend(hit) && x.page.Real()-hit.Real < int64(limit/2)
	if x.answer(); extended && x.page.Real()-hit.Real < int64(2*limit) || x.Extend(hit) {
		t.Error("the thread left early, or never")
	}
}

func TestUnmetPassesStayInTheProcess(t *testing.T) {
	t.Parallel()
	x := start(t)
	test, counter := must.Get(hitcount.Parse("% 1000", 0)), must.Get(x.counters.Get(1))
	account, book := hitcount.Open(counter.Counter, test), hitcount.Book{Test: test}
	x.arm(Breakpoint{Places: x.entry("main.work"), Mode: Record, Counter: counter})
	x.ask("work", 1, 3)
	r := account.Report()
	book.Note("", r)
	book.Skip(r.Epoch, r.Wanted, 0)
	share, _ := book.Share(r.Epoch, 1, 0)
	account.Apply(append(book.Hosts[r.Epoch].Unheard, share))
	x.ask("work", 4, 2500)
	account.GiveBack()
	x.ask("work", 1, 1)
	var passes []uint64
	for _, hit := range x.fresh() {
		passes = append(passes, hit.Pass)
	}
	if slices.Sort(passes); !slices.Equal(passes, []uint64{1, 2, 3, 1000, 2000, 3000, 4000, 5000, 6000, 7000, 8000, 9000, 10_000, 10_004}) {
		t.Errorf("these passes left the process: %v", passes)
	}
}

func TestPostponedHitsNeitherParkNorRingWhileHushed(t *testing.T) {
	x := start(t)
	x.SetParkLimit(time.Hour)
	x.arm(Breakpoint{ID: 1, Places: x.entry("main.work"), Mode: Capture})
	later, bell := x.page.Real()+int64(time.Hour), x.page.Bell()
	x.Postpone(1, 0, later)
	x.Hush(later)
	x.ask("work", 1, 50)
	if count := outcomes(x.fresh()); count[RateLimited] != 50 || x.page.Bell() != bell {
		t.Errorf("the hits were %v, and rang %d times", count, x.page.Bell()-bell)
	}
	x.arm(Breakpoint{ID: 2, Places: x.entry("main.work"), Mode: Capture})
	x.send("work", 1, 1)
	must.Happen(t, "a hit that parks rings", func() bool { return x.page.Bell() != bell })
	x.ReleaseAll()
	x.answer()
}

func TestManyBreakpointsShareAnAddress(t *testing.T) {
	x := start(t)
	x.SetParkLimit(time.Hour)
	places := x.entry("main.work")
	for id := range uint32(MaxSharers) {
		x.arm(Breakpoint{ID: id, Places: places, Mode: Capture + Mode(id%2)})
	}
	var refused *RefusedError
	if err := x.Arm(Breakpoint{ID: MaxSharers, Places: places}); !errors.As(err, &refused) {
		t.Errorf("one too many gave %v", err)
	}
	must.Succeed(t, x.Disarm(100))
	x.send("work", 1, 1)
	hits := x.await()
	var ids []uint32
	for _, hit := range hits {
		ids = append(ids, hit.Breakpoint)
		if hit.Outcome.Parks() && (!x.IsParked(hit) || !x.Release(hit)) {
			t.Fatalf("the thread left before the release of %+v", hit)
		}
		x.Release(hits[0]) // repeats must not count
	}
	if x.answer(); len(ids) != MaxSharers-1 || !slices.Equal(ids, x.Armed()) {
		t.Errorf("hits were of %v", ids)
	}
}

func TestGoroutineFilter(t *testing.T) {
	x := start(t)
	x.SetParkLimit(time.Hour)
	x.arm(Breakpoint{Places: x.entry("main.scale"), Mode: Capture})
	x.send("scale")
	hit := x.await()[0]
	main := must.Get(x.Thread(hit))
	x.Release(hit)
	x.answer()
	x.arm(Breakpoint{Places: x.entry("main.work"), Mode: Record, G: main.G()})
	x.ask("work", 8, 10)
	x.ask("time", 3)
	if hits := x.fresh(); len(hits) != 3 {
		t.Errorf("the main goroutine's 3 calls gave %d hits", len(hits))
	}
}

func TestFullRingCountsWhatItLosesAndOutlivesTheProcess(t *testing.T) {
	x := start(t)
	x.arm(Breakpoint{ID: 3, Places: x.entry("main.work"), Mode: Record})
	x.ask("work", 4, 1000)
	x.fresh()
	x.ask("work", 4, largestWindow/4+25)
	must.Succeed(t, x.Close())
	must.Succeed(t, x.in.Close())
	must.Succeed(t, x.cmd.Wait())

	x.Process = must.Get(Adopt(x.cmd.Process.Pid, x.file))
	x.seen = 4000
	if kept := len(x.Hits(0)); kept != largestWindow || len(x.fresh()) != kept || x.Lost() != 100 || x.LostBy()[3] != 100 {
		t.Errorf("%d hits were kept and %d lost", kept, x.Lost())
	}
	if used := x.bytesUsed(); used > memberBytes {
		t.Errorf("the file still takes %d bytes", used)
	}
	if err := x.Arm(Breakpoint{}); !errors.Is(err, ErrExited) {
		t.Errorf("arming the dead gave %v", err)
	}
}

// The first agent is done with one of the thread's two hits.
func TestAdoptedHitsCanBeReleased(t *testing.T) {
	x := start(t)
	x.ask("ready")
	x.allowHolds(time.Hour)
	x.arm(Breakpoint{ID: 4, Places: x.entry("main.work"), Mode: Capture})
	x.arm(Breakpoint{ID: 5, Places: x.entry("main.work")})
	x.send("work", 1, 2)
	must.Happen(t, "the clock is held", x.clockHeld)
	first := x.Hits(0)[0]
	x.Release(first)
	x.Ack(first.Seq)
	must.Succeed(t, x.Close())

	x.Process = must.Get(Adopt(x.cmd.Process.Pid, x.file))
	hits := x.fresh()
	if !slices.Equal(x.Armed(), []uint32{4, 5}) || len(hits) != 2 || len(x.Parked()) != 1 {
		t.Fatalf("adopted breakpoints %v and hits %v", x.Armed(), hits)
	}
	for _, hit := range hits {
		must.Succeed(t, x.Disarm(hit.Breakpoint))
		x.Release(hit)
	}
	x.allowHolds(time.Hour)
	x.answer()
	if x.Ack(2); x.Head() != 2 || len(x.Hits(0)) != 0 {
		t.Errorf("of %d hits, these are left: %v", x.Head(), x.Hits(0))
	}
}

func TestLateAgentFindsACopy(t *testing.T) {
	x := start(t)
	x.arm(Breakpoint{Places: x.entry("main.consume"), Mode: Capture, HoldsReply: true})
	const calls = copySlots + 4
	for i := range calls {
		// Every other call begins with all the debt that still allows a copy. Left alone, the debt depends on how often the target is preempted.
		x.header.debtEnd = x.page.Real() + int64(i%2*copyDebtLimits)*int64(DefaultParkLimit)
		x.ask("consume", 100+i)
	}
	hits := x.fresh()
	if count := outcomes(hits); count[Parked]+count[Copied] != calls {
		t.Fatalf("outcomes: %v", count)
	}
	for i, hit := range hits {
		thread, err := x.Thread(hit)
		if i < calls-copySlots {
			if !errors.Is(err, ErrNotParked) {
				t.Errorf("hit %d, whose copy was replaced, gave %v", i, err)
			}
			continue
		}
		must.Succeed(t, err)
		word := func(addr uint64) uint64 {
			var page [pageBytes]byte
			if !x.ReadCopy(hit, &page, addr&^(pageBytes-1)) {
				t.Fatalf("the copy of hit %d lacks %#x", i, addr)
			}
			return binary.LittleEndian.Uint64(page[addr%pageBytes:])
		}
		caller, value := x.symbol("main.run"), word(word(word(thread.General[0]+8)+8))
		if thread.PC != hit.PC || word(thread.SP())-caller.Value >= caller.Size || value != uint64(100+i) || x.IsParked(hit) {
			t.Errorf("hit %d has value %d and thread %+v", i, value, thread)
		}
	}
}
