package sim

import (
	"fmt"
	"slices"
	"testing"

	"lull.example/lull/internal/base/knownbug"
)

// The trips are from the hit to the coordinator, on to another far host, and back. No clock passes the tolerance meanwhile.
func TestAFleetWithFarHostsStopsWithinThreeTrips(t *testing.T) {
	t.Parallel()
	const trip = 80 * ms
	r := clean(t, fleet(7, delayed(trip), armedBy+10*sec, cycles(3, sec, sec)...))
	atMost(t, "hit to last confirmation", slices.Max(r.Stopping), 3*trip+25*ms)
	var err error
	if took := slices.Max(r.Stopping); took > 100*ms {
		err = fmt.Errorf("a stop took %v", took)
	}
	knownbug.Expect(t, "far-hosts-stop-late", err)
}
