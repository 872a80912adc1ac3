package fleetsim

import (
	"testing"
	"time"

	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/horizon"
	"lull.example/lull/internal/horizon/sim"
)

// A flaw is a fault that lull has had, planted at the edge of the machines.
type flaw string

const (
	sound              flaw = ""
	leaseOutlastsHold  flaw = "a freeze for a reader outlasts the clock's hold"
	resumeForgetsLease flaw = "a resume lets the clock go under a freeze for a reader"
	alwaysHeard        flaw = "a host that is cut off stops the fleet at each hit"
	noWithdrawal       flaw = "a hit is shown after its host has let it go"
	errorIsNoHit       flaw = "a reader's silence counts as a false condition"
	readerHoldsInTurn  flaw = "each pass holds the fleet anew for a reader that has stalled"
	recordHasNoUser    flaw = "a record outlives its user"
	rescueBeforeResume flaw = "a vanished user's hold ends only once their stop is stored"
	keepsInPart        flaw = "a stop is kept without its caller"
)

func (f flaw) clock(a *agent) pause.Clock {
	if f == leaseOutlastsHold || f == resumeForgetsLease {
		return flawedClock{a.core, a}
	}
	return a.core
}

type flawedClock struct {
	*horizon.Host
	agent *agent
}

func (c flawedClock) Keep() bool {
	switch a := c.agent; {
	case a.flaw == leaseOutlastsHold: // the protocol knows nothing of this hold
		return a.page.Hold()
	case a.task.Serial != 0 && !a.task.Freeze:
		return true
	}
	return c.Host.Keep()
}

// Each is found by the random scripts that the sound machines pass.
func TestPlantedFlawsAreFound(t *testing.T) {
	const mostSeeds = 500
	for planted, want := range map[flaw]sim.Promise{
		leaseOutlastsHold: frozenOnlyWhileHeld, resumeForgetsLease: frozenOnlyWhileHeld, alwaysHeard: heldForSomebody, noWithdrawal: noPhantom,
		errorIsNoHit: exactlyOnce, readerHoldsInTurn: heldForSomebody,
		recordHasNoUser: endsWithUser, rescueBeforeResume: endsWithUser, keepsInPart: keptWhole,
	} {
		t.Run(string(planted), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(mostSeeds) {
				script := randomScript(seed)
				script.Length = turmoil + 15*time.Second // none needs the calm to show
				if broken := sim.Run(withDaemons(script, planted, nil)).Violation; broken != nil && broken.Promise == want {
					t.Logf("seed %d: %v", seed, broken)
					return
				}
			}
			t.Errorf("no script broke %q", want)
		})
	}
}
