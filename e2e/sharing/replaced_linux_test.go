package sharing

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

// countToTwo sets a breakpoint whose next pass is its one hit.
func (c counters) countToTwo(flags ...string) {
	c.Admin.Do(append([]string{"break", "counter", "main.serve", "--hit-count", "3"}, flags...)...)
	for pass := 1; pass <= 2; pass++ { // the second report shows that the answer to the first has arrived
		<-c.send(0, "early", "")
		c.awaitPasses(pass)
	}
}

// storeHit makes that pass, and waits until its host has stored it.
func (c counters) storeHit(t *testing.T) {
	<-c.send(0, "due", "")
	awaitOnDisk(t, home.Home(c.Hosts[0].Home).AgentDB(), `"pass":3}`) // its place in the count
}

func (c counters) passUntilHit(address string) {
	rig.Until(c.T, "a later pass is a hit", func() bool {
		<-sendTo(address+"/", "later", "")
		return rig.Ask[api.BreakpointList](c.Admin, "breakpoints").Breakpoints[0].Hits > 0
	})
}

func (c counters) checkOneHit() error {
	c.Admin.Do("clear", "--all")
	if hits := wholeList[api.HitList](c, "hits").Hits; len(hits) != 1 {
		return fmt.Errorf("%d hits are listed for a count of one:\n%+v", len(hits), hits)
	}
	return nil
}

func TestAPassThatGoesWithItsAgentsDiskUsesUpNoHit(t *testing.T) {
	for _, flags := range [][]string{{"--capture"}, {"--log", "{word}"}} {
		t.Run(flags[0], func(t *testing.T) {
			t.Parallel()
			c := countersOn(t, 1)
			host := c.Hosts[0]
			c.countToTwo(flags...)
			agent := rig.Must(proc.Identify(rig.Must(host.AgentPID(t.Context()))))
			c.Coordinator.Crash()
			c.storeHit(t)
			host.Crash()
			rig.Until(t, "the agent follows its watchdog", func() bool { return !agent.Alive() })
			rig.Check(t, os.Remove(home.Home(host.Home).AgentDB()))
			rig.Check(t, c.Coordinator.Restart())
			rig.Check(t, host.Restart())
			c.awaitProcesses(1)
			c.passUntilHit(c.addresses[0])
			rig.Check(t, c.checkOneHit())
		})
	}
}

func TestALostPassIsNotCountedAfterALostDatabase(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 1)
	host := c.Hosts[0]
	c.countToTwo("--capture")
	for _, d := range c.Coordinators {
		d.Crash()
	}
	c.storeHit(t)
	rig.Check(t, host.LoseMemory())
	rig.Check(t, os.Remove(home.Home(host.Home).AgentDB()))
	for _, d := range c.Coordinators {
		rig.Check(t, d.Restart())
	}
	rig.Check(t, host.Restart())
	c.awaitStatus("the host is back", func(s api.Status) bool { return len(s.Hosts) == 1 && !s.Hosts[0].Silent })
	_, address := c.launch(host, "again", counterProgram())
	<-sendTo(address+"/", "third", "")
	hit := awaitHits(c.Admin, 1)[0]
	c.loseLeader()
	<-sendTo(address+"/", "fourth", "")
	c.awaitPasses(4)
	if got := c.Admin.Print("word", "--hit", hit.ID); got != `"third"` {
		t.Errorf("the hit is the pass %s", got)
	}
	rig.Check(t, c.checkOneHit())
}

func TestAForgottenHostBringsBackNoHitThatWasReplaced(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	lost, other := c.Hosts[0], rig.Must(c.AddHost(t.Context()))
	fleettest.Stop(other.Process)
	c.rejoin(other, "--label", "new")
	c.countToTwo("--capture")
	c.Admin.Do("revoke", "--host") // it cuts the first off
	c.storeHit(t)
	rig.Check(t, lost.LoseMemory())
	c.Admin.Do("forget", lost.Name)
	_, address := c.launch(other, "other", counterProgram())
	c.passUntilHit(address)
	c.rejoin(lost, "--label", "new")
	rig.Check(t, c.checkOneHit())
}

func TestAHostThatIsForgottenAfterARestartBringsBackNoHitThatWasReplaced(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	lost, other := c.Hosts[0], rig.Must(c.AddHost(t.Context()))
	c.awaitStatus("the other host has joined", func(s api.Status) bool { return len(s.Hosts) == 2 })
	c.countToTwo("--capture")
	c.Coordinator.Crash()
	c.storeHit(t)
	rig.Check(t, lost.LoseMemory())
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the coordinator answers", func(api.Status) bool { return true })
	c.Admin.Do("forget", lost.Name)
	_, address := c.launch(other, "other", counterProgram())
	c.passUntilHit(address)
	c.rejoin(lost, "--label", "new")
	rig.Check(t, c.checkOneHit())
}

// To the coordinator, this is like the last test. But here a user has seen the first hit.
func TestAForgottenHostBringsBackAHitThatAnOldDatabaseLacks(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 1)
	lost := c.Hosts[0]
	c.countToTwo("--capture")
	c.Coordinator.Crash()
	file := home.Home(c.Coordinator.Home).CoordinatorDB()
	old := rig.Must(os.ReadFile(file))
	rig.Check(t, c.Coordinator.Restart())
	<-c.send(0, "due", "")
	wholeList[api.HitList](c, "hits")
	shown := awaitHits(c.Admin, 1)[0].ID
	c.Coordinator.Crash()
	rig.Check(t, lost.LoseMemory())
	rig.Check(t, os.WriteFile(file, old, 0o600))
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the coordinator answers", func(api.Status) bool { return true })
	c.Admin.Do("forget", lost.Name)
	other := rig.Must(c.AddHost(t.Context())) // an earlier one might know that the count is past its hit
	_, address := c.launch(other, "other", counterProgram())
	c.passUntilHit(address)
	c.rejoin(lost, "--label", "new")
	if hits := wholeList[api.HitList](c, "hits").Hits; !slices.ContainsFunc(hits, func(hit api.Hit) bool { return hit.ID == shown }) {
		t.Errorf("hit %s was shown, and the hits are now %+v", shown, hits)
	}
}
