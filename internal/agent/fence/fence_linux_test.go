package fence

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
)

const outsideVariable = "LULL_TEST_OUTER_NETWORK"

// inOwnNetwork runs the test again in a new network namespace, and reports whether this is that run. No rule is ever put in the machine's own.
func inOwnNetwork(t *testing.T) bool {
	if outer := os.Getenv(outsideVariable); outer != "" && outer != networkOf(os.Getpid()) {
		shell(t, os.Getpid(), "ip link set lo up")
		return true
	}
	if out, err := exec.Command("unshare", "--net", "nsenter", "ip", "link", "add", "type", "veth").CombinedOutput(); err != nil {
		t.Skipf("network namespaces need root, nsenter and ip: %v: %s", err, out)
	}
	t.Parallel()
	again := exec.Command("/proc/self/exe", "-test.v", "-test.run=^"+t.Name()+"$")
	again.Env, again.SysProcAttr = append(os.Environ(), outsideVariable+"="+networkOf(os.Getpid())), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if out, err := again.CombinedOutput(); err != nil || !strings.Contains(string(out), "--- PASS") {
		t.Errorf("%v\n%s", err, out)
	} else {
		t.Logf("%s", out)
	}
	return false
}

func shell(t *testing.T, pid int, script string) {
	t.Helper()
	if out, err := exec.Command("nsenter", "-n", "-t", fmt.Sprint(pid), "sh", "-c", script).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, out)
	}
}

// neighbour returns a process in a new namespace, at 10.0.N.2 and fd00:N::2. This one is at 1 on that link, and is its router.
func neighbour(t *testing.T, n int) (pid int) {
	sleeper := exec.Command("cat")
	must.Get(sleeper.StdinPipe()) // so that it ends with the test's process
	sleeper.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	must.Succeed(t, sleeper.Start())
	t.Cleanup(func() { _ = sleeper.Process.Kill(); _ = sleeper.Wait() })
	pid = sleeper.Process.Pid
	const up = "echo 0 >/proc/sys/net/ipv6/conf/%[3]s/accept_dad && ip address add 10.0.%[1]d.%[2]d/24 dev %[3]s && ip address add fd00:%[1]d::%[2]d/64 dev %[3]s nodad && ip link set %[3]s up"
	shell(t, os.Getpid(), fmt.Sprintf("echo 1 >/proc/sys/net/ipv4/ip_forward && ip link add n%d type veth peer eth0 netns %d && ", n, pid)+fmt.Sprintf(up, n, 1, fmt.Sprint("n", n)))
	shell(t, pid, fmt.Sprintf(up+" && ip link set lo up && ip route add default via 10.0.%[1]d.1", n, 2, "eth0"))
	return pid
}

// passes reports whether a connection or a datagram gets from one process's namespace to an address in another's.
func passes(t *testing.T, from, to int, protocol, address string) bool {
	const patience = 300 * time.Millisecond
	var conn net.Conn
	dial := func() (err error) {
		conn, err = net.DialTimeout(protocol, address, patience)
		return err
	}
	if protocol == "tcp" {
		var listener net.Listener
		must.Succeed(t, proc.EnterNetwork(to, func() (err error) {
			listener, err = net.Listen(protocol, address)
			return err
		}))
		defer listener.Close()
		return proc.EnterNetwork(from, dial) == nil && conn.Close() == nil
	}
	var socket net.PacketConn
	must.Succeed(t, proc.EnterNetwork(to, func() (err error) {
		socket, err = net.ListenPacket(protocol, address)
		return err
	}))
	defer socket.Close()
	must.Succeed(t, proc.EnterNetwork(from, dial))
	defer conn.Close()
	_, _ = conn.Write([]byte{1})
	must.Succeed(t, socket.SetDeadline(time.Now().Add(patience)))
	_, _, err := socket.ReadFrom(make([]byte, 1))
	return err == nil
}

func addrs(texts ...string) (all []netip.Addr) {
	for _, text := range texts {
		all = append(all, netip.MustParseAddr(text))
	}
	return all
}

