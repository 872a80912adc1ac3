package sharing

import (
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/fleettest"
)

func TestACaptureOfAPlainBuildThatEndsAtOnceKeepsItsVariables(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	program := rig.Program("go", "e2e/sharing/testdata/counter")
	c.Admin.Do("break", "counter", "main.relay", "--capture", "--new-group")
	member, address := c.launch(c.Hosts[0], "brief", program)
	<-sendTo(address+"/"+address, "word", "")
	id := awaitHits(c.Admin, 1)[0].ID
	rig.Check(t, member.Signal(syscall.SIGKILL))
	ended := c.Admin.Do("stack", "--locals", "--all", "--hit", id)
	_, address = c.launch(c.Hosts[0], "lasting", program)
	<-sendTo(address+"/"+address, "word", "")
	running := c.Admin.Do("stack", "--locals", "--all", "--hit", awaitHits(c.Admin, 2)[1].ID)
	if lost := strings.Count(ended, "optimised away") - strings.Count(running, "optimised away"); lost > 0 {
		t.Errorf("%d more variables are optimised away than while the build runs", lost)
	}
}
