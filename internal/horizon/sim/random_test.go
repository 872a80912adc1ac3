package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"lull.example/lull/internal/horizon"
)

var (
	seeds     = flag.Uint64("seeds", 24, "how many random scripts to run")
	firstSeed = flag.Uint64("first-seed", 1, "the seed of the first random script")
)

func TestRandomScripts(t *testing.T) { checkRandomScripts(t, func(s Script) Script { return s }) }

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
