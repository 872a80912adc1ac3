package sharing

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/ticket"
)

// In these tests a lone coordinator's disk is lost or old.

const outdated = "disk is old or empty"

// awaitRefusal waits until the coordinator answers nothing, and some hosts have called it.
func (c counters) awaitRefusal(callers ...*fleettest.Host) {
	c.T.Helper()
	rig.Until(c.T, "the coordinator refuses", func() bool {
		_, err := c.Status(c.T.Context())
		if err == nil {
			return false
		}
		_, called, _ := strings.Cut(err.Error(), "have called:")
		return strings.Contains(err.Error(), outdated) && !slices.ContainsFunc(callers, func(h *fleettest.Host) bool { return !strings.Contains(called, h.Name) })
	})
}

// recoverWith runs `lull recover` once some hosts have called, and waits until they have joined.
func (c counters) recoverWith(callers ...*fleettest.Host) api.Recovery {
	c.T.Helper()
	c.awaitRefusal(callers...)
	recovery := rig.Ask[api.Recovery](c.Admin, "recover")
	for _, host := range callers {
		c.awaitHost(host.Name)
	}
	return recovery
}

func TestALoneCoordinatorRefusesALostDiskUntilItIsRecovered(t *testing.T) {
	for _, disk := range []string{"old", "empty", "damaged"} {
		t.Run(disk, func(t *testing.T) {
			c := startCounters(t)
			file := home.Home(c.Coordinator.Home).CoordinatorDB()
			ada, bob := c.Invite("ada", api.RoleDebug), c.Invite("bob", api.RoleAdmin)
			c.Admin.Do("break", "counter", "main.serve", "--log", "cleared later")
			old := rig.Must(os.ReadFile(file))
			c.Admin.Refused("nothing to recover", "recover")
			c.Admin.Do("clear", "--all")
			c.Admin.Do("revoke", "ada")
			bob.Do("break", "counter", "main.serve", "--capture")
			c.Admin.Do("break", "counter", "main.serve", "--log", "counted", "--hit-count", "100")
			<-c.send(0, "first", "")
			awaitHits(c.Admin, 1)

			c.Coordinator.Crash()
			<-c.send(1, "meanwhile", "")
			rig.Check(t, damages[disk](file, old))
			for range 2 { // it still knows after a restart
				rig.Check(t, c.Coordinator.Restart())
				rig.Until(t, "the coordinator listens", func() bool {
					_, err := c.Run(t.Context(), "breakpoints")
					if err == nil {
						t.Fatal("it has answered from that disk")
					}
					return strings.Contains(err.Error(), outdated)
				})
			}
			for _, command := range [][]string{{"hits"}, {"audit"}, {"break", "counter", "main.serve"}, {"invite", "--user", "cy"}, {"backup", filepath.Join(c.Dir, "backup")}} {
				c.Admin.Refused(outdated, command...)
			}
			ada.Refused(outdated, "status")
			bob.Refused(outdated, "recover")
			<-c.send(1, "refusing", "")

			recovery := c.recoverWith(c.Hosts...)
			if recovery.Breakpoints != 1 || !slices.Equal(recovery.Ended, []int{3}) || !strings.Contains(recovery.Gap, "may be missing") {
				t.Errorf("it says %+v", recovery)
			}
			ada.Refused("revoked", "status")
			bob.Refused("revoked", "status")
			var words []string
			for _, hit := range awaitHits(c.Admin, 3, "--breakpoint", "2") {
				words = append(words, strings.Trim(c.Admin.Print("word", "--hit", hit.ID), `"`))
			}
			if slices.Sort(words); strings.Join(words, " ") != "first meanwhile refusing" {
				t.Errorf("the hits are %q", words)
			}
			bob = c.Invite("bob", api.RoleDebug)
			if id := rig.Ask[api.Breakpoint](bob, "break", "counter", "main.serve", "--log", "new").ID; id != 4 || len(c.breakpoints()) != 2 {
				t.Errorf("the next breakpoint is %d, among %+v", id, c.breakpoints())
			}
			c.Admin.Do("revoke", "bob")
			bob.Refused("revoked", "status")

			rig.Check(t, c.Coordinator.Restart())
			c.awaitStatus("the hosts are back, and the gap is named", func(s api.Status) bool { return len(s.Processes) == 2 && s.Gap == recovery.Gap })
		})
	}
}

