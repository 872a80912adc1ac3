package frontend

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
)

// running returns the command line of each live process whose home is the user's, or lies inside it.
func (u user) running() map[int]string {
	found := map[int]string{}
	for _, entry := range rig.Must(os.ReadDir("/proc")) {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			if environment, _ := proc.Read(pid, "environ"); strings.Contains(string(environment), "LULL_HOME="+u.Home) {
				command, _ := proc.Read(pid, "cmdline")
				found[pid] = strings.ReplaceAll(string(command), "\x00", " ")
			}
		}
	}
	return found
}

// pidOf finds the one process of the user's that runs a command of lull, other than spared.
func (u user) pidOf(command string, spared int) int {
	u.T.Helper()
	for pid, line := range u.running() {
		if pid != spared && strings.HasPrefix(line, rig.Lull()+" "+command+" ") {
			return pid
		}
	}
	u.T.Fatalf("no lull %s among %v", command, u.running())
	return 0
}

func (u user) kill(command string, spared int) {
	u.T.Helper()
	rig.Check(u.T, syscall.Kill(u.pidOf(command, spared), syscall.SIGKILL))
}

// awkward has a service that cleans up when asked to, and one that leaves a process in another session.
const awkward = `
services:
  - group: tidy
    command: [sh, -c, 'trap "echo yes > tidied; exit" TERM; echo yes > tidy; while :; do sleep 0.1; done']
  - group: escaper
    host: h2
    command: [sh, -c, '(setsid sleep 1000 &); echo yes > escaper; exec sleep 1000']
`

func TestUpLeavesNothingBehind(t *testing.T) {
	for name, test := range map[string]struct {
		end func(u user, guard *os.Process) error
	}{
		"SIGINT":            {func(_ user, guard *os.Process) error { return guard.Signal(syscall.SIGINT) }},
		"SIGTERM":           {func(_ user, guard *os.Process) error { return guard.Signal(syscall.SIGTERM) }},
		"killed":            {func(_ user, guard *os.Process) error { return guard.Kill() }},
		"supervisor killed": {func(u user, guard *os.Process) error { u.kill("up", guard.Pid); return nil }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUser(t)
			guard := u.up(awkward)
			rig.Until(t, "the services are ready", func() bool { return u.read("tidy") != "" && u.read("escaper") != "" })
			u.Do("pause")
			rig.Check(t, test.end(u, guard.Process))
			equal(t, "a clean exit", guard.Wait().Success(), strings.HasPrefix(name, "SIG"))
			rig.Until(t, "every process is gone", func() bool { return len(u.running()) == 0 })
			equal(t, "the service's own clean-up", u.read("tidied"), "yes\n")

			// The home works again, though host h2 is no longer part of it.
			u.up("services: [{group: idle, command: [sleep, 1000]}]")
			equal(t, "the number of processes", len(u.status().Processes), 1)
			u.Do("pause")
		})
	}
}

func TestUpRestartsAKilledCoordinator(t *testing.T) {
	s := startShop(t)
	s.Do("break", "pricing", quoteLocation)
	waiting := s.background("wait.log", "wait", "--timeout", rig.Patience.String())
	s.kill("coordinator", 0)
	rig.Until(t, "hits may stop the fleet again", func() bool {
		status, _ := s.Status(t.Context())
		return strings.Contains(s.read("up.log"), "starting it again") && status.Clock.Engaged && len(status.Processes) == 2
	})
	price := s.order(1)
	equal(t, "the exit code of a wait from before", waiting.Wait().ExitCode(), 0)
	inOrder(t, s.read("wait.log"), "main.quote")
	s.Do("continue")
	equal(t, "the price", price(), "8")
	s.fails([]string{"up"}, "already up")
}

const talkative = `
services:
  - group: echo
    replicas: 2
    dir: work
    env: {GREETING: "007"}
    command: [sh, -c, 'printf "$GREETING in ${PWD##*/}\033[2J\n"; exit 3']
`

func TestUpShowsOutputAndExits(t *testing.T) {
	t.Parallel()
	for _, toFiles := range []bool{false, true} {
		u := newUser(t)
		rig.Check(t, os.Mkdir(filepath.Join(u.dir, "work"), 0o700))
		file, want, flags := "up.log", `echo-2 | 007 in work\x1b[2J`, []string{}
		if toFiles {
			file, want, flags = "logs/echo-2.log", "007 in work\x1b[2J", []string{"--logs", filepath.Join(u.dir, "logs")}
		}
		u.up(talkative, flags...)
		rig.Until(t, "the output and the exit are shown", func() bool {
			return strings.Contains(u.read(file), want) && strings.Contains(u.read("up.log"), "lull: echo-2 exited with code 3")
		})
	}
}

func TestAnAgentRunsItsPartOfAFleetFile(t *testing.T) {
	s := startShop(t)
	host := newUser(t)
	file := host.write("fleet.yaml", "services:\n"+
		"  - {group: here, host: far, command: [sh, -c, 'env > env; exec sleep 1000']}\n"+
		"  - {group: elsewhere, command: [missing]}\n")
	join := []string{"agent", "--join", strings.TrimSpace(s.Do("invite", "--host")), "--fleet", file, "--name"}
	host.fails(append(join, "fra"), `did you mean "far"`)
	agent := host.background("agent.log", append(join, "far")...)
	rig.Until(t, "the service has joined", func() bool {
		return host.read("env") != "" && slices.ContainsFunc(s.status().Processes, func(p api.Process) bool { return p.Name == "here-1" && p.Host == "far" })
	})
	equal(t, "whether the service was given the ticket", strings.Contains(host.read("env"), "lull1_"), false)
	rig.Check(t, agent.Signal(syscall.SIGTERM))
	equal(t, "the exit code", agent.Wait().ExitCode(), 0)
	equal(t, "what is left", fmt.Sprint(host.running()), "map[]")
	equal(t, "the number of hosts", len(s.status().Hosts), 2)
}
