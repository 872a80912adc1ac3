package horizon

import (
	"math/rand/v2"
	"testing"

	"lull.example/lull/internal/inject/clock"
)

// A curvePage keeps the last curve that it was given.
type curvePage struct {
	bench
	curve clock.Curve
}

func (p *curvePage) Now() (int64, bool) { return p.curve.At(p.now), false }
func (p *curvePage) Curve() clock.Curve { return p.curve }
func (p *curvePage) Update(plan func(int64, int64) clock.Curve) {
	p.curve = plan(p.now, p.curve.At(p.now))
	p.curve.Segments = append([]clock.Segment(nil), p.curve.Segments...)
}

func TestADipHidesAFreezeAndKeepsWithinTheTolerance(t *testing.T) {
	const tolerance, seen = 15 * millisecond, 4 * millisecond
	p := &curvePage{bench: bench{now: 100 * second}, curve: clock.Curve{Segments: []clock.Segment{{Rate: 1}}}}
	h := NewHost(HostConfig{ID: 1, Page: p, Network: p, Wall: p.Real, Busy: true})
	if h.Dip(10*millisecond, seen) {
		t.Fatal("a clock with no grant dips")
	}
	h.take(&Grant{Plan: Plan{Rate: 1}, Tolerance: tolerance}, 1, 0)
	random, granted := rand.New(rand.NewPCG(1, 2)), 0
	for range 2000 {
		freeze := seen + random.Int64N(12*millisecond)
		if h.Dip(freeze, seen) {
			granted++
			if got := p.curve.At(p.now+freeze) - p.curve.At(p.now); got > seen+seen/4 {
				t.Fatalf("a freeze of %d ns shows as %d", freeze, got)
			}
		}
		for real := p.now; real < p.now+second; real += millisecond {
			if behind := real - p.curve.At(real); behind > tolerance*2/3+microsecond || behind < -microsecond {
				t.Fatalf("the clock is %d ns behind", behind)
			}
		}
		if behind := p.now + second - p.curve.At(p.now+second); abs(behind) > 2*microsecond {
			t.Fatalf("with no further grant, the clock stays %d ns behind", behind)
		}
		p.now += random.Int64N(200 * millisecond)
	}
	if granted < 1000 {
		t.Errorf("only %d of 2000 freezes were hidden", granted)
	}
	p.now += second
	if h.promisedUntil = p.now + second; h.Dip(10*millisecond, seen) {
		t.Error("a clock that has promised to run dips")
	}
}
