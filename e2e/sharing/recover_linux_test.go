package sharing

import (
	"os"
	"slices"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/home"
)

// These tests show what holds across `lull recover`.

func TestWhatAnOldDiskConfirmedOutlivesItsRecovery(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	bob := c.Invite("bob", api.RoleDebug)
	c.Invite("ada", api.RoleDebug)
	c.Admin.Do("break", "counter", "main.serve", "--log", "cleared before the loss")
	c.Admin.Do("break", "counter", "main.serve", "--log", "cleared on the old disk")
	restore := c.backUp(true)
	c.Admin.Do("clear", "1")
	c.Admin.Do("revoke", "ada")
	ada := c.Invite("ada", api.RoleDebug)
	ada.Do("break", "counter", "main.serve", "--log", "revoked on the old disk")
	bob.Do("break", "counter", "main.serve", "--log", "before")

	restore()
	ada.Refused("waits for h1", "break", "counter", "main.serve")
	_, _ = c.Run(t.Context(), "clear", "2") // it names the host that is away
	c.Admin.Do("break", "counter", "main.serve", "--log", "during", "--new-group")
	c.Admin.Do("revoke", "ada")
	rig.Check(t, c.Hosts[0].Restart())
	c.recoverWith(c.Hosts...)

	ada.Refused("was revoked", "status")
	if got := c.logMessages(); !slices.Equal(got, []string{"before", "during"}) {
		t.Errorf("the breakpoints are %q", got)
	}
}

func TestPromptsGoOnAcrossARecovery(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}")
	rig.Must(api.Break.Call(t.Context(), c.Admin.API().InSession("gone"), api.BreakpointSpec{Group: "counter", Location: "main.main", Log: "for nobody"}))
	crashAgent(t, c.Hosts[0])
	<-c.send(0, "late", "")
	<-c.send(1, "earlier", "")
	awaitHits(c.Admin, 1)
	prompt := rig.Must(client.Open(t.Context(), c.Admin.API()))
	defer prompt.Close()
	c.loseDatabase(rig.Must(os.ReadFile(home.Home(c.Coordinator.Home).Identity())))
	rig.Check(t, c.Hosts[0].Restart())
	c.recoverWith(c.Hosts...)
	awaitHits(c.Admin, 2)
	<-c.send(1, "next", "")
	for _, want := range []string{"late", "next"} {
		select {
		case hit := <-prompt.Hits:
			if hit.Message != want {
				t.Fatalf("got %+v, want %s", hit, want)
			}
		case <-time.After(rig.Patience):
			t.Fatalf("%s was never shown", want)
		}
	}
	rig.Until(t, "the dead prompt's breakpoint ends", func() bool { return slices.Equal(c.logMessages(), []string{"{word}"}) })
}

// An earlier release stored no orders until a host joined, or someone set a breakpoint.
func TestAnEarlierReleasesUnusedDatabaseNeedsNoRecovery(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 0)
	ada := c.Invite("ada", api.RoleDebug)
	c.Coordinator.Crash()
	db := rig.Must(store.Open(home.Home(c.Coordinator.Home).CoordinatorDB(), store.Migration{}))
	rig.Check(t, db.Update(func(tx *store.Tx) {
		store.Log[any]("orders").Drop(tx)
		store.Log[any]("history").Drop(tx)
	}))
	rig.Check(t, db.Close())
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the coordinator answers", func(api.Status) bool { return true })
	ada.Do("status")
}

func TestSnapshotsAreListedAfterANewKeyWithAHostAway(t *testing.T) {
	c := startCounters(t)
	discarded, kept := c.takeSnapshot("discarded"), c.takeSnapshot("kept")
	for _, host := range c.Hosts {
		crashAgent(t, host)
	}
	c.startWithNewKey(home.Home(c.Coordinator.Home).Identity())
	c.rejoin(c.Hosts[1])
	c.Admin.Do("discard", "--hit", discarded)
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the coordinator answers", func(api.Status) bool { return true })
	c.rejoin(c.Hosts[0])
	if got := rig.Ask[api.SnapshotList](c.Admin, "snapshots").Snapshots; len(got) != 1 || got[0].Hit.ID != kept {
		t.Errorf("the snapshots are %+v", got)
	}
}

// `lull up` starts its agents after its coordinator, and a busy machine may take a while over that.
func TestARecoveryThatNobodyAskedForWaitsForALateHost(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1, "--recover")
	c.Admin.Do("break", "counter", "main.serve", "--log", "stays")
	crashAgent(t, c.Hosts[0])
	c.loseDatabase(rig.Must(os.ReadFile(home.Home(c.Coordinator.Home).Identity())))
	c.awaitRefusal()
	time.Sleep(2 * time.Second)
	c.bringAgentsBack()
	if got := c.logMessages(); !slices.Equal(got, []string{"stays"}) {
		t.Errorf("the breakpoints are %q", got)
	}
}
