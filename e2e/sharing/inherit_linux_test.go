package sharing

import (
	"slices"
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

func TestALoneCoordinatorThatRestartsKeepsItsStopAsASnapshot(t *testing.T) {
	c := countersOn(t, 1)
	c.expectKept(c.stopAndLose(func(leader *fleettest.Daemon) {
		leader.Crash()
		rig.Check(t, leader.Restart())
	}))
	if notice := stateOf(c.Admin).Notice; !strings.Contains(notice, "its stop was kept") {
		t.Errorf("the notice is %q", notice)
	}
}

// stopInARelay stops a request that has passed through both hosts, for a user who has a reason and a length of her own.
func (c counters) stopInARelay() (ada rig.User, reply <-chan string) {
	ada = c.Invite("ada", api.RoleDebug)
	ada.Do("break", "counter", "main.serve", "--times", "1")
	reply = sendTo(c.addresses[0]+"/"+c.addresses[1], "held", "")
	ada.Wait()
	ada.Do("pause", "--for", "10m", "--reason", "reading")
	return ada, reply
}

// framesOf leaves out the link to the page, which names the leader.
func framesOf(user rig.User) string {
	frames, _, _ := strings.Cut(user.Do("stack"), "https://")
	return frames
}

// expectSameStop waits for a leader, and checks that nothing about the stop has changed.
func (c counters) expectSameStop(user rig.User, before api.FleetState, stack string) {
	c.T.Helper()
	c.awaitStatus("a coordinator leads", func(api.Status) bool { return true })
	after := stateOf(user)
	if after.State != api.Paused || after.Stop != before.Stop || after.Hit == nil || after.Hit.ID != before.Hit.ID ||
		!slices.EqualFunc(after.Holds, before.Holds, func(a, b api.Hold) bool {
			return a.Owner == b.Owner && a.Reason == b.Reason && a.Expires.Equal(b.Expires)
		}) {
		c.T.Fatalf("the state was %+v, and is %+v", before, after)
	}
	if got := framesOf(user); got != stack {
		c.T.Errorf("the stack was\n%s\nand is\n%s", stack, got)
	}
}

// stepAndFinish checks that the request has not gone on, and that it still can.
func (c counters) stepAndFinish(user rig.User, reply <-chan string) {
	c.T.Helper()
	select {
	case got := <-reply:
		c.T.Fatalf("the request ended in the pause, with %q", got)
	default:
	}
	if got := user.Print("word"); got != `"held"` {
		c.T.Errorf("the stop has %s", got)
	}
	user.Do("next")
	if hit := stateOf(user).Hit; hit == nil || hit.Kind != api.HitStep {
		c.T.Errorf("the step ended at %+v", hit)
	}
	user.Do("continue")
	if got := <-reply; got != "held" {
		c.T.Errorf("the answer was %q", got)
	}
}

func TestAStopOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	for _, fault := range coordinatorFaults[:2] {
		t.Run(fault.name, func(t *testing.T) {
			c := startThree(t)
			ada, reply := c.stopInARelay()
			before, stack, leader := stateOf(ada), framesOf(ada), c.leader()
			mend := fault.strike(c, leader)
			c.expectSameStop(ada, before, stack)
			c.stepAndFinish(ada, reply)
			rig.Check(t, mend())
		})
	}
}

func TestAStopOutlivesARestartOfEveryLeaderInTurn(t *testing.T) {
	c := startThree(t)
	ada, reply := c.stopInARelay()
	before, stack := stateOf(ada), framesOf(ada)
	for range 3 {
		leader, began := c.leader(), time.Now()
		fleettest.Stop(leader.Process)
		c.expectSameStop(ada, before, stack)
		t.Logf("the stop was read again after %v", time.Since(began))
		rig.Check(t, leader.Restart())
		rig.Check(t, c.AwaitCoordinators(t.Context()))
	}
	c.stepAndFinish(ada, reply)
}

func TestAHoldThatHasEndedIsNotInherited(t *testing.T) {
	c := startThree(t)
	ada, reply := c.stopInARelay()
	bob := c.Invite("bob", api.RoleDebug)
	bob.Do("pause")
	leader := c.leader()
	ada.Do("continue")
	leader.Crash()
	c.awaitStatus("a coordinator leads", func(api.Status) bool { return true })
	if state := stateOf(bob); state.Hit != nil || len(state.Holds) != 1 || state.Holds[0].Owner != "bob" {
		t.Fatalf("the state is %+v", state)
	}
	bob.Do("continue")
	<-reply
}
