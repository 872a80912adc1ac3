package check

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
	"lull.example/lull/verify/tally"
)

// clocks returns the witnesses' reports from the judged part of the run.
func (r *run) clocks() (found []record.Event) {
	for _, e := range r.events {
		if e.Clock != nil && r.judged(e.At) {
			found = append(found, e)
		}
	}
	return found
}

func (r *run) checkBackward(f *finding) {
	for _, e := range r.clocks() {
		if f.Checked++; e.Clock.Back > 0 {
			f.violate(e.At, "%s's clock went back by %v", e.Process, e.Clock.Back)
		}
	}
}

// checkJumps judges how far a clock moved across each stop. The gaps elsewhere are what the
// machine does by itself, and are reported beside it.
func (r *run) checkJumps(f *finding) {
	var jumps, raw, elsewhere []time.Duration
	excused := 0
	for _, e := range r.clocks() {
		if e.Clock.Stopped {
			raw = append(raw, e.Clock.Moved)
		}
		switch {
		case r.struck(e.Clock.Since, e.At, harms(e.Host)):
		case e.Clock.Stopped && !r.onlyStarved(e):
			jumps = append(jumps, e.Clock.Gap)
			if f.Checked++; e.Clock.Gap <= r.Jump {
				continue
			}
			if e.Clock.Gap-r.stalledAround(span{e.Clock.Since, e.At}, e.Clock.Gap) <= r.Jump {
				excused++
			} else {
				f.violate(e.At, "%s's clock moved %v across a stop of %v", e.Process, e.Clock.Gap, e.At.Sub(e.Clock.Since))
			}
		default:
			elsewhere = append(elsewhere, e.Clock.Gap)
		}
	}
	f.Summary = fmt.Sprintf("across stops: %s, with %d over the limit put down to the machine; with nothing taken off or left out: %s; each 100 ms elsewhere: %s",
		spread(jumps), excused, spread(raw), spread(elsewhere))
}

// onlyStarved reports whether what a witness took for a stop was its own thread's wait for Go's scheduler:
// no time was erased, and the same process went on writing events, so it was not frozen.
func (r *run) onlyStarved(stop record.Event) bool {
	if stop.At.Sub(stop.Clock.Since)-stop.Clock.Gap > tally.StopAtLeast {
		return false
	}
	heard := stop.Clock.Since
	for _, e := range between(r.events, heard, stop.At) {
		if e.Process == stop.Process && e.At.Sub(heard) <= tally.StopAtLeast {
			heard = e.At
		}
	}
	return heard > stop.Clock.Since && stop.At.Sub(heard) <= tally.StopAtLeast
}

// stalledAround returns the longest stall of the machine at either end of a stop. One in its
// middle explains nothing, since the clock stood still then.
func (r *run) stalledAround(stop span, moved time.Duration) (longest time.Duration) {
	const nap = time.Millisecond
	gap := moved + nap
	for _, e := range r.stalls {
		for _, end := range []span{{stop.from, stop.from.Add(gap)}, {stop.to.Add(-gap), stop.to}} {
			if e.Stall.Since < end.to && end.from < e.At {
				longest = max(longest, e.Stall.Lost)
			}
		}
	}
	return longest
}

// checkSkew judges the tolerance, which holds while nothing has failed.
func (r *run) checkSkew(f *finding) {
	var healthy, failing []time.Duration
	for _, e := range r.clocks() {
		if r.struck(e.Clock.Since, e.At, failure) {
			failing = append(failing, e.Clock.Behind)
			continue
		}
		healthy = append(healthy, e.Clock.Behind)
		if f.Checked++; e.Clock.Behind > r.Skew {
			f.violate(e.At, "%s got a message %v before it was sent", e.Process, e.Clock.Behind)
		}
	}
	f.Summary = fmt.Sprintf("at least: %s; around failures: %s", spread(healthy), spread(failing))
}

// checkSkewInFailures judges what checkSkew leaves out. On a local network, one failure keeps the tolerance, and two at once keep twice that.
func (r *run) checkSkewInFailures(f *finding) {
	var alone, together []time.Duration
	for _, e := range r.clocks() {
		if !r.struck(e.Clock.Since, e.At, failure) {
			continue
		}
		failures, limit := 0, r.Skew
		for _, fault := range r.faults {
			if failure(fault.Fault) && isInForce(fault, e.Clock.Since, e.At) {
				failures++
			}
		}
		if failures < 2 {
			alone = append(alone, e.Clock.Behind)
		} else {
			together, limit = append(together, e.Clock.Behind), 2*r.Skew
		}
		if f.Checked++; e.Clock.Behind > limit {
			f.violate(e.At, "%s got a message %v before it was sent, with %d failures in force", e.Process, e.Clock.Behind, failures)
		}
	}
	f.Summary = fmt.Sprintf("around one failure, at least: %s; around more: %s", spread(alone), spread(together))
}

