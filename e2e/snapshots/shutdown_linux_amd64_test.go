package snapshots

import (
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// Each 3 MiB of the router's copy take a round trip to leave its host, so the copy takes over 7 s, and never stalls.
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
