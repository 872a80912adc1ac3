package losses

import (
	"os"
	"testing"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

func TestOnlyHitsThatNeitherDiskHasCountAsLost(t *testing.T) {
	const run, writes = 7, 3 * maxUnsent
	orders := hostapi.Orders{Fleet: "ours"}
	orders.Intents = orders.Intents.With(1, hostapi.Intent{})
	for _, c := range []struct{ here, there, lost int }{{writes, 0, 0}, {0, writes, 0}, {0, 0, writes}, {10, 4, writes - 10}, {4, writes - 5, 5}} {
		dir := members.RunDir(t.TempDir())
		must.Succeed(t, os.Chmod(string(dir), 0o700))
		killed := must.Get(Open(dir, orders, func() {}, time.Now))
		for i := range uint64(writes) {
			killed.NoteUnsent([]UnsentHit{{1, Span{i + 1, hitlog.Stamp{Run: run, Number: i + 1}}}})
		}
		if killed.SettleUnsent(nil, nil); lostAt(killed, 1) != 0 {
			t.Fatal("hits that were stored during an exchange count as lost")
		}
		next := must.Get(Open(dir, orders, func() {}, time.Now))
		next.due = true // so that no timer writes after the folder has gone
		for range 2 {
			next.SettleUnsent(hitlog.Versions{run: uint64(c.here)}, hitlog.Versions{run: uint64(c.there)})
		}
		if next.Flush(); lostAt(next, 1) != c.lost {
			t.Errorf("with %+v, %d count as lost", c, lostAt(next, 1))
		}
	}
}

func TestACountThatMayBeTooHighSaysSo(t *testing.T) {
	const run = 7
	orders := hostapi.Orders{Fleet: "ours"}
	orders.Intents = orders.Intents.With(1, hostapi.Intent{}).With(2, hostapi.Intent{})
	for there, reason := range map[uint64]string{0: api.WaitedOnLostDisk, 1: api.AtMostOnLostDisk} {
		dir := members.RunDir(t.TempDir())
		must.Succeed(t, os.Chmod(string(dir), 0o700))
		write := Span{1, hitlog.Stamp{Run: run, Number: 2}}
		must.Get(Open(dir, orders, func() {}, time.Now)).NoteUnsent([]UnsentHit{{1, write}, {2, write}})
		next := must.Get(Open(dir, orders, func() {}, time.Now))
		next.due = true // so that no timer writes after the folder has gone
		next.SettleUnsent(nil, hitlog.Versions{run: there})
		next.Flush()
		if got := told(next, 1); len(got) != 1 || got[0] != (api.Fault{Reason: reason, Passes: 1}) {
			t.Errorf("with %d of 2 writes delivered, the owner is told %+v", there, got)
		}
	}
}
