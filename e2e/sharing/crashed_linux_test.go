package sharing

import (
	"fmt"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

func hasFramesOf(stack api.Stack, process string) bool {
	return slices.ContainsFunc(stack.Frames, func(f api.Frame) bool { return f.Gap == "" && f.Process == process })
}

func TestKeepingAStopLosesNoCallerThatItHasShown(t *testing.T) {
	c := startCounters(t)
	caller := "counter-" + c.Hosts[1].Name
	c.Admin.Do("break", "counter", "main.serve", "--times", "1")
	relayed(c.addresses[1], c.addresses[0])
	c.Admin.Wait()
	shown := rig.Ask[api.Stack](c.Admin, "stack")
	if !hasFramesOf(shown, caller) {
		t.Fatalf("the stop shows %+v", shown.Frames)
	}
	rig.Until(t, "the stack is stored", func() bool { return !rig.Ask[api.Stack](c.Admin, "stack").Hit.Storing })
	c.killMembers(c.Hosts[1])
	c.Admin.Refused(caller, "continue", "--keep")
	c.Admin.Do("continue")
	if later := rig.Ask[api.Stack](c.Admin, "stack", "--hit", shown.Hit.ID); !hasFramesOf(later, caller) {
		t.Errorf("the caller is now %q", firstGap(later))
	}
}

// hasUnreadCall reports whether some connection to a loopback address has bytes that its server has yet to read.
func hasUnreadCall(address string) bool {
	line := fmt.Sprintf(`: 0100007F:%04X \S+ 01 \w+:0*[1-9A-F]`, netip.MustParseAddrPort(address).Port())
	return regexp.MustCompile(line).Match(rig.Must(os.ReadFile("/proc/net/tcp")))
}

// A call waits at a halted callee while something happens to the caller's host, and is captured afterwards.
func TestOnlyADeadCallerHasCrashed(t *testing.T) {
	restart := func(damage func(c counters, host *fleettest.Host, oldDisk []byte)) func(counters, *fleettest.Host, []byte) {
		return func(c counters, host *fleettest.Host, oldDisk []byte) {
			before := rig.Must(host.AgentPID(c.T.Context()))
			crashAgent(c.T.(*testing.T), host)
			damage(c, host, oldDisk)
			rig.Check(c.T, host.Restart())
			c.awaitStatus("the host is back", func(s api.Status) bool { return s.Hosts[1].AgentPID != before && s.Hosts[1].AgentPID != 0 })
		}
	}
	disk := func(age string, reboot bool) func(counters, *fleettest.Host, []byte) {
		return restart(func(c counters, host *fleettest.Host, oldDisk []byte) {
			if reboot {
				rig.Check(c.T, host.LoseMemory())
			}
			rig.Check(c.T, damages[age](home.Home(host.Home).AgentDB(), oldDisk))
		})
	}
	for name, test := range map[string]struct {
		fault func(counters, *fleettest.Host, []byte)
		want  api.Gap // or "" for anything but crashed
	}{
		"old disk":              {disk("old", false), ""},
		"empty disk":            {disk("empty", false), ""},
		"old disk and reboot":   {disk("old", true), api.GapCrashed},
		"empty disk and reboot": {disk("empty", true), api.GapCrashed},
		"shared memory removed": {restart(func(c counters, host *fleettest.Host, _ []byte) {
			dir, _, err := members.RunDirOf(home.Home(host.Home))
			rig.Check(c.T, err)
			rig.Check(c.T, os.RemoveAll(string(dir)))
		}), api.GapUnknown},
		"forgotten": {func(c counters, host *fleettest.Host, _ []byte) {
			crashAgent(c.T.(*testing.T), host)
			c.Admin.Do("forget", host.Name)
		}, api.GapUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 2})}
			oldDisk := rig.Must(os.ReadFile(home.Home(c.Hosts[1].Home).AgentDB()))
			callee, to := c.launch(c.Hosts[0], "callee", counterProgram())
			_, from := c.launch(c.Hosts[1], "caller", counterProgram())
			c.Admin.Do("break", "counter", "main.serve", "--capture")
			rig.Halt(t, callee.Pid)
			relayed(from, to)
			rig.Until(t, "the call has reached the callee's socket", func() bool { return hasUnreadCall(to) })
			test.fault(c, c.Hosts[1], oldDisk)
			rig.Check(t, callee.Signal(syscall.SIGCONT))
			stack := rig.Ask[api.Stack](c.Admin, "stack", "--hit", awaitHits(c.Admin, 1)[0].ID)
			gap := firstGap(stack)
			if test.want == "" && gap == api.GapCrashed || test.want != "" && gap != test.want {
				t.Errorf("the caller is %q", gap)
			}
		})
	}
}
