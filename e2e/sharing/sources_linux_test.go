package sharing

import (
	"path/filepath"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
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
