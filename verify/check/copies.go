package check

import (
	"fmt"
	"slices"

	"lull.example/lull/verify/record"
)

// takesCopyOf matches the failures that may take a copy of some processes along: those of their hosts, and those of the coordinator that leads.
func (r *run) takesCopyOf(processes []string) func(*record.Fault) bool {
	return func(f *record.Fault) bool {
		return strikesLeader(f) || slices.ContainsFunc(processes, func(process string) bool { return strikesHost(f, r.starts[process].Host) })
	}
}

// lostCopies finds the snapshots that say why they are not whole, and that a failure explains. For each, by breakpoint, it returns
// the time from the pass until the loss was listed. Only a wide run is given that excuse, since the others take few snapshots.
func (r *run) lostCopies(f *finding) map[int][]span {
	if !r.wide {
		return nil
	}
	set := map[int]record.Time{}
	for _, e := range r.answered("break") {
		if c := e.Command; slices.Contains(c.Args, "--snapshot") || slices.Contains(c.Args, "--record") {
			set[c.Reply.ID] = c.Sent
		}
	}
	tickets, lost, seen, others := r.tickets(), map[int][]span{}, map[string]bool{}, map[string]int{}
	r.listings(func(at record.Time, hits []record.Hit) {
		for _, hit := range hits {
			if !hit.LetGo || hit.Note == "" || set[hit.Breakpoint] == 0 || seen[hit.ID] {
				continue
			}
			seen[hit.ID] = true
			storing, processes := r.origin(hit, tickets[hit.ID], span{set[hit.Breakpoint], at})
			if r.struck(storing.from, storing.to, r.takesCopyOf(processes)) {
				lost[hit.Breakpoint] = append(lost[hit.Breakpoint], storing)
			} else {
				others[hit.Note]++
			}
		}
	})
	f.Summary = fmt.Sprintf("%d snapshots were let go; with no failure to explain it: %v", len(seen), others)
	return lost
}

// origin narrows the span in which a hit came to begin at its pass, and returns the processes of its request.
// If the hit showed no ticket, it may be any of its process's passes in that span.
func (r *run) origin(hit record.Hit, tickets []uint64, within span) (span, []string) {
	if len(tickets) == 1 {
		if p := r.passes[passKey{hit.Process, tickets[0]}]; p != nil {
			return span{p.from, within.to}, p.trail
		}
	}
	processes := []string{hit.Process}
	for _, p := range r.passes {
		if p.process == hit.Process && within.from <= p.to && p.from <= within.to {
			processes = append(processes, p.trail...)
		}
	}
	return within, processes
}
