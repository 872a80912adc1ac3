package sharing

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestAHostThatLeavesWithRefusedHitsIsNamed(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	member, address := c.launch(c.Hosts[0], "counter-1", counterProgram())
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	makeRoom := rig.FillDisk(t, c.Coordinator.Pid)
	<-sendTo(address+"/", "refused", "")
	fleettest.Stop(member)
	c.awaitStatus("the member has ended", func(s api.Status) bool { return len(s.Processes) == 0 })
	c.stopAgent(0)
	makeRoom()
	c.awaitNote("host h1 was lost")
}

func TestAHostWithNoSessionIsNamedThoughItsClockIsHeard(t *testing.T) {
	t.Parallel()
	c := countersIn(t, fleettest.Config{Hosts: 1, Proxies: true})
	c.Network.CutCalls(c.Hosts[0].Name)
	defer c.Network.Reset()
	c.awaitNote("host h1 is silent")
}

func TestAHostIsNamedAsSoonAsItsCallsAreCut(t *testing.T) {
	t.Parallel()
	c := countersIn(t, fleettest.Config{Hosts: 1, Proxies: true})
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	c.Network.CutCalls(c.Hosts[0].Name)
	defer c.Network.Reset()
	<-c.send(0, "word", "")
	if list, err := fleettest.Ask[api.HitList](t.Context(), c.Client, "hits"); err == nil && len(list.Hits)+len(list.Notes) == 0 {
		t.Error("the list lacks the hit, and has no note")
	}
	c.Network.Reset()
	c.awaitWholeList()
}

func TestAFarHostIsNotCalledSilent(t *testing.T) {
	t.Parallel()
	c := countersIn(t, fleettest.Config{Hosts: 1, Proxies: true})
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	<-c.send(0, "word", "")
	c.Network.Set(c.Hosts[0].Name, fleettest.Conditions{Delay: 300 * time.Millisecond})
	defer c.Network.Reset()
	c.awaitWholeList()
}

func TestTheFirstListAfterAnOutageNamesAHostWhosePassesWaitForAReader(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1, "--no-reader")
	operator := c.Invite("readers", api.RoleAdmin)
	startReader := func() *fleettest.Process {
		command := operator.Command(t.Context(), "reader", "--listen", "127.0.0.1:0")
		reader := rig.Must(fleettest.Background(command, filepath.Join(c.Dir, "reader.log")))
		t.Cleanup(func() { fleettest.Stop(reader) })
		c.awaitStatus("a reader has joined", func(s api.Status) bool { return len(s.Readers) == 1 })
		return reader
	}
	reader := startReader()
	c.Admin.Do("break", "counter", "main.serve", "--log", rig.SlowString("word"))
	fleettest.Stop(reader)
	<-c.send(0, "word", "")
	const note = "passes on host h1 wait for a reader"
	c.awaitNote(note)
	c.Coordinator.Crash()
	rig.Check(t, c.Coordinator.Restart())
	if list := wholeList[api.HitList](c, "hits"); len(list.Notes) == 0 {
		t.Errorf("the list has %d hits, and no note", len(list.Hits))
	}
	startReader()
	c.awaitWholeList()
}

func TestAHostWhosePassesWaitForTheirNumbersIsNamed(t *testing.T) {
	t.Parallel()
	c := countersIn(t, fleettest.Config{Hosts: 2, Proxies: true})
	c.Admin.Do("break", "counter", "main.serve", "--capture", "--hit-count", "> 199")
	<-c.send(1, "first", "")
	c.awaitPasses(1)
	c.Network.CutCalls(c.Hosts[1].Name) // with its share
	defer c.Network.Reset()
	for range 199 {
		<-c.send(0, "word", "")
	}
	c.awaitNote("passes on host h1 wait for a reader or for their numbers")
	c.Network.Reset()
	c.awaitWholeList()
}

func (c counters) awaitWholeList() {
	c.Admin.T.Helper()
	rig.Until(c.Admin.T, "the list has its one hit, and no note", func() bool {
		list, _ := fleettest.Ask[api.HitList](c.Admin.T.Context(), c.Client, "hits")
		return len(list.Hits) == 1 && len(list.Notes) == 0
	})
}

func (c counters) awaitNote(text string) {
	c.Admin.T.Helper()
	rig.Until(c.Admin.T, "the list of hits says that "+text, func() bool {
		list, _ := fleettest.Ask[api.HitList](c.Admin.T.Context(), c.Client, "hits")
		return strings.Contains(strings.Join(list.Notes, "\n"), text)
	})
}
