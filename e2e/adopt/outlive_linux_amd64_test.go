package adopt

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
)

func TestAProbeThatIsUnderWayOutlivesTheAgent(t *testing.T) {
	r := newSite(t)
	address, port := freeAddress(), freeAddress()
	r.start(nil, "--probe", port+"=http://"+address+"/now", "--", service(), address)
	r.lag(address)
	probe := rig.Must(net.Dial("tcp", port))
	defer func() { _ = probe.Close() }()
	r.killAgent()
	_, _ = fmt.Fprint(probe, "GET / HTTP/1.0\r\n\r\n") // the read fails too
	if status, err := bufio.NewReader(probe).ReadString('\n'); !strings.Contains(status, "200") {
		t.Errorf("the probe got %q, %v", status, err)
	}
}

func TestProbesPassThoughTheWatchdogIsSuspended(t *testing.T) {
	r := newSite(t)
	address, port := freeAddress(), freeAddress()
	r.start(nil, "--probe", port+"=http://"+address+"/now", "--", service(), address)
	r.lag(address)
	rig.Check(t, unix.Kill(r.host.Pid, unix.SIGSTOP))
	defer func() { _ = unix.Kill(r.host.Pid, unix.SIGCONT) }()
	for range 3 { // the first may overtake the signal
		if answer := get(port, "/"); answer != "OK\n" {
			t.Fatalf("the probe got %q", answer)
		}
	}
}

func TestADaemonIsListedOnceItsGoServiceHasEnded(t *testing.T) {
	r, address := newSite(t), freeAddress()
	const daemon = "import os, time\nif os.fork(): os._exit(0)\nprint('daemon', os.getpid(), flush=True); time.sleep(600)"
	r.start(nil, "--", "sh", "-c", `python3 -c "$0" && exec "$@"`, daemon, service(), address)
	pid := r.printedPid("daemon")
	r.lag(address)
	rig.Check(t, unix.Kill(r.process(isService).PID, unix.SIGKILL))
	r.process(func(p api.Process) bool { return p.PID == pid })
}

func TestAHostThatIsLeavingStartsNoService(t *testing.T) {
	r, address, program := newSite(t), freeAddress(), service()
	awaitLog := func(text string) {
		rig.Until(t, "the agent logs: "+text, func() bool {
			return strings.Contains(string(rig.Must(os.ReadFile(filepath.Join(r.Dir, r.host.Name+".log")))), text)
		})
	}
	rig.Must(r.host.Run(t.Context(), "run", "--group", "api", "--", "true")) // so the host has its clock
	r.Coordinator.Crash()
	awaitLog("not joined to the coordinator")
	rig.Check(t, unix.Kill(r.host.Pid, unix.SIGTERM))
	awaitLog("that this host is leaving")
	waiting := rig.Must(r.host.Launch("api", "api1", program, address))
	r.host.Wait()
	if exe, _ := os.Readlink(proc.Path(waiting.Pid, "exe")); exe == program {
		t.Error("the service runs")
	}
	rig.Check(t, errors.Join(r.Coordinator.Restart(), r.host.Restart()))
	rig.Until(t, "the next agent starts it", func() bool { return accepts(address) })
}

func TestABlockingTimerfdOfALullBuildGivesNoTickTwice(t *testing.T) {
	timer := rig.Must(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC))
	defer func() { _ = unix.Close(timer) }()
	if _, err := unix.Preadv2(timer, [][]byte{make([]byte, 8)}, -1, unix.RWF_NOWAIT); !errors.Is(err, unix.EAGAIN) {
		t.Skip("this kernel cannot read a blocking timerfd at once: ", err)
	}
	r := newSite(t)
	out, err := r.host.Command(t.Context(), "run", "--group", "api", "--", rig.Program(rig.Lull(), "e2e/adopt/testdata/ticks"), "blocking").CombinedOutput()
	if err != nil || string(out) != "0\n" {
		t.Errorf("%v; it got %q ticks too many", err, out)
	}
}
