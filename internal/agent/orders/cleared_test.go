package orders

import (
	"path/filepath"
	"slices"
	"testing"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/hostapi"
)

func TestAClearedBreakpointIsRememberedUntilItsPassesAreSettled(t *testing.T) {
	db, dir := storetest.Open(t), members.RunDir(filepath.Join(t.TempDir(), "run"))
	agent := must.Get(Open(db, dir))
	var orders hostapi.Orders
	orders.Intents = orders.Intents.With(1, hostapi.Intent{Owner: "ada"})
	agent.Set(orders)
	orders.Intents = orders.Intents.Without(1)
	for id := range keptIntents {
		orders.Intents = orders.Intents.With(2+id, hostapi.Intent{})
	}
	agent.Set(orders)
	orders.Intents = orders.Intents.Without(orders.Intents.IDs()...)
	agent.Set(orders)
	agent.Set(orders)

	rebooted := must.Get(Open(db, members.RunDir(filepath.Join(t.TempDir(), "run"))))
	for _, copied := range []*Copy{agent, rebooted} {
		if intent, _ := copied.Intent(1); intent.Owner != "ada" {
			t.Fatal("it is forgotten while its passes may wait")
		}
	}
	agent.Forget(agent.LongCleared())
	agent.Set(orders)
	if ids := agent.KnownIDs(); len(ids) != keptIntents || slices.Contains(ids, 1) {
		t.Errorf("once it is settled, %d are remembered", len(ids))
	}
}
