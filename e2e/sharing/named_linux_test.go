package sharing

import (
	"strings"
	"testing"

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
	rig.Until(t, "the list has the hit, and no note", func() bool {
		list, _ := fleettest.Ask[api.HitList](t.Context(), c.Client, "hits")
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
