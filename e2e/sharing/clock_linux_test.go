package sharing

import (
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestACatchUpOutlivesARestart(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("pause")
	time.Sleep(5 * time.Second) // which takes two minutes to make up
	c.Admin.Do("continue")
	for _, args := range [][]string{{"catch-up"}, {"catch-up", "--stop"}} {
		c.Admin.Do(args...)
		fleettest.Stop(c.Coordinator.Process)
		rig.Check(t, c.Coordinator.Restart())
		status := rig.Must(c.Until(t.Context(), func(status api.Status) bool { return !status.Clock.Learning }))
		if status.Clock.CatchingUp != (len(args) == 1) {
			t.Errorf("after %q and a restart, the clock is %+v", args, status.Clock)
		}
	}
}

// An agent of an earlier protocol is in the same state: it answers datagrams, and has no session.
func TestStopsAreOffUntilEveryHostHasJoined(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 2, Proxies: true})}
	c.launch(c.Hosts[0], "counter-h1", counterProgram())
	c.Network.CutCalls("h1")
	fleettest.Stop(c.Coordinator.Process)
	rig.Check(t, c.Coordinator.Restart())
	rig.Must(c.Until(t.Context(), func(status api.Status) bool { return !status.Clock.Learning }))
	c.Admin.Refused("h1", "pause")
	if clock := rig.Ask[api.Status](c.Admin, "status").Clock; !strings.Contains(clock.StopsOff, "h1") {
		t.Errorf("the clock is %+v", clock)
	}
	c.Network.Heal()
	rig.Until(t, "it has joined", func() bool { return len(rig.Ask[api.Status](c.Admin, "status").Processes) == 1 })
	c.Admin.Do("pause")
}

func TestAHostThatMovesDoesNotBringItsFleet(t *testing.T) {
	first, second := startCounters(t), countersOn(t, 1)
	first.Admin.Do("break", "counter", "main.serve", "--capture")
	mover := first.Hosts[1]
	fleettest.Stop(mover.Process)
	agent := mover.Command(t.Context(), "agent", "--name", "mover", "--join", strings.TrimSpace(second.Admin.Do("invite", "--host")))
	mover.Process = rig.Must(fleettest.Background(agent, mover.Home+".moved.log"))
	status := rig.Must(second.Until(t.Context(), func(status api.Status) bool {
		return len(status.Hosts) > 1 && status.Hosts[len(status.Hosts)-1].Name == "mover"
	}))
	if breakpoints := rig.Ask[api.BreakpointList](second.Admin, "breakpoints").Breakpoints; len(breakpoints) != 0 || len(status.Hosts) != 2 {
		t.Errorf("the second fleet has the breakpoints %+v and the hosts %+v", breakpoints, status.Hosts)
	}
}
