package counts

import (
	"path/filepath"
	"testing"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

type noOrders struct{}

func (noOrders) Get() *hostapi.Orders              { return new(hostapi.Orders) }
func (noOrders) KnownIDs() []int                   { return nil }
func (noOrders) Intent(int) (hostapi.Intent, bool) { return hostapi.Intent{}, false }

func TestClearedCounterStaysWhileItsStopIsHeld(t *testing.T) {
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
	defer db.Close()
	now, parked := int64(1), true
	counters := must.Get(trap.OpenCounters(filepath.Join(t.TempDir(), "counts")))
	table := New(Config{
		Counters: counters, Orders: noOrders{}, Outbox: must.Get(outbox.Open(db, new(losses.Table))),
		Now: func() int64 { return now }, Parked: func(int) bool { return parked },
	})
	c := must.Get(table.get(Spec{Breakpoint: 1, Key: 7, Times: 1}))
	c.Passes.Add(1)
	table.Follow()
	c.settled.Store(true)
	now += int64(2 * lingerTime)
	for _, parked = range []bool{true, false} {
		if table.Follow(); (must.Get(counters.Get(7)).Passes.Load() == 1) != parked {
			t.Errorf("with a thread parked: %v, the next agent would find the count otherwise", parked)
		}
	}
}
