package frontend

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestRestartLeavesAServiceItsHelpers(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.write("service", `trap 'setsid -w sh -c "sleep 0.5; echo yes > saved"; exit' TERM; echo ready >> ready; while :; do sleep 0.1; done`)
	u.up("services: [{group: app, command: [sh, service]}]")
	rig.Until(t, "it has its trap", func() bool { return u.read("ready") != "" })
	u.Do("restart", "app")
	equal(t, "what it saved", u.read("saved"), "yes\n")
}

func TestUpSaysThatItWaitsForAHostOfItsLastRun(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	const fleet = "services: [{group: app, command: [sleep, '600']}]"
	guard := u.up(fleet)
	other := fleettest.Client{Binary: u.Binary, Home: filepath.Join(u.dir, "other")}
	join := other.Command(t.Context(), "agent", "--name", "other", "--join", rig.Ask[api.Invitation](u.User, "invite", "--host").Ticket)
	agent := rig.Must(fleettest.Background(join, filepath.Join(u.dir, "other.log")))
	rig.Must(u.Until(t.Context(), func(s api.Status) bool { return len(s.Hosts) == 2 }))
	rig.Check(t, guard.Signal(syscall.SIGTERM))
	guard.Wait()
	fleettest.Stop(agent)

	u.background("again.log", "up", filepath.Join(u.dir, "fleet.yaml"), "--listen", "127.0.0.1:0")
	rig.Until(t, "it names the host, or is up", func() bool {
		return strings.Contains(u.read("again.log"), "lull forget other") || strings.Contains(u.read("again.log"), "is up")
	})
	equal(t, "whether it says that it is up", strings.Contains(u.read("again.log"), "is up"), false)
	u.Do("forget", "other")
	rig.Until(t, "it is up", func() bool { return strings.Contains(u.read("again.log"), "is up") })
	equal(t, "the services", len(rig.Ask[api.Status](u.User, "status").Processes), 1)
}

// The script outlives SIGTERM, so the worker is never an orphan.
func TestRestartAsksAWorkerInAnotherGroupToEnd(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.write("worker", `trap "echo yes > saved; exit" TERM; echo ready >> ready; while :; do sleep 0.1; done`)
	u.write("service", `trap : TERM; setsid -w sh worker; true`)
	u.up("services: [{group: app, command: [sh, service]}]")
	rig.Until(t, "it has its trap", func() bool { return u.read("ready") != "" })
	u.Do("restart", "app")
	equal(t, "what it saved", u.read("saved"), "yes\n")
}
