package outbox

import (
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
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
