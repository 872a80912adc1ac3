//go:build linux

package finding

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

func TestAMessageThatWaitedForAReaderKeepsItsOrder(t *testing.T) {
	f := start(t)
	set(f.Admin, "main.leaf", "--log", rig.SlowString("name"))
	set(f.Admin, "main.drip", "--log", rig.SlowString(`"drip"`))
	f.Coordinator.Crash()
	f.sendEach("first")
	f.send("/flood/a")
	rig.Until(t, "an unread hit is stored", func() bool {
		disk, _ := os.ReadFile(home.Home(f.Hosts[0].Home).AgentDB())
		return bytes.Contains(disk, []byte("not read"))
	})
	rig.Check(t, f.Coordinator.Restart())
	var before int
	rig.Until(t, "the first pass is listed", func() bool {
		list, _ := fleettest.Ask[api.HitList](t.Context(), f.Client, "hits")
		before = slices.IndexFunc(list.Hits, func(hit api.Hit) bool { return hit.Function == "main.leaf" })
		return before >= 0
	})
	if before > 0 {
		t.Errorf("%d later hits are listed before it", before)
	}
}
