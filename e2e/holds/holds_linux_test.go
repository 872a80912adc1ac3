package holds

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// The step's sleep ends with the coordinator away, so its process is frozen for a reader that cannot be reached.
func TestAStepLosesItsCoordinator(t *testing.T) {
	for name, lose := range map[string]func(band){
		"stall": func(b band) { b.stall(b.Coordinator.Pid) },
		"cut":   func(b band) { b.Network.Isolate("h2") },
	} {
		t.Run(name, func(t *testing.T) {
			b := startBand(t)
			b.Admin.Do("break", "player", here, "--times", "1")
			b.play()
			b.Admin.Wait()
			go func() {
				for err := error(nil); err == nil; { // until the fault fails one
					_, err = b.Run(t.Context(), "next")
				}
			}()
			rig.Must(b.Until(t.Context(), func(s api.Status) bool { return s.State == api.Running }))
			lose(b)
			// These take 0.3 s of a clock that is still on its ramp, so a busy machine adds little to them.
			if beats := b.player.awaitBeats(len(b.player.beats()), 30); slices.Max(beats) > 200*time.Millisecond {
				t.Errorf("the clock jumped: %v", beats)
			}
		})
	}
}

// The stall leaves the pause less than a step needs in hand. Only if a busy machine draws it out, so that the stop is lost, may the step fail.
func TestAStepWaitsForAnotherHostsStall(t *testing.T) {
	b := startBand(t)
	b.Admin.Do("break", "player", here, "--times", "1")
	b.play()
	hit := b.Admin.Wait()
	resume := b.stall(rig.Must(b.Hosts[0].AgentPID(t.Context())))
	time.Sleep(1150 * time.Millisecond)
	time.AfterFunc(200*time.Millisecond, resume)
	state, err := fleettest.Ask[api.FleetState](t.Context(), b.Admin.Client, "next")
	if err == nil {
		if state.Hit == nil || state.Hit.Line != hit.Line+1 {
			t.Errorf("the step from line %d ended at %+v", hit.Line, state.Hit)
		}
	} else if shown := b.status().Hit; shown != nil && shown.ID == hit.ID {
		t.Errorf("the stop has outlasted the stall, but its step failed: %v", err)
	} else {
		t.Log(err)
	}
}

func TestARecordLosesItsReader(t *testing.T) {
	b := startBand(t)
	b.Admin.Do("break", "player", here, "--record", "1000")
	b.play()
	rig.Until(t, "a step is recorded", func() bool { return b.awaitJob(api.JobRecord, api.Stepping).Steps > 0 })
	before := len(b.player.beats())
	resume := b.stall(b.status().Readers[0].PID)
	b.awaitJob(api.JobRecord, api.Storing)
	b.player.awaitBeats(len(b.player.beats()), 10)
	resume()
	if hit := awaitHit(b.Admin, func(api.Hit) bool { return true }); !strings.Contains(hit.Note, "of 1000 steps were recorded") && hit.Kept {
		t.Errorf("the record is %+v", hit)
	}
	if longest := slices.Max(b.player.beats()[before:]); longest > time.Second {
		t.Errorf("the clock jumped by %v", longest)
	}
}

func TestAHostThatCannotCallStopsNobody(t *testing.T) {
	b := startBand(t)
	b.Admin.Do("break", "player", here)
	rig.Must(b.Until(t.Context(), func(s api.Status) bool { return s.Clock.Engaged }))
	b.Network.CutCalls("h2")
	b.play()
	b.bystander.awaitBeats(len(b.bystander.beats()), 500) // with a stop at each hit, these would take over two minutes
	if state := b.status().FleetState; state.State != api.Running {
		t.Errorf("the fleet is %+v", state)
	}

	b.Network.Heal()
	captured := awaitHit(b.Admin, func(hit api.Hit) bool { return strings.Contains(hit.Note, "the coordinator did not answer") })
	if captured.Kind == api.HitStop || !captured.Missed || !captured.LetGo || !strings.Contains(b.Admin.Do("stack", "--hit", captured.ID), "main.play") {
		t.Errorf("the hit in the cut is %+v", captured)
	}
	rig.Until(t, "a hit stops the fleet again, with its thread there", func() bool {
		stack, err := b.Run(t.Context(), "stack", "--json")
		return err == nil && strings.Contains(stack, "main.play")
	})
}

func TestARecordEndsWithItsUser(t *testing.T) {
	b := startBand(t)
	ada := b.Invite("ada", api.RoleDebug)
	ada.Do("break", "player", here, "--record", "1000")
	b.play()
	if job := b.awaitJob(api.JobRecord, api.Stepping); job.Owner != "ada" || !strings.Contains(b.Admin.Do("status"), "record of ada's") {
		t.Errorf("status has %+v, and says\n%s", job, b.Admin.Do("status"))
	}
	b.Admin.Do("revoke", "ada")
	if jobs := b.status().Jobs; slices.ContainsFunc(jobs, func(j api.Job) bool { return j.Stage != api.Storing }) {
		t.Errorf("after the revocation there are still %+v", jobs)
	}
	b.bystander.awaitBeats(len(b.bystander.beats()), 200)
	if hit := awaitHit(b.Admin, func(api.Hit) bool { return true }); !hit.Kept || !strings.Contains(hit.Note, "revoked") {
		t.Errorf("the record is %+v", hit)
	}
}

// The reader compresses what is stored, so nothing is while it stalls.
func TestAStopThatNobodyAskedForIsStoredLaterAndIsPrivate(t *testing.T) {
	b := startBand(t)
	ada, bob := b.Invite("ada", api.RoleDebug), b.Invite("bob", api.RoleDebug)
	ada.Do("break", "player", here)
	b.play()
	id := ada.Wait().ID
	isIt := func(hit api.Hit) bool { return hit.ID == id }
	awaitHit(ada, isIt)
	resume := b.stall(b.status().Readers[0].PID)
	_, _ = ada.Run(t.Context(), "pause", "--for", "1ms") // it may report that the hold has ended
	b.awaitJob(api.JobRescue, api.Storing)
	b.bystander.awaitBeats(len(b.bystander.beats()), 3)
	if hit := awaitHit(ada, isIt); !hit.Storing || hit.Kept {
		t.Errorf("while it is stored the hit is %+v", hit)
	}
	resume()
	if hit := awaitHit(ada, func(hit api.Hit) bool { return isIt(hit) && !hit.Storing }); !hit.Kept {
		t.Fatalf("it was not kept: %+v\n%s", hit, b.Admin.Do("status"))
	}

	ada.Do("goroutines", "--hit", id)
	for _, other := range []rig.User{bob, b.Admin} {
		other.Refused("only they may read", "goroutines", "--hit", id)
		if stack := rig.Ask[api.Stack](other, "stack", "--hit", id); stack.Snapshot || len(stack.Frames) == 0 || awaitHit(other, isIt).Kept {
			t.Errorf("another user reads %+v", stack)
		}
	}
	b.Admin.Refused("only they may read", "save", "--hit", id, filepath.Join(b.Dir, "taken"))
	b.Coordinator.Crash()
	rig.Check(t, b.Coordinator.Restart())
	rig.Must(b.Until(t.Context(), func(api.Status) bool { return true }))
	bob.Refused("only they may read", "goroutines", "--hit", id)
	b.Admin.Do("discard", "--hit", id)
}
