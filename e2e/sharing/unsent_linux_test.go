package sharing

import (
	"fmt"
	"os"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/home"
)

func TestHitsThatOnlyALostDiskHadAreOwnedUpTo(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	const sent, unsent = 2, 5
	for range sent {
		<-c.send(0, "sent", "")
	}
	rig.Until(t, "the first hits are listed", func() bool { return c.breakpoints()[0].Hits == sent })
	c.Coordinator.Crash()
	for range unsent {
		<-c.send(0, "unsent", "")
	}
	c.stopAgent(0)
	rig.Check(t, os.Remove(home.Home(c.Hosts[0].Home).AgentDB()))
	rig.Check(t, c.Coordinator.Restart())
	rig.Check(t, c.Hosts[0].Restart())
	c.awaitStatus("both hosts are back", func(s api.Status) bool { return len(s.Processes) == 2 })
	var b api.Breakpoint
	var lost int
	rig.Until(t, "each pass is a hit or is owned up to", func() bool {
		b = c.breakpoints()[0]
		for _, fault := range b.Faults {
			if fault.Reason == api.WaitedOnLostDisk {
				lost = fault.Passes
			}
		}
		return b.Hits+lost >= sent+unsent
	})
	if b.Hits+lost != sent+unsent || b.Skipped < lost {
		t.Fatalf("after %d passes the breakpoint is %+v", sent+unsent, b)
	}
	var err error
	if b.Hits < sent+unsent {
		err = fmt.Errorf("%d passes left %d hits", sent+unsent, b.Hits)
	}
	knownbug.Expect(t, "lost-disk-takes-unsent-hits", err)
}
