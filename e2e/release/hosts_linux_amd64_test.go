package release

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func (d desk) awaitHosts(what string, names ...string) {
	d.t.Helper()
	d.await(what, func(s api.Status) bool {
		return slices.EqualFunc(s.Hosts, names, func(h api.Host, name string) bool { return h.Name == name && !h.Silent })
	})
}

func TestACopyOfAHomeIsAnotherHost(t *testing.T) {
	t.Parallel()
	d, machine := newDesk(t, rig.Lull()), rig.Must(os.Hostname())
	_, ticket := d.startCoordinator()
	first := d.start("a", "agent", "--join", ticket)
	d.awaitHosts("the host joins", machine)
	d.start("a", "run", "--group", "on-a", "--", "sleep", "1000")
	d.await("its service joins", hasGroup("on-a"))
	for _, copied := range []string{"b", "c"} {
		run(t, d.dir, nil, "cp", "-a", "a", copied)
	}

	d.start("b", "agent")
	d.awaitHosts("the copy joins by another name", machine, machine+"-2")
	named := d.start("c", "agent", "--name", machine)
	if code := named.Wait().ExitCode(); code != 1 || !strings.Contains(d.log("c"), "another agent is already called") {
		t.Errorf("a copy that insists on the name exits with %d", code)
	}
	if joins := strings.Count(d.log("a"), "joined the fleet"); joins != 1 || hasExited(first) {
		t.Errorf("the first agent joined %d times", joins)
	}
}

func TestAHostWithAnEmptyDiskKeepsItsName(t *testing.T) {
	t.Parallel()
	d, machine := newDesk(t, rig.Lull()), rig.Must(os.Hostname())
	_, ticket := d.startCoordinator()
	agent := d.start("host", "agent", "--join", ticket)
	d.awaitHosts("the host joins", machine)
	for _, place := range []string{"the same machine", "another boot"} {
		pid := rig.Ask[api.Status](d.user("admin"), "status").Hosts[0].AgentPID
		rig.Halt(t, agent.Pid)
		rig.Check(t, syscall.Kill(pid, syscall.SIGKILL))
		rig.Check(t, agent.Kill())
		d.await("the host is silent", func(s api.Status) bool { return s.Hosts[0].Silent })
		rig.Check(t, os.RemoveAll(filepath.Join(d.dir, "host")))
		if place == "the same machine" {
			agent = d.start("host", "agent", "--join", ticket)
		} else {
			isolate := []string{"--map-root-user", "--pid", "--kill-child", "--mount-proc"}
			if need(t, "unshare"); !works(append([]string{"unshare"}, append(isolate, "true")...)...) {
				t.Skip("this user cannot make a PID namespace")
			}
			desk{t, d.dir, "unshare"}.start("host", append(isolate, d.lull, "agent", "--join", ticket)...)
		}
		d.awaitHosts("it is back on "+place, machine)
		d.user("admin").Do("pause")
		d.user("admin").Do("continue")
	}
}

func works(command ...string) bool {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.SysProcAttr = asUser()
	return cmd.Run() == nil
}

func TestAHostLeavesWhileTheCoordinatorMoves(t *testing.T) {
	t.Parallel()
	d := newDesk(t, rig.Lull())
	coordinator, ticket := d.startCoordinator()
	agent := d.start("host", "agent", "--join", ticket, "--name", "h1")
	d.awaitHosts("the host joins", "h1")
	fleettest.Stop(coordinator)
	rig.Until(t, "the agent notices", func() bool { return strings.Contains(d.log("host"), "not joined") })
	rig.Check(t, agent.Signal(syscall.SIGTERM))
	rig.Until(t, "the agent waits", func() bool { return strings.Contains(d.log("host"), "waiting a little") })
	d.start("admin", "coordinator", "--listen", "127.0.0.1:0")
	agent.Wait()
	d.awaitHosts("the host has left")
}

// In a network of its own, the machine has loopback and one other address, and its own list of names.
func TestAgentBesideACoordinatorWhoseNameFails(t *testing.T) {
	t.Parallel()
	need(t, "unshare", "ip", "mount")
	isolate := []string{"unshare", "--map-root-user", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"}
	if exec.Command(isolate[0], append(isolate[1:], "ip", "link", "add", "one", "type", "veth", "peer", "name", "two")...).Run() != nil {
		t.Skip("this user cannot make a network")
	}
	const script = `
		ip link set lo up; ip link add one type veth peer name two; ip address add 192.0.2.7/24 dev one; ip link set one up; ip link set two up
		echo 127.0.1.1 staging >hosts; mount --bind hosts /etc/hosts; mount -t tmpfs none /dev/shm
		until_status() { for _ in $(seq 600); do LULL_HOME=admin "$0" status --json 2>&1 | grep -q "$1" && return; sleep 0.1; done; exit 1; }
		LULL_HOME=admin "$0" coordinator --listen :7411 --advertise staging:7411 &
		LULL_HOME=host "$0" agent --listen :7412 --join "$(LULL_HOME=admin "$0" invite --host)" 2>host.log & watchdog=$!
		until_status 192.0.2.7:7412
		: >hosts
		kill -9 $(LULL_HOME=admin "$0" status --json | grep -o 'agent_pid":[0-9]*' | cut -d: -f2)
		for _ in $(seq 600); do grep -q 'trying again' host.log && break; kill -0 $watchdog || exit 1; sleep 0.1; done
		echo 127.0.1.1 staging >hosts
		LULL_HOME=admin "$0" status >/dev/null; until_status '7412"}'`
	run(t, rig.Dir(t), nil, append(isolate, "bash", "-ec", script, rig.Lull())...)
}
