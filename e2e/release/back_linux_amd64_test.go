package release

import (
	"os"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

// This follows the changelog, from the fourth release to three coordinators and back.
func TestGoingBackKeepsHostsAndRevocations(t *testing.T) {
	if *previous == "" {
		t.Skip("it needs -previous")
	}
	t.Parallel()
	fleet := rig.Start(t, fleettest.Config{Lull: *previous, Hosts: 1})
	first, host, admin, ada := fleet.Coordinator, fleet.Hosts[0], fleet.Admin, fleet.Invite("ada", api.RoleDebug)
	admin.Do("break", "later", "main.main", "--new-group", "--log", "kept")
	admin.Do("disable", "1")
	copies := map[string][]byte{}
	startWith := func(binary string) {
		fleet.UseBinary(binary)
		admin.Binary, ada.Binary = binary, binary
		rig.Check(t, first.RestartInPlaceOfTicket())
		rig.Must(fleet.Until(t.Context(), func(api.Status) bool { return true }))
	}
	joinAnew := func() {
		rig.Check(t, host.RestartInPlaceOfTicket("--join", strings.TrimSpace(admin.Do("invite", "--host"))))
		rig.Until(t, "the host has joined", func() bool {
			status, _ := admin.Status(t.Context()) // it is asked again
			return len(status.Hosts) == 1 && !status.Hosts[0].Silent
		})
	}
	for _, stopped := range []struct {
		*fleettest.Daemon
		file string
	}{{host.Daemon, home.Home(host.Home).AgentDB()}, {first, home.Home(first.Home).CoordinatorDB()}} {
		fleettest.Stop(stopped.Process)
		copies[stopped.file] = rig.Must(os.ReadFile(stopped.file))
	}

	startWith(rig.Lull())
	rig.Check(t, fleet.AddCoordinators(t.Context(), 2))
	joinAnew()
	admin.Do("enable", "1")
	fleettest.Stop(first.Process)
	rig.Must(fleet.Leader(t.Context()))
	admin.Do("revoke", "ada")

	admin.Do("clear", "--all")
	leader := rig.Must(fleet.Leader(t.Context()))
	fleettest.Stop(host.Process)
	for _, d := range fleet.Coordinators {
		fleettest.Stop(d.Process)
	}
	copies[home.Home(first.Home).Identity()] = rig.Must(os.ReadFile(home.Home(leader.Home).Identity()))
	for file, data := range copies {
		rig.Check(t, os.WriteFile(file, data, 0o600))
	}
	rig.Check(t, os.Remove(home.Home(first.Home).CoordinatorLog()))
	startWith(*previous)
	joinAnew()
	ada.Refused("was revoked", "status")
}
