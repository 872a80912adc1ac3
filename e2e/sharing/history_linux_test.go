package sharing

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/ticket"
)

// In these tests the coordinators change, or go back to an earlier state.

func (c counters) saveBackup() (file string) {
	file = filepath.Join(c.Dir, "backup")
	c.Admin.Do("backup", file)
	return file
}

func TestAContinueIsConfirmedOnlyWithItsAuditEntry(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 1)
	has := func(action string) bool {
		return slices.ContainsFunc(rig.Ask[api.AuditLog](c.Admin, "audit").Entries, func(e api.AuditEntry) bool { return e.Action == action })
	}
	leader := c.leader()
	c.Admin.Do("pause")
	if !has("pause") {
		t.Fatal("the audit log lacks the pause")
	}
	rig.FillDisk(t, leader.Pid)
	_, err := c.Run(t.Context(), "continue")
	leader.Crash()
	c.awaitProcesses(1)
	if err == nil && !has("continue") {
		t.Error("the audit log lacks a continue that was confirmed")
	}
}

func TestAFounderOnItsLoneDiskConfirmsNothingUnheard(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	founder, ada := c.Coordinator, c.Invite("ada", api.RoleDebug)
	own := rig.User{Client: founder.Client, T: t}
	join := strings.TrimSpace(rig.Must(c.Run(t.Context(), "invite", "--coordinator")))
	crashAgent(t, c.Hosts[0])
	rig.Check(t, founder.RestartWith("--join", join))
	c.awaitStatus("the founder answers", func(api.Status) bool { return true })
	own.Refused("may be old", "revoke", "ada")
	own.Refused("earlier hosts (h1)", "invite", "--user", "bob")
	own.Refused("may be old", "break", "counter", "main.serve", "--log", "lost")
	rig.Check(t, c.Hosts[0].Restart())
	c.awaitProcesses(1)
	own.Do("revoke", "ada")
	ada.Refused("was revoked", "status")
}

func TestEveryCoordinatorStoresRevocationsWithItsKey(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 0)
	c.Invite("ada", api.RoleDebug)
	c.Admin.Do("revoke", "ada")
	for _, d := range c.Coordinators {
		rig.Until(t, d.Name+" has it", func() bool {
			return rig.Must(ticket.OpenIssuer(home.Home(d.Home).Identity())).Revocations()["*ada"] > 0
		})
	}
}

func TestARestoreKeepsTheRevocationsOfItsHome(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 0)
	ada, file := c.Invite("ada", api.RoleDebug), c.saveBackup()
	c.Admin.Do("revoke", "ada")
	rig.Check(t, c.Coordinator.RestartWith("--restore", file))
	c.awaitStatus("it is restored", func(s api.Status) bool { return s.Gap != "" })
	ada.Refused("was revoked", "status")
}

func TestABackupAndItsRestoreFollowLinkedFolders(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	link, disk := home.Home(c.Coordinator.Home).Segments(), filepath.Join(c.Dir, "larger-disk")
	c.Coordinator.Crash()
	rig.Check(t, os.RemoveAll(link))
	rig.Check(t, os.Mkdir(disk, 0o700))
	rig.Check(t, os.Symlink(disk, link))
	rig.Check(t, c.Coordinator.Restart())
	c.awaitProcesses(1)
	snapshot, file := c.takeSnapshot("saved"), c.saveBackup()
	c.Coordinator.Crash()
	segments := len(rig.Must(os.ReadDir(disk)))
	rig.Check(t, os.RemoveAll(home.Home(c.Hosts[0].Home).AgentSegments()))
	rig.Check(t, os.RemoveAll(disk))
	rig.Check(t, os.Mkdir(disk, 0o700))
	rig.Check(t, c.Coordinator.RestartWith("--restore", file))
	c.awaitProcesses(1)
	if got := c.snapshots(); len(got) != 1 || len(rig.Must(os.ReadDir(disk))) != segments {
		t.Errorf("the snapshots are %+v, and the linked folder has %v", got, rig.Must(os.ReadDir(disk)))
	}
	c.awaitPrint(snapshot, "saved")
}

func TestAFullDiskRefusesNoBackupOrRevocation(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	ada := c.Invite("ada", api.RoleDebug)
	rig.FillDisk(t, c.Coordinator.Pid)
	c.saveBackup()
	c.Admin.Do("revoke", "ada")
	ada.Refused("was revoked", "status")
}

func TestABackupIsRestoredASecondTime(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	c.Admin.Do("break", "counter", "main.serve", "--log", "saved")
	file := c.saveBackup()
	rig.Check(t, c.Coordinator.RestartWith("--restore", file))
	c.awaitProcesses(1)
	c.Admin.Do("clear", "--all")
	fleettest.Stop(c.Coordinator.Process)
	c.Admin.Refused("start without --restore", "coordinator", "--restore", file, "--listen", c.Coordinator.Address)
	for _, options := range [][]string{nil, {"--restore", file}} {
		rig.Check(t, c.Coordinator.RestartWith(options...))
		c.awaitProcesses(1)
		if got := c.logMessages(); len(got) != len(options)/2 {
			t.Errorf("with %q, the breakpoints are %q", options, got)
		}
	}
}

func TestARestoreInALostMembersPlaceIsRefusedWhileTheOthersLead(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 0)
	file, lost := c.saveBackup(), c.followers()[0]
	rig.Check(t, lost.LoseDisk())
	rig.User{Client: lost.Client, T: t}.Refused("leads this fleet", "coordinator", "--restore", file, "--listen", lost.Address)
}

