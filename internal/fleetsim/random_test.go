package fleetsim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"lull.example/lull/internal/horizon/sim"
)

const (
	defaultSeeds = 100
	turmoil      = 20 * time.Second
	// calm lets every fault end, every hold run out, and the clock engage again.
	calm = 60 * time.Second
)

var (
	seeds     = flag.Uint64("seeds", defaultSeeds, "how many random scripts to run")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first random script")
)

var (
	hits      = []sim.Op{stopHit, stopHit, stopHit, testedHit, countedHit, snapshotHit, recordHit, recordHit}
	farewells = []sim.Op{proceed, proceed, proceed, keep, keep, vanish, revoke, force}
	faults    = []sim.Op{
		cutCalls, cutCalls, loseCalls, loseCalls, stallReader, stallReader,
		sim.Stall, sim.Stall, sim.Crash, sim.Amnesia, sim.PowerLoss, sim.CutDown, sim.CutUp, sim.Cut, sim.Disarm,
	}
)

// randomScript has engineers debug in episodes: hits, a few steps and a farewell. Faults are aimed
// just before or after those, so that they fall in an announcement, a step, a copy or a resume.
func randomScript(seed uint64) sim.Script {
	r := rand.New(rand.NewPCG(seed, 2))
	some := func(low, high time.Duration) time.Duration { return between(r.Float64(), low, high) }
	oneOf := func(ops []sim.Op) sim.Op { return ops[r.IntN(len(ops))] }
	s := sim.Script{Seed: seed, Hosts: 2 + r.IntN(3), Links: map[int]sim.Link{}, Length: turmoil + calm, Thaw: some(200*time.Microsecond, 10*time.Millisecond)}
	if delay := []time.Duration{0, 0, 0, 5, 30}[r.IntN(5)] * time.Millisecond; delay > 0 {
		s.Links[1] = sim.Link{Down: delay, Up: delay, Loss: 0.02}
	}
	var work []sim.Step
	at, host := 3*time.Second, 0
	add := func(op sim.Op, gap time.Duration) {
		at += gap
		work = append(work, sim.Step{At: at, Op: op, Host: host})
	}
	for at < turmoil {
		host = 1 + r.IntN(s.Hosts)
		add(oneOf(hits), some(20*time.Millisecond, time.Second))
		if r.IntN(4) == 0 { // something coincides
			host = 1 + r.IntN(s.Hosts)
			add(oneOf(append(hits, hold)), some(10*time.Microsecond, 20*time.Millisecond))
		}
		for range r.IntN(5) {
			add(next, some(5*time.Millisecond, 500*time.Millisecond))
		}
		add(oneOf(farewells), some(time.Millisecond, 500*time.Millisecond))
		add(proceed, some(20*time.Millisecond, 200*time.Millisecond))
	}
	s.Steps = append([]sim.Step{{At: time.Second, Op: sim.Arm}}, work...)
	for range 1 + r.IntN(4) {
		aim := work[r.IntN(len(work))]
		fault := sim.Step{At: aim.At + some(100*time.Microsecond, 300*time.Millisecond), Op: oneOf(faults), Host: aim.Host, For: some(100*time.Millisecond, 25*time.Second)}
		if r.IntN(3) == 0 {
			fault.At = aim.At - some(10*time.Microsecond, 10*time.Millisecond)
		}
		if r.IntN(4) == 0 {
			fault.Host = 1 + r.IntN(s.Hosts)
		}
		switch fault.Op {
		case sim.Stall, sim.Crash, sim.CutDown, sim.CutUp, sim.Cut:
			fault.Host *= r.IntN(2)
		case sim.Amnesia:
			fault.Host = 0
		case sim.Disarm:
			s.Steps = append(s.Steps, sim.Step{At: fault.At + 2*time.Second, Op: sim.Arm})
		case cutCalls, stallReader:
			if r.IntN(2) == 0 {
				fault.For = some(10*time.Second, 25*time.Second)
				flood := map[sim.Op]sim.Op{cutCalls: floodHits, stallReader: floodTests}[fault.Op]
				s.Steps = append(s.Steps, sim.Step{At: fault.At, Op: flood, Host: fault.Host, For: fault.For})
			}
		}
		s.Steps = append(s.Steps, fault)
	}
	for _, aim := range work { // brief faults cost few of the later episodes, so there can be many
		near := aim.At + some(100*time.Microsecond, 20*time.Millisecond)
		switch {
		case (aim.Op == keep || aim.Op == vanish) && r.IntN(3) == 0, r.IntN(40) == 0:
			s.Steps = append(s.Steps, sim.Step{At: near, Op: loseCalls, Host: 1 + r.IntN(s.Hosts)})
		case aim.Op == next && r.IntN(60) == 0:
			s.Steps = append(s.Steps, sim.Step{At: near, Op: sim.Stall, For: some(2*time.Second, 5*time.Second)})
		}
	}
	slices.SortStableFunc(s.Steps, func(a, b sim.Step) int { return cmp.Compare(a.At, b.At) })
	return s
}

