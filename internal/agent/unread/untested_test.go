package unread

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

func TestAnOldDisksPassesAreNotCountedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &host{}
		var last losses.Backlog
		agent := func(path string, ids ...string) (untested hostapi.Unoffered) {
			db := must.Get(store.Open(path, store.Migration{}))
			defer db.Close()
			q := must.Get(Open(Config{
				DB: db, Read: h.read, Retry: time.Second, Fleet: func() string { return "" }, Listed: func() {},
				Last: last, Backlog: func(now losses.Backlog) { last = now },
				List: func(_ context.Context, hits []hostapi.HitRecord, change func(*store.Tx)) error {
					for _, hit := range hits {
						h.note(hit.ID)
					}
					return db.Update(change)
				},
			}))
			for i, id := range ids {
				record := hostapi.HitRecord{Hit: api.Hit{ID: id, Time: time.Unix(0, int64(7+i))}, HitCondition: "% 2"}
				q.Add(Copy{Record: record, Pass: hostapi.Pass{Test: "true"}}, waiter{new(host), id})
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_ = q.Run(ctx)
			return q.Untested(0)
		}
		disk, old := filepath.Join(t.TempDir(), "db"), filepath.Join(t.TempDir(), "db")
		h.away = true
		if untested := agent(disk, "a", "b"); untested != (hostapi.Unoffered{Since: 7, Untested: 2}) {
			t.Errorf("with no reader, the untested passes are %+v", untested)
		}
		must.Succeed(t, os.WriteFile(old, must.Get(os.ReadFile(disk)), 0o600))
		h.away = false
		agent(disk)
		h.away = true
		agent(old, "c")
		h.away = false
		if left := agent(old); !slices.Equal(h.events, []string{"a", "b", "c"}) || left.Untested > 0 {
			t.Errorf("%q were counted, and %d wait", h.events, left.Untested)
		}
	})
}
