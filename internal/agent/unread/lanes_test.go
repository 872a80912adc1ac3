package unread

import (
	"context"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/agent/pass"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

type noted func()

func (n noted) Read(hostapi.Reading) { n() }
func (noted) Stored(error)           {}

// Each message is how long the link and the reader take for its pass.
func readSlowly(ctx context.Context, passes []hostapi.Pass) ([]hostapi.Reading, error) {
	for _, p := range passes {
		notify.Sleep(ctx, must.Get(time.ParseDuration(p.Log)))
	}
	return make([]hostapi.Reading, len(passes)), ctx.Err()
}

func TestSlowPassesAreReadInOrderAndHoldUpNoOthers(t *testing.T) {
	const slow, plain, count = 1, 2, 100
	for _, cost := range []string{"300ms", "3s", "1m"} {
		synctest.Test(t, func(t *testing.T) {
			db := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
			defer db.Close()
			var mu sync.Mutex
			listed := map[int][]string{}
			list := func(hit api.Hit) {
				mu.Lock()
				defer mu.Unlock()
				listed[hit.Breakpoint] = append(listed[hit.Breakpoint], hit.ID)
			}
			q := must.Get(Open(Config{
				DB: db, Read: readSlowly, Retry: time.Second, Fleet: func() string { return "" }, Ending: func([]string) {}, Left: func([]string) {}, Dropped: func(*hostapi.HitRecord, *pass.Pass) {},
				List: func(_ context.Context, hits []hostapi.HitRecord, change func(*store.Tx)) error {
					for _, hit := range hits {
						list(hit.Hit)
					}
					return db.Update(change)
				},
			}))
			add := func(breakpoint, number int, cost string) string {
				hit := api.Hit{ID: strconv.Itoa(number), Breakpoint: breakpoint}
				q.Add(Copy{Record: hostapi.HitRecord{Hit: hit, Stack: []byte{1}}, Pass: hostapi.Pass{Log: cost}}, noted(func() { list(hit) }))
				return hit.ID
			}
			expect := func(breakpoint int, after time.Duration, want ...string) {
				time.Sleep(after)
				mu.Lock()
				defer mu.Unlock()
				if !slices.Equal(listed[breakpoint], want) {
					t.Errorf("at %s each, breakpoint %d has the hits %v", cost, breakpoint, listed[breakpoint])
				}
			}
			var all []string
			for number := range count {
				all = append(all, add(slow, number, cost))
			}
			first := add(plain, 1, "1ms")
			go func() { _ = q.Run(t.Context()) }()
			expect(plain, 10*time.Second, first)
			expect(plain, time.Second, first, add(plain, 2, "1ms"))
			expect(slow, 2*count*must.Get(time.ParseDuration(cost)), all...)
		})
	}
}
