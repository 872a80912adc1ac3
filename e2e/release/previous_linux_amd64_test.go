package release

import (
	"flag"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
)

var (
	previous   = flag.String("previous", "", "a binary of an earlier release, for the tests of an upgrade")
	sameLayout = flag.Bool("same-layout", false, "that release put the same stubs into services, so they must stay armed")
)

func TestUpgradeStrandsNoHitOrTrap(t *testing.T) {
	if *previous == "" {
		t.Skip("it needs -previous")
	}
	t.Parallel()
	old := newDesk(t, *previous)
	next := old.with("v9.0.0")
	shop := old.buildShop()
	coordinator, ticket := old.startCoordinator()
	watchdog := old.start("host", "agent", "--join", ticket)
	var services []*fleettest.Process
	for _, service := range []string{"pricing", "checkout"} {
		services = append(services, old.start("host", "run", "--group", service, "--", shop, service, filepath.Clean(old.dir)))
		old.addressOf(service)
	}
	order := func() {
		response, err := http.Get("http://" + old.addressOf("checkout") + "/?quantity=6")
		rig.Check(t, err)
		defer response.Body.Close()
		rig.Must(io.Copy(io.Discard, response.Body))
	}
	old.user("admin").Do("break", "pricing", "main.quote", "--capture")
	old.user("admin").Do("break", "pricing", "main.quote", "--log", "passed", "--hit-count", "% 2")
	order()
	rig.Until(t, "the first hit is listed", func() bool { return len(rig.Ask[api.HitList](old.user("admin"), "hits").Hits) == 1 })
	agent := rig.Must(proc.Identify(rig.Ask[api.Status](old.user("admin"), "status").Hosts[0].AgentPID))
	rig.Check(t, syscall.Kill(watchdog.Pid, syscall.SIGKILL))
	rig.Until(t, "the agent follows its watchdog", func() bool { return !agent.Alive() })
	for range 5 {
		order()
	}
	fleettest.Stop(coordinator)

	next.start("admin", "coordinator")
	next.start("host", "agent")
	admin := next.user("admin")
	next.await("the services are told to restart, if they must", func(s api.Status) bool {
		return len(s.Processes) == 2 && !slices.ContainsFunc(s.Processes, func(p api.Process) bool { return strings.Contains(p.Note, "restart it") == *sameLayout })
	})
	rig.Until(t, "the unread hits are listed", func() bool { return len(rig.Ask[api.HitList](admin, "hits").Hits) == 6+3 })
	order()
	armed, passes := 0, 6
	if *sameLayout {
		order()
		armed, passes = 1, 8
		rig.Until(t, "the new hits are listed", func() bool { return len(rig.Ask[api.HitList](admin, "hits").Hits) == 8+4 })
	}
	admin.Do("pause")
	admin.Do("continue")
	for _, b := range rig.Ask[api.BreakpointList](admin, "breakpoints").Breakpoints {
		if b.Armed != armed || len(b.Unarmed) != 1-armed || b.Hits != passes/b.ID {
			t.Errorf("got %+v", b)
		}
	}
	if slices.ContainsFunc(services, hasExited) {
		t.Error("a service has exited")
	}
}

// This follows step 3 in CHANGELOG.md, with the signal that it names.
func TestUpgradeStepsLoseNoPassOrPause(t *testing.T) {
	if *previous == "" || !*sameLayout {
		t.Skip("it needs -previous and -same-layout")
	}
	t.Parallel()
	signal := syscall.SIGTERM
	if strings.Contains(string(rig.Must(os.ReadFile("../../CHANGELOG.md"))), "systemctl kill -s KILL lull-agent") {
		signal = syscall.SIGKILL
	}
	old := newDesk(t, *previous)
	next := old.with("v9.0.0")
	shop := old.buildShop()
	coordinator, ticket := old.startCoordinator()
	watchdog := old.start("host", "agent", "--join", ticket)
	old.start("host", "run", "--group", "pricing", "--", shop, "pricing", old.dir)
	old.addressOf("pricing")
	old.start("host", "run", "--group", "checkout", "--", shop, "checkout", old.dir)
	address := old.addressOf("checkout")
	rig.Check(t, syscall.Mkfifo(filepath.Join(old.dir, "go"), 0o644))
	// Once it is told to, this starts a command, and then writes how many milliseconds that was ahead.
	old.start("host", "run", "--group", "shell", "--", "bash", "-c",
		`read <go; echo 1 >started.address; its=$(date +%s%3N); own=${EPOCHREALTIME/[.,]/}; echo $((its - own / 1000)) >ahead.address`)
	old.await("the shell has joined", hasGroup("shell"))
	old.user("admin").Do("pause")
	time.Sleep(time.Second) // which real time is then ahead by, at least
	old.user("admin").Do("continue")
	old.user("admin").Do("break", "pricing", "main.quote", "--log", "passed")
	agent := rig.Must(proc.Identify(rig.Ask[api.Status](old.user("admin"), "status").Hosts[0].AgentPID))

	fleettest.Stop(coordinator)
	next.start("admin", "coordinator")
	rig.Check(t, syscall.Kill(watchdog.Pid, signal))
	_ = syscall.Kill(agent.Pid, signal) // it may have followed already
	rig.Until(t, "the old agent has ended", func() bool { return !agent.Alive() && hasExited(watchdog) })
	const passes = 5
	rig.Check(t, os.WriteFile(filepath.Join(old.dir, "go"), nil, 0o600))
	old.addressOf("started")
	for range passes {
		response, err := http.Get("http://" + address + "/?quantity=6")
		rig.Check(t, err)
		rig.Check(t, response.Body.Close())
	}
	next.start("host", "agent")

	if ahead := rig.Must(strconv.Atoi(strings.TrimSpace(old.addressOf("ahead")))); ahead > 0 {
		t.Errorf("a command was ahead of its parent by %d ms", ahead)
	}
	next.await("the services have joined", hasGroup("pricing"))
	rig.Until(t, "each pass is listed", func() bool { return len(rig.Ask[api.HitList](next.user("admin"), "hits").Hits) == passes })
}
