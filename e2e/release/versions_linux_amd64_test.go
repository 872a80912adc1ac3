package release

import (
	"fmt"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

// with returns the same desk with a binary of some version.
func (d desk) with(version string) desk {
	d.lull = rig.Program("go", "cmd/lull", "-ldflags=-X "+modulePath+"/internal/base/version.release="+version)
	return d
}

func TestAnotherProtocolIsRefused(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "").with("v1.0.0")
	_, text := d.startCoordinator()
	client := rig.Must(ticket.Parse(text)).Client()
	defer client.Close()
	_, err := hostapi.Join.Call(t.Context(), client, hostapi.JoinRequest{Protocol: 4, Version: "v0.9.0", Name: "host"})
	want := fmt.Sprintf("the agent is lull v0.9.0 (protocol 4) and the coordinator is lull v1.0.0 (protocol %d)", hostapi.Protocol)
	if rpc.CodeOf(err) != rpc.Invalid || !strings.Contains(err.Error(), want) || !strings.Contains(d.log("admin"), want) {
		t.Errorf("got %v; want %q, in the coordinator's log too", err, want)
	}
}

// Both releases are today's source. TestOlderFormatsOpenWhole has what earlier ones wrote.
func TestRollingUpgradeKeepsServicesAndStops(t *testing.T) {
	t.Parallel()
	old := newDesk(t, "").with("v1.0.0")
	next := old.with("v1.0.1")
	coordinator, ticket := old.startCoordinator()
	agent := old.start("host", "agent", "--join", ticket)
	service := old.start("host", "run", "--group", "sleeper", "--", "sleep", "1000")
	old.await("the service joins", hasGroup("sleeper"))
	expectStops := func(notPID int) {
		next.await("the host is back with its service", func(s api.Status) bool {
			return hasGroup("sleeper")(s) && !s.Hosts[0].Silent && s.Hosts[0].AgentPID != notPID
		})
		next.user("admin").Do("pause")
		next.user("admin").Do("continue")
	}

	oldPID := rig.Ask[api.Status](old.user("admin"), "status").Hosts[0].AgentPID
	fleettest.Stop(agent)
	agent = next.start("host", "agent")
	expectStops(oldPID)
	fleettest.Stop(coordinator)
	next.startCoordinator()
	expectStops(0)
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
