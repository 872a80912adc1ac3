package churn

import (
	"fmt"
	"path/filepath"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

func TestARestoreLeavesAVolumeInPlace(t *testing.T) {
	s, file := newSite(t), filepath.Join(t.TempDir(), "backup")
	s.admin.Do("break", "ticker", "main.tick", "--log", "{now}")
	s.admin.Do("backup", file)
	s.signal(s.hub, "KILL", rig.Lull())
	folder := home.Home(s.hub.Home).Builds()
	s.shell(s.hub, "mount -t tmpfs none "+folder)
	s.startCoordinator("--restore", file)
	s.until("restored", func(status api.Status) bool { return status.Gap != "" })
	s.shell(s.hub, fmt.Sprintf(`mountpoint -q %[1]s && test -n "$(ls %[1]s)"`, folder))
}
