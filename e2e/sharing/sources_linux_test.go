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

func TestAPlainBuildsCaptureIsReadAfterItsProcessAndItsReader(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	member, address := c.launch(c.Hosts[0], "plain", rig.Program("go", "e2e/sharing/testdata/counter"))
	c.Admin.Do("break", "counter", "main.relay", "--capture")
	<-sendTo(address+"/"+address, "word", "")
	id := awaitHits(c.Admin, 1)[0].ID
	shown := c.Admin.Do("stack", "--locals", "--all", "--hit", id)
	rig.Until(t, "the source is kept", func() bool {
		return len(rig.Must(filepath.Glob(filepath.Join(c.Coordinator.Home, "sources", "*.libraries")))) > 0
	})
	fleettest.Stop(member)
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the host and a reader are back", func(s api.Status) bool { return !s.Hosts[0].Silent && len(s.Readers) > 0 })
	if later := c.Admin.Do("stack", "--locals", "--all", "--hit", id); later != shown {
		t.Errorf("the capture was\n%s\nand is now\n%s", shown, later)
	}
}

func TestAPlainBuildsSourceOutlivesTheCoordinatorsDisk(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1, Coordinators: 3})}
	host := c.Hosts[0]
	member, address := c.launch(host, "plain", rig.Program("go", "e2e/sharing/testdata/counter"))
	c.Admin.Do("break", "counter", "main.relay", "--snapshot")
	<-sendTo(address+"/"+address, "word", "")
	id := awaitHits(c.Admin, 1)[0].ID
	c.awaitOnFollowers("sources", 2)
	rig.Until(t, "it is stored", func() bool { return !awaitHits(c.Admin, 1)[0].Storing })
	stack := func() string { // but for its link, which names the leader
		text, _, _ := strings.Cut(c.Admin.Do("stack", "--locals", "--all", "--hit", id), "https://")
		return text
	}
	shown := stack()
	crashAgent(t, host) // the next one does not know where the source was
	fleettest.Stop(member)
	rig.Check(t, os.RemoveAll(home.Home(host.Home).AgentBuilds()))
	c.loseDisk()
	rig.Check(t, host.Restart())
	wholeList[api.SnapshotList](c, "snapshots")
	wholeList[api.HitList](c, "hits")
	c.awaitStatus("a reader is back", func(s api.Status) bool { return len(s.Readers) > 0 })
	if later := stack(); later != shown {
		t.Errorf("the snapshot was\n%s\nand is now\n%s", shown, later)
	}
}
