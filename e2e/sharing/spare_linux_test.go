package sharing

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

func TestAHostKeepsTheBuildsOfItsHits(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	build := rig.Ask[api.Status](c.Admin, "status").Processes[0].Build
	c.Coordinator.Crash() // so the host alone has the next builds
	c.captureNewBuild()
	h := home.Home(c.Hosts[0].Home)
	awaitOnDisk(t, h.AgentDB(), `-1","breakpoint"`)
	filler := filepath.Join(h.AgentBuilds(), strings.Repeat("f", len(build))+".00000000")
	rig.Check(t, os.WriteFile(filler, nil, 0o600))
	rig.Check(t, os.Truncate(filler, 1<<30+1))
	c.launch(c.Hosts[0], "next", rig.Program("go", "e2e/sharing/testdata/counter", "-gcflags=-N -l", "-ldflags=-X main.release=2"))
	if _, err := os.Stat(filler); err == nil {
		t.Fatal("the builds were not pruned")
	}
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the hosts are back", func(s api.Status) bool { return len(s.Processes) == 3 })
	if got := c.Admin.Print("word", "--hit", awaitHits(c.Admin, 1)[0].ID); got != `"first"` {
		t.Errorf("word is %s", got)
	}
}