func TestARestoredFleetWaitsForAHostThatIsNewerThanItsBackup(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	awaitRoster(t, c.Hosts[0], 1)
	file := c.saveBackup()
	newer := rig.Must(c.AddHost(t.Context()))
	c.launch(newer, "counter-newer", counterProgram())
	awaitRoster(t, c.Hosts[0], 2)
	crashAgent(t, newer)
	rig.Check(t, c.Coordinator.RestartWith("--restore", file))
	c.awaitProcesses(1)
	if all := rig.Ask[api.Status](c.Admin, "status").Hosts; len(all) != 2 || !all[1].Silent {
		t.Errorf("the hosts are %+v", all)
	}
	rig.Check(t, newer.Restart())
	c.awaitProcesses(2)
	c.awaitStops()
}

func TestASecondCoordinatorWaitsForTheEndOfAPause(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	c.Admin.Do("pause")
	rig.Check(t, c.StartCoordinators(t.Context(), 1))
	rig.Until(t, "it says why it waits", func() bool {
		if state := stateOf(c.Admin); state.State != api.Paused {
			t.Fatalf("the fleet is %+v", state)
		}
		return fileHas(c.Coordinators[1].Home+".log", "the fleet is paused")
	})
	c.Admin.Do("continue")
	rig.Check(t, c.AwaitCoordinators(t.Context()))
}

func TestChangesThatAFullDiskRefusedOutliveARestartAndAJoin(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	ada, witness := c.Invite("ada", api.RoleDebug), c.Hosts[0]
	c.Admin.Do("break", "counter", "main.serve", "--log", "cleared")
	key := rig.Must(os.ReadFile(home.Home(c.Coordinator.Home).Identity()))
	rig.FillDisk(t, c.Coordinator.Pid)
	c.Admin.Do("clear", "1")
	c.Admin.Do("revoke", "ada")
	c.Admin.Do("break", "counter", "main.serve", "--log", "stays")
	crashAgent(t, witness)
	c.Coordinator.Crash()
	rig.Check(t, os.WriteFile(home.Home(c.Coordinator.Home).Identity(), key, 0o600))
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the coordinator answers", func(api.Status) bool { return true })
	rig.Must(c.AddHost(t.Context()))
	rig.Check(t, witness.Restart())
	c.awaitProcesses(1)
	if got := c.logMessages(); !slices.Equal(got, []string{"stays"}) {
		t.Errorf("the breakpoints are %q", got)
	}
	ada.Refused("was revoked", "status")
}

func TestADamagedDatabaseIsNotCalledSaved(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 0)
	c.fillAudit(1)
	c.Invite("unmistakable", api.RoleDebug)
	c.fillAudit(200)
	path := home.Home(c.Coordinator.Home).CoordinatorDB()
	file := rig.Must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	for _, at := range regexp.MustCompile("debug unmistakable").FindAllIndex(rig.Must(os.ReadFile(path)), -1) {
		rig.Must(file.WriteAt([]byte("D"), int64(at[0])))
	}
	if said, err := c.Run(t.Context(), "backup", filepath.Join(c.Dir, "backup")); err == nil {
		t.Errorf("it says %q", said)
	}
}

func TestANewLeaderNamesTheHostsWhoseProcessesItLacks(t *testing.T) {
	c := startCounters(t)
	crashAgent(t, c.Hosts[1])
	rig.Check(t, c.Coordinator.Restart())
	c.awaitProcesses(1)
	for _, command := range [][]string{{"goroutines", "*", "--json"}, {"snapshot", "--group", "counter", "--json"}, {"hits", "--json"}} {
		if said := c.Admin.Do(command...); !strings.Contains(said, "any processes on h2 are missing") {
			t.Errorf("%q says %s", command, said)
		}
	}
}

// The hosts stand for 2.6 s without a leader, in which the next one keeps the stop.
func TestADeposedLeaderLeavesItsStopToTheNext(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 1)
	c.Admin.Do("break", "counter", "main.serve", "--times", "1")
	reply := c.send(0, "stranded", "")
	c.Admin.Wait()
	followers, cut := c.followers(), time.Now()
	for _, d := range followers {
		rig.Check(t, d.Kill())
	}
	<-reply
	const lease, standstill = 2 * time.Second, 2600 * time.Millisecond
	if stood := time.Since(cut); stood < lease+standstill/2 {
		t.Errorf("the request went on after %v", stood)
	}
}

func TestARevocationThatAnAgentBringsEndsBreakpoints(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	ada, file := c.Invite("ada", api.RoleDebug), c.saveBackup()
	c.Admin.Do("revoke", "ada")
	crashAgent(t, c.Hosts[0])
	rig.Check(t, c.Coordinator.LoseDisk())
	rig.Check(t, c.Coordinator.RestartWith("--restore", file))
	c.awaitStatus("it is restored", func(s api.Status) bool { return s.Gap != "" })
	ada.Refused("waits for h1", "status")
	c.Admin.Do("forget", "h1") // though it will return
	ada.Do("break", "counter", "main.serve", "--log", "by her old ticket", "--new-group")
	c.Invite("bob", api.RoleDebug).Do("break", "counter", "main.serve", "--log", "by another's", "--new-group")
	c.bringAgentsBack()
	ada.Refused("was revoked", "status")
	if got := c.logMessages(); !slices.Equal(got, []string{"by another's"}) {
		t.Errorf("the breakpoints are %q", got)
	}
}
