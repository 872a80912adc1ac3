package hitcount

// Unconfirmed has, by epoch, the numbers that are in a total and may not have reached their hosts. Whoever
// keeps that total keeps these, or a Book that is rebuilt would number those passes again, on top of it.
type Unconfirmed map[uint64]Span

// Unconfirmed lists those of all counters but one.
func (b *Book) Unconfirmed(besides uint64) Unconfirmed {
	spans := Unconfirmed{}
	for epoch, e := range b.Hosts {
		if epoch != besides && !e.Lost && e.Latest.Number != 0 && e.Latest.Last > e.decided {
			spans[epoch] = e.Latest
		}
	}
	return spans
}

// Resend gives a counter the numbers that an earlier Book had, if it still lacks them. It must have been noted.
func (b *Book) Resend(test Test, epoch uint64, s Span) {
	if e := b.Hosts[epoch]; e != nil && !e.Lost && e.Limit == e.Through && s.First == e.Through+1 {
		b.Total += s.Last - e.Through
		e.Latest, e.Through, e.Limit = s, s.Last, s.Last
		e.use(test, s)
	}
}
