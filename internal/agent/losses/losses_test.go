package losses

import (
	"os"
	"testing"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hostapi"
)

func TestNextAgentGoesOnFromTheLossesThatWereTold(t *testing.T) {
	const process = 9
	dir, told := members.RunDir(t.TempDir()), make(chan bool, 8)
	must.Succeed(t, os.Chmod(string(dir), 0o700))
	must.Succeed(t, os.WriteFile(dir.TrapFile(process), nil, 0o600))
	orders := hostapi.Orders{Fleet: "ours"}
	orders.Intents = orders.Intents.With(1, hostapi.Intent{}).With(2, hostapi.Intent{})
	open := func() *Table { return must.Get(Open(dir, orders, func() { told <- true }, time.Now)) }

	first := open()
	first.Add(1)
	first.Overflowed(Source{Incarnation: process}, 40, 2)
	for first.At(2) == 0 {
		<-told
	}
	next := open()
	next.Overflowed(Source{Incarnation: process}, 45, 2) // the ring's total includes the 40
	for next.At(2) == 40 {
		<-told
	}
	if next.At(1) != 1 || next.At(2) != 45 {
		t.Errorf("the counts are %v", next.saved)
	}

	orders.Intents = orders.Intents.Without(1)
	if next.KeepOnly(orders); next.At(1) != 0 || next.At(2) != 45 {
		t.Errorf("after a clear the counts are %v", next.saved)
	}
	orders.Fleet = "another"
	if saved := open().saved; len(saved) > 0 {
		t.Errorf("another fleet has the counts %v", saved)
	}
}
