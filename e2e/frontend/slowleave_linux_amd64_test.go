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
	var agent int
	rig.Until(t, "its agent has joined", func() bool {
		hosts := u.status().Hosts
		if i := slices.IndexFunc(hosts, func(h api.Host) bool { return h.Name == "far" }); i >= 0 {
			agent = hosts[i].AgentPID
		}
		return agent != 0
	})
	watchdog := rig.Must(proc.ReadStat(agent)).Parent
	rig.Halt(t, watchdog)
	rig.Check(t, supervisor.Signal(syscall.SIGTERM))
	time.Sleep(pastGrace)
	rig.Check(t, syscall.Kill(watchdog, syscall.SIGCONT))
	supervisor.Wait()
	equal(t, "the hosts that are left", len(u.status().Hosts), 1)
}
