package hitcount

// leastFree is how near a change of verdict all shares are recalled. So the passes
// round it are numbered in the order in which their hosts report them.
const leastFree = 32

// A Book is the fleet's count of one breakpoint.
//
// Its invariant: the numbers that were given, and all shares on top of them, do
// not go past a change of verdict. The exception is a host that is alone: its
// share is the whole count, with the fleet's numbers, and it holds up all others.
type Book struct {
	Total uint64            `json:"total"` // of the passes that were reported
	Hosts map[uint64]*Entry `json:"hosts"` // by epoch
	// Owed is how many hits were lost with their hosts. The next passes take their places.
	Owed uint64 `json:"owed,omitempty"`

	// Returned is how many hits were let go, and so have become owed.
	Returned uint64 `json:"returned,omitempty"`

	known     uint64
	recalling bool
}

// An Entry is what a Book knows of one Counter.
type Entry struct {
	Host    string `json:"host"`
	Through uint64 `json:"through"` // its passes up to this one are in the total
	Limit   uint64 `json:"limit"`
	Latest  Span   `json:"latest"` // is sent again if it did not arrive
	Share   Span   `json:"share,omitzero"`
	Hits    uint64 `json:"hits,omitempty"` // among the passes up to Through
	Met     []Span `json:"met,omitempty"`  // the last spans that had any
	// A counter is lost once its host has another, and settled once its hits have been accounted for.
	Lost    bool `json:"lost,omitempty"`
	Settled bool `json:"settled,omitempty"`
	// Replaced is how many of its hits went with a disk, while it lived on.
	Replaced uint64 `json:"replaced,omitempty"`
	// Hearsay is how much of Through only other hosts have spoken for.
	Hearsay uint64 `json:"hearsay,omitempty"`

	decided uint64 // as the host has last said
}

// keptMet bounds an Entry. A stored pass that is further behind is taken for unmet, and its hit is owed.
const keptMet = 8

// use counts the hits of a span whose passes have happened.
func (e *Entry) use(test Test, s Span) {
	hits := s.hits(test)
	if hits == 0 {
		return
	}
	e.Hits += hits
	if n := len(e.Met); n > 0 && e.Met[n-1].continuesIn(s) {
		e.Met[n-1].Last = s.Last
		return
	}
	e.Met = append(e.Met[max(0, len(e.Met)+1-keptMet):], s)
}

// A Grant answers a Report.
type Grant struct {
	Spans []Span `json:"spans"`
	Total uint64 `json:"total"`
	// Stalled is no answer. It says that the count has been waiting for some host, so no thread should wait for it.
	Stalled bool `json:"stalled,omitempty"`
	// Departed is set if the host's copy is out of date.
	Departed Departed `json:"departed,omitempty"`
	// Unconfirmed goes with Total.
	Unconfirmed Unconfirmed `json:"unconfirmed,omitempty"`
}

// Note takes in a host's report, which must be its newest.
func (b *Book) Note(test Test, host string, r Report) {
	if b.Hosts == nil {
		b.Hosts = map[uint64]*Entry{}
	}
	e := b.Hosts[r.Epoch]
	if e == nil {
		for _, earlier := range b.Hosts {
			if earlier.Host == host {
				earlier.lose()
			}
		}
		e = &Entry{}
		b.Hosts[r.Epoch] = e
	}
	b.Total, e.Through, e.Hearsay = b.Total-e.Hearsay, e.Through-e.Hearsay, 0
	if r.Decided > e.Through {
		e.use(test, e.Share.within(e.Through+1, r.Decided))
		b.Total, e.Through = b.Total+r.Decided-e.Through, r.Decided
	}
	e.Host, e.Limit, e.Lost, e.Settled = host, max(r.Limit, e.Through), false, false
	e.decided = r.Decided
	b.Reached(r.Known)
}

// Reached says that the count has come at least so far, whatever was lost since.
func (b *Book) Reached(count uint64) { b.known = max(b.known, count) }

// Count is the number of passes that are known of.
func (b *Book) Count() uint64 { return max(b.Total, b.known) }

// Cancel ends the shares of hosts that are gone. Passes that they never reported do not count.
func (b *Book) Cancel(gone func(host string) bool) {
	for _, e := range b.Hosts {
		if gone(e.Host) {
			e.Limit = e.Through
		}
	}
}

// Recalling reports whether shares are being called back.
func (b *Book) Recalling() bool { return b.recalling }

// Shared is the size of all shares.
func (b *Book) Shared() (sum uint64) {
	for _, e := range b.Hosts {
		sum = min(forever, sum+e.Limit-e.Through)
	}
	return sum
}

// Recalled reports whether a counter must give back its share.
func (b *Book) Recalled(epoch uint64) bool {
	e := b.Hosts[epoch]
	return b.recalling && e != nil && e.Limit > e.Through
}

// Answer answers a report that was noted, and gives a share if sharers, the number of
// hosts that may want one, is not zero. It returns false if recalled shares must come back first.
//
// The Book may be older than the hosts know, so every host must have been noted
// since it was loaded. It must be saved before a Grant with spans is sent.
func (b *Book) Answer(test Test, r Report, sharers int) (Grant, bool) {
	b.Total = b.Count()
	e := b.Hosts[r.Epoch]
	if e.Through > r.Decided && e.Latest.First == r.Decided+1 {
		return Grant{Spans: []Span{e.Latest}, Total: b.Total}, true
	}
	var g Grant
	shared := b.Shared()
	if b.Owed > 0 {
		return b.makeUp(test, e, r), true
	}
	free := func() uint64 {
		if end := test.runEnd(b.Total + 1); end < forever {
			return end - min(end, b.Total+shared)
		}
		return forever
	}
	if r.Wanted > e.Through {
		n := r.Wanted - e.Through
		if shared > 0 {
			n = min(n, free())
		}
		if n == 0 {
			b.recalling = true
			return g, false
		}
		e.Latest = Span{First: e.Through + 1, Last: e.Through + n, Number: b.Total + 1}
		e.Through, e.Limit, b.Total = e.Latest.Last, e.Latest.Last, b.Total+n
		e.use(test, e.Latest)
		g.Spans = append(g.Spans, e.Latest)
	}
	g.Total = b.Total
	if sharers == 0 || e.Limit > e.Through {
		b.recalling = b.recalling && shared > 0
		return g, true
	}
	share := Span{First: e.Through + 1, Last: forever, Met: test.Met(b.Total + 1)}
	switch b.recalling = shared > 0 && free() < forever && (b.recalling || free() < leastFree); {
	case b.recalling:
		return g, true
	case free() == forever:
	case sharers == 1 && shared == 0:
		share.Number, share.Met = b.Total+1, false
	case free() < leastFree:
		return g, true
	default:
		share.Last = e.Through + max(1, free()/uint64(2*sharers))
	}
	e.Limit, e.Share, g.Spans = share.Last, share, append(g.Spans, share)
	return g, true
}
