package check

import (
	"slices"

	"lull.example/lull/verify/record"
)

// mayLoseCopy reports whether a failure was in force that may take a copy of some processes along: one of their hosts, or of the coordinator that leads.
func (r *run) mayLoseCopy(storing span, processes []string) bool {
	return slices.ContainsFunc(r.faults, func(e record.Event) bool {
		return r.cutsOff(processes)(e.Fault) && isInForce(e, storing.from, storing.to)
	})
}

// cutsOff matches the failures that come between some processes and the coordinator that leads.
func (r *run) cutsOff(processes []string) func(*record.Fault) bool {
	return func(f *record.Fault) bool {
		return strikesLeader(f) || slices.ContainsFunc(processes, func(process string) bool { return strikesHost(f, r.starts[process].Host) })
	}
}

// A release is a hit that was let go, with the time from its pass until that was listed, and the processes of its request.
type release struct {
	record.Hit
	span
	processes []string
}

func (r *run) releases() (all []release) {
	set := map[int]record.Time{}
	for _, e := range r.answered("break") {
		set[e.Command.Reply.ID] = e.Command.Sent
	}
	tickets, seen := r.tickets(), map[string]bool{}
	r.listings(func(at record.Time, hits []record.Hit) {
		for _, hit := range hits {
			if hit.LetGo && !seen[hit.ID] {
				seen[hit.ID] = true
				when, processes := r.origin(hit, tickets[hit.ID], span{set[hit.Breakpoint], at})
				all = append(all, release{hit, when, processes})
			}
		}
	})
	return all
}

// wasSetWith reports whether a breakpoint has any of some options.
func (r *run) wasSetWith(id int, options ...string) bool {
	return slices.ContainsFunc(r.answered("break"), func(e record.Event) bool {
		return e.Command.Reply.ID == id && slices.ContainsFunc(options, func(option string) bool { return slices.Contains(e.Command.Args, option) })
	})
}

// lostCopies finds the snapshots that say why they are not whole, and that a failure explains. For each, by its hit, it returns
// the time from the pass until the loss was listed. Only a wide run is given that excuse, since the others take few snapshots.
func (r *run) lostCopies() map[string]span {
	lost := map[string]span{}
	for _, hit := range r.releases() {
		if r.wide && hit.Note != "" && r.wasSetWith(hit.Breakpoint, "--snapshot", "--record") && r.mayLoseCopy(hit.span, hit.processes) {
			lost[hit.ID] = hit.span
		}
	}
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
