package holds

import (
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func breakpointsOf(u rig.User) []api.Breakpoint {
	return rig.Ask[api.BreakpointList](u, "breakpoints").Breakpoints
}

func TestASnapshotIsTakenInAnotherUsersStep(t *testing.T) {
	for name, flags := range map[string][]string{"running": {"--snapshot"}, "pausing": {"--snapshot", "--pause"}} {
		t.Run(name, func(t *testing.T) {
			b, _, _ := startRests(t)
			bob := b.Invite("bob", api.RoleDebug)
			bob.Do(append([]string{"break", "second", busyLine}, flags...)...)
			b.Admin.Do("next")
			awaitHit(bob, func(hit api.Hit) bool { return hit.Owner == "bob" && hit.Kept && !hit.LetGo }) // though the fleet has not run since
		})
	}
}

func TestARecordIsMadeInAnotherUsersStep(t *testing.T) {
	b, _, _ := startRests(t)
	bob := b.Invite("bob", api.RoleDebug)
	bob.Do("break", "second", busyLine, "--record", "1")
	b.Admin.Do("next")
	hit := awaitHit(bob, func(hit api.Hit) bool { return hit.Owner == "bob" }) // though the fleet has not run since
	if steps := rig.Ask[api.StepList](bob, "steps", "--hit", hit.ID).Steps; !hit.Kept || hit.LetGo || len(steps) != 2 {
		t.Errorf("the record is %+v, with %d moments", hit, len(steps))
	}
	b.Admin.Do("continue")
	checkUsedUpByOneHit(bob)
}

func TestAStepDoesNotUseUpAnotherUsersBreakpoint(t *testing.T) {
	b, _, _ := startRests(t)
	bob := b.Invite("bob", api.RoleDebug)
	bob.Do("break", "second", busyLine, "--times", "1")
	b.Admin.Do("next")
	awaitHit(bob, func(hit api.Hit) bool { return hit.Owner == "bob" && hit.LetGo && hit.Note != "" && hit.Kept })
	b.Admin.Do("continue")
	if hit := bob.Wait(); hit.Owner != "bob" {
		t.Fatalf("the fleet stopped at %+v", hit)
	}
	bob.Do("continue")
	checkUsedUpByOneHit(bob)
}

func checkUsedUpByOneHit(u rig.User) {
	u.T.Helper()
	rig.Until(u.T, "the breakpoint has had its hit", func() bool { return len(breakpointsOf(u)) == 0 })
	kept := 0
	for _, hit := range rig.Ask[api.HitList](u, "hits", "--mine").Hits {
		if !hit.LetGo {
			kept++
		}
	}
	if kept != 1 {
		u.T.Errorf("%d hits were not let go", kept)
	}
}

func TestAQueuedStopThatAStepLetsGoComesAgain(t *testing.T) {
	b := startBand(t)
	users := map[string]rig.User{}
	for _, name := range []string{"ada", "bob"} {
		users[name] = b.Invite(name, api.RoleDebug)
		users[name].Do("break", "player", here, "--times", "1")
	}
	b.play()
	first := rig.Must(b.Until(t.Context(), func(s api.Status) bool { return s.Queued == 1 && s.Hit != nil })).Hit.Owner
	second := map[string]string{"ada": "bob", "bob": "ada"}[first]
	users[first].Do("next")
	missed := awaitHit(users[second], func(hit api.Hit) bool { return hit.Owner == second && hit.LetGo })
	if !strings.Contains(missed.Note, "a step of "+first) {
		t.Errorf("the note is %q", missed.Note)
	}
	users[first].Do("continue")
	if hit := users[second].Wait(); hit.Owner != second || hit.ID == missed.ID {
		t.Errorf("the fleet stopped at %+v", hit)
	}
	users[second].Do("continue")
	rig.Until(t, "both have had their hits", func() bool { return len(breakpointsOf(b.Admin)) == 0 })
}

func TestAQueuedStopThatAStepLetsGoIsKeptAsASnapshot(t *testing.T) {
	b, _, _ := startRests(t)
	users := map[string]rig.User{}
	for _, name := range []string{"first", "second"} {
		users[name] = b.Invite(name, api.RoleDebug)
		users[name].Do("break", name, busyLine)
	}
	var shown *api.Hit
	rig.Until(t, "hits of both hosts meet in one pause", func() bool {
		b.Admin.Do("continue")
		shown = b.Admin.Wait()
		return b.status().Queued == 1
	})
	users[shown.Owner].Do("next")
	other := users[map[string]string{"first": "second", "second": "first"}[shown.Owner]]
	kept := awaitHit(other, func(hit api.Hit) bool {
		return hit.Owner != shown.Owner && hit.Kind == api.HitStop && hit.LetGo && hit.Kept
	})
	other.Do("next", "--hit", kept.ID)
}

func TestAUserWhoHasLeftHoldsTheFleetOnce(t *testing.T) {
	b := startBand(t)
	ada := b.Invite("ada", api.RoleDebug)
	ada.Do("break", "player", here)
	ada.Do("break", "player", "main.play")
	capture := rig.Ask[api.Breakpoint](ada, "break", "player", here, "--capture")
	others := rig.Ask[api.Breakpoint](b.Admin, "break", "bystander", here)
	b.play()
	ada.Wait()
	ada.Do("pause", "--for", "1s")
	b.player.awaitBeats(len(b.player.beats()), 30) // in which it passes both lines
	if left := breakpointsOf(b.Admin); len(left) != 2 || left[0].ID != capture.ID || left[1].ID != others.ID {
		t.Errorf("the breakpoints left are %+v", left)
	}
}

func TestUntilOutlastsTheRestartOfItsOwnAgent(t *testing.T) {
	b := startBand(t)
	b.Admin.Do("break", "player", "main.play", "--times", "1")
	b.play()
	b.Admin.Wait()
	b.Admin.Do("stack")
	rig.Check(t, syscall.Kill(rig.Must(b.Hosts[1].AgentPID(t.Context())), syscall.SIGKILL))
	if hit := rig.Ask[api.FleetState](b.Admin, "until", "player", "main.go:35").Hit; hit.Line != 35 {
		t.Errorf("the step ended at %+v", hit)
	}
}
