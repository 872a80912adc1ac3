package sim

import (
	"fmt"
	"testing"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/horizon"
)

// A sender inside the fleet counts its deadline in fleet time.
func TestTheWaitAtAGateTakesNoFleetTime(t *testing.T) {
	idle := network{hosts: 12, weather: idleMachines}
	var err error
	if wait := clean(t, idle.gated(1, 6*sec, Step{At: 3 * sec, Op: Enter, Host: 1, For: 3 * sec})).Entries[0].AtEntry; wait > horizon.DefaultTolerance {
		err = fmt.Errorf("it takes %v", wait)
	}
	knownbug.Expect(t, "gate-delays-inside-sender", err)
}

func TestAHostThatIsCutOffAsAFarFleetEngagesStaysWithinTheTolerance(t *testing.T) {
	s := fleet(7, delayed(80*ms), 12*sec)
	s.Steps = []Step{{At: 3 * sec, Op: Arm}, {At: 5 * sec, Op: Isolate, Host: 2, For: 7 * sec}}
	var err error
	if skew := Run(s).WorstSkew; skew > horizon.DefaultTolerance {
		err = fmt.Errorf("the clocks are %v apart", skew)
	}
	knownbug.Expect(t, "cut-host-passes-tolerance", err)
}
