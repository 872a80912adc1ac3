package losses

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/passlog"
)

func TestAClearedBreakpointsLostPassesAreListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, orders := members.RunDir(filepath.Join(t.TempDir(), "run")), hostapi.Orders{Fleet: "ours"}
		orders.Intents = orders.Intents.With(1, hostapi.Intent{})
		first := must.Get(Open(dir, orders, func() {}, time.Now))
		first.EditPasses(func(passes *passlog.Log) {
			for number := range uint64(3) {
				passes.Wait(passlog.Key{Number: number + 1}, 1, 0)
			}
		})
		first.NoteUnsent([]UnsentHit{{1, Span{1, hitlog.Stamp{Run: 7, Number: 1}}}})
		first.Flush()

		orders.Intents = orders.Intents.Without(1)
		withEmptyDisk := must.Get(Open(dir, orders, func() {}, time.Now))
		withEmptyDisk.EditPasses(func(passes *passlog.Log) {
			passes.Recover(func(passlog.Key) (passlog.State, hitlog.Stamp) { return passlog.Ended, hitlog.Stamp{} })
		})
		withEmptyDisk.SettleUnsent(nil, nil)
		expectTold(t, withEmptyDisk, 1, api.Fault{Reason: api.WaitedOnLostDisk, Passes: 4})
	})
}
