package hitcount

// Departed has the passes of the counters that can no longer speak for themselves, by epoch.
// The remaining hosts keep a copy, without which a Book that is rebuilt would lack those passes.
type Departed map[uint64]uint64

// Sum tells one version from another.
func (d Departed) Sum() (passes uint64) {
	for _, through := range d {
		passes += through
	}
	return passes
}

// Merge returns a new list with all that either knows.
func (d Departed) Merge(other Departed) Departed {
	merged := Departed{}
	for _, list := range []Departed{d, other} {
		for epoch, through := range list {
			merged[epoch] = max(merged[epoch], through)
		}
	}
	return merged
}

// Departed lists the counters that are lost, or whose hosts have left.
func (b *Book) Departed(left func(host string) bool) Departed {
	departed := Departed{}
	for epoch, e := range b.Hosts {
		if e.Through > 0 && (e.Lost || left(e.Host)) {
			departed[epoch] = e.Through
		}
	}
	return departed
}

// Recall takes in a host's word for a departed counter. It must come before the first Answer since the Book was loaded.
func (b *Book) Recall(epoch, through uint64) {
	if b.Hosts == nil {
		b.Hosts = map[uint64]*Entry{}
	}
	if b.Hosts[epoch] == nil {
		b.Hosts[epoch] = &Entry{Lost: true, Settled: true}
	}
	e := b.Hosts[epoch]
	more := through - min(through, e.Through)
	b.Total, e.Through, e.Hearsay = b.Total+more, e.Through+more, e.Hearsay+more
	e.Limit = max(e.Limit, e.Through)
}
