package sim

import (
	"fmt"
	"testing"
	"time"

	"lull.example/lull/internal/horizon"
)

func TestCatchUpWaitsForAHostThatDoesNotAnswer(t *testing.T) {
	const begins, lost = 20 * sec, 30 * sec
	for _, op := range []Op{Crash, Stall, Isolate, CutDown, CutUp} {
		for _, delay := range []time.Duration{0, 80 * ms} {
			for _, from := range []time.Duration{begins - 5*sec, begins + 700*ms, lost} {
				t.Run(fmt.Sprint(op, delay, from), func(t *testing.T) {
					t.Parallel()
					r := clean(t, fleet(7, delayed(delay), 70*sec,
						Step{At: 5 * sec, Op: Pause}, Step{At: 10 * sec, Op: Resume}, Step{At: 10 * sec, Op: Disarm},
						Step{At: begins, Op: CatchUp}, Step{At: from, Op: op, Host: 2, For: 25 * sec}))
					atMost(t, "skew", r.WorstSkew, horizon.DefaultTolerance)
					if !r.Status.CatchingUp || r.Rate(65, 69) < 1.039 {
						t.Errorf("once it is back, the rate is %.3f: %+v", r.Rate(65, 69), r.Status)
					}
				})
			}
		}
	}
}
