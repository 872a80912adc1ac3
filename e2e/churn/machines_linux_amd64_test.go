package churn

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

var allFaults = flag.Bool("all-faults", false, "try every fault; each takes about 20 s, mostly waiting")

// quick names the tests that run by default.
var quick = []string{
	"TestIdleHostDestroyedInAPause", "TestHostsThatMayLiveAreKept/agent_killed",
	"TestHostBesideTheCoordinatorCanBeReached", "TestHostThatBeginsToRefuseIsKept", "TestIdleHostThatEveryoneRefusesStartsNothing",
	"TestHostWhoseLiveServiceRefusesIsKept", "TestFirstServiceAfterARebootHasTheFleetsClock", "TestMemberOnACutHostStartsArmed",
	"TestAStopThatALostHostEndsIsKept", "TestAPauseOutlastsAHostThatThePlatformCallsGone", "TestAHostWhoseAddressIsReusedIsDropped", "TestAHostThatIsDestroyedInAnOutageIsDropped/gone-check",
	"TestAnotherMachineGetsABusyHostsNameOnlyOnceThatHasLeft", "TestAHostThatServesInALaterBootIsKept", "TestAHostThatIsDestroyedAsItJoinsLeaves", "TestAnIdleHostThatIsLostWithTheLeaderLeaves",
	"TestTheLeadGoesToADiskWithRoomAndEveryFile", "TestBusyHostDestroyedIsFenced", "TestAFencedHostReturnsInStep/ahead", "TestAFencedHostReturnsInStep/briefly",
	"TestFencesOutlastAnAgentAndAreRemoved", "TestSomeHostsAreNotFenced/last_of_its_group", "TestSomeHostsAreNotFenced/half_of_the_fleet", "TestAStopOutlivesLeadersAndHosts",
}

func TestMain(m *testing.M) { rig.Main(m) }

// A machine has its own network, pids and /dev/shm, so that no other can see into it.
type machine struct {
	fleettest.Client
	name   string
	bootID string
	init   *exec.Cmd
}

// A site is a coordinator whose machine is also the switch, and hosts h1 to h4. The first two run a ticker.
type site struct {
	*testing.T
	dir    string
	hub    *machine
	admin  rig.User
	hosts  []*machine
	victim *machine // h4

	mayFence bool
}

// newSite returns one whose agents lack CAP_NET_ADMIN, and so fence nobody.
func newSite(t *testing.T, coordinatorArgs ...string) *site {
	return openSite(t, false, coordinatorArgs)
}

// newFencingSite returns one whose agents may fence. Their rules are in their machines' own network namespaces.
func newFencingSite(t *testing.T) *site {
	return openSite(t, true, nil)
}

func openSite(t *testing.T, mayFence bool, coordinatorArgs []string) *site {
	if !*allFaults && !slices.Contains(quick, t.Name()) {
		t.Skip("needs -all-faults")
	}
	if out, err := exec.Command("unshare", "--net", "nsenter", "ip", "link", "add", "type", "veth").CombinedOutput(); err != nil {
		t.Skipf("machines need root, nsenter and ip: %v: %s", err, out)
	}
	t.Parallel()
	s := &site{T: t, dir: rig.Dir(t), mayFence: mayFence}
	t.Cleanup(func() {
		logs, _ := filepath.Glob(filepath.Join(s.dir, "*.log"))
		for _, log := range logs {
			if text, _ := os.ReadFile(log); t.Failed() {
				t.Logf("--- %s\n%s", filepath.Base(log), text)
			}
		}
	})
	s.hub = s.boot("hub")
	s.admin = rig.User{Client: s.hub.Client, T: t}
	// A bridge with no hardware address of its own borrows a port's. Losing that port would then cut off every host until its ARP entry expired.
	s.shell(s.hub, "ip link add switch address 02:77:00:00:00:01 type bridge && ip address add 10.9.0.100/24 dev switch && ip link set switch up")
	s.startCoordinator(coordinatorArgs...)
	for n := 1; n <= 4; n++ {
		if s.victim = s.addHost(n); n <= 2 {
			s.run(s.victim, ":8000")
		}
	}
	s.until("whole", func(status api.Status) bool { return len(status.Hosts) == 4 })
	return s
}

