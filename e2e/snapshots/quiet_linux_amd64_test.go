package snapshots

import (
	"flag"
	"fmt"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/hostapi"
)

var isQuiet = flag.Bool("quiet-machine", false, "also check what holds only if no other work delays the fleet; use it with -parallel 1")

func TestWithTheDefaultWaitNineSnapshotsInTenAreWholeAtOnce(t *testing.T) {
	if !*isQuiet {
		t.Skip("it needs -quiet-machine")
	}
	const count = 50
	a := startAtlas(t, fleettest.Config{CoordinatorArgs: []string{"--snapshot-wait", hostapi.DefaultSnapshotWait.String()}}, 0)
	u, whole := a.Admin, 0
	for city := range count {
		if hit := awaitStored(u, a.take(u, city, "router", route, "--snapshot")); hit.LetGo {
			u.Do("clear", fmt.Sprint(hit.Breakpoint))
		}
	}
	for _, s := range rig.Ask[api.SnapshotList](u, "snapshots").Snapshots {
		if !s.Paused && s.Hit.Note == "" {
			whole++
		}
	}
	t.Logf("%d of %d were whole, with no pause", whole, count)
	equal(t, "whether that is enough", whole >= count*9/10, true)
}
