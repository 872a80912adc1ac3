package waiting

import (
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestADeclinedCatchUpOutlivesItsCoordinator(t *testing.T) {
	t.Parallel()
	f := rig.Start(t, fleettest.Config{Hosts: 1})
	f.Admin.Do("pause")
	time.Sleep(31 * time.Second) // the lag at which a catch-up begins by itself
	f.Admin.Do("catch-up", "--stop")
	f.Admin.Do("continue")
	rig.Must(f.Until(t.Context(), func(s api.Status) bool { return !s.Clock.Engaged }))
	rig.Check(t, f.Coordinator.Restart())
	if clock := rig.Must(f.Until(t.Context(), func(s api.Status) bool { return !s.Clock.Learning })).Clock; clock.CatchingUp {
		t.Fatalf("the clock is %+v", clock)
	}
	f.Admin.Do("pause")
	f.Admin.Do("continue")
	rig.Until(t, "the next pause has ended the refusal", func() bool { return rig.Ask[api.Status](f.Admin, "status").Clock.CatchingUp })
}

func TestLagIsCappedAndRepaidWhileAStopWaits(t *testing.T) {
	t.Parallel()
	r := relays{Fleet: rig.Start(t, fleettest.Config{Hosts: 1, CoordinatorArgs: []string{"--max-lag", "2s"}})}
	r.ada, r.back = r.Invite("ada", api.RoleDebug), r.launch(r.Hosts[0], "back")
	r.ada.Do("break", "back", "main.work")
	reply := send(r.back+"/work", nil)
	stop := r.ada.Wait()
	rig.Must(r.Until(t.Context(), func(s api.Status) bool { return strings.Contains(s.LagWarning, "--max-lag of 2s") }))
	r.wantDone(reply)
	rig.Must(r.Until(t.Context(), func(s api.Status) bool { return strings.Contains(s.Notice, "reads with --hit "+stop.ID) }))
	r.ada.Refused("--max-lag", "pause")
	r.wantDone(send(r.back+"/work", nil))
	if hit := r.awaitMissed("1"); !strings.Contains(hit.Note, "--max-lag") {
		t.Errorf("the hit is %+v", hit)
	}
	rig.Must(r.Until(t.Context(), func(s api.Status) bool { return !s.Readiness.LagIsCapped && s.Clock.Engaged && s.Clock.CatchingUp }))
}
