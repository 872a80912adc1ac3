package sharing

import (
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

// stopAndLose stops a request, ends the pause by a fault of the leader's, and returns the stop's hit.
func (c counters) stopAndLose(fault func(leader *fleettest.Daemon)) (hit string) {
	leader := c.leader()
	c.Admin.Do("break", "counter", "main.serve", "--times", "1")
	reply := c.send(0, "stranded", "")
	hit = c.Admin.Wait().ID
	c.Admin.Do("stack")
	rig.Until(c.T, "the leader has stored which stop it shows", func() bool { return fileHas(home.Home(leader.Home).CoordinatorDB(), "shown_at") })
	fault(leader)
	<-reply
	c.awaitStatus("no job is left", func(s api.Status) bool { return len(s.Jobs) == 0 })
	return hit
}

func (c counters) expectKept(hit string) {
	if got := c.snapshots(); len(got) != 1 || got[0].Hit.ID != hit {
		c.T.Fatalf("the snapshots are %+v, and the notice is %q", got, stateOf(c.Admin).Notice)
	}
	if got := c.Admin.Print("word", "--hit", hit); got != `"stranded"` {
		c.T.Errorf("the snapshot has %s", got)
	}
}

func TestTheNextLeaderKeepsTheLastOnesStop(t *testing.T) {
	c := countersOn(t, 1)
	c.expectKept(c.stopAndLose(func(leader *fleettest.Daemon) {
		leader.Crash()
		rig.Check(t, leader.Restart())
	}))
	if notice := stateOf(c.Admin).Notice; !strings.Contains(notice, "its stop was kept") {
		t.Errorf("the notice is %q", notice)
	}
}

func TestALeaderThatIsShutDownKeepsItsStop(t *testing.T) {
	c := threeOn(t, 1)
	c.expectKept(c.stopAndLose(func(leader *fleettest.Daemon) { fleettest.Stop(leader.Process) }))
}

// How often an election ends in time for the stop to be copied.
func BenchmarkStopsKeptAfterAFailover(b *testing.B) {
	for _, fault := range coordinatorFaults[:2] {
		b.Run(fault.name, func(b *testing.B) {
			kept := 0
			for b.Loop() {
				c := threeOn(b, 2)
				var mend func() error
				c.stopAndLose(func(leader *fleettest.Daemon) {
					time.Sleep(3 * time.Second) // someone reads the stop
					mend = fault.strike(c, leader)
				})
				kept += len(c.snapshots())
				rig.Check(b, mend())
				c.Close()
			}
			b.ReportMetric(100*float64(kept)/float64(b.N), "%kept")
		})
	}
}
