package sharing

import (
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestStatusSaysThatStopsAreOffUntilARestartedFleetHasEngaged(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1, Proxies: true})}
	c.launch(c.Hosts[0], "counter", counterProgram())
	c.Admin.Do("break", "counter", "main.serve")
	c.Network.Set(c.Hosts[0].Name, fleettest.Conditions{Delay: 10 * time.Millisecond}) // engaging takes some 100 round trips
	rig.Check(t, c.Coordinator.Restart())
	clock := rig.Must(c.Until(t.Context(), func(s api.Status) bool { return s.Clock.Engaged || s.Clock.StopsOff == "" })).Clock
	if !clock.Engaged || clock.StopsOff != "" {
		t.Errorf("the clock is %+v", clock)
	}
}
