package sharing

import (
	"fmt"
	"os"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/home"
)

// loseThirdPass has that pass numbered while the coordinator is down, and loses its host's disk once some text shows that it is there.
func (c counters) loseThirdPass(t *testing.T, stored string, flags ...string) {
	host := c.Hosts[0]
	c.Admin.Do(append([]string{"break", "counter", "main.serve"}, flags...)...)
	for pass := 1; pass <= 2; pass++ { // the second report shows that the answer to the first has arrived
		<-c.send(0, "early", "")
		c.awaitPasses(pass)
	}
	agent := rig.Must(proc.Identify(rig.Must(host.AgentPID(t.Context()))))
	c.Coordinator.Crash()
	<-c.send(0, "due", "")
	awaitOnDisk(t, members.RunDir(rig.Must(os.ReadFile(home.Home(host.Home).LastRunDir()))).LossesFile(), stored)
	host.Crash()
	rig.Until(t, "the agent follows its watchdog", func() bool { return !agent.Alive() })
	rig.Check(t, os.Remove(home.Home(host.Home).AgentDB()))
	rig.Check(t, c.Coordinator.Restart())
	rig.Check(t, host.Restart())
	c.awaitProcesses(1)
}

func (c counters) onlyBreakpoint() api.Breakpoint {
	return rig.Ask[api.BreakpointList](c.Admin, "breakpoints").Breakpoints[0]
}

func TestACountedLogpointsHitThatGoesWithItsAgentsDiskIsReplaced(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	c.loseThirdPass(t, `"unread":{"stored":1,"waiting":{"1":1}}`, "--log", "{word}", "--hit-count", "3")
	const passes = 50
	showed := fmt.Errorf("none of %d later passes took the lost hit's place", passes)
	for range passes {
		if <-c.send(0, "later", ""); c.onlyBreakpoint().Hits > 0 {
			showed = c.checkOneHit()
			break
		}
	}
	knownbug.Expect(t, "counted-logpoint-not-replaced", showed)
}

func TestAPassThatReplacedAHitIsNotCountedAfterALostDatabase(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 1)
	c.loseThirdPass(t, `"stored":{"1"`, "--capture", "--hit-count", "3")
	due := 2 // the lost pass and the one in its place count as one
	rig.Until(t, "a later pass is a hit", func() bool {
		<-c.send(0, "later", "")
		due++
		return c.onlyBreakpoint().Hits > 0
	})
	c.Coordinator.Crash()
	rig.Check(t, os.Remove(home.Home(c.Coordinator.Home).CoordinatorDB()))
	rig.Check(t, c.Coordinator.Restart())
	c.awaitProcesses(1)
	var after int
	rig.Until(t, "the count is back", func() bool { after = c.onlyBreakpoint().Passes; return after > 0 })
	var showed error
	if after > due {
		showed = fmt.Errorf("the count is %d, and at most %d is right", after, due)
	}
	knownbug.Expect(t, "made-up-passes-counted", showed)
}
