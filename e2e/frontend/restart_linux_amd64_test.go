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
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
)

// The new build is one that no reader has seen, so its breakpoint takes a while to plan.
func TestRestartReturnsWithBreakpointsArmed(t *testing.T) {
	for _, name := range []string{"up", "agent"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUser(t)
			program, host := filepath.Join(u.dir, "pricing"), u
			rig.Check(t, os.Symlink(rig.Program("go", shopFolder), program))
			fleet := fmt.Sprintf("services:\n  - group: pricing\n    command: [%q, pricing, %q]\n", program, u.dir)
			if name == "up" {
				u.up(fleet)
			} else {
				u.up("services: []")
				host = newUser(t)
				host.background("agent.log", "agent", "--join", strings.TrimSpace(u.Do("invite", "--host")), "--fleet", host.write("fleet.yaml", fleet+"    host: far\n"), "--name", "far")
			}
			rig.Until(t, "it listens", func() bool { return u.read("pricing.address") != "" && len(u.status().Processes) == 1 })
			old := u.status().Processes[0]
			u.Do("break", "pricing", quoteLocation)

			u.Do("pause")
			host.fails([]string{"restart", "pricing"}, "the fleet is stopped")
			u.Do("continue")

			rig.Check(t, os.Remove(program))
			rig.Check(t, os.Symlink(rig.Program(rig.Lull(), shopFolder, "--debug-main", "-trimpath"), program))
			client := u.API()
			host.Do("restart", "pricing")
			breakpoint := rig.Must(api.GetBreakpoints.Call(t.Context(), client, api.None{})).Breakpoints[0]
			equal(t, "the members that are armed", breakpoint.Armed, 1)
			equal(t, "whether the new build has joined", slices.ContainsFunc(u.status().Processes, func(p api.Process) bool { return p.Build != old.Build }), true)
		})
	}
}

func TestCommandsFailIfTheirOutputIsLost(t *testing.T) {
	s := startShop(t)
	s.Do("break", "pricing", quoteLocation, "--log", "quoted")
	s.order(1)()
	full := rig.Must(os.OpenFile("/dev/full", os.O_WRONLY, 0))
	defer full.Close()
	for _, line := range []string{"status", "invite --user olga", "hits --follow --last 1", "hits --follow --last 1 --json", "debug"} {
		var stderr strings.Builder
		cmd := s.command(strings.Fields(line)...)
		cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader("breakpoints\n"), full, &stderr
		_ = cmd.Run() // the code is checked
		equal(t, "the exit code of "+line, cmd.ProcessState.ExitCode(), 1)
		inOrder(t, stderr.String(), "no space left")
	}
}

// The new process is frozen, and so traced again, soon after it has been let go.
func TestRestartReturnsAtAStopInStartUp(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.up(fmt.Sprintf("services: [{group: pricing, command: [%q, pricing, %q]}]", rig.Program("go", shopFolder), u.dir))
	rig.Until(t, "it listens", func() bool { return u.read("pricing.address") != "" })
	u.Do("break", "pricing", "main.main")
	for range 8 {
		restart := u.background("restart.log", "restart", "pricing")
		u.Wait()
		rig.Until(t, "restart returns", func() bool { return strings.Contains(u.read("restart.log"), "Restarted") })
		equal(t, "the exit code", restart.Wait().ExitCode(), 0)
		rig.Check(t, os.Remove(filepath.Join(u.dir, "restart.log")))
		u.Do("continue")
	}
}

func TestRestartEndsOnlyWhatItCanStart(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	binary, logs := filepath.Join(u.dir, "lull"), filepath.Join(u.dir, "logs")
	rig.Check(t, exec.Command("cp", rig.Lull(), binary).Run()) // another test's fork could keep a file of ours open, and so busy
	up := u.command("up", u.write("fleet.yaml", "services: [{group: nap, command: sleep 1000}]"), "--listen", "127.0.0.1:0", "--logs", logs)
	up.Path = binary
	process := rig.Must(fleettest.Background(up, filepath.Join(u.dir, "up.log")))
	t.Cleanup(func() { fleettest.Stop(process) })
	serviceAfter := func(old int) (pid int) {
		rig.Until(t, "a new process has joined", func() bool {
			if status, err := u.Status(t.Context()); err == nil && len(status.Processes) == 1 {
				pid = status.Processes[0].PID
			}
			return pid != 0 && pid != old
		})
		return pid
	}
	pid := serviceAfter(0)
	for _, removed := range []string{logs, binary} {
		rig.Check(t, os.RemoveAll(removed))
		u.Do("restart", "nap")
		pid = serviceAfter(pid)
	}

	service := rig.Must(proc.Identify(pid))
	rig.Check(t, os.RemoveAll(logs))
	u.write("logs", "")
	u.fails([]string{"restart", "nap"}, "nap-1 was left as it is", "logs")
	equal(t, "whether it lives", service.Alive(), true)
}
