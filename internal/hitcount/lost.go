package hitcount

// A counter goes with its host's boot. Passes that it numbered may still be on that host's disk, and get
// their verdicts from its Past. Others went with it, and if those were hits, later passes take their places.

// A Past is what a lost counter had been told.
type Past struct {
	Through uint64 `json:"through"` // later passes were never counted
	Met     []Span `json:"met,omitempty"`
}

// Verdict is Account.Verdict for a pass up to Through.
func (p Past) Verdict(test Test, pass uint64) (Verdict, uint64) {
	for _, s := range p.Met {
		if s.First <= pass && pass <= s.Last {
			return s.verdict(test, pass)
		}
	}
	return Unmet, 0
}

func (e *Entry) lose() { e.Lost, e.Limit = true, e.Through }

// Lose returns a counter's Past. It must give no more answers to that counter.
func (b *Book) Lose(epoch uint64) Past {
	e := b.Hosts[epoch]
	if e == nil {
		return Past{}
	}
	e.lose()
	return Past{e.Through, append([]Span(nil), e.Met...)}
}

// Leave takes the counters of hosts that have left the fleet for lost.
func (b *Book) Leave(left func(host string) bool) {
	for _, e := range b.Hosts {
		if left(e.Host) {
			e.lose()
		}
	}
}

// Unsettled returns some hosts' lost counters, as far as their hits have not been accounted for.
func (b *Book) Unsettled(of func(host string) bool) (epochs []uint64) {
	for epoch, e := range b.Hosts {
		if e.Lost && !e.Settled && of(e.Host) {
			epochs = append(epochs, epoch)
		}
	}
	return epochs
}

// Settle accounts for a lost counter, of whose hits some were listed and no more will be.
// All is the number of the whole fleet's, which keeps an old Book from owing a hit twice.
func (b *Book) Settle(test Test, epoch, listed, all uint64) {
	e := b.Hosts[epoch]
	if e.Settled {
		return
	}
	b.owe(test, e.Hits-min(e.Hits, listed), all)
	e.Settled, e.Hits = true, listed
	e.Met, e.Latest = nil, Span{First: e.Latest.First, Last: e.Latest.Last} // so a host that does return gets no hit twice
}

// Replace is Settle for a counter that has outlived its disk, on which it had stored some hits. It may be repeated.
func (b *Book) Replace(test Test, epoch, stored, listed, all uint64) (changed bool) {
	e := b.Hosts[epoch]
	if e == nil || stored <= listed+e.Replaced {
		return false
	}
	lost := stored - listed - e.Replaced
	e.Replaced, e.Hits = e.Replaced+lost, e.Hits-min(e.Hits, lost)
	b.owe(test, lost, all)
	return true
}

func (b *Book) owe(test Test, lost, all uint64) {
	due := test.metThrough(b.Count())
	b.Owed = max(b.Owed, min(b.Owed+lost, due-min(due, all)))
	b.recalling = b.recalling || b.Owed > 0 && b.Shared() > 0
}

// Return gives later passes the places of the hits that have been let go so far. It may be repeated.
func (b *Book) Return(letGo uint64) (changed bool) {
	if letGo <= b.Returned {
		return false
	}
	b.Owed, b.Returned = b.Owed+letGo-b.Returned, letGo
	b.recalling = b.recalling || b.Shared() > 0
	return true
}

// Most returns how many hits a test can have, if that is limited.
func (t Test) Most() (hits uint64, isLimited bool) { return t.metThrough(t.to), t.to < forever }

// makeUp answers a report while hits are owed. The passes that take their places were in the count already.
func (b *Book) makeUp(test Test, e *Entry, r Report) Grant {
	g := Grant{Total: b.Total}
	if r.Wanted > e.Through {
		n := min(r.Wanted-e.Through, b.Owed)
		e.Latest = Span{First: e.Through + 1, Last: e.Through + n, Met: true}
		e.Through, e.Limit, b.Owed = e.Latest.Last, e.Latest.Last, b.Owed-n
		e.use(test, e.Latest)
		g.Spans = []Span{e.Latest}
	}
	b.recalling = b.Shared() > 0
	return g
}
