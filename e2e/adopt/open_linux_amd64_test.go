package adopt

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
)

func showsIf(shows bool, format string, args ...any) error {
	if !shows {
		return nil
	}
	return fmt.Errorf(format, args...)
}

func TestAProbePassesWhileTheAgentIsStopped(t *testing.T) {
	r, address, probe := newSite(t), freeAddress(), freeAddress()
	r.start(nil, "--probe", probe+"=http://"+address+"/now", "--", service(), address)
	passes := func() bool { return get(probe, "/") == "OK\n" }
	rig.Until(t, "the probe passes", passes)
	fleettest.Stop(r.host.Process)
	knownbug.Expect(t, "probe-fails-while-agent-restarts", showsIf(!passes(), "a healthy service failed its probe"))
	rig.Check(t, r.host.Restart())
	rig.Until(t, "the probe passes again", passes)
}

func TestAProgramThatStartsWithNoAgentAndNoStandbyJoinsTheFleet(t *testing.T) {
	r := newSite(t)
	proceed := filepath.Join(r.Dir, "proceed")
	rig.Check(t, unix.Mkfifo(proceed, 0o600))
	r.start(nil, "--", "sh", "-c", `echo ready; read line <"$0"; exec date "+date %s%N"`, proceed)
	r.output("ready")
	r.pause()
	agent := rig.Must(r.host.AgentPID(t.Context()))
	rig.Halt(t, r.host.Pid) // or either would replace what is killed
	rig.Halt(t, agent)
	for _, tid := range rig.Must(proc.Threads(agent)) {
		children, _ := proc.Read(agent, fmt.Sprintf("task/%d/children", tid))
		for child := range strings.FieldsSeq(string(children)) {
			_ = unix.Kill(rig.Must(strconv.Atoi(child)), unix.SIGKILL)
		}
	}
	_, _ = unix.Kill(agent, unix.SIGKILL), unix.Kill(r.host.Pid, unix.SIGKILL)
	r.host.Wait()
	rig.Check(t, os.WriteFile(proceed, []byte("\n"), 0))
	read := time.Unix(0, rig.Must(strconv.ParseInt(r.output("date"), 10, 64)))
	lag := rig.Must(os.Stat(filepath.Join(r.Dir, "api1.log"))).ModTime().Sub(read) // files have real time
	knownbug.Expect(t, "worker-without-agent-stays-outside", showsIf(lag < pauseLength/2, "its clock is only %v behind real time", lag))
	rig.Check(t, r.host.Restart())
	r.awaitAgentAfter(agent)
}

func TestATimersSignalCountsItsOverruns(t *testing.T) {
	argv := python(t, `import ctypes, signal, time
libc, timer = ctypes.CDLL('librt.so.1'), ctypes.c_void_p()
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
libc.timer_create(time.CLOCK_MONOTONIC, None, ctypes.byref(timer))
libc.timer_settime(timer, 0, (ctypes.c_long * 4)(0, 10**7, 0, 10**7), None)
time.sleep(0.2)
print('overruns:', signal.sigwaitinfo([signal.SIGALRM]).si_uid) # which shares its place with si_overrun
signal.pause()`)
	r := newSite(t)
	r.start(nil, argv...)
	overruns := rig.Must(strconv.Atoi(r.output("overruns:")))
	knownbug.Expect(t, "posix-timer-loses-overruns", showsIf(overruns < 19, "si_overrun is %d after 20 expirations", overruns))
}

func TestATimerfdThatAGoProgramInheritsStandsStillInAPause(t *testing.T) {
	argv := python(t, `import ctypes, os, sys, time
libc = ctypes.CDLL(None)
timer = libc.timerfd_create(time.CLOCK_MONOTONIC, 0)
libc.timerfd_settime(timer, 0, (ctypes.c_long * 4)(0, 0, 3600, 0), None)
print('timer:', timer)
os.execv(sys.argv[1], sys.argv[1:])`, service(), freeAddress())
	r := newSite(t)
	r.start(nil, argv...)
	pid := r.process(isService).PID
	due := func() time.Time {
		var left unix.Timespec
		_, value, _ := strings.Cut(string(rig.Must(proc.Read(pid, "fdinfo/"+r.output("timer:")))), "it_value: ")
		rig.Must(fmt.Sscanf(value, "(%d, %d)", &left.Sec, &left.Nsec))
		return time.Now().Add(time.Duration(left.Nano()))
	}
	before := due()
	r.pause(pid)
	moved := due().Sub(before)
	knownbug.Expect(t, "inherited-timerfd-rings-in-pause", showsIf(moved < pauseLength/2, "a pause of %v put it off by %v", pauseLength, moved))
}
