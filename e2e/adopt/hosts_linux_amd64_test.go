package adopt

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/inject/tracee"
)

// need returns a command with its program's full path, or skips the test if it cannot run `true`.
func need(t *testing.T, wrapper ...string) []string {
	cmd := exec.Command(wrapper[0], append(wrapper[1:], "true")...)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Skipf("not allowed here: %v %s", err, out)
	}
	return append([]string{cmd.Path}, wrapper[1:]...)
}

func without(t *testing.T, capabilities ...string) []string {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	list := "-" + strings.Join(capabilities, ",-")
	return need(t, "setpriv", "--bounding-set="+list, "--inh-caps="+list)
}

func python(t *testing.T, script string, args ...string) []string {
	if _, err := os.Stat("/usr/bin/python3"); err != nil {
		t.Skip(err)
	}
	return append([]string{"--", "/usr/bin/python3", "-uc", script}, args...)
}

// replaceAgent ends the host's agent, and runs another under a wrapper.
func (r site) replaceAgent(wrapper []string, args ...string) {
	r.T.Helper()
	old := rig.Must(r.host.AgentPID(r.T.Context()))
	fleettest.Stop(r.host.Process)
	cmd := r.host.Command(context.Background(), append([]string{"agent"}, args...)...)
	cmd.Path, cmd.Args = wrapper[0], slices.Concat(wrapper, cmd.Args)
	r.host.Process = rig.Must(fleettest.Background(cmd, filepath.Join(r.Dir, "h1.log")))
	r.awaitAgentAfter(old)
}

func (r site) awaitAgentAfter(old int) {
	r.T.Helper()
	rig.Until(r.T, "another agent joins", func() bool {
		hosts := rig.Ask[api.Status](r.Admin, "status").Hosts
		return len(hosts) == 1 && hosts[0].AgentPID != old && !hosts[0].Silent
	})
}

func (r site) killAgent() {
	r.T.Helper()
	old := rig.Must(r.host.AgentPID(r.T.Context()))
	rig.Check(r.T, unix.Kill(old, unix.SIGKILL))
	r.awaitAgentAfter(old)
}

// output waits for the service to print a line that starts with a word, and returns the rest of it.
func (r site) output(word string) (rest string) {
	r.T.Helper()
	rig.Until(r.T, "the service prints "+word, func() (found bool) {
		text, _ := os.ReadFile(filepath.Join(r.Dir, "api1.log"))
		if _, rest, found = strings.Cut("\n"+string(text), "\n"+word); found {
			rest, _, found = strings.Cut(rest, "\n")
		}
		return found
	})
	return strings.TrimSpace(rest)
}

func (r site) printedPid(word string) int {
	pid := rig.Must(strconv.Atoi(r.output(word)))
	r.T.Cleanup(func() { _ = unix.Kill(pid, unix.SIGKILL) })
	return pid
}

func stateOf(pid int) byte { stat, _ := proc.ReadStat(pid); return stat.State }

func (r site) wantFinding(level api.Level, text string) {
	r.T.Helper()
	out, _ := r.Command(r.T.Context(), "doctor").CombinedOutput()
	if !slices.ContainsFunc(strings.Split(string(out), "\n"), func(line string) bool {
		return strings.Contains(line, string(level)) && strings.Contains(line, text)
	}) {
		r.T.Errorf("the doctor has no %s about %q:\n%s", level, text, out)
	}
}

func TestPositionIndependentBuildWithNoLibc(t *testing.T) {
	r, address := newSite(t), freeAddress()
	program := rig.Program("go", "e2e/adopt/testdata/service", "-buildmode=pie", "-tags=netgo")
	r.start(nil, "--", program, address)
	r.lag(address)
	if pid := r.process(func(p api.Process) bool { return p.Executable == program }).PID; proc.Tracer(pid) != 0 {
		t.Error("it is still traced")
	}
	r.debug(address, 1)
}

func TestAgentThatMayTraceButNotOpenMemory(t *testing.T) {
	limited := without(t, "dac_override", "dac_read_search", "kill")
	asNobody := need(t, "setpriv", fmt.Sprint("--reuid=", nobody), fmt.Sprint("--regid=", nobody), "--clear-groups")
	r, address := newSite(t), freeAddress()
	r.replaceAgent(limited, fmt.Sprint("--allow-user=", nobody))
	rig.Check(t, os.Chmod(r.Dir, 0o711))
	rig.Check(t, os.Chmod(r.host.Home, 0o711))
	r.wantFinding(api.Failure, "CAP_DAC_OVERRIDE")

	cmd := r.host.Command(t.Context(), "run", "--group", "api", "--", "true")
	cmd.SysProcAttr = asUser(nobody)
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "CAP_DAC_OVERRIDE") {
		t.Errorf("lull run gave %q, %v", out, err)
	}
	r.start(nil, slices.Concat([]string{"--"}, asNobody, []string{service(), address})...)
	r.lag(address)
	r.process(func(p api.Process) bool { return strings.Contains(p.Note, "on real time") })
}

