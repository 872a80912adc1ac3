package hitcount

import "slices"

// leastFree is how near a change of verdict all shares are recalled. So the passes round it are numbered by their times.
const leastFree = 32

// A Book is the fleet's count of one breakpoint. It must be stored before anything that it has decided is told to a host.
//
// A number that is a hit goes only to a pass whose record is at hand, to be stored with the Book. So a pass that
// is lost never uses up a hit. Misses need no record, and neither do the hits of a count that has no end.
//
// Its invariant: the numbers that were given, and all shares on top of them, do not go past a change of verdict.
// The exception is "% N" on a host that is alone. Its share is the whole count, and holds up all other hosts.
type Book struct {
	Total uint64            `json:"total"`           // of the passes that have been counted
	Hosts map[uint64]*Entry `json:"hosts,omitempty"` // by epoch
	// End, if it is set, is the fleet time from which no pass is counted, since some host had no room for them.
	End int64 `json:"end,omitempty"`
	// Unknown is the most passes that closed counters may have had and not reported. UnknownOn names their last few hosts.
	Unknown   uint64   `json:"unknown,omitempty"`
	UnknownOn []string `json:"unknown_on,omitempty"`
	// Ahead is the fleet time up to which passes have been counted before all hosts' watermarks were past them.
	Ahead int64 `json:"ahead,omitempty"`
	// Ordered is a fleet time that no pass is later than, of those that were counted while their order mattered.
	Ordered int64 `json:"ordered,omitempty"`
	// WasBehind says that some counter has had answers which the Book does not know of.
	WasBehind bool `json:"was_behind,omitempty"`
	// Uncounted is how many passes have been taken off Total.
	Uncounted uint64 `json:"uncounted,omitempty"`

	// Test and Kept are set by the Book's owner. Kept is how many hits have taken a place under --times.
	Test Test `json:"-"`
	Kept int  `json:"-"`

	recalling bool
}

// An Entry is what a Book knows of one Counter.
type Entry struct {
	Host    string `json:"host"`
	Memory  Memory `json:"memory,omitzero"`
	Through uint64 `json:"through"` // its passes up to this one have been dealt with
	Limit   uint64 `json:"limit"`   // and those up to this one are its share
	Share   Span   `json:"share,omitzero"`
	Unheard []Span `json:"unheard,omitempty"` // answers that it has yet to show that it has
	Met     []Span `json:"met,omitempty"`     // the last spans with hits whose records it had not sent
	// Closed says that its host has left, or has another counter.
	Closed bool `json:"lost,omitempty"`
	// IsLive and Keyed are as in its last Report.
	IsLive bool   `json:"live,omitempty"`
	Keyed  uint64 `json:"keyed,omitempty"`
	// Ended says that it has come to the Book's End.
	Ended bool `json:"ended,omitempty"`
	// Latest is Unheard, as format 3 stored it.
	Latest Span `json:"latest,omitzero"`
}

// A Memory names the shared memory that has a host's counters. They go with it. It is zero if unknown.
type Memory struct {
	Boot  string `json:"boot"`
	Inode uint64 `json:"inode"` // with its file system's id in the upper half
}

// Replaces reports whether m is known to be another than an earlier one.
func (m Memory) Replaces(earlier Memory) bool {
	differs := m.Inode ^ earlier.Inode
	if m.Inode>>32 == 0 || earlier.Inode>>32 == 0 { // an older agent gives no file system's id
		differs <<= 32
	}
	return m.Inode != 0 && earlier.Inode != 0 && (differs != 0 || m.Boot != earlier.Boot)
}

// keptMet bounds an Entry.
const keptMet = 8

func (e *Entry) noteMet(s Span) {
	if s.First > s.Last || s.Number == 0 && !s.Met {
		return
	}
	if n := len(e.Met); n > 0 && e.Met[n-1].continuesIn(s) {
		e.Met[n-1].Last = s.Last
		return
	}
	e.Met = append(e.Met[max(0, len(e.Met)+1-keptMet):], s)
}

// give gives the counter's next passes a verdict.
func (e *Entry) give(s Span) {
	s.First, e.Through, e.Limit = e.Through+1, s.Last, s.Last
	e.noteMet(s)
	if n := len(e.Unheard); n > 0 && e.Unheard[n-1].continuesIn(s) {
		e.Unheard[n-1].Last = s.Last
		return
	}
	e.Unheard = append(e.Unheard, s)
}

