package sharing

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

// In these tests the coordinator has forgotten something, and the only host that knows it is away or going.

func TestARestoredCoordinatorAdmitsNoRevokedHost(t *testing.T) {
	c := startCounters(t)
	aware, revoked := c.Hosts[0], c.Hosts[1]
	crashAgent(t, aware)
	c.rejoin(aware, "--label", "new")
	crashAgent(t, revoked)
	keyFile := rig.Must(os.ReadFile(home.Home(c.Coordinator.Home).Identity()))
	c.Admin.Do("revoke", "--host")
	crashAgent(t, aware)
	c.loseDatabase(keyFile)
	rig.Check(t, revoked.Restart())
	var err error
	c.awaitStatus("the host is admitted or refused", func(s api.Status) bool {
		if len(s.Processes) > 0 {
			err = errors.New("a host has joined with a revoked ticket")
		}
		return err != nil || bytes.Contains(rig.Must(os.ReadFile(revoked.Home+".log")), []byte("was revoked"))
	})
	knownbug.Expect(t, "restore-admits-revoked", err)
}

func TestAHostThatMissedARevocationDoesNotVouchForAnOldDatabase(t *testing.T) {
	c := startCounters(t)
	ada := c.Invite("ada", api.RoleDebug)
	h, stale, aware := home.Home(c.Coordinator.Home), c.Hosts[0], c.Hosts[1]
	crashAgent(t, stale)
	keyFile, db := rig.Must(os.ReadFile(h.Identity())), rig.Must(os.ReadFile(h.CoordinatorDB()))
	c.Admin.Do("revoke", "ada")
	crashAgent(t, aware)
	c.Coordinator.Crash()
	rig.Check(t, errors.Join(os.WriteFile(h.Identity(), keyFile, 0o600), os.WriteFile(h.CoordinatorDB(), db, 0o600)))
	rig.Check(t, c.Coordinator.Restart())
	rig.Check(t, stale.Restart())
	c.awaitProcesses(1)
	var err error
	if _, refusal := ada.Run(t.Context(), "status"); refusal == nil {
		err = errors.New("a user was answered with a revoked ticket")
	}
	knownbug.Expect(t, "restore-admits-revoked", err)
}

// loseSnapshotToASlowDisk leaves the only copy of a snapshot on an idle host, which cannot read it until a file is closed. The other host is away.
func (c counters) loseSnapshotToASlowDisk(t *testing.T) (holder, other *fleettest.Host, file *os.File) {
	_, holder, other = c.awaitBackup(c.takeSnapshot("word"), "")
	c.killMembers(holder)
	crashAgent(t, other)
	file = rig.Must(os.Open(backupsOn(holder, "snapshot")[0]))
	t.Cleanup(func() { file.Close() })
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil { // whoever opens it waits until it is closed
		t.Skip("no lease: ", err)
	}
	c.loseDisk()
	c.awaitAllBut(other, holder)
	return holder, other, file
}

func TestAHostWithASlowDiskGivesBackALostSnapshotAsItLeaves(t *testing.T) {
	c := startCounters(t)
	holder, other, file := c.loseSnapshotToASlowDisk(t)
	defer time.AfterFunc(5*time.Second, func() { file.Close() }).Stop()
	fleettest.Stop(holder.Process)
	rig.Check(t, other.Restart())
	c.awaitProcesses(1)
	_, _ = c.Run(t.Context(), "forget", holder.Name) // it may be off the roster already
	if len(wholeList[api.SnapshotList](c, "snapshots").Snapshots) == 0 {
		t.Error("the snapshot has gone with the host")
	}
}

func TestAHostStaysUntilItHasGivenBackALostSnapshot(t *testing.T) {
	c := startCounters(t)
	holder, other, file := c.loseSnapshotToASlowDisk(t)
	rig.Check(t, other.Restart())
	c.Admin.Do("break", "counter", "main.serve") // so that the clock misses a silent host
	fleettest.Stop(holder.Process)
	c.awaitStatus("the host is gone, or is known to be needed", func(s api.Status) bool {
		return len(s.Hosts) == 1 || strings.Contains(s.Clock.StopsOff, "has backups")
	})
	c.Admin.Refused("host "+holder.Name, "snapshots")
	file.Close()
	rig.Check(t, holder.Restart())
	if got := wholeList[api.SnapshotList](c, "snapshots").Snapshots; len(got) != 1 {
		t.Errorf("the snapshots are %+v", got)
	}
}

func TestAHostThatLeavesGivesBackNoDiscardedSnapshot(t *testing.T) {
	c := startCounters(t)
	id := c.takeSnapshot("discarded")
	_, holder, other := c.awaitBackup(id, "")
	crashAgent(t, holder)
	c.Admin.Do("discard", "--hit", id)
	rig.Until(t, "the other host knows", func() bool { return len(backupsOn(other, "notes")) > 0 })
	crashAgent(t, other)
	c.loseDisk()
	rig.Check(t, holder.Restart())
	c.awaitProcesses(1)
	c.killMembers(holder)
	c.awaitAllBut(other, holder)
	fleettest.Stop(holder.Process)
	checkGone := func(when string) {
		value, _ := c.Run(t.Context(), "print", "word", "--hit", id)
		if listed, _ := c.Run(t.Context(), "snapshots"); strings.Contains(value, `"discarded"`) || strings.Contains(listed, id) {
			t.Errorf("a snapshot is back %s: %s%s", when, value, listed)
		}
	}
	checkGone("though it was discarded")
	c.Coordinator.Crash()
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the coordinator answers", func(api.Status) bool { return true })
	checkGone("after a restart")
	rig.Check(t, other.Restart())
	wholeList[api.SnapshotList](c, "snapshots")
	checkGone("once every host has called")
}
