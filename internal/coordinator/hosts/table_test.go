package hosts

import (
	"net/netip"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

func TestAProcessHasEndedOnlyIfItsHostCanTell(t *testing.T) {
	process := api.Process{Name: "caller", PID: 7, Incarnation: 1, Build: "b"}
	machineIDs := map[string]string{"a": "first", "b": "first", "c": "second"}
	join := func(table *Table, id int, address string, site hostapi.Site, processes ...api.Process) *Link {
		link := NewLink(t.Context(), hostapi.JoinRequest{Site: site, Boot: hostapi.Boot{Machine: machineIDs[site.Machine]}}, netip.MustParseAddrPort(address))
		link.ID = id
		table.Add(link, hostapi.Inventory{Processes: processes})
		return link
	}
	const address, elsewhere = "127.0.0.1:1", "127.0.0.2:1"
	site, rebooted := hostapi.Site{Machine: "a", Home: "/h"}, hostapi.Site{Machine: "b", Home: "/h"}
	for name, test := range map[string]struct {
		then func(*Table, *Link)
		want string
	}{
		"report":          {func(h *Table, l *Link) { h.Report(l, hostapi.Inventory{Serial: 1}) }, "ended"},
		"restart":         {func(h *Table, _ *Link) { join(h, 1, address, site) }, "ended"},
		"reboot":          {func(h *Table, _ *Link) { join(h, 1, address, rebooted) }, "ended"},
		"found dead":      {func(h *Table, l *Link) { h.NoteIdle(l); h.Remove(1) }, "ended"},
		"forgotten":       {func(h *Table, _ *Link) { h.Remove(1) }, "lost"},
		"no record":       {func(h *Table, _ *Link) { join(h, 1, address, site, api.Process{PID: 7, Incarnation: 2}) }, "lost"},
		"another machine": {func(h *Table, _ *Link) { join(h, 1, elsewhere, rebooted) }, "lost"},
		"its address":     {func(h *Table, _ *Link) { join(h, 1, address, hostapi.Site{Machine: "c", Home: "/h"}) }, "lost"},
		"another home":    {func(h *Table, _ *Link) { join(h, 1, address, hostapi.Site{Machine: "a", Home: "/other"}) }, "lost"},
		"renamed":         {func(h *Table, _ *Link) { join(h, 2, address, site, process); h.Remove(1) }, "living"},
	} {
		table := NewTable()
		test.then(table, join(table, 1, address, site, process))
		found, got := table.Find(process.Incarnation), "ended"
		if found.Link != nil {
			got = "living"
		} else if found.Lost {
			got = "lost"
		}
		if got != test.want || found.Name != process.Name {
			t.Errorf("%s: %q is %s, want %s", name, found.Name, got, test.want)
		}
	}
}
