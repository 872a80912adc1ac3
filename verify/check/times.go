package check

import (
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
	lists, lost := r.answered("breakpoints"), r.lostCopies(f)
	for _, b := range r.breakpoints() {
		if b.Times == 0 {
			continue
		}
		f.Checked++
		if letGo[b.id] > len(lost[b.id]) && !r.mayGiveWay(b) {
			f.violate(b.certain.from, "breakpoint %d has %d hits that were let go, with nothing to give way to", b.id, letGo[b.id])
		}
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

// mayGiveWay reports whether a breakpoint's hits may have been let go: it stops the fleet, and a step or a record was under way in its life.
func (r *run) mayGiveWay(b *breakpoint) bool {
	work := r.underWay(record.InStep)
	for _, set := range r.answered("break") {
		args := set.Command.Args
		if set.Command.Reply.ID == b.id && (slices.Contains(args, "--log") || slices.Contains(args, "--capture") || slices.Contains(args, "--snapshot")) {
			return false
		}
		if slices.Contains(args, "--record") {
			work = append(work, span{set.Command.Sent, r.recordEnd(set)})
		}
	}
	return slices.ContainsFunc(work, func(s span) bool { return s.from <= b.possible.to.Add(slack) && b.possible.from <= s.to.Add(slack) })
}
