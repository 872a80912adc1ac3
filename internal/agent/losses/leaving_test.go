package losses

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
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
	var err error
	if l.Flush(); l.At(1) > 1 {
		t.Fatalf("%d of 1 hit count as lost", l.At(1))
	} else if l.At(1) > 0 {
		err = fmt.Errorf("the hit is listed, and its owner is told %+v", l.FaultsAt(1))
	}
	knownbug.Expect(t, "returned-disk-leaves-its-run", err)
}