// Note takes in a host's report, which must be its newest. It closes the host's other counters.
func (b *Book) Note(host string, r Report) {
	if b.Hosts == nil {
		b.Hosts = map[uint64]*Entry{}
	}
	e := b.Hosts[r.Epoch]
	if e == nil {
		e = &Entry{}
		b.Hosts[r.Epoch] = e
	}
	e.Host, e.IsLive, e.Keyed = host, r.IsLive, r.Keyed
	b.WasBehind = b.WasBehind || !e.Closed && r.Limit > max(e.Limit, e.Share.Last)
	if r.Decided > e.Through && !e.Closed && !e.Ended {
		e.noteMet(e.Share.within(e.Through+1, r.Decided))
		b.Total += r.Decided - e.Through
	}
	e.Through = max(e.Through, r.Decided)
	e.Limit = max(e.Through, r.Limit)
	// The count has gone on without a closed counter's share, so that must come back before the counter takes part again.
	e.Closed = e.Closed && e.Limit > e.Through
	if e.Closed {
		e.Limit = e.Through
	}
	if e.Latest.Last > 0 {
		e.Unheard, e.Latest = []Span{e.Latest}, Span{}
	}
	e.Unheard = slices.DeleteFunc(e.Unheard, func(s Span) bool { return s.Last <= r.Limit })
	if r.End != 0 && (b.End == 0 || r.End < b.End) {
		b.End = r.End
	}
	b.recalling = b.recalling && b.shared() > 0
}

// Close takes a counter out of the count. The passes that it has not reported are never counted.
func (b *Book) Close(epoch uint64) {
	const namedHosts = 5
	e := b.Hosts[epoch]
	unknown := e.Limit - e.Through
	if e.IsLive { // its passes need not have ended with its share
		unknown = forever
	}
	if !e.Closed && !e.Ended && unknown > 0 {
		b.Unknown = min(forever, b.Unknown+unknown)
		b.UnknownOn = slices.DeleteFunc(b.UnknownOn, func(host string) bool { return host == e.Host })
		b.UnknownOn = append(b.UnknownOn[max(0, len(b.UnknownOn)+1-namedHosts):], e.Host)
	}
	e.Closed, e.Limit = true, e.Through
	b.recalling = b.recalling && b.shared() > 0
}

// Uncount takes passes off the count, until so many have been in all. The hosts must give back their shares.
func (b *Book) Uncount(inAll uint64) {
	if inAll > b.Uncounted {
		taken := min(b.Total, inAll-b.Uncounted) // the others are in a share that has not been reported
		b.Total, b.Uncounted = b.Total-taken, b.Uncounted+taken
	}
}

// IsUnbounded reports whether a number of passes has no known limit.
func IsUnbounded(passes uint64) bool { return passes >= forever/2 }

// shared is the size of all shares.
func (b *Book) shared() (sum uint64) {
	for _, e := range b.Hosts {
		sum = min(forever, sum+e.Limit-e.Through)
	}
	return sum
}

// Recalled reports whether a counter must give back its share.
func (b *Book) Recalled(epoch uint64) bool {
	e := b.Hosts[epoch]
	return e == nil || e.Closed || b.recalling && e.Limit > e.Through
}

// IsFull reports whether --times has no place left.
func (b *Book) IsFull() bool { return b.Test.times > 0 && b.Kept >= b.Test.places() }

// A run is the next numbers that have one verdict.
type run struct {
	met  bool
	free uint64 // how many of them are in no share
}

func (b *Book) run() run {
	if b.IsFull() {
		return run{false, forever}
	}
	if b.Test.times > 0 && b.Total >= b.Test.to && !b.Test.Numbered { // a hit has given back its place
		return run{true, forever}
	}
	met, end := b.Test.Met(b.Total+1), b.Test.runEnd(b.Total+1)
	if met && b.Test.Numbered && b.shared() > 0 { // shares of an earlier test may have passes that are not in Total yet
		return run{true, 0}
	}
	if end >= forever {
		return run{met, forever}
	}
	return run{met, end - min(end, b.Total+b.shared())}
}

// needsRecords reports whether a lost pass in a run would leave the breakpoint short of hits.
func (b *Book) needsRecords(r run) bool {
	return r.met && (r.free < forever || b.Test.times > 0 || b.Test.Numbered)
}

// OrderMatters reports whether the order of the passes to come decides which are hits.
func (b *Book) OrderMatters() bool {
	r := b.run()
	return r.free < forever || b.needsRecords(r)
}

// OrderMattersFor is OrderMatters for a pass of some time. Once all numbers to come are hits, as after the Nth of ">= N",
// a late pass can still be from before that change, and so be no hit in truth.
func (b *Book) OrderMattersFor(pass int64) bool {
	return b.OrderMatters() || b.run().met && pass+int64(Skew) < b.Ordered
}

// IsNearChange reports whether the order matters to some more passes, or soon after them. Until then a flood must not wait for its shares.
func (b *Book) IsNearChange(passes uint64) bool {
	const near = 1000
	r := b.run()
	return r.free < passes+near || b.needsRecords(r)
}

