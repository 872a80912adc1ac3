package sharing

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/segment"
)

func TestARestoreArmsNoRevokedUsersBreakpoint(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	c.Invite("ada", api.RoleDebug).Do("break", "counter", "main.serve", "--log", "hers")
	c.Admin.Do("break", "counter", "main.serve", "--log", "another's")
	file := c.saveBackup()
	c.Admin.Do("revoke", "ada")
	rig.Check(t, c.Coordinator.RestartWith("--restore", file))
	c.awaitProcesses(1)
	if got := c.logMessages(); !slices.Equal(got, []string{"another's"}) {
		t.Errorf("the breakpoints are %q", got)
	}
}

func TestABackupHasASoundCopyOfADamagedSnapshot(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 1)
	c.takeSnapshot("saved")
	path := c.Hosts[0].Segments(segment.Heaps)[0]
	sound, info := rig.Must(os.ReadFile(path)), rig.Must(os.Stat(path))
	file := rig.Must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	rig.Must(file.WriteAt([]byte{^sound[len(sound)-100]}, info.Size()-100))
	rig.Check(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
	backup := c.saveBackup()
	for _, d := range c.Coordinators {
		rig.Check(t, d.LoseDisk())
	}
	rig.Check(t, c.Coordinator.RestartInPlaceOfTicket("--restore", backup))
	c.awaitProcesses(1)
	if restored, err := os.ReadFile(filepath.Join(home.Home(c.Coordinator.Home).Segments(), filepath.Base(path))); !slices.Equal(restored, sound) {
		t.Errorf("the restored snapshot differs from the one that was stored (%v)", err)
	}
}

func TestARecoveryEndsNoTicketOfTheCoordinatorsOwnReaders(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	c.loseDisk()
	c.recoverWith(c.Hosts...)
	c.Admin.Do("login", strings.TrimSpace(c.Admin.Do("invite", "--user", "ada")))
	client := rig.Must(home.Home(c.Coordinator.Home).AdministratorsClient())
	defer client.Close()
	_, err := api.WhoAmI.Call(t.Context(), client, api.None{})
	rig.Check(t, err)
}

func TestARestoreKeepsTheRevocationsOfAHomeWithADamagedKey(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 0)
	ada, file := c.Invite("ada", api.RoleDebug), c.saveBackup()
	c.Admin.Do("revoke", "ada")
	c.Coordinator.Crash()
	rig.Check(t, os.WriteFile(home.Home(c.Coordinator.Home).Identity(), []byte("damaged"), 0o600))
	rig.Check(t, c.Coordinator.RestartWith("--restore", file))
	c.awaitStatus("it is restored", func(s api.Status) bool { return s.Gap != "" })
	ada.Refused("was revoked", "status")
}

func TestMembersLostBeforeARecoveryGiveWay(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 1)
	survivor, lost := c.leader(), c.followers()
	for _, d := range c.Coordinators {
		d.Crash()
	}
	h := home.Home(survivor.Home)
	rig.Check(t, os.Remove(h.CoordinatorDB()))
	rig.Check(t, os.Remove(h.CoordinatorLog()))
	rig.Check(t, survivor.RestartInPlaceOfTicket())
	c.recoverWith(c.Hosts...)
	c.Admin.Do("invite", "--user", "later")
	for _, d := range lost {
		rig.Check(t, d.Restart())
	}
	c.awaitStatus("three are ready", func(s api.Status) bool {
		return len(slices.DeleteFunc(s.Coordinators, func(c api.Coordinator) bool { return !c.Ready })) == 3
	})
	if !c.auditHas("debug later") {
		t.Error("the survivor's change is lost")
	}
}
