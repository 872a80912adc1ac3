package sharing

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

func TestAnEarlierRestoreFailsNoListOnceAllHostsHaveCaughtUp(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	backup := filepath.Join(c.Dir, "backup")
	c.Admin.Do("backup", backup)
	<-c.send(1, "word", "")
	awaitHits(c.Admin, 1)
	c.Coordinator.Crash()
	rig.Check(t, os.Remove(home.Home(c.Coordinator.Home).CoordinatorDB()))
	rig.Check(t, c.Coordinator.RestartWith("--restore", backup))
	rig.Until(t, "the hit is back", func() bool {
		list, err := fleettest.Ask[api.HitList](t.Context(), c.Client, "hits")
		return err == nil && len(list.Hits) == 1
	})
	c.stopAgent(1)
	rig.Check(t, c.Coordinator.Restart())
	rig.Until(t, "the list goes on, and names the silent host", func() bool {
		list, err := fleettest.Ask[api.HitList](t.Context(), c.Client, "hits")
		return err == nil && len(list.Hits) == 1 && strings.Contains(strings.Join(list.Notes, ""), "h2 is silent")
	})
}