func (b *Book) count(e *Entry, passes uint64, met bool) {
	b.Total += passes
	e.give(Span{Last: e.Through + passes, Met: met})
}

// Skip numbers a counter's passes up to one without their records, as far as their order cannot matter.
// Others is how many passes wait on other hosts.
func (b *Book) Skip(epoch, through, others uint64) {
	e, r := b.Hosts[epoch], b.run()
	switch passes := through - min(through, e.Through); {
	case passes == 0 || e.Closed:
	case e.Ended:
		e.give(Span{Last: through})
	case b.End != 0 || b.needsRecords(r) || r.free == 0 || e.Keyed > e.Through:
	case others == 0 || passes+others <= r.free:
		b.count(e, min(passes, r.free), r.met)
	}
}

// A Pass is one that waits for its number, and whose record is at hand.
type Pass struct {
	Epoch, Place uint64 // in its counter
	Time         int64
	// Held says that its thread waits, so that its host must be able to look the verdict up again.
	Held bool
}

// Number gives a pass the fleet's next number, and returns that if it is a hit. It returns false if shares must come back first.
// The counter's earlier passes are taken for lost: they count as far as they are misses, and the rest are Void.
func (b *Book) Number(p Pass) (hit uint64, ok bool) {
	e := b.Hosts[p.Epoch]
	if e.Ended = e.Ended || b.End != 0 && p.Time >= b.End; e.Ended {
		e.give(Span{Last: p.Place})
		return 0, true
	}
	for {
		r, lost := b.run(), p.Place-1-e.Through
		switch {
		case r.free == 0:
			b.recalling = true
			return 0, false
		case lost > 0 && (b.needsRecords(r) || e.Keyed > e.Through): // a keyed one may come again
			b.Void(p.Epoch, p.Place-1)
		case lost > 0:
			b.count(e, min(lost, r.free), r.met)
		case !r.met:
			b.count(e, 1, false)
			return 0, true
		default:
			b.Total, b.Kept = b.Total+1, b.Kept+1
			s := Span{Last: p.Place} // its host learns of a hit by its id, which keeps the spans few
			if p.Held {
				s.Number = b.Total
			}
			e.give(s)
			return b.Total, true
		}
	}
}

// Void leaves a counter's passes up to one out of the count.
func (b *Book) Void(epoch, through uint64) { b.Hosts[epoch].give(Span{Last: through, Void: true}) }

// Admit gives a place under --times to a hit that has its number already, if one is left.
func (b *Book) Admit() bool {
	if b.IsFull() {
		return false
	}
	b.Kept++
	return true
}

// Share gives a share to a counter that has none and whose passes all have verdicts, if one is due.
// Sharers is the number of hosts that may want one. Others is as for Skip.
func (b *Book) Share(epoch uint64, sharers int, others uint64) (share Span, given bool) {
	e, r, shared := b.Hosts[epoch], b.run(), b.shared()
	if e.Closed || e.Limit > e.Through || b.End != 0 && !e.Ended {
		return share, false
	}
	share = Span{First: e.Through + 1, Last: forever, Met: r.met && !e.Ended}
	b.recalling = shared > 0 && r.free < forever && (b.recalling || r.free < leastFree)
	switch isAlone := sharers == 1 && shared == 0 && others == 0; {
	case e.Ended:
	case b.recalling:
		return share, false
	case isAlone && b.Test.period > 1 && !b.IsFull():
		share.Number, share.Met = b.Total+1, false
	case b.needsRecords(r):
		return share, false
	case r.free == forever:
	case isAlone:
		share.Last = e.Through + r.free
	case r.free < leastFree+2*others:
		return share, false
	default:
		share.Last = e.Through + max(1, (r.free-others)/uint64(2*sharers))
	}
	e.Limit, e.Share = share.Last, share
	return share, true
}

// A Past is what a closed counter had been told.
type Past struct {
	Through uint64 `json:"through"` // later passes were never counted
	Met     []Span `json:"met,omitempty"`
	// GoesOn says that the counter is open on another host, whose disk was copied. That may yet count the later passes.
	GoesOn bool `json:"goes_on,omitempty"`
}

// Verdict is Account.Verdict for a counter that went with its host's boot.
func (p Past) Verdict(test Test, pass uint64) (Verdict, uint64) {
	if pass > p.Through && p.GoesOn {
		return Undecided, 0
	}
	if pass > p.Through {
		return Void, 0
	}
	for _, s := range p.Met {
		if s.First <= pass && pass <= s.Last {
			return s.verdict(test, pass)
		}
	}
	return Unmet, 0
}
