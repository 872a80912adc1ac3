package adopt

import (
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// script returns the arguments that run a Python program from testdata.
func script(t *testing.T, name string, args ...string) []string {
	return python(t, string(rig.Must(os.ReadFile("testdata/"+name))), args...)
}

// wantLines checks what the service prints after each word.
func (r site) wantLines(want map[string]string) {
	r.T.Helper()
	for word, rest := range want {
		if got := r.output(word + ":"); got != rest {
			r.T.Errorf("%s: got %q, want %q", word, got, rest)
		}
	}
}

func TestEveryClockLeavesOutAPause(t *testing.T) {
	argv := script(t, "clocks.py")
	r := newSite(t)
	r.start(nil, argv...)
	pid := r.printedPid("pid")
	r.Admin.Do("pause")
	time.Sleep(3 * time.Second)
	r.Admin.Do("continue")
	rig.Check(t, unix.Kill(pid, unix.SIGUSR1))
	want := map[string]string{}
	for name := range strings.FieldsSeq("auxv maps ntp_gettime clock_adjtime times sysinfo clock_gettime gettimeofday time") {
		want[name] = "agrees"
	}
	want["uptime_file"] = "differs" // the control
	r.wantLines(want)
}

func TestContentionProfilesLeaveOutAPause(t *testing.T) {
	for _, flags := range [][]string{nil, {"-ldflags=-s -w", "-buildmode=pie"}} {
		t.Run(fmt.Sprint(flags), func(t *testing.T) {
			r := newSite(t)
			r.start(nil, "--", rig.Program("go", "e2e/adopt/testdata/contended", flags...))
			pid := r.printedPid("pid")
			r.pause(pid)
			rig.Check(t, unix.Kill(pid, unix.SIGUSR1))
			var clock, mutex, block float64
			rig.Must(fmt.Sscan(r.output("took"), &clock, &mutex, &block))
			if slack := pauseLength.Seconds() / 5; math.Abs(mutex-clock) > slack || math.Abs(block-clock) > slack {
				t.Errorf("the wait took %.3f s by the clock, %.3f by the mutex profile and %.3f by the block profile", clock, mutex, block)
			}
		})
	}
}

func TestBlockedTransfersOutlastPauses(t *testing.T) {
	argv := script(t, "transfers.py")
	r := newSite(t)
	r.start(nil, argv...)
	pid := r.printedPid("pid")
	for range 3 { // some of each transfer is done between the pauses
		r.Admin.Do("pause")
		r.Admin.Do("continue")
		rig.Check(t, unix.Kill(pid, unix.SIGUSR1))
		time.Sleep(50 * time.Millisecond)
	}
	rig.Check(t, unix.Kill(pid, unix.SIGUSR2))
	want := map[string]string{"signalled": "short"}
	for name := range strings.FieldsSeq("write writev many pwritev2 recvmmsg getrandom urandom send sendmsg sendfile recv recvmsg uring_wait uring_submit_and_wait uring_worker") {
		want[name] = "whole"
	}
	r.wantLines(want)
}

func TestSeccompFiltersKillNothing(t *testing.T) {
	const inFleet, outside = "fleet time", "real time"
	for name, c := range map[string]struct {
		calls, child, warning string // the calls at which the filter kills
	}{
		"a container's": {"keyctl mount reboot pidfd_getfd", inFleet, ""},
		"no network":    {"socket socketpair recvmsg", inFleet, ""},
		"odds and ends": {"prctl sigaltstack clock_gettime getitimer madvise restart_syscall sched_yield", inFleet, ""},
		"no threads":    {"clone clone3", inFleet, "its alarms"},
		"no setitimer":  {"setitimer exit", inFleet, "its alarms"},
		"no knocking":   {"getpid", outside, "any program that it runs"},
		"no shared map": {"shared_mmap restart_syscall", outside, "any program that it runs"},
	} {
		for _, privileged := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", privileged), func(t *testing.T) {
				argv, limited := script(t, "sandboxed.py", strings.Fields(c.calls)...), []string(nil)
				if !privileged { // it cannot read filters from the kernel
					limited = without(t, "sys_admin")
				}
				r := newSite(t)
				if limited != nil {
					r.replaceAgent(limited)
				}
				r.start(nil, argv...)
				pid := r.printedPid("pid")
				r.pause(pid)
				if c.warning != "" {
					r.process(func(p api.Process) bool { return p.PID == pid && strings.Contains(p.Warning, c.warning) })
				} else if p := rig.Ask[api.Status](r.Admin, "status").Processes; len(p) != 1 || p[0].Warning != "" {
					t.Errorf("processes %+v", p)
				}
				rig.Check(t, unix.Kill(pid, unix.SIGUSR1))
				r.wantLines(map[string]string{"alarm": "rang", "child": c.child})
				if c.child == outside {
					r.wantFinding(api.Warning, "on real time")
					r.process(func(p api.Process) bool { return p.PID == pid && strings.Contains(p.Note, "on real time") })
				}
				rig.Check(t, unix.Kill(pid, unix.SIGKILL))
			})
		}
	}
}

func TestGoServiceThatConfinesItself(t *testing.T) {
	limited := without(t, "sys_admin")
	r, first, reborn := newSite(t), freeAddress(), freeAddress()
	r.replaceAgent(limited)
	r.start(nil, "--", service(), first)
	r.lag(first)
	confine := func(address string, number int) {
		t.Helper()
		if errno := get(address, fmt.Sprint("/confine?", number)); errno != "0" {
			t.Fatal(errno)
		}
	}
	confine(first, unix.SYS_SOCKETPAIR)
	confine(first, unix.SYS_RESTART_SYSCALL)
	r.pause(r.process(isService).PID)
	r.debug(first, 1)
	get(first, "/exec?"+reborn)
	r.wantFleetTime(reborn)
	confine(reborn, unix.SYS_SETITIMER)
	r.process(func(p api.Process) bool { return strings.Contains(p.Warning, "seccomp") })
}
