package sharing

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

// leaveOnHosts gives the hosts a breakpoint, its hit and a revocation, of which the key's file that it returns knows nothing.
// The check is for a coordinator that should refuse, and then get them back.
func (c counters) leaveOnHosts() (keyFile []byte, check func()) {
	ada := c.Invite("ada", api.RoleDebug)
	keyFile = rig.Must(os.ReadFile(home.Home(c.Coordinator.Home).Identity()))
	c.Admin.Do("revoke", "ada")
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}")
	<-c.send(0, "word", "")
	awaitHits(c.Admin, 1)
	return keyFile, func() {
		c.recoverWith(c.Hosts[0])
		for _, other := range c.Hosts[1:] {
			_, _ = c.Run(c.T.Context(), "forget", other.Name) // it may be off the roster already
		}
		if got := c.logMessages(); len(got) != 1 {
			c.T.Fatalf("the breakpoints are %q", got)
		}
		if hits := wholeList[api.HitList](c, "hits").Hits; len(hits) != 1 {
			c.T.Errorf("the hits are %+v", hits)
		}
		ada.Refused("was revoked", "status")
	}
}

// startWithNewKey restarts the coordinator without some part of its home, and waits for its administrator's new ticket.
func (c counters) startWithNewKey(lost string) {
	c.Coordinator.Crash()
	rig.Check(c.T, os.RemoveAll(lost))
	rig.Check(c.T, c.Coordinator.Restart())
	c.awaitStatus("the coordinator answers", func(api.Status) bool { return true })
}

func TestAKeyThatIsRestoredAfterAFirstStartBringsTheFleetBack(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	keyFile, check := c.leaveOnHosts()
	c.startWithNewKey(c.Coordinator.Home)
	c.Coordinator.Crash()
	rig.Check(t, os.WriteFile(home.Home(c.Coordinator.Home).Identity(), keyFile, 0o600))
	rig.Check(t, c.Coordinator.Restart())
	check()
}

func TestAKeyThatIsRestoredAfterAHostHasJoinedAnewBringsTheFleetBack(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 2)
	idle := c.Hosts[1]
	keyFile, check := c.leaveOnHosts()
	c.killMembers(idle)
	crashAgent(t, idle)
	c.startWithNewKey(c.Coordinator.Home)
	c.rejoin(idle)
	crashAgent(t, idle)
	c.Coordinator.Crash()
	rig.Check(t, os.WriteFile(home.Home(c.Coordinator.Home).Identity(), keyFile, 0o600))
	rig.Check(t, c.Coordinator.Restart())
	check()
}

// useAPassingKey loses the coordinator's home, sets a breakpoint under a new key, and then puts a key's file back.
func (c counters) useAPassingKey(keyFile []byte) {
	c.startWithNewKey(c.Coordinator.Home)
	c.Admin.Do("break", "other", "main.main", "--log", "passing", "--new-group")
	c.Coordinator.Crash()
	rig.Check(c.T, os.WriteFile(home.Home(c.Coordinator.Home).Identity(), keyFile, 0o600))
	rig.Check(c.T, c.Coordinator.Restart())
}

// isRefusedForItsFleet waits until a host has been told that the coordinator has another fleet, or has joined that.
func (c counters) isRefusedForItsFleet(host *fleettest.Host) (refused bool) {
	c.awaitStatus("the host is admitted or refused", func(s api.Status) bool {
		refused = bytes.Contains(rig.Must(os.ReadFile(host.Home+".log")), []byte("is of another fleet"))
		return refused || len(s.Processes) > 0
	})
	return refused
}

func TestAKeyThatIsRestoredAfterABreakpointWasSetAnewDestroysNeitherFleet(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	keyFile, check := c.leaveOnHosts()
	c.useAPassingKey(keyFile)
	if !c.isRefusedForItsFleet(c.Hosts[0]) {
		t.Fatal("the host has dropped its breakpoint")
	}
	if got := c.logMessages(); !slices.Equal(got, []string{"passing"}) {
		t.Errorf("the breakpoints are %q", got)
	}
	c.loseDatabase(keyFile) // as the refusal advises
	check()
}

func TestAKeyThatIsRestoredLateSparesAFleetWhoseKeyWasOnceReplaced(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	host := c.Hosts[0]
	crashAgent(t, host)
	c.startWithNewKey(home.Home(c.Coordinator.Home).Identity())
	c.rejoin(host)
	c.awaitProcesses(1)
	keyFile, check := c.leaveOnHosts()
	c.useAPassingKey(keyFile)
	if !c.isRefusedForItsFleet(host) {
		t.Fatal("the host has dropped its breakpoint")
	}
	c.loseDatabase(keyFile)
	check()
}

func TestAnIdleHostWithANewTicketBringsBackAFleetWhoseKeyWasOnceReplaced(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	host := c.Hosts[0]
	crashAgent(t, host)
	c.startWithNewKey(home.Home(c.Coordinator.Home).Identity())
	c.rejoin(host)
	c.awaitProcesses(1)
	keyFile, check := c.leaveOnHosts()
	c.killMembers(host)
	fleettest.Stop(host.Process)
	c.loseDatabase(keyFile)
	c.startWithTicket(host) // as under `lull up`
	check()
}

func TestAnIdleHostBringsBackAFleetWhoseKeyWasOnceReplaced(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	host := c.Hosts[0]
	crashAgent(t, host)
	c.startWithNewKey(home.Home(c.Coordinator.Home).Identity())
	c.rejoin(host)
	c.awaitProcesses(1)
	keyFile, check := c.leaveOnHosts()
	c.killMembers(host)
	c.loseDatabase(keyFile)
	check()
}

func TestACountGoesOnAfterALostKey(t *testing.T) {
	t.Parallel()
	t.Run("fast", func(t *testing.T) { checkCountAfterLostKey(t, "{word}") })
	t.Run("slow", func(t *testing.T) { checkCountAfterLostKey(t, rig.SlowString("word")) })
}

func checkCountAfterLostKey(t *testing.T, message string) {
	t.Parallel()
	c := threeOn(t, 1)
	c.Admin.Do("break", "counter", "main.serve", "--log", message, "--hit-count", "3")
	<-c.send(0, "first", "")
	c.awaitPasses(1)
	rig.Check(t, c.leader().LoseDisk())
	for _, word := range []string{"second", "third", "fourth"} {
		<-c.send(0, word, "")
	}
	c.awaitPasses(4)
	if hit := awaitHits(c.Admin, 1)[0]; hit.Message != "third" { // a slow message waits for the new coordinator's reader
		t.Errorf("the hit is %+v", hit)
	}
	rig.Check(t, c.checkOneHit())
}
