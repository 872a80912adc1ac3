package losses

import (
	"os"
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/passlog"
)

// agentsOfOneBoot returns a way to start each in turn. None saves by its timer, as if each were killed first.
func agentsOfOneBoot(t *testing.T) (next func() *Table) {
	dir, orders := members.RunDir(t.TempDir()), hostapi.Orders{Fleet: "ours"}
	must.Succeed(t, os.Chmod(string(dir), 0o700))
	orders.Intents = orders.Intents.With(1, hostapi.Intent{}).With(2, hostapi.Intent{})
	return func() *Table {
		l := must.Get(Open(dir, orders, func() {}, time.Now))
		l.due = true
		return l
	}
}

// told sums up a breakpoint's runs, as the coordinator does once they are listed.
func told(l *Table, breakpoint int) (faults []api.Fault) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, run := range l.counts.Runs {
		if run.Breakpoint == breakpoint && run.GivenUp && !run.Withdrawn {
			faults = api.AddFaults(faults, api.Fault{Reason: run.Reason, Passes: run.Passes})
		}
	}
	return faults
}

func lostAt(l *Table, breakpoint int) (passes int) {
	for _, fault := range told(l, breakpoint) {
		passes += fault.Passes
	}
	return passes
}

func expectTold(t *testing.T, l *Table, breakpoint int, want ...api.Fault) {
	t.Helper()
	if l.Flush(); !slices.Equal(told(l, breakpoint), want) {
		t.Errorf("the owner of %d is told %+v, and not %+v", breakpoint, told(l, breakpoint), want)
	}
}

func TestAHitIsAmongTheUnsentBeforeItLeavesItsRing(t *testing.T) {
	next := agentsOfOneBoot(t)
	unsent := []UnsentHit{{1, Span{1, hitlog.Stamp{Run: 7, Number: 1}}}}
	next().Depart(Departure{Incarnation: 9, Places: []uint64{1}, Unsent: unsent}, func() {
		l := next()
		if !l.HasDeparted(passlog.Key{Incarnation: 9, Number: 1}) || l.HasDeparted(passlog.Key{Incarnation: 9, Number: 2}) {
			t.Error("the next agent would not take just the second hit from the ring")
		}
		l.SettleUnsent(nil, nil)
		expectTold(t, l, 1, api.Fault{Reason: api.WaitedOnLostDisk, Passes: 1})
	})
}

func TestThePassesThatAnOldDiskHasAreNotLost(t *testing.T) {
	next := agentsOfOneBoot(t)
	next().EditPasses(func(passes *passlog.Log) {
		for number := range 20 {
			passes.Wait(passlog.Key{Number: uint64(number + 1)}, 1+number/10, 0)
		}
	})
	l := next()
	l.EditPasses(func(passes *passlog.Log) {
		passes.Recover(func(pass passlog.Key) (passlog.State, hitlog.Stamp) {
			if pass.Number > 14 {
				return passlog.Ended, hitlog.Stamp{}
			}
			return passlog.Waiting, hitlog.Stamp{}
		})
	})
	expectTold(t, l, 1)
	expectTold(t, l, 2, api.Fault{Reason: api.WaitedOnLostDisk, Passes: 6})
}

func TestTheFileOfPassesStaysSmallAndOutlivesACutFrame(t *testing.T) {
	next := agentsOfOneBoot(t)
	l := next()
	for number := range uint64(10_000) {
		l.EditPasses(func(passes *passlog.Log) {
			passes.Wait(passlog.Key{Number: number + 2}, 1, 0)
			passes.End(passlog.Key{Number: number + 1})
		})
	}
	if size := must.Get(os.Stat(l.passes.path)).Size(); size > 2*spareBytes {
		t.Errorf("for one pass, the file has %d bytes", size)
	}
	must.Succeed(t, appendTo(l.passes.path, []byte{40, 1}))
	next().EditPasses(func(passes *passlog.Log) { passes.Wait(passlog.Key{Number: 1}, 1, 0) })
	if l := next(); l.passes.Len() != 2 || !l.HasDeparted(passlog.Key{Number: 10_001}) {
		t.Errorf("the log has %d passes", l.passes.Len())
	}
}

func TestHitsThatReturnWithTheirDiskAreLostNoMore(t *testing.T) {
	next := agentsOfOneBoot(t)
	next().NoteUnsent([]UnsentHit{{1, Span{1, hitlog.Stamp{Run: 7, Number: 1}}}})
	onEmptyDisk := next()
	onEmptyDisk.SettleUnsent(nil, nil)
	onEmptyDisk.Flush()
	l := next()
	l.SettleUnsent(hitlog.Versions{7: 1}, hitlog.Versions{7: 1})
	if l.Flush(); len(told(l, 1)) > 0 {
		t.Errorf("the hit is listed, and its owner is told %+v", told(l, 1))
	}
	if runs := l.RunsToList(true); len(runs) != 1 || !runs[0].Withdrawn {
		t.Errorf("the runs are %+v", runs)
	}
}

func TestADiskThatReturnsWithSomeHitsLeavesARunOfTheRest(t *testing.T) {
	next := agentsOfOneBoot(t)
	first := next()
	for i := range uint64(5) {
		first.NoteUnsent([]UnsentHit{{1, Span{i + 1, hitlog.Stamp{Run: 7, Number: i + 1}}}})
	}
	onEmptyDisk := next()
	onEmptyDisk.SettleUnsent(nil, nil)
	onEmptyDisk.GiveUp(1, Source{}, 10, api.WaitedOnLostDisk) // in the same run
	listed := onEmptyDisk.RunsToList(true)
	l := next()
	l.RunsToList(true)
	l.ForgetListedRuns()
	for range 2 {
		l.SettleUnsent(hitlog.Versions{7: 3}, nil)
	}
	expectTold(t, l, 1, api.Fault{Reason: api.WaitedOnLostDisk, Passes: 12})
	runs := l.RunsToList(true)
	if len(runs) != 2 || runs[0].ID != listed[0].ID || !runs[0].Withdrawn || runs[1].Withdrawn || runs[1].Passes != 12 {
		t.Errorf("after %+v, the runs are %+v", listed, runs)
	}
}
