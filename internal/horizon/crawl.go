package horizon

import (
	"slices"

	"lull.example/lull/internal/inject/clock"
)

// A clock that stops dead at its ceiling blocks every reader, and they all wake together on a clock at full rate.
// So it crawls through the last of its room, for longer than a late grant takes, and services run on meanwhile.
// A wait that outlasts the crawl is a longStall, after which the clock restarts slowly. See journal/jumps.md.
const (
	crawlRoom = 250 * microsecond
	crawlRate = 1.0 / 512
)

// crawl edits a curve so that it comes to its first standstill later, at the same value. It is nowhere higher than it was.
func crawl(segments []clock.Segment) []clock.Segment {
	rest := slices.IndexFunc(segments, func(s clock.Segment) bool { return s.Rate == 0 })
	if rest <= 0 || rest == len(segments)-1 || len(segments) == clock.MaxSegments {
		return segments
	}
	stop, i := segments[rest], rest-1
	for i > 0 && segments[i].Fleet > stop.Fleet-crawlRoom {
		i--
	}
	if slices.ContainsFunc(segments[i:rest], func(s clock.Segment) bool { return s.Rate < crawlRate }) {
		return segments
	}
	begin := segments[i].Real + int64(float64(max(0, stop.Fleet-crawlRoom-segments[i].Fleet))/segments[i].Rate)
	slow := clock.Segment{Real: begin, Fleet: valueAt(segments[:i+1], begin), Rate: crawlRate}
	if stop.Real = begin + int64(float64(stop.Fleet-slow.Fleet)/crawlRate); stop.Real >= segments[rest+1].Real || stop.Real == begin {
		return segments
	}
	if begin > segments[i].Real {
		i++
	}
	return slices.Replace(segments, i, rest+1, slow, stop)
}
