package sharing

import (
	"os"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

func TestPassesThatLeaveWithTheirHostAreListedOnce(t *testing.T) {
	t.Parallel()
	const passes = 3
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	member, address := c.launch(c.Hosts[0], "counter-1", counterProgram())
	c.Admin.Do("break", "counter", "main.serve", "--log", rig.SlowString("word"))
	c.Coordinator.Crash()
	for range passes {
		<-sendTo(address+"/", "kept", "")
	}
	awaitOnDisk(t, home.Home(c.Hosts[0].Home).AgentDB(), `-3","breakpoint"`)
	rig.Check(t, c.Coordinator.RestartWith("--no-reader"))
	c.awaitStatus("the host is back", func(s api.Status) bool { return len(s.Processes) == 1 })
	c.Admin.Do("clear", "1")
	fleettest.Stop(member)
	c.awaitStatus("the member has ended", func(s api.Status) bool { return len(s.Processes) == 0 })
	c.stopAgent(0)
	type list struct{ Hits, Undecided []api.Hit }
	if got := rig.Ask[list](c.Admin, "hits"); len(got.Undecided) != 1 || got.Undecided[0].Passes != passes {
		t.Fatalf("after the host has left, the list is %+v", got)
	}

	c.Coordinator.Crash()
	rig.Check(t, c.Coordinator.Restart())
	rig.Check(t, c.Hosts[0].Restart())
	c.awaitStatus("the host has returned", func(s api.Status) bool { return len(s.Hosts) == 1 })
	awaitHits(c.Admin, passes)
	if got := rig.Ask[list](c.Admin, "hits"); len(got.Hits) != passes || got.Hits[0].Message != "kept" || len(got.Undecided) > 0 {
		t.Errorf("after its return, the list is %+v", got)
	}
}

func TestAClearedCountGoesOnWhenTheHostWithItsShareIsBack(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 2})}
	_, first := c.launch(c.Hosts[0], "counter-1", counterProgram())
	c.Admin.Do("break", "counter", "main.serve", "--capture", "--hit-count", "% 3")
	<-sendTo(first+"/", "1", "")
	c.awaitPasses(1) // the group's only host has the whole count as its share
	rig.Check(t, c.Hosts[0].LoseMemory())
	rig.Check(t, os.Remove(home.Home(c.Hosts[0].Home).AgentDB()))
	_, second := c.launch(c.Hosts[1], "counter-2", counterProgram())
	for range 5 {
		<-sendTo(second+"/", "later", "")
	}
	c.Admin.Do("clear", "1")
	rig.Check(t, c.Hosts[0].Restart())
	if hits := awaitHits(c.Admin, 2); len(hits) != 2 {
		t.Errorf("the hits are %+v", hits)
	}
}

func TestEveryLostHostIsNamed(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 5)
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	c.Admin.Do("clear", "1") // its hits could still be on their way
	c.Coordinator.Crash()
	for _, host := range c.Hosts {
		rig.Check(t, host.LoseMemory())
	}
	rig.Check(t, c.Coordinator.Restart())
	for _, host := range c.Hosts[1:] {
		rig.Check(t, host.Restart())
	}
	c.awaitStatus("the coordinator answers", func(api.Status) bool { return true })
	c.Admin.Do("forget", c.Hosts[0].Name)
	rig.Until(t, "each host is named", func() bool {
		list, _ := fleettest.Ask[api.HitList](t.Context(), c.Client, "hits")
		return !slices.ContainsFunc(c.Hosts, func(host *fleettest.Host) bool {
			return !slices.ContainsFunc(list.Notes, func(note string) bool { return strings.Contains(note, host.Name) && strings.Contains(note, "was lost") })
		})
	})
}
