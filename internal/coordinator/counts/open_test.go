package counts

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

func TestAPassWaitsForAHostWhoseAgentIsAway(t *testing.T) {
	var overtaken error
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, "", 1)
		f.fleet.AskWaiting = func(context.Context, string, int) (hostapi.Waiting, error) {
			return hostapi.Waiting{Epoch: 10, Serial: 1, Unoffered: hostapi.Unoffered{Since: int64(time.Second)}}, nil
		}
		go f.tell("b", 2, 0, hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
		time.Sleep(time.Second)
		f.tell("a", 3, 0, hitcount.Report{Epoch: 10, Wanted: 1}, passAt(1, 1))
		synctest.Wait()
		if hits := f.listed(); len(hits) != 1 {
			t.Errorf("the hits are %+v", hits)
		} else if hits[0].ID != "1" {
			overtaken = errors.New("the second pass is the hit")
		}
	})
	knownbug.Expect(t, "agent-restart-picks-wrong-pass", overtaken)
}

func TestTheSpansShowAHitThatOnlyItsHostHas(t *testing.T) {
	f := newFleet(t, "== 1", 0)
	f.onFullDisk(func(*store.Tx) {})
	reply := f.report("a", hitcount.Report{Epoch: 10, Wanted: 1}, passAt(1, 1))
	if !reply.Unstored || !reply.Rulings["1"].Met {
		t.Fatalf("the answer is %+v", reply)
	}
	var lost error
	if !slices.ContainsFunc(reply.Spans, func(s hitcount.Span) bool { return s.Met || s.Number == 1 }) {
		lost = errors.New("the next agent would take the hit for a miss")
	}
	knownbug.Expect(t, "full-disk-restart-loses-counted-hits", lost)
}
