package release

import (
	"encoding/json"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
)

func TestJSONFlagMayComeFirst(t *testing.T) {
	t.Parallel()
	var reply struct{ Version string }
	rig.Check(t, json.Unmarshal([]byte(run(t, "/", nil, rig.Lull(), "--json", "version")), &reply))
	if reply.Version == "" {
		t.Error("it printed no version")
	}
}

func TestTicketLeavesTheArguments(t *testing.T) {
	t.Parallel()
	d := newDesk(t, rig.Lull())
	_, ticket := d.startCoordinator()
	agents := []int{d.start("h1", "agent", "--join", ticket, "--name", "h1").Pid, d.start("h2", "agent", "--name=h2", "--join="+ticket).Pid}
	d.await("both join", func(s api.Status) bool {
		return len(s.Hosts) == 2 && s.Hosts[0].Name == "h1" && s.Hosts[1].Name == "h2"
	})
	for _, pid := range agents {
		if args := string(rig.Must(os.ReadFile(proc.Path(pid, "cmdline")))); strings.Contains(args, ticket) {
			t.Errorf("every user can read %q", args)
		}
	}
	d.user("h1").Refused("has an agent but no user", "status")
}

func TestBreakWaitsForAWrappersProgram(t *testing.T) {
	t.Parallel()
	d := newDesk(t, rig.Lull())
	shop := d.buildShop()
	_, ticket := d.startCoordinator()
	d.start("host", "agent", "--join", ticket)
	d.start("host", "run", "--group", "pricing", "--", "sh", "-c", `until [ -e go ]; do sleep 0.3; done; exec "$@"`, "wrapper", shop, "pricing", d.dir)
	d.await("the wrapper joins", hasGroup("pricing"))
	if b := rig.Ask[api.Breakpoint](d.user("admin"), "break", "pricing", "main.quote"); !b.Pending || !strings.Contains(b.Warning, "need a Go program") {
		t.Errorf("breakpoint %+v", b)
	}
	rig.Check(t, os.WriteFile(filepath.Join(d.dir, "go"), nil, 0o644))
	if armed := rig.Ask[api.Breakpoint](d.user("admin"), "break", "pricing", "main.quote").Armed; armed != 1 {
		t.Errorf("armed in %d processes, want 1", armed)
	}
	if list := d.user("admin").Do("breakpoints"); strings.Contains(list, "pending") {
		t.Errorf("the first is not armed:\n%s", list)
	}
}

// The killed watchdog's agent lingers while it tries to reach the coordinator.
func TestAgentRestartsAtOnceWithACoordinatorThatHangs(t *testing.T) {
	t.Parallel()
	d := newDesk(t, rig.Lull())
	coordinator, ticket := d.startCoordinator()
	first := d.start("host", "agent", "--join", ticket)
	d.await("the host joins", func(s api.Status) bool { return len(s.Hosts) == 1 })
	socket := filepath.Join(d.dir, "host", "agent.sock")
	oldSocket := rig.Must(os.Stat(socket))
	rig.Halt(t, coordinator.Pid)
	rig.Check(t, first.Kill())
	second := d.start("host", "agent")
	rig.Until(t, "the second agent takes over or gives up", func() bool {
		return hasExited(second) || !os.SameFile(oldSocket, rig.Must(os.Stat(socket)))
	})
	if hasExited(second) {
		t.Error("the second agent gave up")
	}
}

func TestKillingEverythingLeavesNoSharedMemory(t *testing.T) {
	t.Parallel()
	d := newDesk(t, rig.Lull())
	shop := d.buildShop()
	coordinator, ticket := d.startCoordinator()
	agent := d.start("host", "agent", "--join", ticket)
	service := d.start("host", "run", "--group", "pricing", "--", shop, "pricing", d.dir)
	d.user("admin").Do("break", "pricing", "main.quote")
	request := rig.Must(net.Dial("tcp", d.addressOf("pricing")))
	defer request.Close()
	rig.Must(io.WriteString(request, "GET / HTTP/1.0\r\n\r\n"))
	d.user("admin").Wait()
	inUse := func() bool {
		return slices.ContainsFunc(rig.Must(filepath.Glob("/dev/shm/lull-*/home")), func(link string) bool {
			home, _ := os.Readlink(link)
			return strings.HasPrefix(home, d.dir)
		})
	}
	if !inUse() {
		t.Fatal("the agent has no folder in /dev/shm")
	}
	for _, pid := range []int{coordinator.Pid, service.Pid, agent.Pid} {
		rig.Check(t, syscall.Kill(-pid, syscall.SIGKILL))
	}
	rig.Until(t, "the agent's folder in /dev/shm goes", func() bool { return !inUse() })
}

