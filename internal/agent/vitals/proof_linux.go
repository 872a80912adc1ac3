package vitals

import (
	"maps"
	"slices"
	"time"
)

// Proofs remembers which ports another host has found open. A later refusal at any other port shows
// nothing: a firewall, or how its socket is bound, may refuse while the service runs. It is not safe for concurrent use.
type Proofs struct {
	known map[claim]proof
}

type claim struct {
	incarnation uint64
	port        uint16
}

type proof struct {
	open bool
	next time.Time // of another attempt
	gap  time.Duration
}

// Keep returns those of the processes' ports that are proven. Look asks another host about some, and reports whether one answered.
func (p *Proofs) Keep(ports map[uint64][]uint16, now time.Time, look func([]uint16) (open []uint16, answered bool)) map[uint64][]uint16 {
	known, due := map[claim]proof{}, map[uint16]bool{}
	for incarnation, list := range ports {
		for _, port := range list {
			c := claim{incarnation, port}
			if known[c] = p.known[c]; !known[c].open && !now.Before(known[c].next) && len(due) < MostLooks {
				due[port] = true
			}
		}
	}
	var open []uint16
	answered := false
	if len(due) > 0 {
		open, answered = look(slices.Sorted(maps.Keys(due)))
	}
	proven := map[uint64][]uint16{}
	for c, state := range known {
		if due[c.port] && !state.open && answered {
			state.gap = min(max(2*state.gap, settledGap), longestGap)
			state.open, state.next = slices.Contains(open, c.port), now.Add(state.gap)
		}
		if known[c] = state; state.open {
			proven[c.incarnation] = append(proven[c.incarnation], c.port)
			slices.Sort(proven[c.incarnation])
		}
	}
	p.known = known
	return proven
}

// MostLooks is how many ports one host asks another to try at a time.
const MostLooks = 128
