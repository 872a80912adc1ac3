package check

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
	"lull.example/lull/verify/tally"
)

// tickets returns the different tickets that lull showed for each hit, in any frame, before any step.
func (r *run) tickets() map[string][]uint64 {
	shown := map[string][]uint64{}
	for _, e := range r.answered("stack", "print") {
		if c := e.Command; !c.Stepped && !c.Again {
			shown[c.About.ID] = addTickets(shown[c.About.ID], c.Reply)
		}
	}
	return shown
}

func addTickets(tickets []uint64, reply record.Reply) []uint64 {
	values := []string{reply.Value}
	for _, frame := range reply.Frames {
		for _, v := range frame.Locals {
			values = append(values, v.Value)
		}
	}
	for _, value := range values {
		if ticket, err := strconv.ParseUint(value, 10, 64); err == nil && !slices.Contains(tickets, ticket) {
			tickets = append(tickets, ticket)
		}
	}
	return tickets
}

// checkStacks compares each stack with the trail that its request carried.
func (r *run) checkStacks(f *finding) {
	tickets := r.tickets()
	whole, deepest, gaps := 0, 0, map[string]int{}
	for _, e := range r.answered("stack") {
		c := e.Command
		shown := tickets[c.About.ID]
		if c.Stepped || c.Again || len(shown) == 0 && len(c.Reply.Frames) == 0 {
			continue
		}
		f.Checked++
		if len(shown) != 1 {
			f.violate(e.At, "hit %s shows the tickets %v, where one request has one", c.About.ID, shown)
			continue
		}
		p := r.passes[passKey{c.About.Process, shown[0]}]
		if p == nil {
			f.violate(e.At, "hit %s shows ticket %d, which never passed in %s", c.About.ID, shown[0], c.About.Process)
			continue
		}
		if !follows(c.Reply.Frames, p.trail, false) {
			f.violate(e.At, "hit %s shows %v; the request came by %v", c.About.ID, hops(c.Reply.Frames), p.trail)
		}
		complete, frames := true, c.Reply.Frames
		if last := len(frames) - 1; r.isVisit(p) && last > 0 && frames[last].Gap == "untraced" && follows(frames[:last], p.trail, false) {
			frames = frames[:last]
		}
		// A witness reads datagrams from its peers, so lull cannot know that a stroll began there. It must say so, and only at the end.
		if last := len(frames) - 1; len(p.trail) == 1 && r.starts[p.trail[0]].Group == layout.Witness && last > 0 {
			if frames[last].Gap != "untraced" {
				f.violate(e.At, "hit %s shows %v as a root, though its process reads from peers", c.About.ID, hops(frames))
			} else {
				frames = frames[:last]
			}
		}
		for _, frame := range frames {
			if frame.Gap == "" {
				continue
			}
			complete = false
			if gaps[c.About.Kind+" "+frame.Gap]++; !r.explains(frame, c.About, p, e.At) {
				f.violate(e.At, "hit %s shows %v, and nothing explains the gap", c.About.ID, hops(c.Reply.Frames))
			}
		}
		if complete {
			whole, deepest = whole+1, max(deepest, len(p.trail))
		}
	}
	f.Summary = fmt.Sprintf("%d whole, the deepest of %d processes; gaps: %v", whole, deepest, gaps)
}

// checkRecordings wants a stack that a user has seen to read the same later, whatever disks were lost
// meanwhile. The stack of a stop that a failure struck may have been recorded with other gaps.
func (r *run) checkRecordings(f *finding) {
	first := map[string]record.Event{}
	for _, e := range r.commands {
		c := e.Command
		if c.Args[0] != "stack" || c.Stepped {
			continue
		}
		seen, known := first[c.About.ID]
		if !known && c.Exit == 0 && len(c.Reply.Frames) > 0 {
			first[c.About.ID] = e
		}
		if !c.Again || !known || c.Exit != 0 && e.At < r.end || r.readsLostSnapshot(e) { // checkCommands judges such a refusal
			continue
		}
		f.Checked++
		was, now := seen.Command.Reply, c.Reply
		same := slices.Equal(hops(was.Frames), hops(now.Frames))
		if tickets := addTickets(nil, was); !same && len(tickets) == 1 && c.About.Kind == "stop" && r.struck(seen.At, seen.At.Add(time.Second), failure) {
			p := r.passes[passKey{c.About.Process, tickets[0]}]
			same = p != nil && follows(now.Frames, p.trail, false)
		}
		if !same || !slices.Equal(addTickets(nil, was), addTickets(nil, now)) {
			f.violate(e.At, "%s %s showed %v with the tickets %v, and now %v with %v %s", c.About.Kind, c.About.ID,
				hops(was.Frames), addTickets(nil, was), hops(now.Frames), addTickets(nil, now), c.Error)
		}
	}
	f.Summary = fmt.Sprintf("of %d stacks", len(first))
}

