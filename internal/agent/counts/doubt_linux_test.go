package counts

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

// Its thread stopped waiting before the ruling came. The coordinator is away, so the doubt stands.
func TestAStoredPassThatWasNumberedEarlyWaitsForItsDoubtToBeSettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := New(Config{Counters: must.Get(trap.OpenCounters(filepath.Join(t.TempDir(), "counts"))), Orders: noOrders{}, Uplink: new(uplink.Link)})
		c := must.Get(table.get(Spec{Breakpoint: 1, Key: 7, HitCondition: everyPass, Times: 1}))
		c.rulings.put("a-1", ruling{CountRuling: hostapi.CountRuling{Met: true, Number: 1, Doubt: "host b", IsEarly: true}})
		record := hostapi.HitRecord{Hit: api.Hit{ID: "a-1", Breakpoint: 1}, HitCondition: everyPass}
		record.Waits = hitlog.Place{Key: 7, Times: 1, Epoch: c.Epoch.Load(), Pass: 1}
		settled := table.changed.Next()
		if !table.JudgeStored(&record) || !record.AwaitsVerdict() {
			t.Errorf("at first it is %+v", record)
		}
		<-settled
		if !table.JudgeStored(&record) || record.Pass != 1 || record.Doubt != "host b" {
			t.Errorf("in the end it is %+v", record)
		}
	})
}
