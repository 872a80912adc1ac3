package sharing

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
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

func TestAKeyThatIsRestoredAfterAHostHasJoinedAnewBringsTheFleetBack(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 2)
	idle := c.Hosts[1]
	keyFile, _ := c.leaveOnHosts()
	c.killMembers(idle)
	crashAgent(t, idle)
	c.startWithNewKey(c.Coordinator.Home)
	c.rejoin(idle)
	crashAgent(t, idle)
	c.Coordinator.Crash()
	rig.Check(t, os.WriteFile(home.Home(c.Coordinator.Home).Identity(), keyFile, 0o600))
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the other host is back", func(s api.Status) bool {
		return slices.ContainsFunc(s.Hosts, func(h api.Host) bool { return h.Name == c.Hosts[0].Name && h.AgentPID != 0 })
	})
	var err error
	if len(c.logMessages()) == 0 {
		err = errors.New("the host has dropped its breakpoint")
	}
	knownbug.Expect(t, "late-key-wipes-fleet", err)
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

func TestASnapshotOutlivesALostKeyThatIsFoundLater(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	host, h := c.Hosts[0], home.Home(c.Coordinator.Home)
	id, keyFile := c.takeSnapshot("before"), rig.Must(os.ReadFile(h.Identity()))
	rig.Until(t, "the host has the snapshot", func() bool {
		return slices.ContainsFunc(wholeList[api.SnapshotList](c, "snapshots").Snapshots, func(s api.Snapshot) bool { return s.Backup != "" })
	})
	crashAgent(t, host)
	c.startWithNewKey(c.Coordinator.Home)
	c.rejoin(host)
	c.awaitProcesses(1)
	wholeList[api.HitList](c, "hits")
	time.Sleep(time.Second) // some rounds, in which nothing should happen to the host's backups
	var err error
	if len(wholeList[api.SnapshotList](c, "snapshots").Snapshots) == 0 {
		err = errors.New("a snapshot has gone with the key, and the list does not say so")
	}
	knownbug.Expect(t, "lost-key-deletes-backups", err)

	crashAgent(t, host)
	c.Coordinator.Crash()
	rig.Check(t, os.WriteFile(h.Identity(), keyFile, 0o600))
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the coordinator answers", func(api.Status) bool { return true })
	c.rejoin(host)
	c.awaitProcesses(1)
	if list := wholeList[api.SnapshotList](c, "snapshots").Snapshots; len(list) != 1 {
		t.Fatalf("the snapshots are %+v", list)
	}
	c.awaitPrint(id, "before")
}
