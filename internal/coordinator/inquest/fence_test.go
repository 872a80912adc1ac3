package inquest

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"lull.example/lull/internal/hostapi"
)

func TestAnyDoubtFencesNobody(t *testing.T) {
	for i, c := range []struct {
		lost, others, recent int
		edit                 func(all []Host)
		why                  string
	}{
		{lost: 1, others: 2},
		{lost: 3, others: 4},
		{lost: 1, others: 9, recent: 2},
		{lost: 1, others: 1, why: "too few"},
		{lost: 2, others: 2, why: "too few"},
		{lost: 1, others: 2, recent: 1, why: "too few"},
		{lost: 4, others: 50, why: "4 hosts were lost together"},
		{lost: 2, others: 50, recent: 2, why: "4 hosts were lost together"},
		{lost: 1, others: 2, edit: func(all []Host) { all[0].Groups = []string{"api", "db"} }, why: "h0 has the last members"},
		{lost: 2, others: 3, edit: func(all []Host) { all[0].Groups, all[1].Groups = []string{"db"}, []string{"db"} }, why: "last members"},
		{lost: 1, others: 2, edit: func(all []Host) { all[2].Footprint = nil }, why: "h2 has not said"},
		{lost: 1, others: 2, edit: func(all []Host) { all[1].Footprint.Problem = "no rights" }, why: "h1 takes no part in fences: no rights"},
		{lost: 1, others: 2, edit: func(all []Host) { all[0].Address = netip.MustParseAddr("198.51.100.1") }, why: "translated"},
		{lost: 1, others: 2, edit: func(all []Host) { all[2].Network = all[1].Network }, why: "share a network namespace"},
	} {
		var all []Host
		for n := range c.lost + c.others {
			address := netip.AddrFrom4([4]byte{192, 0, 2, byte(n)})
			footprint := &hostapi.Footprint{Fence: hostapi.Fence{Addresses: []netip.Addr{address}}}
			all = append(all, Host{Name: fmt.Sprint("h", n), Address: address, Network: fmt.Sprint(n), Groups: []string{"api"}, Footprint: footprint})
		}
		if c.edit != nil {
			c.edit(all)
		}
		if why := RefuseFence(all[:c.lost], all[c.lost:], c.recent); !strings.Contains(why, c.why) || c.why == "" && why != "" {
			t.Errorf("case %d: %q", i, why)
		}
	}
}