func TestAgentRestartsInAnotherMountNamespace(t *testing.T) {
	unshare := need(t, "unshare", "--mount")
	r, first, reborn := newSite(t), freeAddress(), freeAddress()
	r.replaceAgent(unshare)
	r.start(nil, "--", service(), first)
	r.lag(first)
	r.replaceAgent(unshare)
	r.pause(r.process(isService).PID)
	r.debug(first, 1)
	get(first, "/exec?"+reborn)
	r.wantFleetTime(reborn)
}

func TestAgentThatCannotSeeTheServicesLeavesThemAlone(t *testing.T) {
	unshare := need(t, "unshare", "--pid", "--kill-child", "--mount-proc")
	r, address := newSite(t), freeAddress()
	r.start(nil, "--", service(), address)
	r.lag(address)
	old := rig.Must(r.host.AgentPID(t.Context()))
	fleettest.Stop(r.host.Process)
	blind := func(client fleettest.Client, args ...string) string {
		ctx, cancel := context.WithTimeout(t.Context(), rig.Patience)
		defer cancel()
		cmd := client.Command(ctx, args...)
		cmd.Path, cmd.Args = unshare[0], slices.Concat(unshare, cmd.Args)
		output, _ := cmd.CombinedOutput()
		return string(output)
	}
	if said := blind(r.host.Client, "agent"); !strings.Contains(said, "another PID or time namespace") {
		t.Fatalf("an agent in another PID namespace said %q", said)
	}

	// Nor does another home's agent, which sees neither them nor their home, take their files for litter.
	ticket := strings.TrimSpace(rig.Must(r.Run(t.Context(), "invite", "--host")))
	rig.Check(t, os.Rename(r.host.Home, r.host.Home+".hidden"))
	other := fleettest.Client{Binary: r.host.Binary, Home: filepath.Join(r.Dir, "other")}
	if said := blind(other, "agent", "--join", ticket, "--name", "h1", "--listen", address); !strings.Contains(said, "in use") {
		t.Fatalf("the other agent said %q", said)
	}
	rig.Check(t, os.Rename(r.host.Home+".hidden", r.host.Home))
	rig.Check(t, r.host.Restart())
	r.awaitAgentAfter(old)
	r.debug(address, 1)
}

func TestRemovedSharedMemory(t *testing.T) {
	r, address, later := newSite(t), freeAddress(), freeAddress()
	r.start(nil, "--", service(), address)
	r.lag(address)
	pid := r.process(isService).PID
	dir := filepath.Dir(rig.Must(tracee.Mappings(pid))[0].Path)
	if !strings.HasPrefix(dir, "/dev/shm/lull-") {
		t.Fatal("the first mapping is from ", dir)
	}

	for _, record := range rig.Must(filepath.Glob(dir + "/*.json")) {
		rig.Check(t, os.Remove(record))
	}
	r.killAgent()
	r.process(func(p api.Process) bool { return p.PID == pid && strings.Contains(p.Note, "no record") })
	r.pause(pid)

	rig.Check(t, os.RemoveAll(dir))
	r.restartWatchdog() // which might have kept the files
	r.process(func(p api.Process) bool { return p.PID == pid && p.Severed })
	soon, cancel := context.WithTimeout(t.Context(), 15*time.Second) // waiting would mend nothing
	defer cancel()
	if out, err := r.Command(soon, "pause").CombinedOutput(); err == nil || !strings.Contains(string(out), "api1") {
		t.Errorf("the pause gave %q, %v", out, err)
	}

	rig.Check(t, unix.Kill(pid, unix.SIGKILL))
	rig.Check(t, os.RemoveAll(dir)) // an agent that runs makes do
	r.start(nil, "--", service(), later)
	r.lag(later)
	r.debug(later, 1)
}

const hiddenPair = `import ctypes, os, signal
ctypes.CDLL(None).prctl(4, 0) # PR_SET_DUMPABLE
os.write(1, b"%s %d\n" % (b"parent" if os.fork() else b"child", os.getpid()))
signal.pause()`

