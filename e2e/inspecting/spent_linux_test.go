package inspecting

import (
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// Order 4 has been freed by the breakpoint's line. The caller still holds orders 1, 2 and 3, which only a reader can prove.
func TestConditionFollowsASpentPointerOnlyWithProof(t *testing.T) {
	t.Parallel()
	d := start(t, rig.Program(rig.Lull(), "e2e/inspecting/testdata/spent"))
	d.arm("spent/main.go:35", "--if", "o.id != 1", "--hit-count", "2")
	equal(t, "the second order that is not 1", d.valuesAtStops(d.members[0].send("", 0), "o.id"), "3")
	var faults []api.Fault
	rig.Until(t, "the owner is told of order 4", func() bool {
		faults = rig.Ask[api.BreakpointList](d.User, "breakpoints").Breakpoints[0].Faults
		return len(faults) > 0
	})
	if len(faults) != 1 || faults[0].Passes != 1 || !strings.Contains(faults[0].Reason, "freed") {
		t.Errorf("the faults are %v", faults)
	}
}
