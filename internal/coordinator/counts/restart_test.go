package counts

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

func (f *fleet) logOnAllHosts() {
	f.fleet.MayPass = func(int) []string { return f.hosts }
	f.fleet.Intent = func(int) (intent hostapi.Intent, _ bool) {
		intent.Log = "{n}"
		return intent, true
	}
}

func TestAPassWaitsForAHostWhoseAgentIsAway(t *testing.T) {
	for condition, hit := range map[string]string{"== 1": "1", "== 2": "2"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t, condition, 0)
			f.logOnAllHosts()
			f.fleet.AskWaiting = func(context.Context, string, int) (hostapi.Waiting, error) {
				time.Sleep(time.Second)
				return hostapi.Waiting{Epoch: 10, Serial: 1, Watermark: hitcount.Watermark{Since: int64(time.Second), Untested: 1}}, nil
			}
			go f.tell("b", 2, 0, hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
			time.Sleep(2 * time.Second)
			f.tell("a", 1, 0, hitcount.Report{Epoch: 10, Wanted: 1}, passAt(1, 1))
			synctest.Wait()
			f.expect(hit)
		})
	}
}

func TestAHitNamesAHostOfItsGroupThatDidNotAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, "", 1)
		f.logOnAllHosts()
		f.fleet.AskWaiting = func(ctx context.Context, _ string, _ int) (hostapi.Waiting, error) {
			<-ctx.Done()
			return hostapi.Waiting{}, ctx.Err()
		}
		f.tell("b", 2, 0, hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
		if hits := f.listed(); len(hits) != 1 || !strings.Contains(hits[0].Note, "host a, which did not answer") {
			t.Errorf("the hits are %+v", hits)
		}
	})
}

func TestTheSpansShowAHitThatOnlyItsHostHas(t *testing.T) {
	f := newFleet(t, "== 2", 0)
	f.onFullDisk(func(*store.Tx) {})
	report := hitcount.Report{Epoch: 10, Wanted: 3}
	first := f.report("a", report, passAt(1, 1), passAt(2, 2), passAt(3, 3))
	for _, reply := range []hostapi.CountReply{first, f.report("a", report)} { // the first may be lost
		counter := new(hitcount.Counter)
		counter.Reset(10)
		test, _ := hitcount.Parse("== 2", 0)
		hitcount.Open(counter, test).Apply(reply.Spans)
		for i, want := range []hitcount.Verdict{hitcount.Unmet, hitcount.Met, hitcount.Unmet} {
			if got, _ := hitcount.Open(counter, test).Verdict(uint64(i + 1)); got != want {
				t.Errorf("the next agent gives pass %d verdict %d, by %+v", i+1, got, reply.Spans)
			}
		}
	}
}

func TestHitsThatTheDiskRefusedAreStoredOnceItHasRoom(t *testing.T) {
	f := newFleet(t, "<= 2", 0)
	f.hosts = []string{"a"}
	disk, isFull := f.db, true
	f.start(disk.Through(func(change func(*store.Tx)) error {
		if !isFull {
			return disk.Update(change)
		}
		change(store.Memory{}.Tx())
		return errors.New("no room")
	}))
	first := passAt(1, 1)
	first.Record.Message = "whole"
	f.report("a", hitcount.Report{Epoch: 10, Wanted: 1}, first)
	f.report("a", hitcount.Report{Epoch: 10, Decided: 1, Limit: 1, Wanted: 3}, passAt(2, 2), passAt(3, 3))
	isFull = false
	f.FollowRoster([]int{1})
	if f.expect("1", "2"); !t.Failed() && f.listed()[0].Message != "whole" {
		t.Errorf("the hits are %+v", f.listed())
	}
}

func TestAfterALoneRestartPassesWaitUntilEveryHostHasCalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, "== 1", 0)
		f.start(f.db)
		var hasCalled atomic.Bool
		f.fleet.Unheard = func(bool) []string {
			if hasCalled.Load() {
				return nil
			}
			return []string{"a"}
		}
		go f.tell("b", 1, 0, hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
		time.Sleep(time.Minute)
		if status := must.Get(f.Describe(1)); status.Passes > 0 || !slices.Equal(status.Awaited, []string{"a"}) {
			t.Errorf("while a host is away, the count is %+v", status)
		}
		hasCalled.Store(true)
		time.Sleep(hitcount.RejoinTime - time.Second)
		f.tell("a", 1, 0, hitcount.Report{Epoch: 10, Wanted: 1}, passAt(1, 1))
		synctest.Wait()
		f.expect("1")
	})
}
