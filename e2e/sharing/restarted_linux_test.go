package sharing

import (
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestACountOutlivesAHostThatStopsWhileTheCoordinatorIsDown(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	member, address := c.launch(c.Hosts[0], "first", counterProgram())
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--hit-count", "5")
	<-sendTo(address+"/", "reported", "")
	c.awaitPasses(1)
	c.Coordinator.Crash()
	for range 3 {
		<-sendTo(address+"/", "unreported", "")
	}
	rig.Check(t, member.Kill())
	member.Wait()
	c.stopAgent(0)
	rig.Check(t, c.Coordinator.Restart())
	rig.Check(t, c.Hosts[0].Restart())
	_, address = c.launch(c.Hosts[0], "second", counterProgram())
	for _, word := range []string{"fifth", "sixth", "seventh", "eighth", "ninth"} {
		<-sendTo(address+"/", word, "")
	}
	if hit := awaitHits(c.Admin, 1)[0]; hit.Message != "fifth" {
		t.Errorf("the hit is the %s pass", hit.Message)
	}
}

func TestACountThatWasShownOutlivesTheCoordinator(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--hit-count", "100")
	<-c.send(0, "shown", "")
	c.awaitPasses(1)
	rig.Check(t, c.Coordinator.Signal(syscall.SIGTERM))
	c.Coordinator.Wait()
	rig.Check(t, c.Hosts[0].LoseMemory())
	rig.Check(t, c.Coordinator.Restart())
	rig.Until(t, "the coordinator lists the breakpoint", func() bool { _, err := c.Run(t.Context(), "breakpoints"); return err == nil })
	if b := rig.Ask[api.BreakpointList](c.Admin, "breakpoints").Breakpoints[0]; b.Passes != 1 {
		t.Errorf("it has counted %d passes", b.Passes)
	}
}
