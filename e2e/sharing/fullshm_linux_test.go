package sharing

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/home"
)

func TestHitsOutliveADiskThatIsLostWhileTheRunFolderIsFull(t *testing.T) {
	t.Parallel()
	t.Run("the orders fit the last ones' room", func(t *testing.T) { loseDiskWithFullRunFolder(t, 0) })
	t.Run("they outgrow it", func(t *testing.T) { loseDiskWithFullRunFolder(t, 16) })
}

func loseDiskWithFullRunFolder(t *testing.T, fillers int) {
	t.Parallel()
	c := countersOn(t, 1)
	host := c.Hosts[0]
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	dir := members.RunDir(rig.Must(os.ReadFile(home.Home(host.Home).LastRunDir())))
	rig.Until(t, "every write of the orders will fail", func() bool { return os.MkdirAll(filepath.Join(dir.OrdersFile()+".new", "full"), 0o700) == nil })
	for range fillers {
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
	for _, id := range []string{"1", strconv.Itoa(fillers + 2)} {
		if hits := awaitHits(c.Admin, 3, "--breakpoint", id); len(hits) != 3 {
			t.Errorf("breakpoint %s has the hits %+v", id, hits)
		}
	}
}
