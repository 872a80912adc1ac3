package orders

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

func TestOrdersChangeWithNoRoomBesideTheServices(t *testing.T) {
	dir := members.RunDir(filepath.Join(t.TempDir(), "run"))
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
	defer db.Close()
	first := must.Get(Open(db, dir))
	first.Set(hostapi.Orders{Fleet: "old"})
	must.Succeed(t, os.Symlink("/dev/full", dir.OrdersFile()+".new"))
	first.Set(hostapi.Orders{Fleet: "new"})
	if next := must.Get(Open(db, dir)); first.Get().Fleet != "new" || next.Get().Fleet != "new" {
		t.Errorf("the agent has %q, and the next %q", first.Get().Fleet, next.Get().Fleet)
	}
}

func TestAHitFindsTheConditionThatLetItThrough(t *testing.T) {
	dir := members.RunDir(filepath.Join(t.TempDir(), "run"))
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
	defer db.Close()
	var editions []uint8
	for n := range 3 * trap.Editions {
		agent := must.Get(Open(db, dir))
		intent := hostapi.Intent{BreakpointSpec: api.BreakpointSpec{Condition: strconv.Itoa(n)}}
		agent.Set(hostapi.Orders{Intents: hostapi.Registry[hostapi.Intent]{}.With(1, intent)})
		editions = append(editions, agent.Edition(1, intent))
		for was := max(0, n+1-trap.Editions); was <= n; was++ {
			if got, _ := agent.IntentAt(1, editions[was]); got.Condition != strconv.Itoa(was) {
				t.Fatalf("after %d changes, a hit of condition %d gets %q", n, was, got.Condition)
			}
		}
	}
}
