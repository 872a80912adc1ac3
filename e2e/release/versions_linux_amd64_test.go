package release

import (
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// with returns the same desk with a binary of some version.
func (d desk) with(version string) desk {
	d.lull = rig.Program("go", "cmd/lull", "-ldflags=-X "+modulePath+"/internal/version.release="+version)
	return d
}

func TestAnotherVersionIsRefused(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "").with("v1.0.0")
	_, ticket := d.startCoordinator()
	agent := d.with("v1.0.1").start("host", "agent", "--join", ticket)
	rig.Until(t, "the agent gives up", func() bool { return hasExited(agent) })
	const want = "the agent is lull v1.0.1 and the coordinator is lull v1.0.0"
	if code := agent.Wait().ExitCode(); code != 1 || !strings.Contains(d.log("host"), want) || !strings.Contains(d.log("admin"), want) {
		t.Errorf("the agent's exit code is %d; want 1, and %q in both logs", code, want)
	}
}

func TestUpgradeKeepsServices(t *testing.T) {
	t.Parallel()
	old := newDesk(t, "").with("v1.0.0")
	next := old.with("v1.0.1")
	coordinator, ticket := old.startCoordinator()
	agent := old.start("host", "agent", "--join", ticket)
	service := old.start("host", "run", "--group", "sleeper", "--", "sleep", "1000")
	old.await("the service joins", hasGroup("sleeper"))

	fleettest.Stop(agent)
	agent = next.start("host", "agent")
	rig.Until(t, "the new agent is refused", func() bool {
		return strings.Contains(next.log("host"), `trying again error="the agent is lull v1.0.1 and the coordinator is lull v1.0.0`)
	})
	fleettest.Stop(coordinator)
	next.startCoordinator()
	next.await("the host returns with its service", func(s api.Status) bool { return hasGroup("sleeper")(s) && !s.Hosts[0].Silent })
	if hasExited(agent) || hasExited(service) {
		t.Error("the agent or its service has exited")
	}
}

func hasExited(p *fleettest.Process) bool {
	select {
	case <-p.Exited():
		return true
	default:
		return false
	}
}
