package waiting

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// A leader that is killed is missed at once. One that hangs is asked for the stop, and with no other to take over, that pause lapses.
func TestAHitInAnElectionIsASnapshotAndSpendsNothing(t *testing.T) {
	for name, coordinators := range map[string]int{"killed": 3, "hung": 3, "hung alone": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := relays{Fleet: rig.Start(t, fleettest.Config{Hosts: 1, Coordinators: coordinators})}
			r.ada, r.back = r.Invite("ada", api.RoleDebug), r.launch(r.Hosts[0], "back")
			r.ada.Do("break", "back", "main.work", "--times", "1")
			leader := rig.Must(r.Leader(t.Context()))
			if name == "killed" {
				leader.Crash()
			} else {
				rig.Halt(t, leader.Pid)
				t.Cleanup(leader.Crash)
			}
			if r.wantDone(send(r.back+"/work", nil)); coordinators == 1 {
				rig.Check(t, leader.Signal(syscall.SIGCONT))
			}
			var hit api.Hit
			defer func() { t.Logf("the hit is %+v", hit) }()
			rig.Until(t, "the hit is a snapshot", func() bool {
				list, _ := fleettest.Ask[api.HitList](t.Context(), r.ada.Client, "hits") // it fails until there is a leader
				if len(list.Hits) > 0 {
					hit = list.Hits[0]
				}
				return hit.Kind == api.HitSnapshot && hit.Kept
			})
			if !hit.Missed || !hit.LetGo || !strings.Contains(hit.Note, "did not stop the fleet") {
				t.Error("the hit does not say that it missed the fleet")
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
