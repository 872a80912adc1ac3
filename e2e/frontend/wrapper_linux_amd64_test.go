package frontend

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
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
	equal(t, "the members armed", rig.Ask[api.BreakpointList](u.User, "breakpoints").Breakpoints[0].Armed, 1)
}

func TestRestartOfAWrapperDoesNotWaitForAHelperThatItNoLongerNeeds(t *testing.T) {
	helper := fmt.Sprintf("%q never > said & until [ -s said ]; do sleep 0.1; done; ", rig.Program("go", "e2e/stock/testdata/alarmed"))
	u := startWrapper(t, helper+"exec sh shop", "exec sh shop")
	u.Do("restart", "pricing")
	equal(t, "the members armed", rig.Ask[api.BreakpointList](u.User, "breakpoints").Breakpoints[0].Armed, 1)
}

func TestRestartOfAWrapperAllowsFewerCopiesOfAProgram(t *testing.T) {
	worker := fmt.Sprintf("rm -f said; %q never > said & until [ -s said ]; do sleep 0.1; done; ", rig.Program("go", "e2e/stock/testdata/alarmed"))
	u := startWrapper(t, worker+worker+"sh shop; true", worker+"sh shop; true")
	u.Do("restart", "pricing")
	equal(t, "the members armed", rig.Ask[api.BreakpointList](u.User, "breakpoints").Breakpoints[0].Armed, 1)
}

func TestRestartGoesOnWhenAWrapperDropsAProgram(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	program, helper := rig.Program("go", shopFolder), rig.Program("go", "e2e/stock/testdata/alarmed")
	shop := fmt.Sprintf("%q pricing %q; true", program, u.dir)
	u.write("old", fmt.Sprintf("%q never > /dev/null & %s", helper, shop))
	u.write("service", ". ./old")
	u.up("services: [{group: pricing, command: [sh, service], replicas: 2}]")
	copiesOf := func(s api.Status, file string) int {
		return len(slices.DeleteFunc(slices.Clone(s.Processes), func(p api.Process) bool { return p.Executable != file }))
	}
	rig.Until(t, "it listens", func() bool { return u.read("pricing.address") != "" })
	rig.Must(u.Until(t.Context(), func(s api.Status) bool { return copiesOf(s, program) == 2 && copiesOf(s, helper) == 2 }))
	u.write("service", shop)

	restarted := rig.Ask[api.Restarted](u.User, "restart", "pricing")
	equal(t, "the members restarted", len(restarted.Names), 2)
	if len(restarted.Notes) != 2 || !strings.Contains(restarted.Notes[1], "has yet to run "+filepath.Base(helper)) {
		t.Errorf("the notes are %q", restarted.Notes)
	}
	rig.Must(u.Until(t.Context(), func(s api.Status) bool { return copiesOf(s, program) == 2 && copiesOf(s, helper) == 0 }))
}

// Root's supervisor could read any process, and kill it.
func upWithout(u user, capabilities, fleetFile string) {
	cmd := u.command("up", u.write("fleet.yaml", fleetFile), "--listen", "127.0.0.1:0")
	if os.Geteuid() == 0 {
		without := []string{"setpriv", "--bounding-set=" + capabilities, "--inh-caps=" + capabilities}
		probe := exec.Command(without[0], append(without[1:], "true")...)
		if out, err := probe.CombinedOutput(); err != nil {
			u.T.Skipf("not allowed here: %v %s", err, out)
		}
		cmd.Path, cmd.Args = probe.Path, append(without, cmd.Args...)
	}
	guard := rig.Must(fleettest.Background(cmd, filepath.Join(u.dir, "up.log")))
	u.T.Cleanup(func() { fleettest.Stop(guard) })
}

func TestRestartEndsADaemonThatIsNotDumpable(t *testing.T) {
	t.Parallel()
	u, daemon := newUser(t), rig.Program("go", "e2e/frontend/testdata/hidden")
	upWithout(u, "-sys_ptrace", fmt.Sprintf(`services:
  - {group: app, command: [sh, -c, 'setsid %[1]s app & setsid %[2]s run --group scaled -- %[1]s scaled &']}
  - {group: other, command: [sh, -c, 'setsid %[1]s other &']}`, daemon, rig.Lull()))
	rig.Until(t, "only the daemons are left", func() bool {
		return strings.Count(u.read("ready"), "\n") == 3 && strings.Contains(u.read("up.log"), "app-1 exited")
	})
	u.Do("restart", "app")
	equal(t, "what has ended", u.read("ended"), "app\n")
}

func TestRestartFailsIfItMayNotEndTheOldCopy(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	t.Parallel()
	u := newUser(t)
	upWithout(u, "-kill", fmt.Sprintf("services: [{group: app, command: [%q, app, nobody]}]", rig.Program("go", "e2e/frontend/testdata/hidden")))
	rig.Until(t, "it runs", func() bool { return u.read("ready") != "" })
	defer u.write("quit", "")
	u.Refused("app-1 was not started again", "restart", "app")
	equal(t, "what has started", u.read("ready"), "app\n")
}

func TestRestartEndsADaemonUnderANestedRun(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.write("worker", `trap "echo $1 >> ended; exit" TERM; echo $1 >> ready; while :; do sleep 0.1; done`)
	u.write("service", fmt.Sprintf(`setsid %[1]s run --group app -- sh worker $1 & setsid %[1]s run --group scaled -- sh worker scaled &`, rig.Lull()))
	u.up(`services:
  - {group: app, name: one, command: [sh, service, one]}
  - {group: app, name: two, command: [sh, service, two]}`)
	rig.Until(t, "only the workers are left", func() bool {
		return strings.Count(u.read("ready"), "\n") == 4 && strings.Contains(u.read("up.log"), "one exited")
	})
	u.Do("restart", "one")
	equal(t, "what has ended", u.read("ended"), "one\n")
}

func TestRestartWaitsForAFleetThatIsStarting(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.write("eager", fmt.Sprintf("LULL_HOME=%q %q restart last > said 2>&1; echo $? > code", u.Home, rig.Lull()))
	u.up(`services:
  - {group: eager, command: [sh, eager]}
  - {group: between, command: [sleep, "600"], replicas: 20}
  - {group: last, command: [sleep, "600"]}`)
	rig.Until(t, "the command has ended", func() bool { return u.read("code") != "" })
	equal(t, "its exit code after "+u.read("said"), u.read("code"), "0\n")
}
