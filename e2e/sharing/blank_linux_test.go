package sharing

import (
	"os"
	"slices"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/hostapi"
)

// awaitRoster waits until a host knows of so many.
func awaitRoster(t *testing.T, host *fleettest.Host, count int) {
	dir := members.RunDir(rig.Must(os.ReadFile(home.Home(host.Home).LastRunDir())))
	rig.Until(t, "the host knows the roster", func() bool {
		var orders hostapi.Orders
		return members.ReadJSON(dir.OrdersFile(), &orders) == nil && len(orders.Roster.ByID) == count
	})
}

func (c counters) awaitHost(name string) (names []string) {
	c.awaitStatus(name+" has joined", func(s api.Status) bool {
		names = nil
		for _, host := range s.Hosts {
			names = append(names, host.Name)
		}
		return slices.ContainsFunc(s.Hosts, func(h api.Host) bool { return h.Name == name && h.AgentPID != 0 })
	})
	return names
}

func TestANewHostTakesNoEarlierHostsPlace(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := threeOn(t, 1)
			file := home.Home(c.Coordinator.Home).CoordinatorDB()
			old := rig.Must(os.ReadFile(file))
			rig.Must(c.AddHost(t.Context()))
			c.awaitHost("h2")
			c.launch(c.Hosts[1], "second", counterProgram())
			c.awaitProcesses(2)
			awaitRoster(t, c.Hosts[0], 2)
			early, late := c.Hosts[0], c.Hosts[1] // the new host's id would be the late one's
			if disk == "empty" {
				early, late = late, early
			}
			crashAgent(t, early)
			crashAgent(t, late)
			c.Coordinator.Crash()
			rig.Check(t, damages[disk](file, old))
			rig.Check(t, c.Coordinator.Restart())
			c.awaitStatus("the coordinator answers", func(api.Status) bool { return true })
			rig.Must(c.AddHost(t.Context()))
			c.awaitHost("h3")
			rig.Check(t, early.Restart())
			if names := c.awaitHost(early.Name); !slices.Equal(names, []string{"h1", "h2", "h3"}) {
				t.Fatalf("the hosts are %v", names)
			}
			c.expectSilent(late)
			rig.Check(t, late.Restart())
			c.awaitStops()
		})
	}
}

// awaitStops waits until every host answers, and pauses the fleet once.
func (c counters) awaitStops() {
	c.awaitStatus("stops are on", func(s api.Status) bool {
		return s.Clock.StopsOff == "" && !slices.ContainsFunc(s.Hosts, func(h api.Host) bool { return h.Silent })
	})
	c.Admin.Do("pause")
	c.Admin.Finish()
}

func TestAHostWithAnEmptyDiskThatJoinsFirstIsListedOnce(t *testing.T) {
	c := startThree(t)
	kept, replaced := c.Hosts[0], c.Hosts[1]
	awaitRoster(t, kept, 2)
	crashAgent(t, kept)
	rig.Check(t, replaced.LoseMemory())
	rig.Check(t, os.Remove(home.Home(replaced.Home).AgentDB()))
	c.loseDisk()
	rig.Check(t, replaced.Restart())
	c.awaitHost(replaced.Name)
	rig.Check(t, kept.Restart())
	if names := c.awaitHost(kept.Name); !slices.Equal(names, []string{"h1", "h2"}) {
		t.Fatalf("the hosts are %v", names)
	}
	wholeList[api.HitList](c, "hits")
	c.awaitStops()
}

func TestAStackOutlivesTheHostThatKeptItsBinary(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 1)
	host := c.Hosts[0]
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	<-c.send(0, "word", "")
	id := awaitHits(c.Admin, 1)[0].ID
	c.Admin.Print("word", "--hit", id)
	c.killMembers(host)
	rig.Check(t, host.LoseMemory())
	rig.Check(t, os.RemoveAll(home.Home(host.Home).AgentBuilds()))
	rig.Check(t, host.Restart())
	c.awaitOnFollowers("builds", 1)
	c.loseDisk()
	wholeList[api.HitList](c, "hits")
	c.awaitPrint(id, "word")
}

func TestACountOutlivesItsLastHostAndThenTheDatabase(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 1)
	host := c.Hosts[0]
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--hit-count", "3")
	<-c.send(0, "first", "")
	<-c.send(0, "second", "")
	c.awaitPasses(2)
	c.killMembers(host)
	fleettest.Stop(host.Process)
	c.loseDisk()
	rig.Check(t, host.Restart())
	c.awaitHost(host.Name)
	_, address := c.launch(host, "again", counterProgram())
	for _, word := range []string{"third", "fourth", "fifth"} {
		<-sendTo(address+"/", word, "")
	}
	if hit := awaitHits(c.Admin, 1)[0]; hit.Message != "third" {
		t.Errorf("the hit is %+v", hit)
	}
}
