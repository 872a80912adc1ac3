package hosts

import (
	"slices"

	"lull.example/lull/internal/api"
)

// Ended returns the exited processes that are remembered and that match, the latest first.
// Each has the link of its host, which may still find its source. Those with none are left out.
func (t *Table) Ended(match func(api.Process) bool) (found []Resident) {
	links := t.Connected()
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, incarnation := range slices.Backward(t.exitOrder) {
		if process := t.exited[incarnation].Process; match(process) {
			if i := slices.IndexFunc(links, func(link *Link) bool { return link.Name == process.Host }); i >= 0 {
				found = append(found, Resident{Process: process, Link: links[i]})
			}
		}
	}
	return found
}
