package agent

import (
	"os"
	"path/filepath"
	"testing"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

func TestOrdersChangeWithNoRoomBesideTheServices(t *testing.T) {
	dir := members.RunDir(filepath.Join(t.TempDir(), "run"))
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
	defer db.Close()
	first := must.Get(openOrderCopy(db, dir))
	first.set(hostapi.Orders{Fleet: "old"})
	must.Succeed(t, os.Symlink("/dev/full", dir.OrdersFile()+".new"))
	first.set(hostapi.Orders{Fleet: "new"})
	if next := must.Get(openOrderCopy(db, dir)); first.get().Fleet != "new" || next.get().Fleet != "new" {
		t.Errorf("the agent has %q, and the next %q", first.get().Fleet, next.get().Fleet)
	}
}
