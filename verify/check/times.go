package check

import (
	"fmt"
	"slices"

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
	lists, lostHits, lost := r.answered("breakpoints"), r.lostCopies(), map[int][]span{}
	f.Summary = fmt.Sprintf("%d snapshots were let go in failures", len(lostHits))
	for _, hit := range r.releases() {
		if storing, isLost := lostHits[hit.ID]; isLost {
			lost[hit.Breakpoint] = append(lost[hit.Breakpoint], storing)
		} else if !r.gaveWay(hit) && !r.isMissedStop(hit) {
			f.violate(hit.from, "hit %s of breakpoint %d was let go, with no failure and nothing to give way to: %s", hit.ID, hit.Breakpoint, hit.Note)
		}
	}
	for _, b := range r.breakpoints() {
		if b.Times == 0 {
			continue
		}
		f.Checked++
		passes, spent := slices.Sorted(slices.Values(due[b.id])), r.end
		passes = passes[min(len(passes), letGo[b.id]):] // later passes take those places
		for _, storing := range lost[b.id] {            // it was not armed meanwhile
			passes = slices.DeleteFunc(passes, func(at record.Time) bool { return storing.from <= at && at <= storing.to })
		}
		if len(passes) >= b.Times {
			spent = passes[b.Times-1]
		}
		lostPower := slices.ContainsFunc(r.faults, func(e record.Event) bool { // a host may take hits with it that were counted
			return e.Fault.Effect == record.PowerLoss && b.possible.from <= e.At.Add(slack) && e.At.Add(-5*slack) <= spent
		})
		if n := hits[b.id]; n > b.Times || n < min(b.Times, len(passes)) && !lostPower {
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

// gaveWay reports whether a hit would have stopped the fleet while a step or a record was under way.
func (r *run) gaveWay(hit release) bool {
	work := r.underWay(record.InStep)
	for _, set := range r.answered("break") {
		if slices.Contains(set.Command.Args, "--record") {
			work = append(work, span{set.Command.Sent, r.recordEnd(set)})
		}
	}
	return !r.wasSetWith(hit.Breakpoint, "--log", "--capture", "--snapshot", "--record") &&
		slices.ContainsFunc(work, func(s span) bool { return s.from <= hit.to.Add(slack) && hit.from <= s.to.Add(slack) })
}