func TestUntraceableProcessesStopAndOutliveTheAgent(t *testing.T) {
	limited, script := without(t, "sys_ptrace"), python(t, hiddenPair)
	r := newSite(t)
	r.replaceAgent(limited)
	r.start(limited, script...)
	pids := []int{r.printedPid("parent"), r.printedPid("child")}
	want := func(state byte) {
		t.Helper()
		rig.Until(t, "both are in state "+string(state), func() bool { return stateOf(pids[0]) == state && stateOf(pids[1]) == state })
	}
	r.Admin.Do("pause")
	want('T')
	r.Admin.Do("continue")
	want('S')

	r.Admin.Do("pause")
	want('T')
	agent := rig.Must(r.host.AgentPID(t.Context()))
	rig.Halt(t, r.host.Pid) // no other agent will come
	rig.Check(t, unix.Kill(agent, unix.SIGKILL))
	want('S')
	rig.Check(t, r.host.Signal(unix.SIGCONT))
}

func TestPauseNamesAProcessThatItCannotStop(t *testing.T) {
	limited, script := without(t, "sys_ptrace", "kill"), python(t, "import os, signal\nos.setuid(65534)\nprint('pid', os.getpid())\nsignal.pause()")
	r := newSite(t)
	r.replaceAgent(limited)
	r.start(limited, script...)
	pid := r.printedPid("pid")
	if state := rig.Ask[api.FleetState](r.Admin, "pause"); !strings.Contains(state.Notice, fmt.Sprint("api1 (pid ", pid)) {
		t.Errorf("the pause gave %+v", state)
	}
	r.process(func(p api.Process) bool { return p.Unstopped && p.Warning != "" })
}

func TestClockGoesOnFromWhereItStoodAfterAStoppedAgent(t *testing.T) {
	stopAgentInAPause(t, unix.SIGCONT)
}

func TestClockGoesOnFromWhereItStoodAfterAStoppedAgentIsKilled(t *testing.T) {
	stopAgentInAPause(t, unix.SIGKILL)
}

// An idle service does not read the clock by itself, and must not fall behind for that.
func TestIdleHostWhoseAgentDiesInAPauseKeepsUp(t *testing.T) {
	r, address := newSite(t), freeAddress()
	r.start(nil, "--", service(), address)
	r.lag(address)
	time.Sleep(time.Second) // its runtime falls asleep
	agent := rig.Must(r.host.AgentPID(t.Context()))
	r.Admin.Do("pause")
	r.host.Crash()
	rig.Check(t, unix.Kill(agent, unix.SIGKILL))
	const away = 9 * time.Second
	time.Sleep(away)
	if lag := r.lag(address); lag > away-time.Second/2 { // the ramp to full rate has gained a second
		t.Errorf("the clock is %v behind, after %v with no agent", lag, away)
	} else {
		t.Log("the clock is behind by", lag)
	}
}

func stopAgentInAPause(t *testing.T, then unix.Signal) {
	script := python(t, `import os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print("pid", os.getpid())
last, longest = time.monotonic(), 0
while not signal.sigtimedwait([signal.SIGUSR1], 0.002):
    now = time.monotonic()
    last, longest = now, max(longest, now - last)
print("longest", max(longest, time.monotonic() - last))`)
	r := newSite(t)
	r.start(nil, script...)
	pid, agent := r.printedPid("pid"), rig.Must(r.host.AgentPID(t.Context()))
	r.Admin.Do("pause")
	for _, signal := range []unix.Signal{unix.SIGSTOP, then} {
		rig.Check(t, r.host.Signal(signal))
		rig.Check(t, unix.Kill(agent, signal))
		if signal == unix.SIGSTOP {
			time.Sleep(9 * time.Second) // the fleet's clock has then gained over a second
		}
	}
	rig.Check(t, unix.Kill(pid, unix.SIGUSR1))
	if longest := rig.Must(strconv.ParseFloat(r.output("longest"), 64)); longest > 0.5 {
		t.Errorf("the clock jumped by %.3f s", longest)
	} else {
		t.Logf("the longest gap was %.4f s", longest)
	}
}

func TestForkKeepsItsFullConnection(t *testing.T) {
	script := python(t, `import os, signal, socket, threading, time
if os.fork(): signal.pause()
listener = socket.create_server(("127.0.0.1", 0))
sender = socket.create_connection(listener.getsockname())
sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1500)
receiver, _ = listener.accept()
def drain():
    while receiver.recv(1 << 16): time.sleep(0.001)
threading.Thread(target=drain, daemon=True).start()
signal.signal(signal.SIGUSR1, lambda *_: (sender.sendall(bytes(1 << 23)), print("ended well"), os._exit(0)))
try:
    sender.sendall(bytes(1 << 23))
    print("pid", os.getpid())
    while True: sender.sendall(bytes(1 << 20))
except OSError as error: print("ended", error)`)
	r := newSite(t)
	r.start(nil, script...)
	pid := r.printedPid("pid")
	r.Admin.Do("pause")
	time.Sleep(5 * time.Second)
	r.Admin.Do("continue")
	_ = unix.Kill(pid, unix.SIGUSR1) // it may have ended
	if how := r.output("ended"); how != "well" {
		t.Error(how)
	}
}