func TestRulesDropOnlyTheTrafficOfFencedServices(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	own, lost, other := os.Getpid(), neighbour(t, 1), neighbour(t, 2)
	fences := []hostapi.Fence{{Addresses: addrs("10.0.1.2", "fd00:1::2"), Spared: []hostapi.Port{{Number: 22}, {Number: 53, IsUDP: true}}}}
	for i := range hostapi.MaxFences - 1 {
		filler := hostapi.Fence{Addresses: addrs(fmt.Sprintf("10.1.%d.%d", i/250, i%250), fmt.Sprintf("fd01::%x", i))}
		for port := range uint16(mostSpared) {
			filler.Spared = append(filler.Spared, hostapi.Port{Number: port})
		}
		fences = append(fences, filler)
	}
	cases := []struct {
		from, to          int
		protocol, address string
		passes            bool
	}{
		{lost, own, "tcp", "10.0.1.1:80", false}, {lost, own, "udp", "10.0.1.1:80", false},
		{own, lost, "tcp", "10.0.1.2:80", false}, {own, lost, "udp", "10.0.1.2:80", false},
		{lost, own, "tcp", "[fd00:1::1]:80", false}, {own, lost, "udp", "[fd00:1::2]:80", false},
		{own, lost, "tcp", "10.0.1.2:22", true}, {own, lost, "tcp", "[fd00:1::2]:22", true}, {own, lost, "udp", "10.0.1.2:22", false},
		{own, lost, "udp", "10.0.1.2:53", true}, {own, lost, "tcp", "10.0.1.2:53", false},
		{lost, own, "tcp", "10.0.1.1:7000", true}, {lost, own, "tcp", "[fd00:1::1]:7000", true}, {lost, own, "tcp", "10.0.1.1:22", false},
		{other, own, "tcp", "10.0.2.1:80", true}, {own, other, "udp", "10.0.2.2:80", true},
		{other, lost, "tcp", "10.0.1.2:80", true}, // this host only routes that
	}
	began := time.Now()
	must.Succeed(t, install(nil, tablePrefix+"test", ruleset{fences: fences, spared: []hostapi.Port{{Number: 7000}}}))
	t.Logf("the largest table took %v", time.Since(began))
	for _, c := range cases {
		if got := passes(t, c.from, c.to, c.protocol, c.address); got != c.passes {
			t.Errorf("%+v: %v", c, got)
		}
	}
	if count, err := RemoveAll(); count != 1 || err != nil {
		t.Fatalf("%d tables were removed: %v", count, err)
	}
	for _, c := range cases {
		if !passes(t, c.from, c.to, c.protocol, c.address) {
			t.Errorf("with no rules, %+v does not pass", c)
		}
	}
}

func openKeeper(file string, servesPods bool, services *[]int) *Keeper {
	return Open(Config{Home: "home", File: file, Agent: netip.MustParseAddrPort("0.0.0.0:7412"), ServesPods: servesPods, Services: func() []int { return *services }})
}

func TestPodsAreFencedInTheirOwnNetworksAndBehindServices(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	lost, pod, later := neighbour(t, 1), neighbour(t, 2), neighbour(t, 3)
	services, file := []int{pod}, filepath.Join(t.TempDir(), "run", "fences")
	k := openKeeper(file, true, &services)
	if footprint, err := k.review(); err != nil || !slices.Equal(footprint.Fence.Pods, addrs("10.0.2.2", "fd00:2::2")) {
		t.Fatalf("the footprint is %+v: %v", footprint, err)
	}
	must.Get(k.Set(t.Context(), []hostapi.Fence{{Pods: addrs("10.0.1.2")}}))
	if passes(t, lost, later, "udp", "10.0.3.2:80") || passes(t, later, lost, "udp", "10.0.1.2:80") {
		t.Error("the node routes the fenced pod's traffic")
	}

	k = openKeeper(file, true, &services) // the agent has restarted, and hears no coordinator
	services = append(services, later)
	k.Admit(later)
	must.Get(RemoveAll()) // as if the node's network plugin passed its filter by
	for pid, address := range map[int]string{pod: "10.0.2.2:80", later: "10.0.3.2:80"} {
		if passes(t, lost, pid, "udp", address) {
			t.Errorf("the fenced pod reaches %s", address)
		}
	}
	must.Get(k.review())
	k.Close()
	if !passes(t, lost, pod, "tcp", "10.0.2.2:80") || !passes(t, lost, later, "tcp", "10.0.3.2:80") {
		t.Error("the fence has stayed")
	}
}

func TestAFootprintSparesOnlyOtherProgramsPorts(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	container := neighbour(t, 1)
	defer must.Get(net.Listen("tcp", ":22")).Close()
	defer must.Get(net.Listen("tcp", "127.0.0.1:25")).Close()
	defer must.Get(net.ListenPacket("udp", ":53")).Close()
	served := must.Get(net.Listen("tcp", ":80"))
	defer served.Close()
	service := exec.Command("cat")
	must.Get(service.StdinPipe())
	service.ExtraFiles = []*os.File{must.Get(served.(*net.TCPListener).File())}
	must.Succeed(t, service.Start())
	defer func() { _ = service.Process.Kill(); _ = service.Wait() }()

	services := []int{service.Process.Pid}
	k := openKeeper(filepath.Join(t.TempDir(), "fences"), false, &services)
	footprint, err := k.review()
	want := []hostapi.Port{{Number: 7412}, {Number: 7412, IsUDP: true}, {Number: 22}, {Number: 53, IsUDP: true}}
	if err != nil || !slices.Equal(footprint.Fence.Spared, want) || !slices.Equal(footprint.Fence.Addresses, addrs("10.0.1.1", "fd00:1::1")) {
		t.Errorf("the footprint is %+v: %v", footprint, err)
	}
	services = append(services, container)
	if _, err := k.review(); err == nil {
		t.Error("a host whose container's addresses may be translated can be fenced")
	}
}

func TestAnAgentAtALoopbackAddressMakesNoRules(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	k := Open(Config{Home: "home", File: filepath.Join(t.TempDir(), "fences"), Agent: netip.MustParseAddrPort("127.0.0.1:7412")})
	_, err := k.Set(t.Context(), []hostapi.Fence{{Addresses: addrs("10.0.1.2")}})
	if names := must.Get(tables(nil)); err == nil || len(names) > 0 || k.Footprint().Problem == "" || k.Problem() != "" {
		t.Errorf("it said %v, has the tables %v, and reports %+v", err, names, k.Footprint())
	}
}
