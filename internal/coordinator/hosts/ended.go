package hosts

import (
	"cmp"
	"slices"

	"lull.example/lull/internal/api"
)

// rememberedExits is how many exited processes keep their names, for labelling gaps.
const rememberedExits = 100_000

// exits are the processes that have ended most recently. The Table's lock guards them.
type exits struct {
	byIncarnation map[uint64]exit
	order         []uint64
	count         int
	// latest is the last to end, by host and then by build. It keeps Ended from growing with the hosts that have left.
	latest map[string]map[string]uint64
}

type exit struct {
	Resident
	number int
}

func (e *exits) remember(process Resident) {
	e.count++
	e.byIncarnation[process.Incarnation] = exit{process, e.count}
	e.order = append(e.order, process.Incarnation)
	if e.latest[process.Host] == nil {
		e.latest[process.Host] = map[string]uint64{}
	}
	e.latest[process.Host][process.Build] = process.Incarnation
	if len(e.order) > rememberedExits {
		e.forgetOldest()
	}
}

func (e *exits) forgetOldest() {
	oldest := e.byIncarnation[e.order[0]]
	delete(e.byIncarnation, e.order[0])
	e.order = e.order[1:]
	if e.latest[oldest.Host][oldest.Build] == oldest.Incarnation {
		delete(e.latest[oldest.Host], oldest.Build)
	}
	if len(e.latest[oldest.Host]) == 0 {
		delete(e.latest, oldest.Host)
	}
}

// Ended returns the last process of each build to exit on each connected host, if it matches. The latest is first.
// Each has the link of its host, which may still find its source.
func (t *Table) Ended(match func(api.Process) bool) (found []Resident) {
	links := t.Connected()
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, link := range links {
		for _, incarnation := range t.exits.latest[link.Name] {
			if process := t.exits.byIncarnation[incarnation].Process; match(process) {
				found = append(found, Resident{Process: process, Link: link})
			}
		}
	}
	slices.SortFunc(found, func(a, b Resident) int {
		return cmp.Compare(t.exits.byIncarnation[b.Incarnation].number, t.exits.byIncarnation[a.Incarnation].number)
	})
	return found
}