// A span is a stretch of real time.
type span struct{ from, to record.Time }

// pauses returns the times from a user's learning of a stop to that user's next move.
func (r *run) pauses() (spans []span) {
	since := map[string]record.Time{}
	for _, e := range r.commands {
		c := e.Command
		if c.Late {
			continue
		}
		switch c.Args[0] {
		case "pause", "wait":
			if c.Exit == 0 && (c.Args[0] == "pause" || c.Reply.Hit != nil && c.Reply.Hit.Kind == "stop") {
				since[c.User] = e.At
			}
		case "continue", "next", "step", "stepout", "clear", "debug":
			if from, paused := since[c.User]; paused && !r.struck(from, c.Sent, failure) {
				spans = append(spans, span{from, c.Sent})
			}
			delete(since, c.User)
		}
	}
	return spans
}

// checkStopped makes sure that no service does anything while lull says that the fleet is stopped.
func (r *run) checkStopped(f *finding) {
	for _, pause := range r.pauses() {
		f.Checked++
		for _, e := range between(r.events, pause.from.Add(slack), pause.to.Add(-slack)) {
			if e.Group != "" {
				f.violate(e.At, "%s ran %v into a pause", e.Process, e.At.Sub(pause.from))
				break
			}
		}
	}
}

// checkResume judges the stops that were on when the leading coordinator failed, or their prompt.
func (r *run) checkResume(f *finding) {
	var waits []time.Duration
	for _, fault := range r.faults {
		if !strikesLeader(fault.Fault) {
			continue
		}
		for _, e := range r.clocks() {
			if !e.Clock.Stopped || e.At < fault.At || e.Clock.Since > fault.At.Add(fault.Fault.For) {
				continue
			}
			from := max(fault.At, e.Clock.Since)
			if fault.Fault.Effect != record.Coordinator || from > fault.At.Add(fault.Fault.For-promisedResume) {
				from = r.claimedUntil(span{from, e.At}) // a leader may be back in time to keep its users' holds
			}
			wait := e.At.Sub(from)
			waits = append(waits, wait)
			if f.Checked++; wait > promisedResume {
				f.violate(e.At, "%s resumed only after %v", e.Process, wait)
			}
		}
	}
	f.Summary = fmt.Sprintf("%s; after a prompt: %s", spread(waits), spread(r.checkVanished(f)))
}

// claimedUntil returns how far into a stop users kept up their claims, with no break in which it had to end.
func (r *run) claimedUntil(stop span) record.Time {
	until := stop.from
	for _, claim := range r.claims() {
		if claim.from <= min(stop.to, until.Add(promisedResume)) {
			until = max(until, min(claim.to, stop.to))
		}
	}
	return until
}

// checkVanished judges the stops whose prompt was killed. A failure meanwhile may take its own 10 s.
func (r *run) checkVanished(f *finding) (waits []time.Duration) {
	for _, killed := range r.answered("debug") {
		from := killed.At
		for _, fault := range r.faults {
			if failure(fault.Fault) && from < fault.At && fault.At < from.Add(promisedResume) {
				from = fault.At
			}
		}
		for _, e := range r.referenceClock() {
			if !e.Clock.Stopped || e.At < killed.At || e.Clock.Since > killed.At {
				continue
			}
			waits = append(waits, e.At.Sub(killed.At))
			if f.Checked++; e.At.Sub(from) > promisedResume+slack {
				f.violate(e.At, "the fleet resumed only %v after its prompt was killed", e.At.Sub(killed.At))
			}
		}
	}
	return waits
}