func (s *site) startCoordinator(args ...string) {
	s.start(s.hub, append([]string{"coordinator", "--listen", "10.9.0.100:7000"}, args...)...)
	s.until("there", func(api.Status) bool { return true })
}

func (s *site) boot(name string) *machine {
	const start = `mount -t proc proc /proc && mount -t tmpfs shm /dev/shm && ip link set lo up &&
		echo "$0" >/dev/shm/boot && mount --bind /dev/shm/boot /proc/sys/kernel/random/boot_id && echo && read -r _`
	m := &machine{name: name, bootID: rand.Text()}
	m.init = exec.Command("sh", "-c", start, m.bootID)
	m.init.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS}
	rig.Must(m.init.StdinPipe()) // so that it ends with the test's process, and takes the rest along
	ready := rig.Must(m.init.StdoutPipe())
	rig.Check(s, m.init.Start())
	s.Cleanup(m.destroy)
	rig.Must(ready.Read(make([]byte, 1)))
	m.Client = fleettest.Client{Binary: filepath.Join(s.dir, name+".sh"), Home: filepath.Join(s.dir, name)}
	limit := "setpriv --bounding-set -net_admin"
	if s.mayFence {
		limit = ""
	}
	script := fmt.Appendf(nil, "#!/bin/sh\nexec %s %s %s \"$@\"\n", m.enter(), limit, rig.Lull())
	syscall.ForkLock.RLock() // a child that had the script open would keep it from running
	defer syscall.ForkLock.RUnlock()
	rig.Check(s, os.WriteFile(m.Binary, script, 0o700))
	return m
}

func (m *machine) enter() string { return fmt.Sprintf("nsenter -t %d -n -m -p", m.init.Process.Pid) }

func (m *machine) destroy() {
	_ = m.init.Process.Kill()
	_ = m.init.Wait()
}

func (s *site) shell(m *machine, script string) {
	s.Helper()
	args := append(strings.Fields(m.enter()), "sh", "-c", script)
	if out, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
		s.Fatalf("%s: %v: %s", script, err, out)
	}
}

func (s *site) start(m *machine, args ...string) {
	p := rig.Must(fleettest.Background(m.Command(context.Background(), args...), m.Home+".log"))
	s.Cleanup(func() { _ = p.Signal(syscall.SIGCONT) }) // nsenter stops with its child, and must be able to reap it
}

func (s *site) addHost(n int) *machine {
	m := s.plugIn(n)
	s.startAgent(m)
	s.hosts = append(s.hosts, m)
	return m
}

// plugIn boots a host's machine, and starts nothing on it.
func (s *site) plugIn(n int) *machine { return s.plugInAs(fmt.Sprint("h", n), n) }

// plugInAs is plugIn for a machine with any name, at the nth address.
func (s *site) plugInAs(name string, n int) *machine {
	m := s.boot(name)
	plug := exec.Command("ip", "link", "add", m.name, "netns", fmt.Sprint(s.hub.init.Process.Pid), "type", "veth", "peer", "eth0", "netns", fmt.Sprint(m.init.Process.Pid))
	rig.Check(s, plug.Run())
	s.shell(s.hub, fmt.Sprintf("ip link set %s master switch up", m.name))
	s.shell(m, fmt.Sprintf("ip link set eth0 address 02:00:00:00:00:%02[1]d && ip address add 10.9.0.%[1]d/24 dev eth0 && ip link set eth0 up", n))
	return m
}

func (s *site) startAgent(m *machine) {
	s.start(m, "agent", "--name", m.name, "--join", strings.TrimSpace(s.admin.Do("invite", "--host")))
}

// setCable takes a machine off the switch, or puts it back.
func (s *site) setCable(m *machine, in bool) {
	s.shell(s.hub, "ip link set "+m.name+map[bool]string{true: " master switch", false: " nomaster"}[in])
}

// signal sends a signal to the processes of a machine that run a program.
func (s *site) signal(m *machine, signal, program string) {
	s.shell(m, fmt.Sprintf(`for p in /proc/[0-9]*; do if [ "$(readlink $p/exe)" = %s ]; then kill -%s ${p#/proc/} || true; fi; done`, program, signal))
}

