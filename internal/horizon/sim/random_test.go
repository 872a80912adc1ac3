package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/horizon"
)

var (
	seeds     = flag.Uint64("seeds", 24, "how many random scripts to run")
	firstSeed = flag.Uint64("first-seed", 1, "the seed of the first random script")
)

func TestRandomScripts(t *testing.T) { checkRandomScripts(t, func(s Script) Script { return s }) }

func TestGoingToTheMiddleNeverPassesTheLead(t *testing.T) { clean(t, Random(1059, 5)) }

func checkRandomScripts(t *testing.T, alter func(Script) Script) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			hosts := 2 + int(seed%6)
			if seed%20 == 0 {
				hosts = 60 // enough for relays
			}
			script := alter(Random(seed, hosts))
			r := Run(script)
			if r.Violation != nil {
				short := Shrink(script)
				t.Fatalf("%v\n%v", Run(short).Violation, short)
			}
			if r.Status.Phase != horizon.Engaged || r.FinalSkew > agreement(script) {
				t.Fatalf("the fleet did not recover: skew %v, %+v\n%v", r.FinalSkew, r.Status, script)
			}
			t.Logf("skew %v, silence %v, lock %v, jump %v", r.WorstSkew, r.WorstSilence, r.WorstLock, r.WorstJump)
		})
	}
}

// agreement is how close clocks must end. No protocol can tell a lopsided link
// from a wrong wall clock, so with one, only the tolerance is promised.
func agreement(s Script) time.Duration {
	for _, link := range s.Links {
		if link.Up != link.Down {
			return horizon.DefaultTolerance
		}
	}
	return 2 * time.Millisecond
}

// Engineers arm, stop, step and clear at random, while agents stall for up to 300 ms and nothing else fails.
func TestRandomStallsNeverPassTheTolerance(t *testing.T) { checkRandomStalls(t, networks) }

// In these, one host is still stalled on an earlier ramp, while another has come back behind the present one.
func TestAHostThatComesBackBehindIsAllowedFor(t *testing.T) {
	checkStalls(t, networks, 140)
	checkStalls(t, networks, 1051)
}

func checkRandomStalls(t *testing.T, networks []network) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkStalls(t, networks, seed)
		})
	}
}

func checkStalls(t *testing.T, networks []network, seed uint64) {
	r, n := rand.New(rand.NewPCG(seed, 3)), networks[seed%uint64(len(networks))]
	s := fleet(n.hosts, n.slow, turmoil+5*sec)
	s.Seed, s.Weather, s.ArmedEvery = seed, n.weather, n.armedEvery
	s.Steps = slices.DeleteFunc(Random(seed, n.hosts).Steps, func(s Step) bool { return slices.Contains(faults, s.Op) || s.Op == CatchUp })
	for host := 2; host <= 6; host++ {
		longestGap := sec << r.IntN(4)
		for at := 2 * sec; at < s.Length; at += 310*ms + time.Duration(r.Int64N(int64(longestGap))) {
			s.Steps = append(s.Steps, Step{At: at, Op: Stall, Host: host, For: min(300*ms, time.Duration(r.Int64N(int64(600*ms))))})
		}
	}
	result := clean(t, s)
	t.Log(result.Pauses, "pauses,", result.Lapses, "lapses")
	if result.WorstSkew > horizon.DefaultTolerance {
		t.Errorf("the skew is %v\n%v", result.WorstSkew, s)
	}
}
