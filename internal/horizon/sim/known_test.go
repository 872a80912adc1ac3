package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/horizon"
)

func over(what string, got, limit time.Duration) error {
	if got <= limit {
		return nil
	}
	return fmt.Errorf("%s was %v, over %v", what, got, limit)
}

func TestAHostThatIsCutOffWhileEngagingStaysWithinTheTolerance(t *testing.T) {
	t.Parallel()
	lossy := networks[slices.IndexFunc(networks, func(n network) bool { return n.name == "lossy" })]
	skew := lossy.worstWhileChanging(t, func(at time.Duration) []Step { return []Step{{At: at, Op: Isolate, Host: 2, For: time.Hour}} })
	knownbug.Expect(t, "cut-host-passes-tolerance", over("the skew", skew, horizon.DefaultTolerance))
}

// The trips are from the hit to the coordinator, on to another far host, and back. No clock passes the tolerance meanwhile.
func TestAFleetWithFarHostsStopsWithinThreeTrips(t *testing.T) {
	t.Parallel()
	const trip = 80 * ms
	r := clean(t, fleet(7, delayed(trip), armedBy+10*sec, cycles(3, sec, sec)...))
	atMost(t, "hit to last confirmation", slices.Max(r.Stopping), 3*trip+25*ms)
}
