package check

import (
	"fmt"
	"slices"

	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
)

// isMail reports whether a pass lies beyond the queue.
func (p *pass) isMail() bool {
	return p.group == layout.Sorter || p.group == layout.Packer || p.group == layout.Ledger
}

// isVisit reports whether a pass's request came from outside the fleet.
func (r *run) isVisit(p *pass) bool { return r.starts[p.trail[0]].Group == layout.Gate }

// checkLinks wants a stack to cross the ledger's log, the channel and the queue, up to the gate that sent the mail,
// if its breakpoint was set before that. checkStacks sees to it that whatever is shown is true.
func (r *run) checkLinks(f *finding) {
	tickets, names, whole := r.tickets(), r.hostNames(), map[string]int{}
	set, unreached := map[int]record.Time{}, map[int][]string{}
	for _, b := range r.breakpoints() {
		set[b.id], unreached[b.id] = b.certain.from, b.unreached
	}
	for _, e := range r.answered("stack") {
		c := e.Command
		if c.Stepped || c.Again || len(tickets[c.About.ID]) != 1 {
			continue
		}
		p := r.passes[passKey{c.About.Process, tickets[c.About.ID][0]}]
		if p == nil || !p.isMail() || len(p.trail) == 1 {
			continue
		}
		gate := slices.IndexFunc(p.trail, func(process string) bool { return r.starts[process].Group == layout.Gate })
		sent := r.passes[passKey{p.trail[gate], p.ticket}]
		if sent == nil || sent.from < set[c.About.Breakpoint] {
			continue
		}
		if r.struck(sent.from, p.from, failure) && slices.ContainsFunc(p.trail[gate:], func(process string) bool {
			return slices.Contains(unreached[c.About.Breakpoint], names[r.starts[process].Host])
		}) {
			continue // lull said that a host on the mail's way may not have the breakpoint yet
		}
		f.Checked++
		shown := hops(c.Reply.Frames)
		wasHarmed := func(process string) bool {
			return r.struck(sent.from.Add(recovery), e.At, harms(r.starts[process].Host))
		}
		switch gap := slices.IndexFunc(shown, isGap); {
		case gap < 0 || gap >= len(p.trail)-gate:
			whole[p.group+" "+c.About.Kind]++
		case shown[gap] != "(untraced)" && shown[gap] != "(returned)": // checkStacks judges the others
		case !r.struck(sent.from, e.At, r.cutsOff(p.trail)), shown[gap] == "(untraced)" && !slices.ContainsFunc(p.trail, wasHarmed):
			f.violate(p.from, "%s %s shows %v; the mail came by %v", c.About.Kind, c.About.ID, shown, p.trail)
		}
	}
	f.Summary = fmt.Sprintf("whole up to the sender: %v", whole)
}

// checkGated wants a stop with --mine to have one hit for its owner's one request, however soon that follows.
// With no failure, that hit must stop the fleet. No failure of lull may fail the request.
func (r *run) checkGated(f *finding) {
	hits, stops := r.listings(func(record.Time, []record.Hit) {}), 0
	all := r.breakpoints()
	for _, e := range r.events {
		v := e.Visit
		if v == nil {
			continue
		}
		f.Checked++
		b := all[slices.IndexFunc(all, func(b *breakpoint) bool { return b.id == v.Breakpoint })]
		own := slices.DeleteFunc(slices.Clone(hits), func(hit record.Hit) bool { return hit.Breakpoint != b.id })
		switch {
		case len(own) == 1 && own[0].Kind == "stop" && v.Error == "":
			stops++
		case (len(own) == 0 || v.Error != "") && r.struck(v.Sent, b.certain.to, harmsServices): // checkHits judges a pass that did come
		case v.Error != "":
			f.violate(v.Sent, "the request for breakpoint %d failed: %s", b.id, v.Error)
		case len(own) != 1 && len(b.unreached) == 0, !r.struck(v.Sent, b.certain.to, failure), len(own) == 1 && own[0].Note == "":
			f.violate(v.Sent, "breakpoint %d had one request, and has the hits %+v", b.id, own)
		}
	}
	f.Summary = fmt.Sprintf("%d stopped the fleet", stops)
}
