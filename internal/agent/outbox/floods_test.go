package outbox

import (
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

func TestOnlyAFloodsHitsWaitForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := open(t)
		go func() { _ = o.Write(t.Context(), nil, nil) }()
		var added, saved atomic.Int64
		add := func(breakpoint int, unread string) {
			record := hostapi.HitRecord{Hit: api.Hit{ID: strconv.FormatInt(added.Add(1), 10), Breakpoint: breakpoint, Kind: api.HitCapture}}
			o.Expect(breakpoint)
			o.Add(record.WithUnread(unread), func() { saved.Add(1) })
		}
		expect := func(when string, waiting int64) {
			t.Helper()
			if synctest.Wait(); added.Load()-saved.Load() != waiting {
				t.Fatalf("%s, %d of %d hits are saved", when, saved.Load(), added.Load())
			}
		}
		add(1, "too many")
		expect("after the first that is unread", 0)
		add(1, "too many")
		add(1, "")
		expect("in a flood", 2)
		add(2, "")
		expect("with a quiet breakpoint's hit", 0)
		add(1, "too many")
		time.Sleep(gatherTime)
		expect("after a while", 0)
		for range gatherHits {
			add(1, "too many")
		}
		expect("with many", 0)
		add(1, "too many")
		began := time.Now()
		if must.Succeed(t, o.Flush(t.Context())); time.Since(began) > 0 {
			t.Error("a flush waited for more hits")
		}
	})
}

func TestRationedHitsGatherApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rationed, quiet = 1, 2
		o := open(t)
		o.Ration(hostapi.Paces{rationed: rationedGatherTime})
		go func() { _ = o.Write(t.Context(), nil, nil) }()
		saved := make(chan string, 10)
		add := func(id string, breakpoint int, stack ...byte) {
			o.Expect(breakpoint)
			o.Add(hostapi.HitRecord{Hit: api.Hit{ID: id, Breakpoint: breakpoint, Kind: api.HitCapture}, Stack: stack}, func() { saved <- id })
		}
		expect := func(when, want string) {
			t.Helper()
			synctest.Wait()
			got := ""
			for len(saved) > 0 {
				got += <-saved
			}
			if got != want {
				t.Fatalf("%s, %q were saved, want %q", when, got, want)
			}
		}
		add("a", rationed, 1)
		add("b", rationed)
		add("c", quiet)
		o.AwaitExpected(t.Context(), func(int) bool { return false })
		expect("at once", "c")
		time.Sleep(rationedGatherTime)
		expect("after a while", "ba")
		add("d", rationed)
		began := time.Now()
		o.AwaitExpected(t.Context(), func(int) bool { return true })
		expect("as their breakpoint ends", "d")
		add("e", rationed)
		o.Ration(nil)
		add("f", rationed)
		expect("as their ration ends", "ef")
		if time.Since(began) > 0 {
			t.Error("a flush waited for more hits")
		}
	})
}

func TestABreakpointWaitsForAFloodOnlyIfItHasHitsInIt(t *testing.T) {
	o := open(t)
	o.Ration(hostapi.Paces{1: time.Second})
	write := func(id string, breakpoint int) hitlog.Versions {
		must.Succeed(t, o.save([]hostapi.HitRecord{{Hit: api.Hit{ID: id, Breakpoint: breakpoint}}}, func(*store.Tx) {}))
		return hitlog.Versions{o.lastWrite.Run: o.lastWrite.Number}
	}
	expect := func(when string, waits bool) {
		t.Helper()
		if o.SendsOnlyOthers(func(breakpoint int) bool { return breakpoint == 2 }) == waits {
			t.Errorf("%s, it waits: %v", when, !waits)
		}
	}
	own, flood := write("a", 2), write("b", 1)
	o.Compared(flood, nil)
	expect("before its hit is sent", true)
	o.Compared(flood, own)
	expect("once that is sent", false)
	better := write("a", 2)
	expect("with a better reading", true)
	o.Compared(hitlog.Versions{7: 1}, better)
	expect("while an earlier run's hits are not sent", true)
}
