package record

import (
	"log"
	"math"
	"time"
)

const (
	// slowestSample bounds the real time that one sample may take.
	slowestSample = int64(100 * time.Microsecond)
	// precision bounds a sample's distance from the trace.
	precision = int64(25 * time.Microsecond)
	// MinGap is how late a sample must be for the trace to show the gap before it.
	MinGap = int64(3 * time.Millisecond)
)

// probe samples the clock at each tick of real time.
func (r *Recorder) probe(ticker realTicker) {
	var latest, sampled time.Time
	err := ticker.each(func() {
		var now time.Time
		var before, after int64
		// A reading that was interrupted has no known real time, so take another.
		for precise := false; !precise; precise = after-before <= slowestSample {
			before, now, after = RealTime(), time.Now(), RealTime()
			if step := min(now.Sub(latest), wallSince(latest, now)); step < 0 {
				r.Incident(Backward, "the clock went back by %v", -step)
			}
			latest = now
		}
		if step := wallSince(sampled, now) - now.Sub(sampled); step.Abs() > time.Millisecond {
			r.Incident(WallStep, "the wall clock moved by %v against the monotonic clock", step)
		}
		sampled = now
		r.mu.Lock()
		defer r.mu.Unlock()
		r.tracer.add(Knot{Real: (before + after) / 2, Clock: now.UnixNano()})
	})
	log.Fatalf("wait for the next clock sample: %v", err)
}

func wallSince(then, now time.Time) time.Duration { return now.Round(0).Sub(then.Round(0)) }

// A tracer thins samples down to knots. It extends the current line for as long
// as a line from its first knot can pass within precision of every sample.
type tracer struct {
	period       int64
	started      bool
	knots        []Knot
	anchor, last Knot    // the ends of the current line
	low, high    float64 // the slopes that fit the samples after anchor
}

func (t *tracer) add(sample Knot) {
	if !t.started {
		t.started, t.last = true, sample
		t.cut()
		return
	}
	gap := sample.Real-t.last.Real > t.period+MinGap
	if slope := t.slopeTo(sample, 0); gap || slope < t.low || slope > t.high {
		t.cut()
	}
	sample.Straight = t.last != t.anchor
	t.low = max(t.low, t.slopeTo(sample, -precision))
	t.high = min(t.high, t.slopeTo(sample, precision))
	t.last = sample
	if gap {
		t.cut()
	}
}

func (t *tracer) slopeTo(sample Knot, shift int64) float64 {
	return float64(sample.Clock+shift-t.anchor.Clock) / float64(sample.Real-t.anchor.Real)
}

// cut ends the current line at the last sample.
func (t *tracer) cut() {
	if t.last != t.anchor {
		t.knots = append(t.knots, t.last)
	}
	t.anchor, t.low, t.high = t.last, math.Inf(-1), math.Inf(1)
}

// take returns the knots since the last call, up to the latest sample.
func (t *tracer) take() []Knot {
	t.cut()
	knots := t.knots
	t.knots = nil
	return knots
}
