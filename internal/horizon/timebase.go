package horizon

const (
	mostDrift    = 300e-6 // between two real clocks
	samePath     = 500 * microsecond
	wallError    = 5 * millisecond // between wall clocks that are kept in step
	pathPatience = 16
)

// A timebase estimates the coordinator's real time. No ceiling depends on it: an
// error only shifts when this host ramps, and how well it agrees while unengaged.
//
// A round trip bounds the offset, but cannot place it if the two directions
// differ. So the first estimate comes from the wall clocks, if they are within
// the bounds, and then stays until drift shows or a round trip contradicts it.
type timebase struct {
	session uint64
	offset  int64 // the coordinator's real time less the host's
	since   int64 // the coordinator's time at its first answer; older grants are stale
	sampled int64 // the host's time at the last sample

	path   int64 // the round trip of the path whose bias is known
	bias   int64 // offset less the middle of the bounds, on that path
	misses int
}

// A sample is one round trip, as bounds on the offset.
type sample struct{ at, low, high int64 }

func (s sample) middle() int64 { return s.low + (s.high-s.low)/2 }

func (s sample) bound(offset int64) int64 { return min(max(offset, s.low), s.high) }

func newTimebase(session uint64, since int64, s sample, byWall int64) timebase {
	t := timebase{session: session, since: since, offset: s.middle(), sampled: s.at}
	if bounded := s.bound(byWall); abs(bounded-byWall) <= min(wallError, (s.high-s.low)/8) {
		t.offset = bounded
	}
	t.learnPath(s)
	return t
}

func (t *timebase) add(s sample) {
	drift := int64(float64(s.at-t.sampled) * mostDrift)
	t.sampled = s.at
	trip := s.high - s.low
	same := abs(trip-t.path) <= samePath
	if same {
		t.offset += min(max(s.middle()+t.bias-t.offset, -drift), drift)
		t.misses = 0
	} else {
		t.misses++
	}

	bounded := s.bound(t.offset)
	miss := abs(bounded - t.offset)
	t.offset = bounded + min(max(s.middle()-bounded, -miss), miss)
	if miss > 0 || !same && (trip < t.path || t.misses >= pathPatience) {
		t.learnPath(s)
	}
}

func (t *timebase) learnPath(s sample) {
	t.path, t.bias, t.misses = s.high-s.low, t.offset-s.middle(), 0
}
