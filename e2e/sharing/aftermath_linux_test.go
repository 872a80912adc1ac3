package sharing

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/replica"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/segment"
)

// returnWithOldDisk starts a lone founder with a ticket, on a disk that its hosts show to be old.
func (c counters) returnWithOldDisk(join string, alter func()) {
	putBack := rig.Must(c.Coordinator.CopyDisk())
	rig.Check(c.T, c.Coordinator.Restart())
	c.awaitProcesses(1)
	c.Admin.Do("break", "counter", "main.serve", "--log", "later")
	rig.Check(c.T, putBack())
	alter()
	rig.Check(c.T, c.Coordinator.RestartWith("--join", join))
	c.awaitRefusal(c.Hosts...)
}

// Other coordinators, with sound disks, would give way to the recovery's era.
func TestAFounderWithATicketDoesNotRecoverAlone(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	c.returnWithOldDisk(strings.TrimSpace(c.Admin.Do("invite", "--coordinator")), func() {})
	c.Admin.Refused("start it without the ticket", "recover")
	if t.Failed() {
		return
	}
	rig.Check(t, c.Coordinator.Restart())
	c.recoverWith(c.Hosts...)
}

// Other coordinators have the era of that restore, and would give way to a later one.
func TestAnOldDiskFromTheFifthReleasesRestoreBeginsNoEra(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	join := strings.TrimSpace(c.Admin.Do("invite", "--coordinator"))
	rig.Check(t, c.Coordinator.RestartWith("--restore", c.saveBackup()))
	c.awaitProcesses(1)
	onDisk := func(do func(*store.Tx)) {
		db := rig.Must(store.Open(home.Home(c.Coordinator.Home).CoordinatorDB(), store.Migration{}))
		rig.Check(t, db.Update(do))
		rig.Check(t, db.Close())
	}
	var restored int64
	c.returnWithOldDisk(join, func() {
		onDisk(func(tx *store.Tx) { // that release stored none of these
			restored = intents.Stored(tx).Commit.Era
			for _, table := range []store.Table[any]{"era", "era-unproven", "history"} {
				table.Delete(tx, "era")
			}
		})
	})
	c.Coordinator.Crash()
	onDisk(func(tx *store.Tx) {
		if era := replica.Era(tx); era != restored {
			t.Errorf("it has begun era %d after the restore's, %d", era, restored)
		}
	})
}

func TestARestoreAfterARecoveryHasUsersBreakpoints(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	for _, name := range []string{"ada", "bob"} {
		c.Invite(name, api.RoleDebug).Do("break", "counter", "main.serve", "--log", name)
	}
	file := c.saveBackup()
	c.loseDisk()
	c.recoverWith(c.Hosts...)
	c.Invite("bob", api.RoleDebug)
	c.Admin.Do("revoke", "bob")
	rig.Check(t, c.Coordinator.RestartWith("--restore", file))
	c.awaitProcesses(1)
	if got := c.logMessages(); !slices.Equal(got, []string{"ada"}) {
		t.Errorf("the breakpoints are %q", got)
	}
}

func TestABackupNamesAFileThatItCannotMendAndSavesTheRest(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 1)
	c.takeSnapshot("damaged")
	survivor := c.leader()
	copies := c.Hosts[0].Segments(segment.Heaps)
	for _, d := range c.Coordinators {
		d.Crash()
	}
	rig.Check(t, survivor.RestartInPlaceOfTicket("--alone"))
	c.awaitProcesses(1)
	c.Admin.Do("invite", "--user", "saved")
	rig.Until(t, "the survivor has the second copy", func() bool {
		return rig.Ask[api.Status](c.Admin, "status").Storage == "" && len(survivor.Segments(segment.Heaps)) > 0
	})
	sound := rig.Must(os.ReadFile(copies[0]))
	for _, path := range c.Segments(segment.Heaps) {
		file := rig.Must(os.OpenFile(path, os.O_WRONLY, 0))
		rig.Must(file.WriteAt([]byte{^sound[len(sound)/3]}, int64(len(sound)/3)))
		rig.Check(t, file.Close())
	}

	backup := filepath.Join(c.Dir, "backup")
	if said := c.Admin.Do("backup", backup); !strings.Contains(said, filepath.Base(copies[0])+" is damaged") {
		t.Errorf("it said %q", said)
	}
	rig.Check(t, survivor.LoseDisk())
	rig.Check(t, survivor.RestartInPlaceOfTicket("--restore", backup))
	c.awaitProcesses(1)
	if !c.auditHas("debug saved") {
		t.Error("the backup lacks the database's last change")
	}
}
