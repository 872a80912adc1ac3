package outbox

import (
	"slices"
	"strconv"
	"sync"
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

func TestRationedHitsWaitLongerButHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rationed, flooding, quiet = 1, 2, 3
		o := open(t)
		o.Ration(hostapi.Paces{rationed: rationedGatherTime})
		go func() { _ = o.Write(t.Context(), nil, nil) }()
		added := 0
		timeToSave := func(breakpoints ...int) time.Duration {
			began := time.Now()
			var saving sync.WaitGroup
			for _, breakpoint := range breakpoints {
				added++
				record := hostapi.HitRecord{Hit: api.Hit{ID: strconv.Itoa(added), Breakpoint: breakpoint, Kind: api.HitCapture}, Skipped: breakpoint != quiet}
				saving.Add(1)
				o.Expect(breakpoint)
				o.Add(record, saving.Done)
			}
			saving.Wait()
			return time.Since(began)
		}
		timeToSave(flooding)
		got := []time.Duration{timeToSave(rationed, flooding), timeToSave(rationed, quiet), timeToSave(rationed)}
		if want := []time.Duration{gatherTime, 0, rationedGatherTime}; !slices.Equal(got, want) {
			t.Errorf("they waited %v, want %v", got, want)
		}
	})
}

func TestOnlyRationedCapturesMoveInAWrite(t *testing.T) {
	o := open(t)
	o.Ration(hostapi.Paces{1: rationedGatherTime})
	hit := func(id string, breakpoint int, stack []byte) hostapi.HitRecord {
		return hostapi.HitRecord{Hit: api.Hit{ID: id, Breakpoint: breakpoint, Kind: api.HitCapture}, Stack: stack}
	}
	order := ""
	for _, record := range o.rationedStacksLast([]hostapi.HitRecord{hit("a", 1, []byte{1}), hit("b", 2, []byte{1}), hit("c", 1, []byte{1}), hit("d", 1, nil)}) {
		order += record.ID
	}
	if order != "bdac" {
		t.Errorf("the order is %s", order)
	}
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
