package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
	"lull.example/lull/verify/tally"
)

// checkRequests wants `lull requests` to list no request that was not in flight, and each that lingered throughout, at its place.
func (r *run) checkRequests(f *finding) {
	inFlight, lingering := map[uint64]span{}, map[uint64]*pass{}
	for _, e := range r.events {
		switch {
		case e.Op != nil && e.Group == layout.Client && e.Op.Error == "":
			inFlight[e.Op.Ticket] = span{e.Op.Sent, e.At}
		case e.Linger != nil && !e.Linger.Done:
			lingering[e.Linger.Ticket] = &pass{passKey{e.Process, e.Linger.Ticket}, e.Group, e.Host, e.Linger.Trail, span{e.At, e.At}}
		case e.Linger != nil:
			lingering[e.Linger.Ticket].to = e.At
		}
	}
	found := 0
	for _, e := range r.answered("requests") {
		c, listed := e.Command, r.listedRequests(f, e, inFlight)
		for ticket, p := range lingering {
			if _, answered := inFlight[ticket]; !answered || c.Sent < p.from.Add(slack) || p.to.Add(-slack) < e.At {
				continue
			}
			f.Checked++
			entry, isListed := listed[ticket]
			if isListed && entry.Process == p.process && strings.HasSuffix(entry.Function, tally.LingerFunction) {
				found++
			} else if len(c.Reply.Unlisted) == 0 || !r.struck(c.Sent, e.At, anyFault) {
				f.violate(e.At, "ticket %d lingered at the end of %v, and is listed as %+v; not read: %v", ticket, p.trail, entry, c.Reply.Unlisted)
			}
		}
	}
	f.Summary = fmt.Sprintf("%d lingering requests were found at their place, and %d in snapshots", found, r.checkTaken(f, lingering))
}

// checkTaken wants the snapshot of a lingering request to show that request: whole, unless something has failed.
func (r *run) checkTaken(f *finding, lingering map[uint64]*pass) (taken int) {
	for _, e := range r.answered("stack") {
		c := e.Command
		if c.Lingerer == 0 {
			continue
		}
		taken++
		p, shown, tickets := lingering[c.Lingerer], hops(c.Reply.Frames), addTickets(nil, c.Reply)
		if p == nil || !slices.Equal(tickets, []uint64{c.Lingerer}) || !follows(c.Reply.Frames, p.trail, false) || slices.ContainsFunc(shown, isGap) && !r.struck(p.from, e.At, failure) {
			f.violate(e.At, "the snapshot %s of ticket %d shows %v with the tickets %v", c.About.ID, c.Lingerer, shown, tickets)
		}
	}
	return taken
}

// listedRequests judges each entry of one answer whose path names its ticket, and returns them by ticket.
func (r *run) listedRequests(f *finding, e record.Event, inFlight map[uint64]span) map[uint64]record.Request {
	listed := map[uint64]record.Request{}
	for _, entry := range e.Command.Reply.Requests {
		ticket, named := entry.Ticket()
		life, answered := inFlight[ticket]
		if !named || !answered {
			continue
		}
		f.Checked++
		_, twice := listed[ticket]
		switch listed[ticket] = entry; {
		case twice:
			f.violate(e.At, "ticket %d is listed twice", ticket)
		case e.At < life.from || life.to.Add(slack) < e.Command.Sent && r.fleetTime(span{life.to, e.Command.Sent}) > 3*slack:
			f.violate(e.At, "ticket %d is listed, and was not in flight", ticket)
		case (entry.Tag != "") != (tally.TagOf(ticket) != ""):
			f.violate(e.At, "ticket %d is listed with the tag %q", ticket, entry.Tag)
		case time.Duration(entry.AgeMS)*time.Millisecond > r.fleetTime(span{life.from, e.At})+slack:
			f.violate(e.At, "ticket %d is said to be %d ms old, after at most %v of the fleet's time", ticket, entry.AgeMS, r.fleetTime(span{life.from, e.At}))
		}
	}
	return listed
}

// fleetTime returns the most that the first host's clock can have moved in a span.
func (r *run) fleetTime(s span) time.Duration {
	if r.reference == nil {
		r.reference = r.referenceClock()
	}
	before, _ := clockAround(r.reference, s.from)
	_, after := clockAround(r.reference, s.to)
	if before == 0 || after == 0 {
		return s.to.Sub(s.from)
	}
	return time.Duration(after - before)
}
