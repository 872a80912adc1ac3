package sharing

import (
	"os"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

// leaveOnHosts gives the hosts a breakpoint, its hit and a revocation, of which the key's file that it returns knows nothing.
// The check is for a coordinator that should have got them back.
func (c counters) leaveOnHosts() (keyFile []byte, check func()) {
	ada := c.Invite("ada", api.RoleDebug)
	keyFile = rig.Must(os.ReadFile(home.Home(c.Coordinator.Home).Identity()))
	c.Admin.Do("revoke", "ada")
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}")
	<-c.send(0, "word", "")
	awaitHits(c.Admin, 1)
	return keyFile, func() {
		c.awaitStatus("the host is back", func(s api.Status) bool { return len(s.Hosts) == 1 && s.Hosts[0].AgentPID != 0 })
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
