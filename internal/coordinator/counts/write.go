package counts

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

// A write is one change of a count in the database. It serves all calls that wait.
type write struct {
	*count
	tx       *store.Tx
	calls    []*call
	roster   []string
	memories map[string]hitcount.Memory
	sharers  int
	mayPass  []string        // hosts; only set if some call has new passes
	lost     map[string]bool // hosts that have already been absent for as long as a question would wait
	steady   []string        // hosts that have been heard for that long
	unheard  []string        // see Fleet.Unheard
	isAlone  bool
	// mayLetGo says that a hit can give back its place under --times.
	mayLetGo bool
	keeps    bool // its hits are snapshots
	holds    bool // its threads wait for their verdicts
	// holdsBriefly says that they do so while the fleet runs. HasHeld says that some offered pass has such a thread.
	holdsBriefly, hasHeld bool
	// These are the intent's.
	revision  int64
	uncounted uint64

	touched     map[uint64]bool // entries
	promised    map[string]promise
	kept        map[string]promise  // whose hits are listed
	listed      map[string]promise  // for the hits, in case they cannot be stored
	hits        []hitlog.HostRecord // to be stored
	answered    []*call
	hasNumbered bool
	// blockedBy says what some passes still wait for.
	blockedBy block
	standing  hitcount.Standing // of the pass that waits for watermarks
}

type block uint8

const (
	nothing block = iota
	aShare
	aWatermark
)

func (c *Counts) write(n *count, isNeeded func() bool) error {
	return c.writeWith(n, isNeeded, func(*write) {})
}

// writeWith does first, and then all that is due. IsNeeded is asked once earlier writes are over, since they may have done it.
func (c *Counts) writeWith(n *count, isNeeded func() bool, first func(*write)) error {
	n.writing.Lock()
	defer n.writing.Unlock()
	if !isNeeded() {
		return nil
	}
	if n.unstored.storeIn(c.hits); len(n.unstored.waiting) > 0 {
		c.hasUnsaved.Store(true)
	}
	w := &write{count: n, touched: map[uint64]bool{}, listed: map[string]promise{}}
	var test hitcount.Test
	n.locked(func() { w.calls, test = slices.Collect(maps.Values(n.calls)), n.test })
	w.roster, w.memories = c.fleet.Hosts(), c.fleet.Memories() // after the calls, so that it has their hosts
	intent, stands := c.fleet.Intent(n.breakpoint)
	w.mayLetGo, w.keeps = intent.Stops() || intent.Keeps(), intent.Keeps()
	w.holds, w.revision, w.uncounted = holdsThreads(intent), intent.Revision, intent.Uncounted
	w.holdsBriefly = w.holds && (intent.Keeps() || !intent.Stops())
	if w.isAlone = c.fleet.IsAlone(); n.outage != nil && !n.outage.allHaveCalled && c.fleet.Unheard != nil {
		w.unheard = c.fleet.Unheard(w.holds)
	}
	w.mayLetGo = w.mayLetGo && !intent.Idle // or else its revision changes when that happens
	if intent.Counts() {
		test = intent.HitTest() // a host may still have an earlier one
	}
	if stands && slices.ContainsFunc(w.calls, func(c *call) bool { return c.WantsShare }) {
		w.sharers = max(1, c.fleet.Sharers(n.breakpoint))
	}
	if slices.ContainsFunc(w.calls, func(c *call) bool { return c.Report.Wanted > c.Report.Limit }) {
		w.mayPass, w.lost = c.fleet.MayPass(n.breakpoint), setOf(c.fleet.AbsentFor(hitcount.AskTime))
		w.steady = c.fleet.PresentFor(hitcount.AskTime)
		for _, heard := range w.calls {
			delete(w.lost, heard.host)
		}
	}
	var hasRun bool
	err := c.hits.Update(func(tx *store.Tx) []hitlog.HostRecord {
		if w.tx = tx; n.book == nil {
			n.load(tx)
		}
		n.book.Test = test
		w.promised, w.kept = n.sortPromises(tx)
		tally, _ := hitlog.Tallies.Get(tx, uint64(n.breakpoint))
		n.book.Kept = tally.Kept()
		for _, p := range w.promised {
			n.book.Kept += placesOf(p.Record)
		}
		first(w)
		w.run()
		n.save(tx, w.touched, w.promised)
		hasRun = true
		return w.hits
	})
	c.askAll(n)
	switch {
	case err == nil:
		n.noteSaved()
		n.outage.noteSaved(w.roster)
	case hasRun && c.fleet.IsAlone():
		w.goOnUnsaved()
		c.hasUnsaved.Store(true)
	default:
		n.book = nil
		n.locked(func() {
			for _, failed := range w.calls { // their hosts ask again
				if len(failed.Passes) > 0 || len(failed.met)+len(failed.missed) > 0 {
					n.marks.Withdraw(failed.host, failed.first)
				}
				failed.reply = hostapi.CountReply{Stalled: true}
				n.endCall(failed, nil)
			}
		})
		return err
	}
	w.publish()
	return nil
}

