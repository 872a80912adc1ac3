package counts

import (
	"context"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

// This file puts the rule of hitcount.Watermarks to work: it says what the fleet looks like, asks hosts, and words the notes.

// lateAge is TCP's shortest wait before it sends a packet again. A pass that is older has met some fault.
const lateAge = 200 * time.Millisecond

// followHosts tells the watermarks what is known of each host.
func (w *write) followHosts() {
	mayPass, hasShare := setOf(w.mayPass), map[string]bool{}
	for _, e := range w.book.Hosts {
		mayPass[e.Host] = mayPass[e.Host] || e.IsLive && !e.Closed
		hasShare[e.Host] = hasShare[e.Host] || e.Limit > e.Through
	}
	roster := make([]hitcount.HostState, len(w.roster))
	for i, host := range w.roster {
		roster[i] = hitcount.HostState{Name: host, MayPass: mayPass[host], IsLost: w.lost[host], HasShare: hasShare[host]}
	}
	w.marks.Follow(roster)
}

// query describes a pass of a call. Hosts are asked only near a change of verdict or after a fault, since a flood must not wait for its shares.
func (w *write) query(c *call, pass time.Time, isHeld bool, offering map[string]bool) hitcount.Query {
	q := hitcount.Query{Time: pass.UnixNano(), Offering: offering, IsLate: c.isLate, WasCutOff: !slices.Contains(w.steady, c.host)}
	switch {
	case isHeld, !w.isNearChange(c) && !c.isLate:
	case w.holds && len(c.Passes) == 0: // their threads may be about to wait
	case w.hasHeld, w.holdsBriefly: // a later pass's thread may wait behind this one
		q.Patience = lateAge
	default:
		q.Patience = hitcount.AskTime
	}
	return q
}

func (w *write) isNearChange(c *call) bool {
	return w.book.IsNearChange(c.Report.Wanted - min(c.Report.Wanted, w.book.Hosts[c.Report.Epoch].Through))
}

// check applies the rule, if the order of the passes can still decide a hit.
func (w *write) check(q hitcount.Query) (s hitcount.Standing) {
	if w.book.OrderMatters() {
		s = w.marks.Check(q, time.Now())
	}
	return s
}

// noteWatermark takes in the times in a report.
func (w *write) noteWatermark(c *call) {
	word, isLate := c.Watermark, func(pass time.Time) bool { return c.arrived.Sub(pass) > lateAge }
	c.isLate = word.Since > hitcount.AnyTime && isLate(time.Unix(0, word.Since)) ||
		slices.ContainsFunc(c.Passes, func(p hostapi.WaitingPass) bool { return !p.Held && isLate(p.Record.Time) })
	c.isUnsorted = !slices.IsSortedFunc(c.Passes, func(a, b hostapi.WaitingPass) int { return a.Record.Time.Compare(b.Record.Time) })
	if c.first = word.Through; word.Since != 0 {
		c.first = word.Since
	}
	for _, p := range c.Passes {
		if at := p.Record.Time.UnixNano(); c.first <= hitcount.AnyTime || at < c.first {
			c.first = at
		}
		w.latest = max(w.latest, p.Record.Time.UnixNano())
	}
	if c.Report.Wanted > c.Report.Limit {
		w.marks.Arrive(c.host, c.first)
	}
	w.marks.Note(c.host, c.Report.Epoch, c.Serial, word)
	w.wanted[c.Report.Epoch], w.latest = c.Report.Wanted, max(w.latest, c.arrived.UnixNano())
}

// waitingBesides counts the passes that may wait on other hosts than a call's, for passes that are to be counted without their records.
func (w *write) waitingBesides(c *call) (passes uint64, s hitcount.Standing) {
	q := w.query(c, time.Unix(0, c.latestPass(c.Report.Wanted)), w.hasHeld, map[string]bool{c.host: true})
	if c.Report.Wanted <= c.Report.Limit { // it only wants a share
		q.Patience = 0
	}
	if s = w.check(q); s.LacksWord || len(s.Awaited) > 0 && w.isNearChange(c) {
		return hitcount.UnknownPasses, s
	}
	for epoch, last := range w.wanted {
		switch e := w.book.Hosts[epoch]; {
		case e == nil || e.Closed:
			delete(w.wanted, epoch)
		case epoch != c.Report.Epoch && !w.lost[e.Host]:
			passes = min(hitcount.UnknownPasses, passes+last-min(last, e.Through))
		}
	}
	return passes + w.marks.Untested(c.host), s
}

// mayHaveFalseHits reports whether a call's passes would all be hits, though some may be from before the count came that far.
// They must then be numbered by their records, so that each of those gets its doubt.
func (w *write) mayHaveFalseHits(c *call) bool {
	return !w.book.OrderMatters() && w.book.OrderMattersFor(c.first) && w.marks.WasOvertaken(c.host, c.first)
}

// overtake follows the counting of a host's passes up to some time. WasOrdered says that their order mattered.
func (w *write) overtake(host string, pass int64, wasOrdered bool) {
	if wasOrdered {
		w.book.Ordered = max(w.book.Ordered, pass)
	}
	if w.marks.Overtake(host, pass) {
		w.book.Ahead = max(w.book.Ahead, pass)
	}
}

// doubtOf says why a hit's number is not certain, or is empty.
func doubtOf(s hitcount.Standing, overtakenHost string) string {
	var doubts []string
	if overtakenHost != "" {
		doubts = append(doubts, "counted after passes that may be later, since host "+overtakenHost+" did not answer in time")
	}
	if len(s.Silent) > 0 {
		doubts = append(doubts, "counted ahead of any earlier passes on host "+hosts.NameSome(s.Silent)+", which did not answer")
	}
	if len(s.HeldUp) > 0 {
		doubts = append(doubts, "counted ahead of earlier passes that are held up on host "+hosts.NameSome(s.HeldUp))
	}
	return strings.Join(doubts, "; ")
}

// askAll sends the questions that the watermarks want. It needs n.writing.
func (c *Counts) askAll(n *count) {
	for _, host := range n.marks.ToAsk() {
		go c.ask(n, host, n.latest)
	}
}

// ask gets a host's watermark, after passes up to some time, and lets the count go on if that was the last one missing.
func (c *Counts) ask(n *count, host string, latest int64) {
	ctx, cancel := context.WithTimeout(context.Background(), hitcount.AskTime)
	defer cancel()
	word, err := c.fleet.AskWaiting(ctx, host, n.breakpoint)
	_ = c.write(n, func() bool { // the calls that wait hear of a failure
		if err != nil {
			n.marks.Unanswered(host)
		} else {
			n.marks.Answered(host, latest, word.Epoch, word.Serial, word.Watermark)
		}
		return slices.Contains(n.awaited, host) && !n.marks.IsAsking(n.awaited)
	})
	n.changed.Broadcast()
}

// AwaitCertain answers hostapi.AwaitCertain.
func (c *Counts) AwaitCertain(ctx context.Context, request hostapi.CertainRequest) (reply hostapi.Certainty, err error) {
	n, err := c.get(request.Breakpoint)
	if err != nil {
		return reply, err
	}
	ctx, cancel := context.WithTimeout(ctx, request.Patience)
	defer cancel()
	_ = n.changed.Until(ctx, func() bool { // the reply names the hosts that are still missing
		n.writing.Lock()
		defer n.writing.Unlock()
		s, isKnown := n.marks.Doubted(request.Hit, time.Now())
		reply = hostapi.Certainty{IsKnown: isKnown, Doubt: doubtOf(s, "")}
		c.askAll(n)
		return len(s.Awaited) == 0
	})
	return reply, nil
}
