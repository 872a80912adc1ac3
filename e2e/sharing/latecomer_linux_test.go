package sharing

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

func (c counters) makePasses(member, count int) {
	for range count {
		<-c.send(member, "word", "")
	}
}

// awaitAtLeast is awaitPasses for a count that may be too high, which it returns.
func (c counters) awaitAtLeast(want int) (passes int) {
	rig.Until(c.T, "the passes are counted", func() bool {
		for _, b := range c.breakpoints() {
			passes = b.Passes
		}
		return passes >= want
	})
	return passes
}

func (c counters) restartWithoutDatabase() {
	c.loseDatabase(rig.Must(os.ReadFile(home.Home(c.Coordinator.Home).Identity())))
	c.awaitStatus("the coordinator answers", func(api.Status) bool { return true })
}

func TestAHitIsNotMadeUpForWhenItsHostAndTheLeaderLoseTheirDisks(t *testing.T) {
	c := startThree(t)
	late, early := c.Hosts[0], c.Hosts[1]
	c.Admin.Do("break", "counter", "main.serve", "--capture", "--hit-count", "% 20")
	c.makePasses(1, 20)
	c.awaitPasses(20)
	awaitHits(c.Admin, 1)
	crashAgent(t, early)
	crashAgent(t, late)
	rig.Check(t, os.Remove(home.Home(early.Home).AgentDB()))
	c.restartWithoutDatabase()
	c.rejoin(early)
	c.awaitProcesses(1)
	time.Sleep(2 * time.Second) // some reports, for which nothing should be owed
	rig.Check(t, late.Restart())
	c.awaitProcesses(2)
	c.makePasses(0, 10)
	c.awaitPasses(30)
	rig.Check(t, c.checkOneHit())
}

func TestPassesThatAreReportedLateAreCountedOnce(t *testing.T) {
	c := startThree(t)
	late := c.Hosts[0]
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--hit-count", "1000")
	c.makePasses(0, 20)
	c.awaitPasses(20)
	for pass := 21; pass <= 22; pass++ { // the second report shows that the answer to the first has arrived
		c.makePasses(1, 1)
		c.awaitPasses(pass)
	}
	crashAgent(t, late)
	c.restartWithoutDatabase()
	c.awaitProcesses(1)
	c.Admin.Do("forget", late.Name)
	made := 22
	passUntilOver := func(member, count int) (passes int) {
		rig.Until(t, "the count goes on", func() bool {
			c.makePasses(member, 1)
			made++
			time.Sleep(100 * time.Millisecond) // so that a report leaves fewer passes out than the late host has
			passes = c.awaitAtLeast(0)
			return passes > count
		})
		return passes
	}
	passUntilOver(1, made)
	c.rejoin(late, "--label", "new")
	c.awaitProcesses(2)
	if passes := passUntilOver(0, made); passes > made {
		t.Errorf("the count is %d after %d passes", passes, made)
	}
}

func TestAForgottenHostStaysAwayAfterALostDatabase(t *testing.T) {
	c := startThree(t)
	stays, forgotten := c.Hosts[0], c.Hosts[1]
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}")
	awaitRoster(t, stays, 2)
	crashAgent(t, forgotten)
	crashAgent(t, stays) // it widens the milliseconds in which no host has heard
	rig.Until(t, "the host is forgotten", func() bool {
		_, err := c.Run(t.Context(), "forget", forgotten.Name)
		return err == nil
	})
	c.restartWithoutDatabase()
	rig.Check(t, stays.Restart())
	var showed error
	if names := c.awaitHost(stays.Name); slices.Contains(names, forgotten.Name) {
		showed = fmt.Errorf("the hosts are %q again", names)
	}
	rig.Check(t, showed)
}
