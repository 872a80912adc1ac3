package check

import (
	"fmt"
	"slices"
	"strings"

	"lull.example/lull/verify/record"
)

// checkTimes wants a breakpoint with --times to have that many hits in the whole fleet, and then to be gone.
func (r *run) checkTimes(f *finding) {
	hits, letGo, due := map[int]int{}, map[int]int{}, map[int][]record.Time{}
	for key, l := range r.ledgers() {
		id := key.breakpoint.id
		hits[id] += l.hits - l.letGo
		letGo[id] += l.letGo
		for _, p := range l.due {
			due[id] = append(due[id], p.to)
		}
	}
	lists, unforked := r.answered("breakpoints"), r.unforked(f)
	for _, b := range r.breakpoints() {
		if b.Times == 0 {
			continue
		}
		f.Checked++
		if letGo[b.id] > unforked[b.id] && !r.mayGiveWay(b) {
			f.violate(b.certain.from, "breakpoint %d has %d hits that were let go, with nothing to give way to", b.id, letGo[b.id])
		}
		passes, spent := slices.Sorted(slices.Values(due[b.id])), r.end
		passes = passes[min(len(passes), letGo[b.id]):] // later passes take those places
		if len(passes) >= b.Times {
			spent = passes[b.Times-1]
		}
		lostPower := slices.ContainsFunc(r.faults, func(e record.Event) bool { // a host may take hits with it that were counted
			return e.Fault.Effect == record.PowerLoss && b.possible.from <= e.At.Add(slack) && e.At.Add(-5*slack) <= spent
		})
		lostCopy := unforked[b.id] > 0 && r.struck(b.possible.from, b.possible.to, failure) // it was not armed while that copy was storing
		if n := hits[b.id]; n > b.Times || n < min(b.Times, len(passes)) && !lostPower && !lostCopy {
			f.violate(b.certain.from, "breakpoint %d has %d hits, for the first %d of at least %d passes", b.id, n, b.Times, len(passes))
		}
		for _, set := range r.answered("break") { // a record's hit is listed, and its breakpoint spent, once it has ended
			if set.Command.Reply.ID == b.id && slices.Contains(set.Command.Args, "--record") {
				spent = max(spent, r.recordEnd(set))
			}
		}
		for _, e := range lists {
			late := e.Command.Sent.Sub(spent) > recovery && !r.struck(e.Command.Sent, e.At, failure)
			if late && slices.Contains(e.Command.Reply.Breakpoints, record.Breakpoint{ID: b.id}) {
				f.violate(e.At, "breakpoint %d is still listed %v after its %d passes", b.id, e.At.Sub(spent), b.Times)
				break
			}
		}
	}
}

// unforked counts, by breakpoint, the passes that say why they got no whole snapshot. The manual allows that in a failure and on a busy host.
// Only a wide run is given that excuse, since the others take few snapshots.
func (r *run) unforked(f *finding) map[int]int {
	counts, busy := map[int]int{}, 0
	if !r.wide {
		return counts
	}
	copies := map[int]bool{}
	for _, set := range r.answered("break") {
		copies[set.Command.Reply.ID] = slices.Contains(set.Command.Args, "--snapshot") || slices.Contains(set.Command.Args, "--record")
	}
	for _, hit := range r.listings(func(record.Time, []record.Hit) {}) {
		if hit.LetGo && hit.Note != "" && copies[hit.Breakpoint] {
			counts[hit.Breakpoint]++
			busy += strings.Count(hit.Note, "too busy")
		}
	}
	f.Summary = fmt.Sprintf("%d passes got no snapshot because their host was too busy", busy)
	return counts
}

// mayGiveWay reports whether a breakpoint's hits may have been let go: it stops the fleet, and a step or a record was under way in its life.
func (r *run) mayGiveWay(b *breakpoint) bool {
	work := r.underWay(record.InStep)
	for _, set := range r.answered("break") {
		args := set.Command.Args
		if set.Command.Reply.ID == b.id && (slices.Contains(args, "--log") || slices.Contains(args, "--capture")) {
			return false
		}
		if slices.Contains(args, "--record") {
			work = append(work, span{set.Command.Sent, r.recordEnd(set)})
		}
	}
	return slices.ContainsFunc(work, func(s span) bool { return s.from <= b.possible.to.Add(slack) && b.possible.from <= s.to.Add(slack) })
}
