package waiting

import (
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// A leader that is killed is missed at once. One that hangs is asked for the stop, and its host stands still until it gives up.
func TestAHitInAnElectionIsASnapshotAndSpendsNothing(t *testing.T) {
	for name, lose := range map[string]func(*testing.T, *fleettest.Daemon){
		"killed": func(_ *testing.T, leader *fleettest.Daemon) { leader.Crash() },
		"hung":   func(t *testing.T, leader *fleettest.Daemon) { rig.Halt(t, leader.Pid); t.Cleanup(leader.Crash) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := relays{Fleet: rig.Start(t, fleettest.Config{Hosts: 1, Coordinators: 3})}
			r.ada, r.back = r.Invite("ada", api.RoleDebug), r.launch(r.Hosts[0], "back")
			r.ada.Do("break", "back", "main.work", "--times", "1")
			lose(t, rig.Must(r.Leader(t.Context())))
			r.wantDone(send(r.back+"/work", nil))
			var hit api.Hit
			rig.Until(t, "the hit is a snapshot", func() bool {
				list, _ := fleettest.Ask[api.HitList](t.Context(), r.ada.Client, "hits") // it fails until there is a leader
				if len(list.Hits) > 0 {
					hit = list.Hits[0]
				}
				return hit.Kind == api.HitSnapshot && hit.Kept
			})
			if !hit.Missed || !hit.LetGo || !strings.Contains(hit.Note, "did not stop the fleet") {
				t.Errorf("the hit is %+v", hit)
			}
			r.ada.Do("next", "--hit", hit.ID)
			rig.Must(r.Until(t.Context(), func(s api.Status) bool { return s.Clock.Engaged }))
			r.wantStop(send(r.back+"/work", nil))
		})
	}
}

// Its connection stays open, as a destroyed host's does.
func TestACommandDoesNotWaitLongForASilentHost(t *testing.T) {
	t.Parallel()
	r := relays{Fleet: rig.Start(t, fleettest.Config{Hosts: 2, Proxies: true})}
	r.launch(r.Hosts[1], "back")
	r.Network.Isolate(r.Hosts[1].Name)
	began := time.Now()
	if r.Admin.Refused("no answer from h2", "pause"); time.Since(began) > 20*time.Second {
		t.Errorf("pause answered after %v", time.Since(began))
	}
}