func ticker() string { return rig.Program("go", "e2e/churn/testdata/ticker") }

func (s *site) launch(m *machine, args ...string) {
	s.start(m, append([]string{"run", "--group", "ticker", "--name", "ticker-" + m.name, "--", ticker()}, args...)...)
}

// run starts a ticker, and returns once it is listed.
func (s *site) run(m *machine, args ...string) {
	s.launch(m, args...)
	s.until("joined by a ticker", func(status api.Status) bool { return runsOn(status, m) })
}

// listens reports whether a machine has a service at port 8000.
func (s *site) listens(m *machine) bool {
	tables := ""
	for _, name := range []string{"tcp", "tcp6"} {
		tables += string(rig.Must(os.ReadFile(fmt.Sprintf("/proc/%d/net/%s", m.init.Process.Pid, name))))
	}
	return strings.Contains(tables, ":1F40 0000")
}

func runsOn(status api.Status, m *machine) bool {
	return slices.ContainsFunc(status.Processes, func(p api.Process) bool { return p.Host == m.name })
}

func (s *site) until(what string, done func(api.Status) bool) api.Status {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), rig.Patience)
	defer cancel()
	status, err := s.hub.Until(ctx, done)
	if err != nil {
		s.Fatalf("the fleet was never %s: %v\n%+v", what, err, status)
	}
	return status
}

// engage sets a breakpoint that stops nothing, and gives the agents time to find their services' ports.
func (s *site) engage() {
	s.admin.Do("break", "ticker", "main.tick", "--if", "now < 0", "--always-ready")
	s.until("engaged", func(status api.Status) bool { return status.Clock.Engaged })
	time.Sleep(2 * time.Second)
}

// stopAtHit stops some number of hosts at a breakpoint for a while, and checks that no ticker has run on.
func (s *site) stopAtHit(hosts int) {
	s.Helper()
	s.until("engaged", func(status api.Status) bool { return len(status.Hosts) == hosts && status.Clock.Engaged })
	b := rig.Ask[api.Breakpoint](s.admin, "break", "ticker", "main.tick")
	s.admin.Wait()
	time.Sleep(2 * time.Second)
	var times []int
	for _, process := range rig.Ask[api.Status](s.admin, "status").Processes {
		if now := rig.Must(strconv.Atoi(s.admin.Print("main.now", "--process", process.Name))); now != 0 {
			times = append(times, now)
		}
	}
	if len(times) < 2 || slices.Max(times)-slices.Min(times) > 1000 {
		s.Errorf("the last ticks were at %v", times)
	}
	s.admin.Do("clear", fmt.Sprint(b.ID))
	for rig.Ask[api.FleetState](s.admin, "continue").State == api.Paused {
	}
}

// expectDropped checks that the victim leaves for a reason, and that stops are back in time.
func (s *site) expectDropped(lost time.Time, evidence string) {
	s.Helper()
	s.expectStopsBack(lost)
	if audit := s.admin.Do("audit"); !strings.Contains(audit, "h4: "+evidence) {
		s.Errorf("the audit log has\n%s", audit)
	}
}

func (s *site) expectStopsBack(lost time.Time) {
	s.Helper()
	s.until("rid of h4", func(status api.Status) bool { return len(status.Hosts) == 3 && status.Clock.Engaged })
	took := time.Since(lost)
	if s.Logf("stops were back after %.1f s", took.Seconds()); took > 15*time.Second {
		s.Error("that is too late")
	}
	s.stopAtHit(3)
}

// expectKept checks that the victim stays for a reason, and that stops are off.
func (s *site) expectKept(doubt string) {
	s.Helper()
	status := s.until("sure that "+doubt, func(status api.Status) bool {
		return len(status.Hosts) < 4 || strings.Contains(status.Clock.StopsOff, doubt) && !status.Clock.Engaged
	})
	if len(status.Hosts) < 4 {
		s.Fatalf("h4 was dropped:\n%s", s.admin.Do("audit"))
	}
	s.Log(status.Clock.StopsOff)
}
