package sharing

import (
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestProgramsOwnTrapStopsOnlyIfAsked(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	_, address := c.launch(c.Hosts[0], "trapper", rig.Program(rig.Lull(), "e2e/sharing/testdata/trapper"))
	if reply := <-sendTo(address, "first", ""); reply != "first" {
		t.Fatalf("got %q", reply)
	}
	hit := awaitHits(c.Admin, 1)[0]
	if stack := c.Admin.Do("stack", "--hit", hit.ID); hit.Kind != api.HitCapture || !strings.Contains(stack, "trapper/main.go") {
		t.Errorf("%+v has the stack\n%s", hit, stack)
	}
	c.Admin.Do("break", "counter", "runtime.Breakpoint")
	reply := sendTo(address, "second", "")
	c.Admin.Wait()
	if c.Admin.Do("continue"); <-reply != "second" {
		t.Error("it did not go on")
	}
}
