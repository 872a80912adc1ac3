package frontend

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
)

func TestAFleetsAgentHasLongerToLeaveThanItsServices(t *testing.T) {
	t.Parallel()
	u, host := newUser(t), newUser(t)
	u.up("services: []")
	file := host.write("fleet.yaml", "services: [{group: app, host: far, command: [sh, -c, 'echo yes > ready; exec sleep 1000']}]")
	supervisor := host.background("agent.log", "agent", "--join", strings.TrimSpace(u.Do("invite", "--host")), "--fleet", file, "--name", "far")
	rig.Until(t, "it is ready", func() bool { return host.read("ready") != "" })
	hosts := u.status().Hosts
	agent := hosts[slices.IndexFunc(hosts, func(h api.Host) bool { return h.Name == "far" })].AgentPID
	watchdog := rig.Must(proc.ReadStat(agent)).Parent
	rig.Halt(t, watchdog)
	rig.Check(t, supervisor.Signal(syscall.SIGTERM))
	time.Sleep(pastGrace)
	rig.Check(t, syscall.Kill(watchdog, syscall.SIGCONT))
	supervisor.Wait()
	equal(t, "the hosts that are left", len(u.status().Hosts), 1)
}
