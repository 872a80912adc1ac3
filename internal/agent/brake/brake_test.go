package brake

import (
	"math/rand/v2"
	"testing"
	"time"

	"lull.example/lull/internal/hostapi"
)

type host struct {
	Machine
	now   time.Time
	cores float64
}

// run has the host's cores read as so busy, twice a second for a while.
func (h *host) run(length time.Duration, use, rate float64) {
	for range 2 * length / time.Second {
		h.now = h.now.Add(time.Second / 2)
		h.Sensed(h.now, Load{Cores: h.cores, Use: use, Limit: h.cores, Agents: 1}, rate)
	}
}

func (h *host) needs(work Work) bool { return h.Needs(h.now, work) }

func TestABurstDoesNotKeepAHostFull(t *testing.T) {
	h := &host{cores: 2}
	h.run(time.Second, 0.3, 1)
	h.run(time.Second, 1, 1)
	if h.needs(SendingBuild) || h.needs(BurstOfChanges) || h.needs(FloodOfChanges) {
		t.Error("it would brake with no hits, though it has just had room")
	}
	if h.run(burstTime, 1, 1); !h.needs(SendingBuild) {
		t.Error("it is never found full")
	}
}

func TestASlowedHostOnlyLooksIdle(t *testing.T) {
	h := &host{cores: 2}
	h.run(burstTime, 0.85, 1)
	h.run(loadMemory*2/5, 0.3, 0.25)
	h.run(loadMemory*2/5, 0, 0)
	if !h.needs(BurstOfHits) || !h.needs(SendingBuild) {
		t.Errorf("under the brake and in a pause, its load became %+v", h.Load())
	}
	if h.run(time.Second, 0.05, 0.25); h.needs(FloodOfHits) {
		t.Errorf("its services have gone quiet, and its load is %+v", h.Load())
	}
}

func TestTheReadingOfBuildsDoesNotTakeAHostsRoom(t *testing.T) {
	h := &host{cores: 2}
	h.run(time.Second, 0.3, 1)
	// fillFor reports whether the host is full after so long with full cores, and builds read all the while.
	fillFor := func(length time.Duration) bool {
		for range length / time.Second {
			h.ExpectBuilds(h.now)
			h.run(time.Second, 1, 1)
		}
		return h.needs(SendingBuild)
	}
	if fillFor(2 * burstTime) {
		t.Error("it would brake for the load that its own builds bring")
	}
	if !fillFor(buildsTime) {
		t.Error("it is never found full")
	}
	if h.run(time.Second, 0.6, 1); !fillFor(burstTime) {
		t.Error("a host that had less than a core to spare would not brake")
	}
}

func TestHitsNeverSlowAHostWithRoom(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		h := &host{cores: float64(2 + random.IntN(31))}
		h.run(burstTime, random.Float64(), random.Float64())
		h.run(time.Second, random.Float64()*min(1-1.01/h.cores, max(fullUse, 1-1.51/h.cores)), 1)
		for _, work := range []Work{BurstOfHits, FloodOfHits, BurstOfChanges, FloodOfChanges, ArmingAllPasses, SendingBuild} {
			if h.needs(work) {
				t.Fatalf("%+v brakes for %v", h.Load(), work)
			}
		}
	}
}

func TestTheBrakeNamesItsCausesUntilItsNextUse(t *testing.T) {
	h := &host{cores: 2}
	h.run(time.Second, 0.9, 1)
	ada := hostapi.Payer{User: "ada", Breakpoint: 3, Weight: 1}
	first, _ := h.Ask(h.now, LoadingSymbols)
	second, _ := h.Ask(h.now, FloodOfHits, ada)
	if h.Release(first); !h.IsOn() || len(h.Causes()) != 1 {
		t.Errorf("with one claim left, the causes are %+v", h.Causes())
	}
	if h.Release(second); h.IsOn() || h.Causes()[0].Payer != ada {
		t.Errorf("with none, they are %+v", h.Causes())
	}
}

func TestShortageGoesByIdleCores(t *testing.T) {
	type shortage struct{ full, exhausted, cramped bool }
	all := shortage{true, true, true}
	for _, c := range []struct {
		use, cores float64
		agents     int
		want       shortage
	}{
		{0.65, 1, 3, shortage{cramped: true}},
		{0.8, 8, 3, shortage{}},
		{0.85, 8, 3, shortage{full: true}},
		{0.9, 8, 3, shortage{full: true, cramped: true}},
		{0.85, 2, 1, shortage{full: true, cramped: true}},
		{0.85, 2, 3, all},
		{0.8, 8, 50, all},
	} {
		load := Load{Cores: c.cores, Use: c.use, Limit: c.cores, Agents: c.agents}
		if got := (shortage{load.IsFull(), load.IsExhausted(), !load.HasRoom()}); got != c.want {
			t.Errorf("%+v gave %+v", c, got)
		}
	}
}

// Load from outside reads the same at any rate, so the rate alone would explain it for ever.
func TestOneBurstDoesNotKeepTheBrakeOn(t *testing.T) {
	h := &host{cores: 3}
	h.run(time.Second, 1, 1)
	if h.run(loadMemory, 0.4, 0.25); h.needs(BurstOfHits) || h.needs(FloodOfHits) {
		t.Errorf("long after the burst, its load is %+v", h.Load())
	}
}
