package sim

import (
	"fmt"
	"testing"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/horizon"
)

func TestAHostThatIsDroppedOnSilenceReturnsInStep(t *testing.T) {
	t.Parallel()
	s := fleet(7, Link{}, 28*sec, Step{At: 4 * sec, Op: Isolate, Host: 7, For: 22 * sec}, Step{At: 19 * sec, Op: Drop, Host: 7, For: 7 * sec},
		Step{At: 20 * sec, Op: Hit, Host: 1}, Step{At: 25 * sec, Op: Resume})
	s.Persist = true
	var err error
	r := Run(s)
	if v := r.Violation; v != nil && (v.At < 20*sec || v.Promise != Silence) { // the dropped host runs on in the pause, and finds the others silent
		t.Error(v)
	}
	atMost(t, "the final skew", r.FinalSkew, 5*sec+100*ms) // the pause that it missed, and the ramp
	if skew := r.FinalSkew; skew > horizon.DefaultTolerance {
		err = fmt.Errorf("it is %v ahead", skew)
	}
	knownbug.Expect(t, "unreachable-host-returns-ahead", err)
}
