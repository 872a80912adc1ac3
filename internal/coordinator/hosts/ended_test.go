package hosts

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

func TestEndedLooksOnlyAtEachBuildsLastExitOnConnectedHosts(t *testing.T) {
	table := NewTable()
	var incarnation uint64
	for id := range 50 {
		link := NewLink(t.Context(), hostapi.JoinRequest{}, netip.MustParseAddrPort("127.0.0.1:1"))
		link.ID, link.Name = id, fmt.Sprint("h", id)
		link.lingering.Store(true)
		table.Add(link, hostapi.Inventory{})
		for _, build := range []string{"a", "b", "a"} {
			incarnation++
			table.Report(link, hostapi.Inventory{Serial: 2 * incarnation, Processes: []api.Process{{Incarnation: incarnation, Build: build}}})
			table.Report(link, hostapi.Inventory{Serial: 2*incarnation + 1})
		}
		if id > 1 {
			table.Remove(id)
		}
	}
	var looks int
	var found []uint64
	for _, process := range table.Ended(func(api.Process) bool { looks++; return true }) {
		found = append(found, process.Incarnation)
	}
	if want := []uint64{6, 5, 3, 2}; !slices.Equal(found, want) || looks != len(want) {
		t.Errorf("found %v in %d looks, want %v", found, looks, want)
	}
}
