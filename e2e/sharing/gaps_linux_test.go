package sharing

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
)

func firstGap(stack api.Stack) api.Gap {
	for _, frame := range stack.Frames {
		if frame.Gap != "" {
			return frame.Gap
		}
	}
	return ""
}

// relayed sends a request from one counter through to another.
func relayed(from, to string) <-chan string { return sendTo(from+"/"+to, "word", "") }

func TestACallerInAnotherFleetHasNotCrashed(t *testing.T) {
	c, other := startCounters(t), countersOn(t, 1)
	c.Admin.Do("break", "counter", "main.serve")
	reply := relayed(other.addresses[0], c.addresses[0])
	c.Admin.Wait()
	if gap := firstGap(rig.Ask[api.Stack](c.Admin, "stack")); gap != api.GapUnknown {
		t.Errorf("the caller is %q", gap)
	}
	c.Admin.Finish()
	<-reply
}

func TestACallerThatWasReachedLateHadNotReturned(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	rig.Halt(t, c.Coordinator.Pid)
	<-relayed(c.addresses[1], c.addresses[0])
	rig.Check(t, c.Coordinator.Signal(syscall.SIGCONT))
	if gap := firstGap(rig.Ask[api.Stack](c.Admin, "stack", "--hit", awaitHits(c.Admin, 1)[0].ID)); gap != api.GapTooLate && gap != api.GapUnreachable {
		t.Errorf("the caller is %q", gap)
	}
}

func TestAStepToASilentCallerDoesNotEndElsewhere(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 2, Proxies: true})}
	_, callee := c.launch(c.Hosts[0], "callee", counterProgram())
	_, caller := c.launch(c.Hosts[1], "caller", counterProgram())
	c.Admin.Do("break", "counter", "main.serve", "--times", "1")
	relayed(caller, callee)
	c.Admin.Wait()
	c.Admin.Do("stepout")
	c.Network.CutCalls("h2")
	rig.Must(c.Until(t.Context(), func(s api.Status) bool { return s.Hosts[1].Silent }))
	c.Admin.Refused("cannot go on in the caller", "stepout")
}

func TestACallerThatIsDumpingCoreHasCrashed(t *testing.T) {
	if pattern := string(rig.Must(os.ReadFile("/proc/sys/kernel/core_pattern"))); strings.ContainsAny(pattern, "|/") || os.Geteuid() != 0 {
		t.Skip("it needs root, and core files in the working folder")
	}
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	callee, address := c.launch(c.Hosts[0], "callee", counterProgram())
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	rig.Halt(t, callee.Pid)
	command := c.Hosts[0].Command(t.Context(), "run", "--group", "heavy", "--", rig.Program(rig.Lull(), "e2e/sharing/testdata/heavy"), address)
	command.Dir = c.Dir
	caller := rig.Must(fleettest.Background(command, filepath.Join(c.Dir, "heavy.out")))
	c.Hosts[0].Adopt(caller)
	rig.Until(t, "the caller dumps core", func() bool { return proc.IsDumpingCore(caller.Pid) || !isRunning(caller) })
	rig.Check(t, callee.Signal(syscall.SIGCONT))
	if gap := firstGap(rig.Ask[api.Stack](c.Admin, "stack", "--hit", awaitHits(c.Admin, 1)[0].ID)); gap != api.GapCrashed {
		t.Errorf("the caller is %q", gap)
	}
}

func isRunning(p *fleettest.Process) bool {
	select {
	case <-p.Exited():
		return false
	default:
		return true
	}
}

func TestAStepEndsLocallyIfItsCallerHasGivenUp(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	callee, address := c.launch(c.Hosts[0], "callee", counterProgram())
	c.Admin.Do("break", "counter", "main.serve", "--times", "1")
	rig.Halt(t, callee.Pid)
	gaveUp := filepath.Join(c.Dir, "gave-up")
	rig.Must(c.Hosts[0].Launch("hasty", "hasty", rig.Program(rig.Lull(), "e2e/sharing/testdata/hasty"), address, gaveUp))
	rig.Until(t, "the caller gives up", func() bool { _, err := os.Stat(gaveUp); return err == nil })
	rig.Check(t, callee.Signal(syscall.SIGCONT))
	c.Admin.Wait()
	c.Admin.Do("stepout")
	if hit := rig.Ask[api.FleetState](c.Admin, "stepout").Hit; hit.Process != "callee" {
		t.Errorf("the step ended at %+v", hit)
	}
}
