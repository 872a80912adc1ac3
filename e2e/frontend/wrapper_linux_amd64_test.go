package frontend

import (
	"fmt"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
)

func TestRestartOfAWrapperReturnsWithItsProgramArmed(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	const script = "if [ -e pricing.address ]; then sleep 3; fi; exec %q pricing %q" // only a restart is slow
	program := rig.Program("go", shopFolder)
	u.write("service", fmt.Sprintf(script, program, u.dir))
	u.up("services: [{group: pricing, command: [sh, service]}]")
	rig.Until(t, "it listens", func() bool { return u.read("pricing.address") != "" })
	rig.Must(u.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == 1 && s.Processes[0].Executable == program }))
	u.Do("break", "pricing", quoteLocation)
	u.Do("restart", "pricing")
	var err error
	if armed := rig.Ask[api.BreakpointList](u.User, "breakpoints").Breakpoints[0].Armed; armed != 1 {
		err = fmt.Errorf("restart returned with %d members armed", armed)
	}
	knownbug.Expect(t, "restart-waits-only-for-wrapper", err)
}
