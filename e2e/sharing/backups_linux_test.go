package sharing

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

// loseDisk restarts the coordinator with nothing but its key.
func (c counters) loseDisk() {
	h := home.Home(c.Coordinator.Home)
	c.Coordinator.Crash()
	for _, path := range []string{h.CoordinatorDB(), h.Snapshots(), h.Segments(), h.Builds(), h.Sources()} {
		rig.Check(c.T, os.RemoveAll(path))
	}
	rig.Check(c.T, c.Coordinator.Restart())
}

// killMembers ends a host's services, and waits until the coordinator knows.
func (c counters) killMembers(host *fleettest.Host) {
	isThere := func(p api.Process) bool { return p.Host == host.Name }
	for _, process := range rig.Ask[api.Status](c.Admin, "status").Processes {
		if isThere(process) {
			rig.Check(c.T, syscall.Kill(process.PID, syscall.SIGKILL))
		}
	}
	c.awaitStatus("its members are gone", func(s api.Status) bool { return !slices.ContainsFunc(s.Processes, isThere) })
}

func (c counters) awaitProcesses(count int) {
	c.awaitStatus("the hosts are back", func(s api.Status) bool { return len(s.Processes) == count })
}

// takeSnapshot returns the id of a new one.
func (c counters) takeSnapshot(word string) string {
	before := len(awaitHits(c.Admin, 0))
	c.Admin.Do("break", "counter", "main.serve", "--snapshot")
	<-c.send(0, word, "")
	id := awaitHits(c.Admin, before+1)[before].ID
	c.Admin.Print("word", "--hit", id)
	rig.Until(c.T, "it is stored", func() bool { return !awaitHits(c.Admin, before+1)[before].Storing })
	return id
}

// awaitPrint waits out only the answers that say that something is still on its way.
func (c counters) awaitPrint(id, want string) {
	rig.Until(c.T, "the hit is back", func() bool {
		got, err := c.Run(c.T.Context(), "print", "word", "--hit", id)
		if err != nil && strings.Contains(err.Error(), "may be missing") {
			return false
		}
		if err != nil || !strings.Contains(got, strconv.Quote(want)) {
			c.T.Fatalf("it reads %s, %v", got, err)
		}
		return true
	})
}

// wholeList returns the first answer to a command that does not say that something may be missing.
func wholeList[List any](c counters, command string) (list List) {
	rig.Until(c.T, "the list is whole", func() bool {
		var err error
		list, err = fleettest.Ask[List](c.T.Context(), c.Admin.Client, command)
		return err == nil
	})
	return list
}

func TestAHostThatLeavesAccountsForItsWaitingPasses(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--hit-count", "2")
	crashAgent(t, c.Hosts[0])
	rig.Check(t, c.Coordinator.Restart()) // its count now waits for that host
	c.awaitProcesses(1)
	const passes = 100
	for range passes {
		<-c.send(1, "word", "")
	}
	c.killMembers(c.Hosts[1])
	fleettest.Stop(c.Hosts[1].Process)
	if got := rig.Ask[api.BreakpointList](c.Admin, "breakpoints").Breakpoints[0]; got.Hits == 0 && got.Skipped == 0 {
		t.Errorf("%d passes went in silence: %+v", passes, got)
	}
}

func TestTheCountOfAHostThatLeftOutlivesTheDatabaseAndTheAgents(t *testing.T) {
	c := startThree(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--hit-count", "300")
	passes := 0
	send := func(member, count int) {
		for range count {
			passes++
			<-c.send(member, strconv.Itoa(passes), "")
		}
	}
	send(1, 20)
	c.awaitPasses(passes)
	for _, process := range rig.Ask[api.Status](c.Admin, "status").Processes {
		if process.Host == c.Hosts[1].Name {
			rig.Check(t, syscall.Kill(process.PID, syscall.SIGKILL))
		}
	}
	c.awaitStatus("its member is gone", func(s api.Status) bool { return len(s.Processes) == 1 })
	fleettest.Stop(c.Hosts[1].Process)
	for range 2 { // the second report shows that the answer to the first has arrived
		send(0, 1)
		c.awaitPasses(passes)
	}

	crashAgent(t, c.Hosts[0])
	c.Coordinator.Crash()
	send(0, 10)
	rig.Check(t, os.Remove(home.Home(c.Coordinator.Home).CoordinatorDB()))
	rig.Check(t, c.Coordinator.Restart())
	rig.Check(t, c.Hosts[0].Restart())
	c.awaitStatus("the host is back", func(s api.Status) bool { return len(s.Processes) == 1 })
	send(0, 300)
	if hit := awaitHits(c.Admin, 1)[0]; strings.Trim(hit.Message, `"`) != "300" {
		t.Errorf("--hit-count 300 fired on pass %s", hit.Message)
	}
}