// explains reports whether a gap's label can be true.
func (r *run) explains(gap record.Frame, hit *record.Hit, p *pass, read record.Time) bool {
	if p.isMail() && (gap.Gap == "untraced" || gap.Gap == "returned") {
		return true // checkLinks judges these
	}
	switch gap.Gap {
	case "crashed":
		return r.struck(p.from, read, func(f *record.Fault) bool {
			return slices.ContainsFunc(p.trail, func(process string) bool { return crashesOn(r.starts[process].Host)(f) })
		})
	case "unreachable", "unknown":
		return r.struck(p.from, read, anyFault)
	case "returned", "not-read":
		return r.struck(p.from, read, failure)
	case "not-kept": // a failure may take a caller's copy before it is stored
		return r.wide && hit.Kind == "snapshot" && r.mayLoseCopy(span{p.from, read}, p.trail)
	case "too-late": // a captured request goes on while its callers are read
		return hit.Kind != "stop" || r.struck(p.from, read, failure)
	}
	return false
}

// hops returns a stack's handlers and gaps, innermost first.
func hops(frames []record.Frame) (names []string) {
	for _, frame := range frames {
		if frame.Gap != "" {
			names = append(names, "("+frame.Gap+")")
		} else if strings.HasSuffix(frame.Function, tally.HandlerSuffix) {
			names = append(names, frame.Process)
		}
	}
	return names
}

func isGap(hop string) bool { return hop[0] == '(' }

// follows reports whether a stack is a trail read backward, in which only gaps skip processes.
// After steps, the innermost processes may have been left.
func follows(frames []record.Frame, trail []string, stepped bool) bool {
	return matches(hops(frames), trail, stepped)
}

func matches(shown, trail []string, maySkip bool) bool {
	switch {
	case len(shown) == 0:
		return len(trail) == 0 || maySkip
	case isGap(shown[0]):
		return matches(shown[1:], trail, true)
	case len(trail) == 0:
		return false
	}
	outer := trail[:len(trail)-1]
	return shown[0] == trail[len(outer)] && matches(shown[1:], outer, false) || maySkip && matches(shown, outer, true)
}

// checkSteps wants every step to stay with its request.
func (r *run) checkSteps(f *finding) {
	tickets := r.tickets()
	crossed := 0
	for _, e := range r.answered("next", "step", "stepout", "stack") {
		c := e.Command
		if !c.Stepped || len(tickets[c.About.ID]) != 1 {
			continue
		}
		ticket := tickets[c.About.ID][0]
		p := r.passes[passKey{c.About.Process, ticket}]
		if p == nil || r.struck(c.Sent, e.At, failure) && (c.Reply.Hit == nil || c.Reply.Hit.Kind != "step") {
			continue // a failure ended the pause
		}
		f.Checked++
		switch hit := c.Reply.Hit; {
		case hit == nil || !slices.Contains(p.trail, hit.Process):
			f.violate(e.At, "%s from hit %s ended at %+v; the request came by %v", c.Args[0], c.About.ID, hit, p.trail)
		case c.Args[0] == "next" && (hit.Process != p.process || hit.Goroutine != c.About.Goroutine):
			f.violate(e.At, "next from hit %s moved to goroutine %d of %s", c.About.ID, hit.Goroutine, hit.Process)
		case c.Args[0] != "stack":
			if hit.Process != p.process {
				crossed++
			}
		case len(addTickets([]uint64{ticket}, c.Reply)) > 1 || !follows(c.Reply.Frames, p.trail, true):
			f.violate(e.At, "steps from hit %s, ticket %d by %v, ended in %v with the tickets %v",
				c.About.ID, ticket, p.trail, hops(c.Reply.Frames), addTickets(nil, c.Reply))
		}
	}
	f.Summary = fmt.Sprintf("%d ended in a remote caller", crossed)
}
