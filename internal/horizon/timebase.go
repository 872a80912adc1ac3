package horizon

import "slices"

const (
	mostDrift    = 300e-6 // between two real clocks
	samePath     = 500 * microsecond
	wallError    = 5 * millisecond // between wall clocks that are kept in step
	pathPatience = 16
	settling     = 16 // round trips, which take about 10 s
)

// A timebase estimates the coordinator's real time. No ceiling depends on it: an
// error only shifts when this host ramps, and how well it agrees while unengaged.
//
// A round trip bounds the offset, but cannot place it if the two directions
// differ. So the first round trips settle on the middle of their bounds, or on the
// wall clocks. The estimate then stays until drift shows or a round trip contradicts it.
type timebase struct {
	session uint64
	offset  int64 // the coordinator's real time less the host's
	since   int64 // the coordinator's time at its first answer; older grants are stale
	sampled int64 // the host's time at the last sample
	samples int
	best    sample // the bounds of all samples, while it settles
	byWall  int64  // the offset by the wall clocks, likewise
	scatter int64  // how far off that may be
	wallOff int64  // how far the wall clocks differ at least, by the last sample

	path   int64 // the round trip of the path whose bias is known
	bias   int64 // offset less the middle of the bounds, on that path
	misses int
}

// A sample is one round trip, as bounds on the offset.
type sample struct{ at, low, high int64 }

func (s sample) middle() int64 { return s.low + (s.high-s.low)/2 }

func (s sample) bound(offset int64) int64 { return min(max(offset, s.low), s.high) }

// add takes a round trip, the offset by the wall clocks, and how far off those may be in this fleet.
func (t *timebase) add(s sample, byWall, wallScatter int64) {
	drift := int64(float64(s.at-t.sampled) * mostDrift)
	t.sampled, t.wallOff = s.at, abs(s.bound(byWall)-byWall)
	if t.samples++; t.samples > settling {
		t.track(s, drift)
		return
	}
	t.best = sample{low: max(t.best.low-drift, s.low), high: min(t.best.high+drift, s.high)}
	t.byWall += min(max(byWall-t.byWall, -drift), drift) // a step is no news
	if t.samples == 1 || t.best.low > t.best.high {
		t.best, t.byWall = s, byWall
	}
	if abs(byWall-t.byWall) <= wallError { // nor is the scatter that a step causes
		t.scatter = wallScatter
	}
	t.offset = t.best.choose(t.byWall, t.scatter)
	t.learnPath(s)
}

// choose takes the link for lopsided only if a wrong wall clock is no explanation.
func (s sample) choose(byWall, wallScatter int64) int64 {
	bounded := s.bound(byWall)
	if abs(bounded-byWall) > min(wallError, (s.high-s.low)/8) || abs(byWall-s.middle()) <= wallScatter {
		return s.middle()
	}
	return bounded
}

func (t *timebase) track(s sample, drift int64) {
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

// wallScatter says how far off a wall clock may be, from what near hosts have found of
// theirs. It is zero where a time service works, even if a few hosts miss it.
func (c *Coordinator) wallScatter(now int64) int64 {
	if n := len(c.members); n > 1 && now >= c.scatterAt {
		c.scratch = c.scratch[:0]
		for _, m := range c.members {
			c.scratch = append(c.scratch, m.probe.WallOff)
		}
		slices.Sort(c.scratch)
		c.scatter, c.scatterAt = 3*min(c.scratch[min(n*3/4, n-2)], longestRound), now+probePeriod/10
	}
	return c.scatter
}
