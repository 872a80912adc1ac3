package sim

import (
	"fmt"
	"testing"
	"time"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/horizon"
)

func TestAHostThatIsCutOffAsAFarFleetEngagesStaysWithinTheTolerance(t *testing.T) {
	s := fleet(7, delayed(80*ms), 12*sec)
	s.Steps = []Step{{At: 3 * sec, Op: Arm}, {At: 5 * sec, Op: Isolate, Host: 2, For: 7 * sec}}
	var err error
	r := Run(s)
	if r.Violation != nil && r.Violation.Promise != Skew {
		t.Error(r.Violation)
	}
	atMost(t, "skew", r.WorstSkew, 2*80*ms) // one round
	if skew := r.WorstSkew; skew > horizon.DefaultTolerance {
		err = fmt.Errorf("the clocks are %v apart", skew)
	}
	knownbug.Expect(t, "cut-host-passes-tolerance", err)
}

// The coordinator goes before it can send the other hosts to the middle of the plans that the lost agent's host may hold.
// The next one does that, or goes on with the pause if the agent is back in time.
func TestAnAgentThatIsLostJustBeforeItsCoordinatorStaysWithinTheTolerance(t *testing.T) {
	t.Parallel()
	for _, hit := range []Op{Hit, FalseHit} {
		for _, away := range []time.Duration{3 * sec, time.Hour} {
			steps := []Step{{At: 2 * sec, Op: Brake, Host: 1, For: 20 * sec}, {At: 5 * sec, Op: hit, Host: 1}, {At: 6500 * ms, Op: Crash, Host: 2, For: away}}
			atMost(t, "skew with only the agent lost", clean(t, fleet(7, Link{}, 20*sec, steps...)).WorstSkew, horizon.DefaultTolerance)
			atMost(t, "skew", clean(t, fleet(7, Link{}, 20*sec, append(steps, Step{At: 6600 * ms, Op: Crash, For: sec})...)).WorstSkew, horizon.DefaultTolerance)
		}
	}
}

// With no next coordinator, nobody can.
func TestAnAgentThatIsLostJustBeforeEveryCoordinatorStaysWithinTheTolerance(t *testing.T) {
	t.Parallel()
	skew := clean(t, fleet(7, Link{}, 20*sec, Step{At: 2 * sec, Op: Brake, Host: 1, For: 20 * sec}, Step{At: 5 * sec, Op: Hit, Host: 1},
		Step{At: 6500 * ms, Op: Crash, Host: 2, For: 3 * sec}, Step{At: 6600 * ms, Op: Crash, For: time.Hour})).WorstSkew
	atMost(t, "skew", skew, 2*horizon.DefaultTolerance)
	var err error
	if skew > horizon.DefaultTolerance {
		err = fmt.Errorf("the clocks are %v apart", skew)
	}
	knownbug.Expect(t, "lost-agent-and-leader-pass-tolerance", err)
}

func TestClocksMeetAgainUnderPromises(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{55, 197} {
		script := withEveryLinkDelayed(Random(seed, 2+int(seed%6)))
		skew := clean(t, script).FinalSkew
		atMost(t, "the final skew", skew, 5*ms)
		var err error
		if skew > agreement(script) {
			err = fmt.Errorf("with seed %d the clocks end %v apart", seed, skew)
		}
		knownbug.Expect(t, "promises-leave-clocks-apart", err)
	}
}
