package snapshots

import (
	"fmt"
	"slices"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/front/client"
)

func TestARecordTellsARemoteCalleeFromACaller(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	hit := a.take(a.Admin, 1, "front", fmt.Sprint("main.go:", lineOf("// SEND")), "--if", `peer == "ledger" && from == ""`, "--record", "12", "--into")
	steps := rig.Ask[api.StepList](a.Admin, "steps", "--hit", hit.ID).Steps
	first := func(from int, function string) int {
		i := slices.IndexFunc(steps[from:], func(step api.Hit) bool { return step.Function == function })
		if i < 0 {
			t.Fatalf("no step in %s:\n%s", function, a.Admin.Do("steps", "--hit", hit.ID))
		}
		return from + i
	}
	callee := first(0, "main.ledger")
	back := first(callee, "main.ask")
	move := func(from int, kind api.StepKind) int {
		return rig.Must(client.StepInRecord(t.Context(), a.Admin.API(), steps, from, kind))
	}
	equal(t, "the step after the call", move(0, api.StepOver), back)
	equal(t, "the step out of the caller", move(0, api.StepOut), first(back, "main.front"))
	equal(t, "the step out of the callee", move(callee, api.StepOut), back)
}
