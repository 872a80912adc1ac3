package unread

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

// The reader is away, or fails at first. The second pass needs no reader.
func TestAPassThatOnlyWaitsStaysBehindTheEarlierOneOfItsOrder(t *testing.T) {
	for order, record := range map[string]hostapi.HitRecord{"a count": {HitCondition: "% 2"}, "a process": {Hit: api.Hit{Kind: api.HitLog}}} {
		for _, h := range []*host{{away: true}, {failures: 3}} {
			synctest.Test(t, func(t *testing.T) {
				db := storetest.Open(t)
				q := must.Get(Open(Config{
					DB: db, Read: h.read, Retry: time.Second, Fleet: func() string { return "" }, Ending: func([]string) {}, Left: func([]string) {},
					List: func(_ context.Context, hits []hostapi.HitRecord, change func(*store.Tx)) error {
						for _, hit := range hits {
							h.note("listed " + hit.ID)
						}
						return db.Update(change)
					},
				}))
				record.ID, record.Time = "p-1", time.Unix(0, 7)
				q.Add(Copy{Record: record, Pass: hostapi.Pass{Test: "flaky"}}, waiter{h, record.ID})
				record.ID, record.Time = "p-2", time.Unix(0, 8)
				q.Add(Copy{Record: record, OnlyWaits: true}, waiter{h, record.ID})
				isEmpty := func() bool { return !q.HasMessagesOf(&record) && q.Untested(0) == hitcount.Watermark{} }
				if isEmpty() || record.HitCondition != "" && q.Untested(0) != (hitcount.Watermark{Since: 7, Untested: 2}) {
					t.Errorf("in %s, later passes would not wait: %+v", order, q.Untested(0))
				}
				time.AfterFunc(10*time.Second, func() { h.locked(func() { h.away = false }) })
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				_ = q.Run(ctx)
				if !slices.Equal(h.events, []string{"stored p-1", "stored p-2", "listed p-1", "listed p-2"}) || !isEmpty() {
					t.Errorf("in %s: %q", order, h.events)
				}
			})
		}
	}
}
