package coordinator

import (
	"net/netip"
	"slices"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/hostapi"
)

func TestALeaderOfSeveralHasCountsWaitOnlyForAgentsThatAreNotUpgraded(t *testing.T) {
	c := &coordinator{orders: must.Get(intents.Open(storetest.Open(t), "fleet", [2]uint64{})), hosts: hosts.NewTable()}
	c.orders.Change(func(o *hostapi.Orders) {
		o.Roster = o.Roster.With(1, hostapi.Member{Name: "old"}).With(2, hostapi.Member{Name: "away", Protocol: hostapi.Protocol})
	})
	if got := c.unheard(false); !slices.Equal(got, []string{"old"}) {
		t.Errorf("counts wait for %q", got)
	}
	if got := c.unheard(true); len(got) > 0 {
		t.Errorf("a count that holds its threads waits for %q", got)
	}
	link := hosts.NewLink(t.Context(), hostapi.JoinRequest{}, netip.AddrPort{})
	link.ID = 1
	c.hosts.Add(link, hostapi.Inventory{})
	if got := c.unheard(false); len(got) > 0 {
		t.Errorf("once that has joined, counts wait for %q", got)
	}
}
