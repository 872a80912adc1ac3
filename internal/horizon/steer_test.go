package horizon

import (
	"math/rand/v2"
	"testing"

	"lull.example/lull/internal/inject/clock"
)

func randomPlan(r *rand.Rand) Plan {
	p := Plan{Start: 100 * second, Fleet: 18e17, Rate: max(r.Float64(), leastRate)}
	p.Ceiling = p.Fleet + r.Int64N(20*millisecond) - 5*millisecond
	p.Release = p.Start + lead - r.Int64N(12*second)
	p.Full = p.Release + shortestRamp + r.Int64N(longestRamp-shortestRamp)
	return p
}

func TestPlanAgreesWithIntegration(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	const tick = 50 * microsecond
	for range 100 {
		p := randomPlan(r)
		end := p.Start + r.Int64N(11*second)/tick*tick
		gained := 0.0
		for real := p.Start; real < end; real += tick {
			rate, _ := p.ramp(real)
			if gained < float64(p.Ceiling-p.Fleet) {
				rate = max(rate, p.Rate)
			}
			gained += rate * float64(tick)
		}
		if off := p.At(end) - p.Fleet - int64(gained); abs(off) > 4*tick {
			t.Fatalf("%+v is off by %d at %d", p, off, end)
		}
	}
}

func TestSteeringMeetsTheReferenceWithoutPassingTheCeiling(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	for range 20000 {
		p := randomPlan(r)
		s := steering{plan: &p, offset: 7 * second, push: r.Float64()}
		real := p.Start - s.offset + r.Int64N(300*millisecond)
		fleet := p.At(real+s.offset) + r.Int64N(30*millisecond) - 15*millisecond
		c := clock.Curve{Segments: s.follow(nil, real, fleet)}

		later := real + 20*second
		if len(c.Segments) > clock.MaxSegments || c.At(real) != fleet || abs(c.At(later)-p.At(later+s.offset)) > 2*microsecond {
			t.Fatalf("%+v from %d, %d gave %+v", p, real, fleet, c)
		}
		if fenced := p.Release - s.offset; fenced > real && c.At(fenced) > max(fleet, p.Fleet, p.Ceiling)+2*microsecond {
			t.Fatalf("%+v from %d, %d passed the ceiling: %+v", p, real, fleet, c)
		}
	}
}

func BenchmarkFollow(b *testing.B) {
	p := Plan{Rate: 1, Ceiling: 10 * millisecond, Release: lead, Full: lead + longestRamp}
	var segments []clock.Segment
	for b.Loop() {
		segments = steering{plan: &p, push: 1}.follow(segments[:0], 0, -millisecond)
	}
}