// The orders are as they were, so only the hosts' memory of commits shows that the count has gone on.
func TestALoneCoordinatorRefusesADiskThatLacksOnlyPasses(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--hit-count", "% 2")
	<-c.send(0, "first", "")
	c.awaitPasses(1)
	putBack := rig.Must(c.Coordinator.CopyDisk())
	rig.Check(t, c.Coordinator.Restart())
	c.awaitProcesses(2)
	<-c.send(1, "second", "")
	awaitHits(c.Admin, 1)
	rig.Check(t, putBack())
	rig.Check(t, c.Coordinator.Restart())
	c.awaitRefusal()
}

func TestALoneCoordinatorAdmitsNoUserBeforeAHostHasCalled(t *testing.T) {
	c := startCounters(t)
	ada := c.Invite("ada", api.RoleDebug)
	restore := c.backUp(true)
	c.Admin.Do("revoke", "ada")
	restore()
	ada.Refused("waits for h1, h2", "status")
	rig.Check(t, c.Hosts[0].Restart())
	c.awaitRefusal(c.Hosts[0])
	ada.Refused(outdated, "status")
	if recovery := c.recoverWith(c.Hosts[0]); !slices.Equal(recovery.Unheard, []string{"h2"}) {
		t.Errorf("it says %+v", recovery)
	}
	rig.Check(t, c.Hosts[1].Restart())
	c.awaitProcesses(2)
	ada.Refused("was revoked", "status")
}

func TestBreakpointsThatAFullDiskRefusedOutliveARestart(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "cleared")
	rig.FillDisk(t, c.Coordinator.Pid)
	c.Admin.Do("break", "counter", "main.serve", "--log", "stays")
	c.Admin.Do("clear", "1")
	rig.Check(t, c.Coordinator.Restart())
	c.awaitProcesses(2)
	if got := c.logMessages(); !slices.Equal(got, []string{"stays"}) {
		t.Errorf("the breakpoints are %q", got)
	}
}

func TestABackupIsRestoredInAnEmptyHome(t *testing.T) {
	c := startCounters(t)
	ada, bob := c.Invite("ada", api.RoleDebug), c.Invite("bob", api.RoleDebug)
	snapshot := c.takeSnapshot("saved")
	wholeList[api.SnapshotList](c, "snapshots")
	c.Admin.Do("clear", "--all")
	kept := rig.Ask[api.Breakpoint](bob, "break", "counter", "main.serve", "--log", "{word}").ID
	ada.Do("break", "counter", "main.serve", "--log", "by a ticket that is revoked later")
	c.Admin.Do("break", "counter", "main.serve", "--log", "counted", "--hit-count", "100")
	file := filepath.Join(c.Dir, "backup")
	bob.Refused(`needs "admin"`, "backup", file)
	c.Admin.Do("backup", file)
	c.Admin.Do("revoke", "ada")
	later := rig.Ask[api.Breakpoint](c.Admin, "break", "other", "main.main", "--log", "later", "--new-group").ID
	<-c.send(0, "since", "")
	awaitHits(c.Admin, 2)
	rig.Check(t, c.Coordinator.LoseDisk())

	whole := rig.Must(os.ReadFile(file))
	flipped := slices.Clone(whole)
	flipped[len(flipped)/2] ^= 1
	for _, spoilt := range [][]byte{nil, whole[:len(whole)-1], flipped} {
		rig.Check(t, os.WriteFile(file+".spoilt", spoilt, 0o600))
		c.Admin.Refused(file+".spoilt", "coordinator", "--restore", file+".spoilt")
	}
	rig.Check(t, c.Coordinator.RestartWith("--restore", file))
	c.awaitStatus("the hosts are back, and the gap is named", func(s api.Status) bool { return len(s.Processes) == 2 && strings.Contains(s.Gap, "backup") })
	ada.Refused("was revoked", "status")
	if got := bob.Print("word", "--hit", snapshot); got != `"saved"` {
		t.Errorf("the snapshot has %s", got)
	}
	if hit := awaitHits(bob, 1, "--mine")[0]; hit.Breakpoint != kept || hit.Message != "since" {
		t.Errorf("the hit is %+v", hit)
	}
	if id := rig.Ask[api.Breakpoint](bob, "break", "counter", "main.serve", "--log", "after").ID; id != later+1 {
		t.Errorf("after breakpoint %d comes %d", later, id)
	}

	rig.Check(t, c.Coordinator.RestartWith("--restore", file)) // as from a unit that still has the option
	c.awaitProcesses(2)
	if got := c.logMessages(); !slices.Equal(got, []string{"after", "{word}"}) || !c.auditHas("debug bob") {
		t.Errorf("the breakpoints are %q", got)
	}
}

