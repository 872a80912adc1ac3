package agent

import (
	"sync"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/hitlog"
)

// A pass that waits to be counted is on one disk only, and its number is used up. So it also keeps its place
// in the ring, from which an agent with an empty disk takes it again.

// mostUnacknowledged is how much of a ring those may hold up, with all that came after them.
const mostUnacknowledged = 4096

type uncounted struct {
	mu       sync.Mutex
	byMember map[*members.Member][]uncountedPass
}

type uncountedPass struct {
	*parked.Thread
	place hitlog.Place
}

func (a *hitService) keepInRing(p uncountedPass) {
	u := &a.uncounted
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byMember == nil {
		u.byMember = map[*members.Member][]uncountedPass{}
	}
	u.byMember[p.Member] = append(u.byMember[p.Member], p)
	a.losses.InRing(int(p.Breakpoint), +1)
}

// settleCounted frees the places of those that have their verdicts, and of all if the ring is needed or done with.
func (a *hitService) settleCounted(m *members.Member) {
	u := &a.uncounted
	u.mu.Lock()
	defer u.mu.Unlock()
	for len(u.byMember[m]) > 0 {
		p := u.byMember[m][0]
		if !m.Exited.Load() && m.Ring.Open() < mostUnacknowledged && a.counts.Awaits(int(p.Breakpoint), p.place) {
			return
		}
		u.byMember[m] = u.byMember[m][1:]
		a.losses.InRing(int(p.Breakpoint), -1)
		a.settle(m, p.Hit)
	}
	delete(u.byMember, m)
}