// entry returns a counter's, or nil if it has never reported.
func (w *write) entry(epoch uint64) *hitcount.Entry {
	if w.touched[epoch] = true; w.book.Hosts[epoch] == nil {
		if closed := closedEntries.At(w.tx, w.name(), epoch); closed.Closed {
			w.book.Hosts[epoch] = &closed
		}
	}
	return w.book.Hosts[epoch]
}

// leavers returns the open counters whose hosts are not among some, or have lost the memory that had them.
func (n *count) leavers(roster []string, memories map[string]hitcount.Memory) (epochs []uint64) {
	present := setOf(roster)
	for epoch, e := range n.book.Hosts {
		if !e.Closed && (!present[e.Host] || memories[e.Host].Replaces(e.Memory)) {
			epochs = append(epochs, epoch)
		}
	}
	return epochs
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

// close takes a counter out of the count.
func (w *write) close(epoch uint64) {
	if e := w.book.Hosts[epoch]; !e.Closed && e.Limit > e.Through && e.Share.Number != 0 {
		tally, _ := hitlog.Tallies.Get(w.tx, uint64(w.breakpoint))
		w.book.Total = max(w.book.Total, uint64(tally.Numbered)) // its hits are sent sooner than its reports
		hitlog.CloseCounter(w.tx, w.breakpoint, epoch, w.book.Total)
	}
	w.book.Close(epoch)
	w.marks.Forget(epoch)
}

// keepPromises lists the hits that closed counters were promised, since their records may never come.
func (w *write) keepPromises() {
	for id, p := range w.promised {
		if e := w.book.Hosts[p.Epoch]; e == nil || e.Closed {
			p.Record.LetGo = w.keeps || w.mayLetGo
			w.hits = append(w.hits, hitlog.HostRecord{Host: p.Host, Record: p.Record.WithUnread("its host was lost just after the pass")})
			promises.Delete(w.tx, w.promiseKey(id))
			delete(w.promised, id)
			w.listed[id] = p
		}
	}
}

func holdsThreads(intent hostapi.Intent) bool {
	return intent.Stops() || intent.Keeps() || intent.Location == api.AtError && intent.Times > 0
}

func (w *write) run() {
	for _, epoch := range w.leavers(w.roster, w.memories) {
		w.close(epoch)
	}
	present := setOf(w.roster)
	w.calls = slices.DeleteFunc(w.calls, func(c *call) bool { return !present[c.host] }) // its session is about to end
	w.followHosts()
	w.followOutage()
	for _, c := range w.calls {
		if w.entry(c.Report.Epoch); !c.noted {
			w.note(c)
		}
	}
	for _, c := range w.calls {
		w.marks.Withdraw(c.host, 0)
		w.hasHeld = w.hasHeld || slices.ContainsFunc(c.Passes, func(p hostapi.WaitingPass) bool { return p.Held })
	}
	w.book.Uncount(w.uncounted)
	w.followHosts() // since the reports change their shares
	w.keepPromises()
	var blocked time.Time
	w.locked(func() { blocked = w.shown.blocked })
	for _, c := range w.calls {
		if w.waitedForShare && time.Since(blocked) > lookPeriod && len(c.Passes) > 0 { // its host has had more passes since it reported
			w.wanted[c.Report.Epoch] = hitcount.UnknownPasses
		}
	}
	w.skip()
	w.numberInTurn()
	w.skip()
	w.waitedForShare, w.awaited = w.blockedBy == aShare, w.standing.Awaited
	isStalled := !w.hasNumbered && !blocked.IsZero() && time.Since(blocked) >= stallTime
	for _, c := range w.calls {
		switch next := w.next(c); {
		case next != nil:
			if w.marks.Withdraw(c.host, next.Record.Time.UnixNano()); isStalled && !c.KnowsStall {
				w.answer(c)
			}
		case !w.awaitsAnswers(c):
			w.answer(c)
		}
	}
}

// awaitsAnswers reports whether a call has passes that may need no records once the other hosts have answered.
func (w *write) awaitsAnswers(c *call) bool {
	if e := w.book.Hosts[c.Report.Epoch]; e.Closed || c.Report.Wanted <= e.Through || len(c.met)+len(c.missed) > 0 {
		return false
	}
	_, s := w.waitingBesides(c)
	if !s.LacksWord || !w.marks.IsAsking(s.Awaited) {
		return false
	}
	w.awaited = slices.Concat(w.awaited, s.Awaited)
	return true
}

// note takes in a call's report, and rules on the passes that need no number.
func (w *write) note(c *call) {
	epoch := c.Report.Epoch
	known := w.book.Hosts[epoch]
	wasClosed := known != nil && known.Closed
	for other, e := range w.book.Hosts {
		if e.Host == c.host && other != epoch {
			w.close(other)
		}
	}
	before, isOrdered := w.book.Total, w.book.OrderMatters()
	if w.book.Note(c.host, c.Report); w.book.Total > before { // under a share, at times that are not known
		w.overtake(c.host, c.arrived.UnixNano(), isOrdered)
	}
	w.book.Hosts[epoch].Memory = w.memories[c.host]
	if wasClosed && !known.Closed {
		hitlog.ReopenCounter(w.tx, w.breakpoint, epoch)
	}
	if c.Times == 0 { // or else they hold places; with a full disk, these would pile up
		maps.DeleteFunc(w.promised, func(id string, p promise) bool {
			return w.unsaved[id].Epoch == epoch && p.Place <= c.Report.Limit
		})
	}
	if w.outage != nil {
		delete(w.outage.unreported, c.host)
	}
	hitlog.ReopenHost(w.tx, w.breakpoint, c.host)
	w.recallUnstored(c)
	if w.noteWatermark(c); len(c.Passes) > 0 { // until all of the write's reports are noted
		w.marks.Withdraw(c.host, c.first)
	}
	c.noted, c.reply.Rulings = true, map[string]hostapi.CountRuling{}
	c.Passes = slices.DeleteFunc(c.Passes, func(p hostapi.WaitingPass) bool {
		number, isHit := w.numberOf(p.Record.ID)
		switch {
		case isHit: // the last answer was lost
			c.reply.Rulings[p.Record.ID] = w.rulingAgain(p.Record.ID, number)
		case p.Met && w.book.Admit():
			w.list(c, p, uint64(p.Record.Pass), "")
		case p.Met:
			c.reply.Rulings[p.Record.ID] = hostapi.CountRuling{}
		}
		return p.Met
	})
}

// recallUnstored gives their places back to hits that were numbered on a full disk, since the coordinator may have restarted.
func (w *write) recallUnstored(c *call) {
	for _, record := range c.Unstored {
		if _, isKnown := w.numberOf(record.ID); !isKnown {
			w.book.Kept += placesOf(record)
			w.promised[record.ID] = promise{Host: c.host, Epoch: c.Report.Epoch, Record: record, Made: time.Now()}
			promises.Put(w.tx, w.promiseKey(record.ID), w.promised[record.ID])
		}
	}
}

// numberOf returns the number of a pass that is a hit already.
func (w *write) numberOf(id string) (number uint64, isHit bool) {
	for _, unlisted := range []map[string]promise{w.promised, w.listed} {
		if p, found := unlisted[id]; found {
			return uint64(p.Record.Pass), true
		}
	}
	return hitlog.NumberOf(w.tx, id)
}

// rulingAgain is for a pass that is a hit already. One that is listed has its doubt there.
func (w *write) rulingAgain(id string, number uint64) hostapi.CountRuling {
	doubt := w.promised[id].Record.Doubt
	return hostapi.CountRuling{Met: true, Number: number, Doubt: doubt, IsEarly: doubt != ""}
}

func (w *write) list(c *call, p hostapi.WaitingPass, number uint64, doubt string) {
	record, place := p.Record, p.Record.Waits.Pass
	record.Judgement, record.Doubt = hitlog.Judgement{Verdict: hitlog.Met, Pass: int(number)}, cmp.Or(doubt, record.Doubt)
	c.reply.Rulings[record.ID] = hostapi.CountRuling{Met: true, Number: number, Doubt: record.Doubt, IsEarly: p.Held && record.Doubt != ""}
	w.book.Kept += placesOf(record) - 1 // the book has given it one
	promised := promise{c.host, c.Report.Epoch, place, record, time.Now()}
	if p.Held {
		w.promised[record.ID] = promised
		promises.Put(w.tx, w.promiseKey(record.ID), promised)
	} else {
		w.listed[record.ID] = promised
		w.hits = append(w.hits, hitlog.HostRecord{Host: c.host, Record: record})
	}
}

// placesOf returns how many places a hit takes under --times.
func placesOf(record hostapi.HitRecord) int {
	if record.LetGo {
		return 0
	}
	return 1
}

// next returns the first of a call's passes that can still be numbered, or nil.
func (w *write) next(c *call) *hostapi.WaitingPass {
	e := w.book.Hosts[c.Report.Epoch]
	for len(c.Passes) > 0 && c.Passes[0].Record.Waits.Pass <= e.Through {
		c.Passes = c.Passes[1:]
	}
	if len(c.Passes) == 0 || e.Closed {
		return nil
	}
	return &c.Passes[0]
}

// skip counts passes without their records, as far as their order cannot matter.
func (w *write) skip() {
	for _, c := range w.calls {
		e := w.book.Hosts[c.Report.Epoch]
		if before, isOrdered := e.Through, w.book.OrderMatters(); c.Report.Wanted > before && !w.mayHaveFalseHits(c) {
			others, _ := w.waitingBesides(c)
			if w.book.Skip(c.Report.Epoch, c.Report.Wanted, others); e.Through > before {
				w.overtake(c.host, c.latestPass(e.Through), isOrdered)
				w.overtakeOffers(c, c.latestPass(e.Through))
			}
		}
	}
}

// overtakeOffers follows a skip of one call's passes up to some time. Other calls' earlier passes are within their hosts' watermarks.
// They were to be misses too, but the passes of a host that returns may yet push one onto a hit.
func (w *write) overtakeOffers(skipped *call, pass int64) {
	for _, c := range w.calls {
		if next := w.next(c); c != skipped && next != nil && next.Record.Time.UnixNano() < pass {
			w.marks.OvertakeOn(c.host, pass)
			w.book.Ahead = max(w.book.Ahead, pass)
		}
	}
}

// latestPass bounds the time of the pass at some place.
func (c *call) latestPass(place uint64) int64 {
	if i := slices.IndexFunc(c.Passes, func(p hostapi.WaitingPass) bool { return p.Record.Waits.Pass >= place }); i >= 0 {
		return c.Passes[i].Record.Time.UnixNano()
	}
	return c.arrived.UnixNano()
}

func byFirstPass(a, b *call) int { return a.Passes[0].Record.Time.Compare(b.Passes[0].Record.Time) }

// numberInTurn numbers the offered passes by their times, until they run out or must wait.
func (w *write) numberInTurn() {
	offering, hosts := slices.DeleteFunc(slices.Clone(w.calls), func(c *call) bool { return w.next(c) == nil }), map[string]bool{}
	for _, c := range offering {
		hosts[c.host] = true
	}
	for len(offering) > 0 {
		c := slices.MinFunc(offering, byFirstPass)
		s := w.check(w.query(c, c.Passes[0].Record.Time, c.Passes[0].Held, hosts))
		if len(s.Awaited) > 0 {
			w.blockedBy, w.standing = aWatermark, s
			return
		}
		for _, other := range offering {
			if at := c.Passes[0].Record.Time; other.hasPassBehind(at) && w.book.OrderMatters() {
				s.HeldUp = append(s.HeldUp, other.host)
				w.marks.OvertakeOn(other.host, at.UnixNano())
			}
		}
		if !w.number(c, c.Passes[0], s) {
			w.blockedBy = aShare
			return
		}
		if w.hasNumbered = true; w.next(c) == nil {
			offering = slices.DeleteFunc(offering, func(other *call) bool { return other == c })
			delete(hosts, c.host)
		}
	}
}

// hasPassBehind reports whether a call's host has a pass from well before some time whose place is, or will be, behind the first that it offers.
// Such a pass has had to wait for its test. Waiting would not help, since a host's passes are numbered by their places.
func (c *call) hasPassBehind(pass time.Time) bool {
	limit := pass.Add(-hitcount.Skew)
	return c.Watermark.Untested > 0 && c.Watermark.Since > hitcount.AnyTime && c.Watermark.Since < limit.UnixNano() ||
		c.isUnsorted && slices.ContainsFunc(c.Passes[1:], func(p hostapi.WaitingPass) bool { return p.Record.Time.Before(limit) })
}

// number gives a pass its verdict. It reports false if shares must come back first.
func (w *write) number(c *call, p hostapi.WaitingPass, s hitcount.Standing) bool {
	id, epoch, place, at := p.Record.ID, c.Report.Epoch, p.Record.Waits.Pass, p.Record.Time.UnixNano()
	if number, isHit := w.numberOf(id); isHit { // a copy of its disk may have offered it since this call came
		c.reply.Rulings[id] = w.rulingAgain(id, number)
		w.book.Void(epoch, place)
		return true
	}
	if p.Record.Waits.IsKeyed && keyedMisses.At(w.tx, w.promiseKey(id)) {
		c.reply.Rulings[id] = hostapi.CountRuling{}
		w.book.Void(epoch, place)
		return true
	}
	isOrdered, overtakenHost := w.book.OrderMatters(), ""
	if w.book.OrderMattersFor(at) && w.marks.WasOvertaken(c.host, at) {
		overtakenHost = c.host
	}
	hit, ok := w.book.Number(hitcount.Pass{Epoch: epoch, Place: place, Time: at, Held: p.Held})
	switch {
	case !ok:
		return false
	case hit != 0:
		shown := hit
		if !isOrdered { // no watermark was awaited, so the number need not be its place
			shown = 0
		}
		w.list(c, p, shown, doubtOf(s, overtakenHost))
		c.met = append(c.met, hitcount.Span{First: place, Last: place, Number: hit})
		if p.Held && overtakenHost == "" && len(s.Missing()) > 0 {
			w.marks.Doubt(id, at, s.Missing(), time.Now())
		}
	default:
		if c.missed = append(c.missed, id); p.Record.Waits.IsKeyed {
			keyedMisses.Put(w.tx, w.promiseKey(id), true)
		}
	}
	w.overtake(c.host, at, isOrdered)
	return true
}

func (w *write) answer(c *call) {
	epoch := c.Report.Epoch
	e := w.book.Hosts[epoch]
	c.reply.Spans, c.reply.Stalled = slices.Clone(e.Unheard), w.next(c) != nil
	if c.WantsShare && c.Revision == w.revision && w.sharers > 0 && e.Through >= c.Report.Wanted && (!w.book.IsFull() || !w.mayLetGo) && !w.mayHaveFalseHits(c) {
		others, _ := w.waitingBesides(c)
		if share, given := w.book.Share(epoch, w.sharers, others); given {
			c.reply.Spans = append(c.reply.Spans, share)
		}
	}
	w.answered = append(w.answered, c)
}

// publish follows a write that has succeeded.
func (w *write) publish() {
	w.show()
	if w.hasNumbered {
		w.marks.Blocked(false, time.Now())
	}
	w.marks.Blocked(w.blockedBy == aWatermark, time.Now())
	w.locked(func() {
		isRecalling := len(w.shown.Awaited) > 0
		if w.hasNumbered || w.blockedBy == nothing && !isRecalling {
			w.shown.blocked = time.Time{}
		}
		if w.blockedBy != nothing {
			w.shown.blocked = cmp.Or(w.shown.blocked, time.Now())
		}
		w.shown.retry = time.Time{}
		if w.blockedBy == aWatermark {
			w.shown.retry, w.shown.Awaited = w.standing.Retry, w.standing.Awaited
		}
		for _, c := range w.answered {
			w.endCall(c, nil)
		}
	})
	w.changed.Broadcast()
}

// show makes the book what others see.
func (n *count) show() {
	status, sharing := Status{Passes: int(n.book.Total + n.book.Uncounted)}, map[uint64]bool{}
	for epoch, e := range n.book.Hosts {
		if sharing[epoch] = !n.book.Recalled(epoch); !sharing[epoch] && !e.Closed {
			status.Awaited = append(status.Awaited, e.Host)
		}
	}
	if unknown := n.book.Unknown; hitcount.IsUnbounded(unknown) {
		status.Notes = append(status.Notes, fmt.Sprintf("the last passes on host %s are unknown, and not counted", hosts.NameSome(n.book.UnknownOn)))
	} else if unknown > 0 {
		status.Notes = append(status.Notes, fmt.Sprintf("up to %d passes on host %s are unknown, and not counted", unknown, hosts.NameSome(n.book.UnknownOn)))
	}
	if n.book.WasBehind {
		status.Notes = append(status.Notes, "the coordinator restarted before it could store this count, so a hit may have gone to the wrong pass")
	}
	if n.book.End != 0 {
		status.Notes = append(status.Notes, fmt.Sprintf("it ended at %s, when a million passes were waiting on one host to be counted; "+
			"the hits before then are all listed, and later passes are not counted, so set it again", time.Unix(0, n.book.End).UTC().Format(time.TimeOnly)))
	}
	n.locked(func() { n.shown.Status, n.shown.sharing = status, sharing })
}
