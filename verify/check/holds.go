package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lull.example/lull/verify/record"
)

// checkFrozen wants no service to stand still while its clock runs. Across a stop the limit is that of a jump.
// Elsewhere it is that of a wait, since a machine makes small gaps by itself.
func (r *run) checkFrozen(f *finding) {
	var stops, gaps []time.Duration
	for _, e := range r.events {
		if e.Pulse == nil || !r.judged(e.At) || r.struck(e.Pulse.From, e.At, outageOf(e.Host)) {
			continue
		}
		limit := r.Wait
		if e.Pulse.Stopped {
			limit, stops = r.Jump, append(stops, e.Pulse.Gap)
		} else {
			gaps = append(gaps, e.Pulse.Gap)
		}
		if f.Checked++; e.Pulse.Gap > limit && e.Pulse.Gap-r.stalledAround(span{e.Pulse.From, e.Pulse.To}, e.Pulse.Gap) > limit {
			f.violate(e.Pulse.From, "%s stood still for %v while its clock moved %v", e.Process, e.Pulse.To.Sub(e.Pulse.From), e.Pulse.Gap)
		}
	}
	f.Summary = fmt.Sprintf("across stops: %s; each 500 ms elsewhere: %s", spread(stops), spread(gaps))
}

// claims returns the times in which some user had the fleet held, or had asked for something that may hold it.
func (r *run) claims() (spans []span) {
	for _, e := range r.commands {
		switch c := e.Command; {
		case isStep(c) || isKeep(c):
			spans = append(spans, span{c.Sent, e.At})
		case c.Exit != 0:
		case c.Args[0] == "debug": // checkResume judges this one
			spans = append(spans, span{c.Sent, c.Sent.Add(promisedResume)})
		case c.Args[0] == "pause":
			spans = append(spans, span{c.Sent, r.holdEnd(e)})
		case slices.Contains(c.Args, "--record"):
			spans = append(spans, span{c.Sent, r.recordEnd(e)})
		case slices.Contains(c.Reply.Holds, record.Hold{Owner: c.User}):
			spans = append(spans, span{e.At, e.At})
		}
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	return spans
}

// recordEnd returns when a record had been ended, if its last step had not done that: by its user's
// revocation, or by a pause once its breakpoint was cleared. An earlier pause may come before its hit.
func (r *run) recordEnd(set record.Event) record.Time {
	cleared := false
	for _, e := range r.answered("clear", "pause", "revoke") {
		switch c := e.Command; {
		case c.Sent < set.At:
		case c.Args[0] == "clear":
			cleared = cleared || c.User == set.Command.User
		case c.Args[0] == "pause" && cleared, c.Args[0] == "revoke" && c.Args[1] == set.Command.User:
			return e.At
		}
	}
	return never
}

// checkHeld wants the fleet to get on while nobody has a claim on it, whatever has failed. It reads the clock
// of the first host, which no fault harms. A fleet that has lost its coordinator gains over 3 s in such a window,
// and one that is slowed for a crowded host as much.
func (r *run) checkHeld(f *finding) {
	const window, least = promisedResume + 2*time.Second, time.Second
	reports := r.referenceClock()
	var unclaimed []span
	from := r.begin
	for _, claim := range append(r.claims(), span{r.end, r.end}) {
		unclaimed, from = append(unclaimed, span{from, min(claim.from, r.end)}), max(from, claim.to)
	}
	slowest := window
	for _, free := range unclaimed {
		for start := free.from; start.Add(window) <= free.to; start = start.Add(time.Second / 4) {
			before, _ := clockAround(reports, start)
			_, after := clockAround(reports, start.Add(window))
			if before == 0 || after == 0 {
				continue
			}
			gained := time.Duration(after - before)
			slowest = min(slowest, gained)
			if f.Checked++; gained < least {
				f.violate(start, "the fleet's clock moved %v in %v, though nobody held it", gained, window)
				break
			}
		}
	}
	f.Summary = fmt.Sprintf("with no claim on it, the clock gained at least %v in each %v", slowest.Round(time.Millisecond), window)
}
