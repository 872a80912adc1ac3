package sim

import (
	"fmt"
	"testing"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/horizon"
)

func TestAHostThatIsCutOffAsAFarFleetEngagesStaysWithinTheTolerance(t *testing.T) {
	s := fleet(7, delayed(80*ms), 12*sec)
	s.Steps = []Step{{At: 3 * sec, Op: Arm}, {At: 5 * sec, Op: Isolate, Host: 2, For: 7 * sec}}
	var err error
	if skew := Run(s).WorstSkew; skew > horizon.DefaultTolerance {
		err = fmt.Errorf("the clocks are %v apart", skew)
	}
	knownbug.Expect(t, "cut-host-passes-tolerance", err)
}
