package check

import (
	"math"
	"sort"
	"time"

	"lull.example/fernhill/internal/record"
)

// bounds returns what a clock can have read at a real time between two knots.
// Where there was no sample, it neither fell nor ran faster than real time.
func bounds(a, b record.Knot, real int64) (low, high int64) {
	ticked, passed := b.Clock-a.Clock, b.Real-a.Real
	if b.Straight {
		clock := a.Clock + int64(float64(ticked)*float64(real-a.Real)/float64(passed))
		return clock, clock
	}
	excess := max(0, ticked-passed) // it did run faster, or jumped, at an unknown moment
	return max(a.Clock, b.Clock-(b.Real-real)-excess), min(b.Clock, a.Clock+(real-a.Real)+excess)
}

// A sweep reads every process's clock at real times that never fall.
type sweep [][]record.Knot

func newSweep(processes []*record.Process, from int64) sweep {
	s := make(sweep, len(processes))
	for i, p := range processes {
		next := sort.Search(len(p.Trace), func(k int) bool { return p.Trace[k].Real > from })
		s[i] = p.Trace[max(0, next-1):]
	}
	return s
}

// skew returns the least difference between the fastest and the slowest clock
// that fits the record. Around a gap, the true one can be a sampling period larger.
func (s sweep) skew(real int64) int64 {
	fastest, slowest := int64(0), int64(math.MaxInt64)
	for i, trace := range s {
		for len(trace) > 1 && trace[1].Real <= real {
			trace = trace[1:]
			s[i] = trace
		}
		if len(trace) > 1 && trace[0].Real <= real {
			low, high := bounds(trace[0], trace[1], real)
			fastest, slowest = max(fastest, low), min(slowest, high)
		}
	}
	return max(0, fastest-slowest)
}

// worstSkew looks at every millisecond of a window.
func worstSkew(processes []*record.Process, w window) Millis {
	var worst int64
	s := newSweep(processes, w.from)
	for real := w.from; real <= w.to; real += int64(time.Millisecond) {
		worst = max(worst, s.skew(real))
	}
	return millis(worst)
}