// checkReleased wants no thread to be left at the watched line while its host's clock runs. It takes
// the witness's first and last report inside each pass, so the wait that it finds is a lower bound.
func (r *run) checkReleased(f *finding) {
	reports := map[string][]record.Event{}
	for _, e := range r.clocks() {
		reports[e.Host] = append(reports[e.Host], e)
	}
	var longest time.Duration
	for _, p := range r.passes {
		if !r.judged(p.from) || r.struck(p.from, min(p.to, p.from.Add(recovery)), harms(p.host)) {
			continue
		}
		f.Checked++
		inside := between(reports[p.host], p.from, p.to)
		if len(inside) == 0 {
			continue
		}
		wait := time.Duration(inside[len(inside)-1].Clock.Now - inside[0].Clock.Now)
		if wait > r.Wait {
			f.violate(p.from, "ticket %d stayed at the line in %s for %v of the fleet's time", p.ticket, p.process, wait)
		}
		longest = max(longest, wait)
	}
	f.Summary = fmt.Sprintf("the longest wait took at least %v", longest)
}

// between returns the events of a span, from a list in order of time.
func between(events []record.Event, from, to record.Time) []record.Event {
	index := func(t record.Time) int {
		return sort.Search(len(events), func(i int) bool { return events[i].At >= t })
	}
	return events[index(from):index(max(from, to))]
}

// checkFullRate wants the brake off, and the horizon lifted, while only logpoints are set.
func (r *run) checkFullRate(f *finding) {
	const least, most = 0.95, 1.05 // a clock that corrects for drift is within these
	first, last := map[string]record.Event{}, map[string]record.Event{}
	for _, e := range r.clocks() {
		if r.rest == 0 || e.At < r.rest {
			continue
		}
		if last[e.Process] = e; first[e.Process].Clock == nil {
			first[e.Process] = e
		}
	}
	slowest := most
	for name, from := range first {
		to := last[name]
		rate := float64(to.Clock.Now-from.Clock.Now) / float64(max(to.At-from.At, 1))
		if f.Checked++; rate < least || rate > most {
			f.violate(to.At, "%s's clock runs at %.2f, with nothing to slow it", name, rate)
		}
		slowest = min(slowest, rate)
	}
	f.Summary = fmt.Sprintf("the slowest clock ran at %.3f", slowest)
}

// checkMidPause compares the first clock reading of members that were started in a pause with
// their host's witness. checkStopped sees to it that they did not run before the resume.
func (r *run) checkMidPause(f *finding) {
	clocks := r.clocks()
	for _, start := range r.events {
		if start.Start == nil || start.Group != layout.Late {
			continue
		}
		var before, after int64
		for _, e := range clocks {
			if e.Host == start.Host && e.At < start.At {
				before = e.Clock.Now
			} else if e.Host == start.Host {
				after = e.Clock.Now
				break
			}
		}
		if before == 0 || after == 0 {
			continue
		}
		if f.Checked++; start.Start.Clock > after || start.Start.Clock < before-int64(slack) {
			f.violate(start.At, "%s began with a clock %v from its host's", start.Process, time.Duration(start.Start.Clock-after))
		}
	}
}

// referenceClock returns the reports of the first host's witness. No fault harms that host's services.
func (r *run) referenceClock() []record.Event {
	first := layout.Member(layout.Witness, "", 0).Name
	return slices.DeleteFunc(r.clocks(), func(e record.Event) bool { return e.Process != first })
}

// clockAround returns a witness's last reading before a time and its first after it, or 0 for one that is missing.
func clockAround(reports []record.Event, at record.Time) (before, after int64) {
	i := sort.Search(len(reports), func(i int) bool { return reports[i].At >= at })
	if i > 0 {
		before = reports[i-1].Clock.Now
	}
	if i < len(reports) {
		after = reports[i].Clock.Now
	}
	return before, after
}

// checkJoined wants each process to start with the fleet's clock, even if its whole host has just started.
func (r *run) checkJoined(f *finding) {
	reports := r.referenceClock()
	var worst time.Duration
	for _, e := range r.events {
		if e.Start == nil || e.Group == "" || r.struck(e.At, e.At, outageOf(e.Host)) {
			continue
		}
		before, _ := clockAround(reports, e.At.Add(-slack))
		_, after := clockAround(reports, e.At.Add(slack))
		if before == 0 || after == 0 {
			continue
		}
		off := time.Duration(max(before-e.Start.Clock, e.Start.Clock-after))
		worst = max(worst, off)
		if f.Checked++; off > r.Skew {
			f.violate(e.At, "%s began with a clock at least %v from the first host's", e.Process, off)
		}
	}
	f.Summary = fmt.Sprintf("the worst was at least %v off", worst)
}
