package snapshots

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// Each 3 MiB of the router's copy take a round trip to leave its host, so the copy takes over 7 s, and never stalls.
func TestALeaderThatIsShutDownKeepsAStopThatIsSlowToStore(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{Coordinators: 3, Proxies: true}, 200)
	u := a.Admin
	u.Do("break", "router", route, "--times", "1")
	answer := a.ask(7)
	hit := u.Wait()
	u.Do("stack")
	a.Network.Set("h2", fleettest.Conditions{Delay: 60 * time.Millisecond})
	rig.Check(t, a.Coordinator.Signal(syscall.SIGTERM))
	answer()
	a.Coordinator.Wait()
	a.Network.Heal()
	var notice string
	rig.Until(t, "the next leader says what became of the stop", func() bool {
		status, _ := fleettest.Ask[api.Status](t.Context(), u.Client, "status") // it fails until another leads
		notice = status.Notice
		return strings.Contains(notice, "shut down") && len(status.Readers) > 0
	})
	has(t, notice, "its stop was kept", hit.ID)
	equal(t, "a far value", u.Print("main.ballast[150][70000]", "--hit", hit.ID), "151")
}
