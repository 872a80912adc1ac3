package sharing

import (
	"slices"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestSkippedPassesOutliveTheirHost(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 1)
	leaving := rig.Must(c.AddHost(t.Context()))
	member, address := c.launch(leaving, "leaving", counterProgram())
	c.Admin.Do("break", "counter", "main.serve", "--capture", "--if", `word+"." == "never."`) // only a reader can test it
	skipped := func() bool { return rig.Ask[api.BreakpointList](c.Admin, "breakpoints").Breakpoints[0].Skipped > 0 }
	rig.Until(t, "a flood suspends the condition", func() bool {
		var replies []<-chan string
		for range 200 {
			replies = append(replies, sendTo(address+"/", "word", ""))
		}
		for _, reply := range replies {
			<-reply
		}
		return skipped()
	})
	fleettest.Stop(member)
	rig.Must(c.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == 1 }))
	fleettest.Stop(leaving.Process)
	rig.Must(c.Until(t.Context(), func(s api.Status) bool { return len(s.Hosts) == 1 }))
	if !skipped() {
		t.Fatal("the breakpoint has no skipped pass any more")
	}
	want := rig.Ask[api.BreakpointList](c.Admin, "breakpoints").Breakpoints[0]
	c.loseDisk()
	c.awaitStatus("the other host is back", func(s api.Status) bool { return len(s.Processes) == 1 })
	if got := rig.Ask[api.BreakpointList](c.Admin, "breakpoints").Breakpoints[0]; got.Skipped != want.Skipped || len(got.Faults) == 0 || !slices.Equal(got.Faults, want.Faults) {
		t.Errorf("after a lost disk it has %d skipped passes for %d, with the reasons %v for %v", got.Skipped, want.Skipped, got.Faults, want.Faults)
	}
}
