package snapshots

import (
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestABackupNamesASnapshotThatIsStillBeingStored(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	u := a.Admin
	b := rig.Ask[api.Breakpoint](u, "break", "router", route, "--snapshot", "--times", "2")
	killReader := a.haltReader()
	has(t, a.ask(7)(), "24c7")
	hit := awaitHits(u, b.ID)[0]
	has(t, u.Do("backup", filepath.Join(t.TempDir(), "early")), hit.ID+" was still being stored")
	killReader()
	awaitStored(u, hit)
	equal(t, "whether a later backup names it", strings.Contains(u.Do("backup", filepath.Join(t.TempDir(), "late")), hit.ID), false)
}
