package frontend

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

// pastGrace is real time in which a service that is asked to end would have been killed.
const pastGrace = 6 * time.Second

// pauser stops the fleet itself when it is asked to end, and saves after that pause.
func pauser(admin user) string {
	return fmt.Sprintf(`services:
  - group: app
    command: [sh, -c, 'trap "LULL_HOME=%s %s pause; echo yes > saved; exit" TERM; echo yes > ready; while :; do sleep 0.1; done']
`, admin.Home, rig.Lull())
}

// outlastGrace waits for a pause, and ends it late.
func (u user) outlastGrace() {
	u.T.Helper()
	rig.Until(u.T, "the fleet is paused", func() bool { return u.status().State == api.Paused })
	time.Sleep(pastGrace)
	u.Do("continue", "--force")
}

func TestRestartWaitsOutAPause(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.up(pauser(u))
	rig.Until(t, "it is ready", func() bool { return u.read("ready") != "" })
	restart := u.background("restart.log", "restart", "app")
	u.outlastGrace()
	equal(t, "the exit code", restart.Wait().ExitCode(), 0)
	equal(t, "what it saved", u.read("saved"), "yes\n")
}

func TestAnAgentsFleetWaitsOutAPause(t *testing.T) {
	t.Parallel()
	u, host := newUser(t), newUser(t)
	u.up("services: []")
	file := host.write("fleet.yaml", pauser(u)+"    host: far\n")
	agent := host.background("agent.log", "agent", "--join", strings.TrimSpace(u.Do("invite", "--host")), "--fleet", file, "--name", "far")
	rig.Until(t, "it is ready", func() bool { return host.read("ready") != "" })
	rig.Check(t, agent.Signal(syscall.SIGTERM))
	u.outlastGrace()
	agent.Wait()
	equal(t, "what it saved", host.read("saved"), "yes\n")
}

func TestUpEndsInOrderAtAnotherUsersBreakpoint(t *testing.T) {
	t.Parallel()
	u, ada := newUser(t), newUser(t)
	guard := u.up(fmt.Sprintf(`services:
  - {group: ticker, command: [sh, -c, 'trap "" TERM; %s & trap "sleep 1; echo yes > saved; kill -9 $!; exit" TERM; echo yes > ready; wait']}
`, rig.Program("go", "e2e/frontend/testdata/busy")))
	rig.Until(t, "it is ready", func() bool { return u.read("ready") != "" })
	rig.Until(t, "its program has joined", func() bool {
		return slices.ContainsFunc(u.status().Processes, func(p api.Process) bool { return p.Build != "" })
	})
	ada.Do("login", strings.TrimSpace(u.Do("invite", "--user", "ada")))
	ada.Do("break", "ticker", "main.work")
	ada.Wait()
	rig.Check(t, guard.Signal(syscall.SIGTERM))
	guard.Wait()
	equal(t, "what it saved", u.read("saved"), "yes\n")
}

func TestUpSparesAFreezerThatOutlivedItsAgent(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	up := u.up(`services: [{group: idle, command: [sleep, "1000"]}]`)
	rig.Until(t, "the service joins", func() bool { return len(u.status().Processes) == 1 })
	u.Do("pause")
	old := u.status().Hosts[0].AgentPID
	rig.Check(t, syscall.Kill(old, syscall.SIGKILL))
	rig.Until(t, "another agent joins", func() bool { s := u.status(); return s.Hosts[0].AgentPID != old && len(s.Processes) == 1 })
	rig.Check(t, up.Signal(syscall.SIGTERM))
	up.Wait()
	if log := u.read("up.log"); strings.Contains(log, "the process that freezes services has ended") {
		t.Errorf("the freezer was taken for a service:\n%s", log)
	}
}

func TestUpAsksAWorkerInAnotherGroupToEnd(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.write("worker", `trap "echo yes > saved; exit" TERM; echo yes > ready; while :; do sleep 0.1; done`)
	guard := u.up(`services: [{group: app, command: [sh, -c, 'trap : TERM; setsid sh worker & wait; wait']}]`)
	rig.Until(t, "it is ready", func() bool { return u.read("ready") != "" })
	rig.Check(t, guard.Signal(syscall.SIGTERM))
	guard.Wait()
	equal(t, "what it saved", u.read("saved"), "yes\n")
}

func TestRestartEndsWhatAStartScriptLeft(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.write("worker", `trap "echo $1 >> ended; exit" TERM; echo $1 >> ready; while :; do sleep 0.1; done`)
	u.up(`services:
  - {group: app, command: [sh, -c, 'sh worker app & setsid sh worker app &']}
  - {group: other, command: [sh, -c, 'setsid sh worker other &']}`)
	rig.Until(t, "only the workers are left", func() bool {
		return strings.Count(u.read("ready"), "\n") == 3 && strings.Contains(u.read("up.log"), "app-1 exited")
	})
	u.Do("restart", "app")
	equal(t, "what has ended", u.read("ended"), "app\napp\n")
}

func TestUpKeepsEveryOtherFleetsTicket(t *testing.T) {
	t.Parallel()
	u, other := newUser(t), newUser(t)
	runOnce := func(u user, during func()) {
		guard := u.up("services: []")
		during()
		rig.Check(t, guard.Signal(syscall.SIGTERM))
		guard.Wait()
	}
	var tickets []string
	runOnce(other, func() { tickets = []string{other.Do("invite", "--user", "ada"), other.Do("invite", "--user", "bob")} })
	rig.Check(t, home.Home(u.Home).Create())
	for _, ticket := range tickets {
		rig.Check(t, os.WriteFile(filepath.Join(u.Home, "login"), []byte(ticket), 0o600))
		runOnce(u, func() {})
	}
	runOnce(u, func() {})
	equal(t, "the tickets kept", u.read("home/login.old.1")+u.read("home/login.old"), tickets[0]+tickets[1])
}

func TestUpRefusesReplicasThatShareAProbe(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	guard := u.background("up.log", "up", u.write("fleet.yaml", "services:\n- {group: a, replicas: 2, command: [true], probes: ['1=tcp://127.0.0.1:2']}"), "--listen", "127.0.0.1:0")
	rig.Until(t, "it says something", func() bool { return strings.Contains(u.read("up.log"), "\n") })
	inOrder(t, u.read("up.log"), "fleet.yaml:2: a-1 and a-2 both have a probe")
	equal(t, "whether it succeeded", guard.Wait().Success(), false)
}
