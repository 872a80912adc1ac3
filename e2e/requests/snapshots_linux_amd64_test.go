package requests

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func processesOf(stack api.Stack) (names []string) {
	for _, frame := range stack.Frames {
		if frame.Gap == "" {
			names = append(names, frame.Process)
		}
	}
	return slices.Compact(names)
}

func TestASnapshotNeedsNoBreakpoint(t *testing.T) {
	o := threeDesks(t)
	ada := o.Invite("ada", api.RoleSnapshot)
	idle := rig.Ask[api.Taken](ada, "snapshot", "--group", "middle").Hit
	if stack := rig.Ask[api.Stack](ada, "stack", "--hit", idle.ID); stack.Frames[stack.Opening].Function != "main.main" {
		t.Errorf("an idle group opens at %+v", stack.Frames[stack.Opening])
	}

	o.send("/via/via/stuck/1")
	o.send("/via/via/stuck/2")
	o.await("/via/via/stuck/1", "back", "stuck")
	request := o.await("/via/via/stuck/2", "back", "stuck")
	o.Invite("lou", api.RoleLook).Refused("snapshot", "snapshot", "--request", request.ID)
	ada.Refused("may have ended", "snapshot", "--request", request.ID+"0")
	ada.Refused("--request or --group", "snapshot")

	hit := rig.Ask[api.Taken](ada, "snapshot", "--request", request.ID).Hit
	stack := rig.Ask[api.Stack](ada, "stack", "--hit", hit.ID)
	if !isAt(hit.File, hit.Line, "stuck") || stack.Frames[0].Place.Goroutine != request.Goroutine || !slices.Equal(processesOf(stack), []string{"back", "middle", "front"}) {
		t.Errorf("the snapshot of %+v is %+v, with %+v", request, hit, stack.Frames)
	}
	if got := ada.Print("ticket", "--hit", hit.ID); got != `"2"` {
		t.Errorf("its ticket is %s", got)
	}
	if found := goroutinesOf(rig.Ask[api.GoroutineList](ada, "goroutines", "*", "--hit", hit.ID), request.ID); found["front"].Operation != request.Operation {
		t.Errorf("its goroutines are %+v", found)
	}
	file := filepath.Join(o.Dir, "stuck.lull")
	ada.Do("save", "--hit", hit.ID, file)
	for _, command := range []string{"requests", "pause", "discard"} {
		ada.Refused("has no fleet", "open", file, command)
	}
	if got := ada.Do("open", file, "print", "ticket"); !strings.Contains(got, `"2"`) || !strings.Contains(ada.Do("hits", "--mine"), hit.ID) {
		t.Errorf("its file has the ticket %s, or its hit is not listed", got)
	}

	o.send("/via/spin/")
	busy := rig.Ask[api.Taken](ada, "snapshot", "--request", o.await("/via/spin/", "middle", "spin").ID).Hit
	if frame := rig.Ask[api.Frame](ada, "list", "--hit", busy.ID); !isAt(frame.File, frame.Line, "spin") {
		t.Errorf("a request that computes opens at %+v", frame)
	}
}

func TestAPauseByHandIsKept(t *testing.T) {
	o := threeDesks(t)
	o.send("/via/stuck/3")
	rig.Until(t, "it is old", func() bool { return len(o.list("--older", "1200ms").Requests) == 1 })
	o.Admin.Do("pause")
	state := rig.Ask[api.FleetState](o.Admin, "continue", "--keep")
	rig.Check(t, o.get(t.Context(), 2, "/release/"))
	if got := o.Admin.Print("main.isReleased.Load()", "--hit", state.Kept.ID, "--process", "back"); got != "false" || state.State != api.Running {
		t.Errorf("in the pause, a global was %s; the fleet is now %s", got, state.State)
	}
	if text := o.Admin.Do("goroutines", "*", "--hit", state.Kept.ID); strings.Count(text, "(GET /via/stuck/3)") != 2 {
		t.Errorf("the request is not among its goroutines:\n%s", text)
	}
}

func TestUnderLoadASnapshotIsOfItsOwnRequest(t *testing.T) {
	o := threeDesks(t)
	o.load(4, func(client, n int) string { return fmt.Sprintf("/via/slow/%d-%d", client, n) }, func(string) {})
	for taken := 0; taken < 8; {
		for _, r := range o.list("--older", "20ms").Requests {
			if !isAt(r.File, r.Line, "slow") {
				continue
			}
			got, err := fleettest.Ask[api.Taken](t.Context(), o.Client, "snapshot", "--request", r.ID)
			if err != nil && !strings.Contains(err.Error(), "may have ended") && !strings.Contains(err.Error(), "just before") {
				t.Fatal(err)
			}
			if err != nil {
				break
			}
			if frame := rig.Ask[api.Frame](o.Admin, "list", "--hit", got.Hit.ID); isAt(frame.File, frame.Line, "slow") {
				taken++
				if path := o.Admin.Print("path", "--hit", got.Hit.ID); "GET /via"+strings.Trim(path, `"`) != r.Operation {
					t.Fatalf("the snapshot of %s has %s", r.Operation, path)
				}
			}
			break
		}
	}
}
