package sharing

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/home"
)

func TestHitsOutliveADiskThatIsLostWhileTheRunFolderIsFull(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	host := c.Hosts[0]
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	dir := members.RunDir(rig.Must(os.ReadFile(home.Home(host.Home).LastRunDir())))
	rig.Until(t, "every write of the orders will fail", func() bool { return os.MkdirAll(filepath.Join(dir.OrdersFile()+".new", "full"), 0o700) == nil })
	for range 16 { // so that the orders outgrow the room of the last ones
		c.Admin.Do("break", "counter", "main.relay", "--log", strings.Repeat("x", 300))
	}
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	c.Coordinator.Crash()
	killAgentAndWatchdog(t, host)
	rig.Check(t, os.Remove(home.Home(host.Home).AgentDB()))
	<-c.send(0, "agentless", "")
	rig.Check(t, host.Restart())
	<-c.send(0, "unjoined", "")
	rig.Check(t, c.Coordinator.Restart())
	c.awaitHost(host.Name)
	<-c.send(0, "afterwards", "")
	for _, id := range []string{"1", "18"} {
		if hits := awaitHits(c.Admin, 3, "--breakpoint", id); len(hits) != 3 {
			t.Errorf("breakpoint %s has the hits %+v", id, hits)
		}
	}
}