func TestOneOfThreeGoesOnAlone(t *testing.T) {
	c := startThree(t)
	ada := c.Invite("ada", api.RoleDebug)
	ada.Do("break", "counter", "main.serve", "--log", "{word}")
	<-c.send(0, "before", "")
	awaitHits(c.Admin, 1)
	survivor := c.leader()
	for _, lost := range c.followers() {
		rig.Check(t, lost.LoseDisk())
	}
	survivor.Crash()
	survivor.Process = rig.Must(fleettest.Background(survivor.Command(t.Context(), "coordinator", "--alone", "--listen", survivor.Address), survivor.Home+".log"))
	c.Coordinators = []*fleettest.Daemon{survivor}
	c.awaitProcesses(2)
	<-c.send(1, "after", "")
	awaitHits(ada, 2)
	rig.Check(t, c.AddCoordinators(t.Context(), 2))
	survivor.Crash()
	rig.User{Client: survivor.Client, T: t}.Refused("leads this fleet", "coordinator", "--alone", "--listen", survivor.Address)
	if hits := wholeList[api.HitList](c, "hits").Hits; len(hits) != 2 {
		t.Errorf("the hits are %+v", hits)
	}
}

// The fourth release kept a sealed copy of the audit log on hosts.
func TestAuditEntriesThatOnlyAHostHasAreImported(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	host, h := c.Hosts[0], home.Home(c.Coordinator.Home)
	issuer := rig.Must(ticket.OpenIssuer(h.Identity()))
	copied := store.Log[[]byte]("audit-" + hex.EncodeToString(issuer.Identity.Fingerprint[:8]))
	withAgentsFile := func(change func(*store.Tx)) {
		crashAgent(t, host)
		db := rig.Must(store.Open(home.Home(host.Home).AgentDB(), store.Migration{}))
		rig.Check(t, db.Update(change))
		rig.Check(t, db.Close())
		rig.Check(t, host.Restart())
	}
	const entries = 1500
	withAgentsFile(func(tx *store.Tx) {
		seal := rig.Must(cipher.NewGCMWithRandomNonce(rig.Must(aes.NewCipher(issuer.Key("audit log")))))
		for index := uint64(1); index <= entries; index++ {
			text := rig.Must(json.Marshal(api.AuditEntry{Time: time.Now(), User: "ada", Action: "pause"}))
			copied.Put(tx, index, seal.Seal(nil, nil, text, []byte(store.Key(index))))
		}
	})
	c.loseDatabase(rig.Must(os.ReadFile(h.Identity())))
	c.recoverWith(host)
	countOld := func() int {
		log := rig.Ask[api.AuditLog](c.Admin, "audit", "--last", "5000").Entries
		return len(slices.DeleteFunc(log, func(e api.AuditEntry) bool { return e.User != "ada" }))
	}
	expectOnHost := func(want uint64) {
		c.awaitProcesses(1)
		if got := countOld(); got != entries {
			t.Errorf("the log has %d of them", got)
		}
		withAgentsFile(func(tx *store.Tx) {
			if got := copied.Last(tx); got != want {
				t.Errorf("the host has %d, want %d", got, want)
			}
		})
		c.awaitStops()
	}
	expectOnHost(entries)
	rig.Check(t, c.AddCoordinators(t.Context(), 2))
	c.Admin.Client = c.Client
	expectOnHost(0)
}

// The backup is taken from a leader that was not the founder, and all three machines are then lost.
func TestABackupOfThreeIsRestoredOnOne(t *testing.T) {
	c := startThree(t)
	snapshot := c.takeSnapshot("saved")
	wholeList[api.SnapshotList](c, "snapshots")
	rig.Check(t, c.Coordinator.Restart())
	rig.Check(t, c.AwaitCoordinators(t.Context()))
	file := filepath.Join(c.Dir, "backup")
	c.Admin.Do("backup", file)
	for _, lost := range c.Coordinators {
		rig.Check(t, lost.LoseDisk())
	}
	last := c.Coordinators[2]
	last.Process = rig.Must(fleettest.Background(last.Command(t.Context(), "coordinator", "--restore", file, "--listen", last.Address), last.Home+".log"))
	c.Coordinators = []*fleettest.Daemon{last}
	c.awaitProcesses(2)
	rig.Check(t, c.AddCoordinators(t.Context(), 2))
	rig.Check(t, last.LoseDisk())
	c.awaitPrint(snapshot, "saved")
}
