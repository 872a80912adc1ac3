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

func expectTold(t *testing.T, l *Table, breakpoint int, want ...api.Fault) {
	t.Helper()
	if l.Flush(); !slices.Equal(l.FaultsAt(breakpoint), want) {
		t.Errorf("the owner of %d is told %+v, and not %+v", breakpoint, l.FaultsAt(breakpoint), want)
	}
}

func TestAPassIsInTheSumsBeforeItLeavesItsRing(t *testing.T) {
	next := agentsOfOneBoot(t)
	killed := next()
	killed.InRing(Uncounted, 1, +2)
	killed.NoteBacklog(Uncounted, Backlog{Stored: 2, Waiting: map[int]int{1: 2}})
	killed.Depart(Departure{Incarnation: 9, Unsafe: []uint64{1}, Queued: []QueuedPass{{Uncounted, 1}}}, func() {
		l := next()
		if !l.HasDeparted(9, 1) || l.HasDeparted(9, 2) {
			t.Error("the next agent would not take just the second pass from the ring")
		}
		l.NoteBacklog(Uncounted, Backlog{})
		expectTold(t, l, 1, api.Fault{Reason: api.WaitedOnLostDisk, Passes: 1})
	})
}

func TestThePassesThatAnOldDiskHasAreNotLost(t *testing.T) {
	l := agentsOfOneBoot(t)()
	l.NoteBacklog(Uncounted, Backlog{Stored: 20, Waiting: map[int]int{1: 10, 2: 10}})
	l.NoteBacklog(Uncounted, Backlog{Stored: 14, Waiting: map[int]int{1: 10, 2: 4}})
	expectTold(t, l, 1)
	expectTold(t, l, 2, api.Fault{Reason: api.WaitedOnLostDisk, Passes: 6})
}

func TestPassesThatWereOfferedMayNotBeLost(t *testing.T) {
	next := agentsOfOneBoot(t)
	killed := next()
	killed.NoteBacklog(Uncounted, Backlog{Stored: 5, Waiting: map[int]int{1: 3, 2: 2}})
	killed.NoteOffer(1)
	l := next()
	l.NoteBacklog(Uncounted, Backlog{})
	expectTold(t, l, 1, api.Fault{Reason: api.AtMostOnLostDisk, Passes: 3})
	expectTold(t, l, 2, api.Fault{Reason: api.WaitedOnLostDisk, Passes: 2})
}

func TestHitsThatReturnWithTheirDiskAreLostNoMore(t *testing.T) {
	next := agentsOfOneBoot(t)
	next().NoteUnsent([]UnsentHit{{1, Span{1, hitlog.Stamp{Run: 7, Number: 1}}}})
	onEmptyDisk := next()
	onEmptyDisk.SettleUnsent(nil, nil)
	onEmptyDisk.Flush()
	l := next()
	l.SettleUnsent(hitlog.Versions{7: 1}, hitlog.Versions{7: 1})
	if l.Flush(); l.At(1) != 0 || len(l.FaultsAt(1)) > 0 {
		t.Errorf("the hit is listed, and its owner is told of %d: %+v", l.At(1), l.FaultsAt(1))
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
