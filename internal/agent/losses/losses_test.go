package losses

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hostapi"
)

func TestNextAgentGoesOnFromTheLossesThatWereTold(t *testing.T) {
	const process = 9
	dir := members.RunDir(t.TempDir())
	must.Succeed(t, os.Chmod(string(dir), 0o700))
	must.Succeed(t, os.WriteFile(dir.TrapFile(process), nil, 0o600))
	orders := hostapi.Orders{Fleet: "ours"}
	orders.Intents = orders.Intents.With(1, hostapi.Intent{}).With(2, hostapi.Intent{})
	open := func() *Table {
		l := must.Get(Open(dir, orders, func() {}, time.Now))
		l.due = true // so that no timer writes after the folder has gone
		return l
	}

	first := open()
	first.StartedUnarmed(1)
	first.Overflowed(Source{Incarnation: process}, 40, 2)
	first.RunsToList(true)
	next := open()
	next.Overflowed(Source{Incarnation: process}, 45, 2) // the ring's total includes the 40
	if next.Flush(); len(next.FaultsAt(1)) != 1 || lostAt(next, 2) != 45 {
		t.Errorf("the faults are %v, and %d passes are lost", next.FaultsAt(1), lostAt(next, 2))
	}

	orders.Intents = orders.Intents.Without(1)
	if next.KeepOnly(orders); len(next.FaultsAt(1)) > 0 || lostAt(next, 2) != 45 {
		t.Errorf("after a clear the faults are %v, and %d passes are lost", next.FaultsAt(1), lostAt(next, 2))
	}
	orders.Fleet = "another"
	if another := open(); another.HasRuns() || len(another.savedFaults) > 0 {
		t.Errorf("another fleet has the counts %+v", another.counts)
	}
}

// An agent that is killed has no time to flush.
func TestALossIsSavedAndToldUnasked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, told := members.RunDir(filepath.Join(t.TempDir(), "run")), make(chan bool, 1)
		orders := hostapi.Orders{Intents: hostapi.Registry[hostapi.Intent]{}.With(1, hostapi.Intent{})}
		agent := func() *Table { return must.Get(Open(dir, orders, func() { told <- true }, time.Now)) }
		first := agent()
		first.StartedUnarmed(1)
		if time.Sleep(2 * lossDelay); len(told) != 1 || len(first.FaultsAt(1)) != 1 {
			t.Errorf("the agent has told %d times of %v", len(told), first.FaultsAt(1))
		}
		if len(agent().FaultsAt(1)) != 1 {
			t.Error("the count is never saved")
		}
	})
}
