package governor

import (
	"testing"
	"time"

	"lull.example/lull/internal/hostapi"
)

// rationedHost has one breakpoint, which is past its onset and has a pace.
func rationedHost(pace time.Duration) (*host, Key) {
	h, key := simulate(true), Key{Breakpoint: 1}
	h.Passed(key, Seat{}, 0)
	h.now = h.now.Add(onsetTime)
	h.review(onsetTime)
	h.Ration(hostapi.Paces{1: pace, 2: pace})
	return h, key
}

func TestARationedBreakpointKeepsToItsPace(t *testing.T) {
	h, key := rationedHost(5 * time.Second)
	readsOf := func(passes int) (reads int) {
		for range passes {
			h.now = h.now.Add(time.Second / 4)
			h.Passed(key, Seat{}, 0)
			if h.AdmitRationed(key) == 0 {
				reads++
			}
			h.Ration(h.paces)
		}
		return reads
	}
	if reads := readsOf(400); reads != 20 {
		t.Errorf("%d passes were read in 100 s", reads)
	}
	h.Ration(nil)
	if reads := readsOf(10); reads != 10 {
		t.Errorf("%d of 10 were read after the ration had ended", reads)
	}
}

func TestOnlyListingIsAFloodOnARationedHost(t *testing.T) {
	for passes, want := range map[int]bool{400: false, 2000: true} {
		h, key := rationedHost(time.Second)
		for range passes {
			h.Passed(key, Seat{}, 0)
		}
		h.now, h.cpu = h.now.Add(period), h.cpu+period
		if got := h.review(period) > 1; got != want {
			t.Errorf("a whole core's work with %d passes is a flood: %v", passes, got)
		}
	}
}

func TestARationedHostBrakesOnlyIfItStaysExhausted(t *testing.T) {
	h, key := rationedHost(time.Second)
	brakesAt := func(use, rate float64) bool {
		h.noteUse(use, rate)
		h.Passed(key, Seat{}, 0)
		h.Serve(Key{Breakpoint: 2}, 0) // which is new here, but has no onset
		h.now, h.cpu = h.now.Add(period), h.cpu+period
		_, overdrawn := h.strain()
		return overdrawn
	}
	for i, use := range []float64{0.8, 0.95, 0.6, 0.6, 0.6, 0.6, 0.6} {
		if brakesAt(use, 0.5) {
			t.Fatalf("it brakes at reading %d", i)
		}
	}
	brakesAt(0.6, 1)
	for i := range 5 {
		if got := brakesAt(0.95, 1); got != (i >= 3) {
			t.Fatalf("it brakes at exhausted reading %d: %v", i, got)
		}
	}
	if !brakesAt(0.3, 0.25) || brakesAt(0.3, 1) {
		t.Error("the brake does not last for just as long as the load may")
	}
}

func TestEachHitIsDemandedOnce(t *testing.T) {
	h, key := rationedHost(time.Second)
	h.Demand(key)
	h.Demand(key)
	if !h.AwaitDemand(t.Context()) || h.HasNewDemand() {
		t.Error("a rationed breakpoint's hits are no demand, or a new one")
	}
	if first, second := h.TakeDemands(), h.TakeDemands(); len(first) != 1 || first[0].Hits != 2 || len(second) != 0 {
		t.Errorf("the demands are %v, and then %v", first, second)
	}
	fresh := Key{Breakpoint: 3}
	h.Passed(fresh, Seat{}, 0)
	h.Demand(fresh)
	if !h.HasNewDemand() {
		t.Error("a new breakpoint's hit waits for the next period")
	}
}