func TestAgentReturnsAfterLeaving(t *testing.T) {
	t.Parallel()
	d := newDesk(t, rig.Lull())
	_, ticket := d.startCoordinator()
	for range 2 {
		agent := d.start("host", "agent", "--join", ticket)
		d.await("the host joins", func(s api.Status) bool { return len(s.Hosts) == 1 })
		d.user("admin").Do("pause")
		d.user("admin").Do("continue")
		fleettest.Stop(agent)
		d.await("the host leaves", func(s api.Status) bool { return len(s.Hosts) == 0 })
	}
	if strings.Contains(d.log("host"), "WARN") {
		t.Error("the agent met a problem")
	}
}

func TestTwinsAreNotConfused(t *testing.T) {
	t.Parallel()
	d := newDesk(t, rig.Lull())
	shop := d.buildShop()
	_, ticket := d.startCoordinator()
	d.start("host", "agent", "--join", ticket)
	for _, role := range []string{"pricing", "checkout"} {
		d.start("host", "run", "--group", role, "--name", "shop", "--", shop, role, d.dir)
		d.addressOf(role)
	}
	d.user("admin").Do("pause")
	d.user("admin").Refused(`2 processes are named "shop"`, "print", "main.role", "--process", "shop")
}

// In a network of its own, the machine has only loopback, and a name that cannot be looked up.
func TestListenEverywhereWithAnUnknownHostName(t *testing.T) {
	t.Parallel()
	need(t, "unshare", "ip", "hostname")
	isolate := []string{"unshare", "--map-root-user", "--uts", "--net"}
	if err := exec.Command(isolate[0], append(isolate[1:], "true")...).Run(); err != nil {
		t.Skip("cannot make namespaces: ", err)
	}
	const script = `set -e
		hostname lull-test.invalid
		ip link set lo up
		"$0" coordinator --listen :7411 >/dev/null 2>&1 &
		trap 'kill $!; wait' EXIT
		"$0" login "$("$0" invite --user ada)"`
	run(t, "/", []string{"LULL_HOME=" + rig.Dir(t)}, append(isolate, "sh", "-c", script, rig.Lull())...)
}

func TestBreakWaitsForAnAgentThatRestarts(t *testing.T) {
	t.Parallel()
	d := newDesk(t, rig.Lull())
	shop := d.buildShop()
	_, ticket := d.startCoordinator()
	d.start("host", "agent", "--join", ticket)
	d.start("host", "run", "--group", "pricing", "--", shop, "pricing", d.dir)
	d.addressOf("pricing")
	admin := d.user("admin")
	for range 5 {
		rig.Check(t, syscall.Kill(rig.Ask[api.Status](admin, "status").Hosts[0].AgentPID, syscall.SIGKILL))
		if breakpoint := rig.Ask[api.Breakpoint](admin, "break", "pricing", "main.quote"); breakpoint.Armed != 1 {
			t.Fatalf("break returned before it was armed: %+v", breakpoint)
		}
		admin.Do("clear", "--all")
	}
}

// The reader stalls, so the agent dies while its member is being asked about. If break is slower than the delay, the test only shows less.
func TestBreakWaitsForAnAgentThatDiesAsItIsAsked(t *testing.T) {
	t.Parallel()
	d := newDesk(t, rig.Lull())
	shop := d.buildShop()
	_, ticket := d.startCoordinator()
	d.start("host", "agent", "--join", ticket)
	d.start("host", "run", "--group", "pricing", "--", shop, "pricing", d.dir)
	d.addressOf("pricing")
	admin := d.user("admin")
	var status api.Status
	rig.Until(t, "a reader has joined", func() bool {
		status = rig.Ask[api.Status](admin, "status")
		return len(status.Readers) > 0
	})
	agent, reader := status.Hosts[0].AgentPID, status.Readers[0].PID
	rig.Halt(t, reader)
	time.AfterFunc(300*time.Millisecond, func() {
		_ = syscall.Kill(agent, syscall.SIGKILL) // these fail only if the test has ended
		time.Sleep(100 * time.Millisecond)
		_ = syscall.Kill(reader, syscall.SIGCONT)
	})
	if breakpoint := rig.Ask[api.Breakpoint](admin, "break", "pricing", "main.quote"); breakpoint.Armed != 1 {
		t.Fatalf("break returned before it was armed: %+v", breakpoint)
	}
}
