package governor

import (
	"testing"
	"time"
)

// Under the brake, the agent takes 8% of the cores: less than a flood's share of real time, and more than that of the fleet's.
func TestTheBrakeStaysOnlyForAFloodThatItHoldsBack(t *testing.T) {
	for passesUnderBrake, want := range map[int]bool{100: true, 400: false} {
		h := simulate(true)
		isFlood := func(passes int, cpu, fleetTime time.Duration) bool {
			for range passes {
				h.Passed(Key{Breakpoint: 1}, Seat{}, 0)
			}
			h.now, h.cpu = h.now.Add(period), h.cpu+cpu
			return h.review(fleetTime) > 1
		}
		if !isFlood(400, period, period) {
			t.Fatal("a whole core is no flood")
		}
		for i := range 20 {
			if got := isFlood(passesUnderBrake, period*16/100, period/4); got != want {
				t.Fatalf("with %d passes in place of 400, period %d is a flood: %v", passesUnderBrake, i, got)
			}
		}
	}
}

func TestOnlyAnExhaustedHostBrakesForHitsAfterTheirOnset(t *testing.T) {
	for use, wantLater := range map[float64]bool{0.8: false, 0.95: true} {
		h := simulate(false)
		overdrawnByABurst := func() bool {
			h.noteUse(use, 1)
			h.Passed(Key{Breakpoint: 1}, Seat{}, 0)
			h.now, h.cpu = h.now.Add(fullPeriod), h.cpu+fullPeriod
			_, overdrawn := h.strain()
			return overdrawn
		}
		first := overdrawnByABurst()
		h.now = h.now.Add(onsetTime)
		if later := overdrawnByABurst(); !first || later != wantLater {
			t.Errorf("at %v of the cores, the first burst brakes: %v; a later one: %v", use, first, later)
		}
	}
}
