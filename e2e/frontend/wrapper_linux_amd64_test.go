package frontend

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
)

// startWrapper runs a script whose first run starts the shop at once. Any later one runs other commands, which may call shop.
func startWrapper(t *testing.T, first, later string) user {
	t.Parallel()
	u := newUser(t)
	program := rig.Program("go", shopFolder)
	u.write("shop", fmt.Sprintf("exec %q pricing %q", program, u.dir))
	u.write("service", fmt.Sprintf("if [ -e pricing.address ]; then\n%s\nelse\n%s\nfi", later, first))
	u.up("services: [{group: pricing, command: [sh, service]}]")
	rig.Until(t, "it listens", func() bool { return u.read("pricing.address") != "" })
	rig.Must(u.Until(t.Context(), func(s api.Status) bool {
		return slices.ContainsFunc(s.Processes, func(p api.Process) bool { return p.Executable == program })
	}))
	u.Do("break", "pricing", quoteLocation)
	return u
}

func TestRestartOfAWrapperReturnsWithItsProgramArmed(t *testing.T) {
	for name, script := range map[string][2]string{
		"exec":   {"exec sh shop", "sleep 3; exec sh shop"},
		"child":  {"sh shop; true", "sleep 3; sh shop; true"},
		"daemon": {"setsid sh shop &", "setsid sh -c 'sleep 3; sh shop' &"},
	} {
		t.Run(name, func(t *testing.T) {
			u := startWrapper(t, script[0], script[1])
			u.Do("restart", "pricing")
			equal(t, "the members armed", rig.Ask[api.BreakpointList](u.User, "breakpoints").Breakpoints[0].Armed, 1)
		})
	}
}

func TestRestartOfAWrapperThatFailsSaysSo(t *testing.T) {
	startWrapper(t, "exec sh shop", "sleep 1; exit 3").Refused("exited with code 3", "restart", "pricing")
}

func TestRestartOfAWrapperWaitsForItsProgramAndNotItsHelper(t *testing.T) {
	helper := fmt.Sprintf("rm -f said; %q never > said & until [ -s said ]; do sleep 0.1; done; ", rig.Program("go", "e2e/stock/testdata/alarmed"))
	u := startWrapper(t, helper+"sleep 0.1; sh shop; true", helper+"sleep 4; sh shop; true")
	u.Do("restart", "pricing")
	var err error
	if rig.Ask[api.BreakpointList](u.User, "breakpoints").Breakpoints[0].Armed == 0 {
		err = errors.New("restart has returned, and the program has yet to start")
	}
	knownbug.Expect(t, "restart-takes-helper-for-program", err)
}

func TestRestartEndsADaemonUnderANestedRun(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.write("worker", `trap "echo yes >> ended; exit" TERM; echo yes >> ready; while :; do sleep 0.1; done`)
	u.up(fmt.Sprintf(`services: [{group: app, command: [sh, -c, 'setsid %s run --group app -- sh worker &']}]`, rig.Lull()))
	rig.Until(t, "only the worker is left", func() bool { return u.read("ready") != "" && strings.Contains(u.read("up.log"), "app-1 exited") })
	u.Do("restart", "app")
	rig.Until(t, "the next worker is ready", func() bool { return strings.Count(u.read("ready"), "\n") == 2 })
	var err error
	if u.read("ended") == "" {
		err = errors.New("the old copy runs beside the new one")
	}
	knownbug.Expect(t, "restart-spares-old-copy", err)
}
