package sharing

import (
	"slices"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/inject/trap"
)

func TestOnlyTheNewestAreLeftOutOfACrowdedLine(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	for _, user := range []rig.User{c.Admin, c.Invite("bob", api.RoleAdmin)} {
		client := user.API()
		for range trap.MaxSharers/2 + 5 {
			rig.Must(api.Break.Call(t.Context(), client, api.BreakpointSpec{Group: "counter", Location: "main.serve", Capture: true, NewGroup: true}))
		}
	}
	c.launch(c.Hosts[0], "counter-1", counterProgram())
	c.awaitStatus("the member is listed", func(s api.Status) bool { return len(s.Processes) == 1 })
	var all []api.Breakpoint
	rig.Until(t, "each breakpoint is armed or refused", func() bool {
		all = c.breakpoints()
		return !slices.ContainsFunc(all, func(b api.Breakpoint) bool { return b.Pending })
	})
	if i := slices.IndexFunc(all, func(b api.Breakpoint) bool { return b.Armed == 0 }); i != trap.MaxSharers {
		t.Errorf("the first that is not armed comes after %d others", i)
	}
}
