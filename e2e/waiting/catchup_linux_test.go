package waiting

import (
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