func TestRandomScripts(t *testing.T) {
	var mu sync.Mutex
	total := map[string]int{}
	t.Run("seed", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				script, seen := randomScript(seed), map[string]int{}
				if broken := sim.Run(withDaemons(script, sound, seen)).Violation; broken != nil {
					t.Log(broken)
					short := sim.Shrink(withDaemons(script, sound, nil))
					t.Fatalf("%v\n%v", sim.Run(short).Violation, short)
				}
				mu.Lock()
				defer mu.Unlock()
				for what, count := range seen {
					total[what] += count
				}
			})
		}
	})
	for _, what := range slices.Sorted(maps.Keys(total)) {
		t.Log(total[what], what)
	}
	for _, what := range []string{ // or else the scripts prove little
		"a hit is shown", "a step arrives", "the fleet runs for a step", "a record steps", "a lease is revoked", "a thread is hurried",
		"a snapshot is stored", "a record is stored", "a keep is stored", "a rescue is stored", "a pass ends with drop",
	} {
		if total[what] == 0 && *seeds >= defaultSeeds {
			t.Errorf("it never happens that %s", what)
		}
	}
}

// The leader is lost a few times, each soon after an engineer has done something, and another leads in time.
func TestRandomScriptsWithFailovers(t *testing.T) {
	t.Parallel()
	inherited := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/5; seed++ {
		script, seen, r := randomScript(seed), map[string]int{}, rand.New(rand.NewPCG(seed, 4))
		for range 4 {
			aim := script.Steps[r.IntN(len(script.Steps))].At + between(r.Float64(), 100*time.Microsecond, 100*time.Millisecond)
			script.Steps = append(script.Steps, sim.Step{At: aim, Op: sim.Crash, For: between(r.Float64(), 100*time.Millisecond, 2*time.Second)})
		}
		if sim.Run(withDaemons(script, sound, seen)).Violation != nil {
			short := sim.Shrink(withDaemons(script, sound, nil))
			t.Errorf("%v\n%v", sim.Run(short).Violation, short)
		}
		inherited += seen["a pause is inherited"]
	}
	if t.Log(inherited, "pauses were inherited"); inherited == 0 && *seeds >= defaultSeeds {
		t.Error("that proves little")
	}
}

func TestARunDependsOnlyOnItsScript(t *testing.T) {
	first, second := map[string]int{}, map[string]int{}
	a, b := sim.Run(withDaemons(randomScript(1), sound, first)), sim.Run(withDaemons(randomScript(1), sound, second))
	if a.Messages != b.Messages || !maps.Equal(first, second) {
		t.Errorf("one run had %d messages and %v, the next %d and %v", a.Messages, first, b.Messages, second)
	}
}
