package losses

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

func TestAClearedBreakpointsLostPassesAreListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, orders := members.RunDir(filepath.Join(t.TempDir(), "run")), hostapi.Orders{Fleet: "ours"}
		orders.Intents = orders.Intents.With(1, hostapi.Intent{})
		first := must.Get(Open(dir, orders, func() {}, time.Now))
		first.NoteBacklog(Unread, Backlog{Stored: 3, Waiting: map[int]int{1: 3}})
		first.NoteUnsent([]UnsentHit{{1, Span{1, hitlog.Stamp{Run: 7, Number: 1}}}})
		first.Flush()

		orders.Intents = orders.Intents.Without(1)
		withEmptyDisk := must.Get(Open(dir, orders, func() {}, time.Now))
		withEmptyDisk.NoteBacklog(Unread, Backlog{})
		withEmptyDisk.SettleUnsent(nil, nil)
		if runs := withEmptyDisk.RunsToList(true); len(runs) != 1 || runs[0].Passes != 4 {
			t.Errorf("4 passes were lost, and the runs are %+v", runs)
		}
	})
}
