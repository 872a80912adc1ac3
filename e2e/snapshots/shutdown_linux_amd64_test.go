package snapshots

import (
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestAStopThatOutlivesItsLeaderCanBeKeptOverASlowLink(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{Coordinators: 3, Proxies: true}, 200)
	u := a.Admin
	u.Do("break", "router", route, "--times", "1")
	answer := a.ask(7)
	hit := u.Wait()
	u.Do("stack")
	rig.Check(t, a.Coordinator.Signal(syscall.SIGTERM))
	a.Coordinator.Wait()
	var status api.Status
	rig.Until(t, "another leads", func() bool {
		status, _ = fleettest.Ask[api.Status](t.Context(), u.Client, "status") // it fails until then
		return len(status.Readers) > 0
	})
	if status.Hit == nil || status.Hit.ID != hit.ID {
		t.Fatalf("the stop has ended: %s", status.Notice)
	}
	a.Network.Set("h2", fleettest.Conditions{Delay: 60 * time.Millisecond})
	u.Do("continue", "--keep")
	answer()
	a.Network.Heal()
	equal(t, "a far value", u.Print("main.ballast[150][70000]", "--hit", hit.ID), "151")
}

func TestALeaderThatIsShutDownWaitsForASnapshotThatIsSlowToStore(t *testing.T) {
	t.Parallel()
	const stall = 7 * time.Second // less than the 10 s for which it waits with no progress
	a := startAtlas(t, fleettest.Config{Coordinators: 3}, 200)
	u, resume := a.Admin, a.stallDisks()
	hit := a.take(u, 7, "router", route, "--snapshot")
	equal(t, "whether it is storing", hit.Storing, true)
	rig.Check(t, a.Coordinator.Signal(syscall.SIGTERM))
	time.AfterFunc(stall, resume)
	a.Coordinator.Wait()
	rig.Until(t, "another leads", func() bool {
		status, _ := fleettest.Ask[api.Status](t.Context(), u.Client, "status") // it fails until then
		return len(status.Readers) > 0
	})
	equal(t, "a far value", awaitStored(u, hit).Note+u.Print("main.ballast[150][70000]", "--hit", hit.ID), "151")
}
