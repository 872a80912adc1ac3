//go:build linux

package finding

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/home"
)

// withoutAgent does something after the agent has been killed, and before the next one starts.
func (f *fleet) withoutAgent(meanwhile func()) {
	agent := rig.Must(f.Hosts[0].AgentPID(f.t.Context()))
	watchdog := rig.Must(proc.ReadStat(agent)).Parent
	rig.Halt(f.t, watchdog)
	rig.Check(f.t, syscall.Kill(agent, syscall.SIGKILL))
	rig.Until(f.t, "the agent has ended", func() bool { return proc.HasExited(agent) })
	meanwhile()
	rig.Check(f.t, syscall.Kill(watchdog, syscall.SIGCONT))
	rig.Must(f.Until(f.t.Context(), func(s api.Status) bool { return s.Hosts[0].AgentPID != agent && !s.Hosts[0].Silent }))
}

func (f *fleet) breakpoints() []api.Breakpoint {
	return rig.Ask[api.BreakpointList](f.Admin, "breakpoints").Breakpoints
}

func TestNarrowedBreakpointOwesNothingForItsFlood(t *testing.T) {
	f := start(t)
	id := set(f.Admin, "main.leaf", "--log", rig.SlowString("name"))
	for round := range 3 {
		f.Admin.Do("condition", id, `name != ""`)
		rig.Until(t, "the flood is past the budget", func() bool {
			var sending sync.WaitGroup
			for range 16 {
				sending.Go(func() { f.sendEach(strings.Split(strings.Repeat("a", 20), "")...) })
			}
			sending.Wait()
			return strings.Contains(f.Admin.Do("hits", "--last", "100"), "too fast")
		})
		rare := fmt.Sprint("rare", round)
		f.Admin.Do("condition", id, fmt.Sprintf("name == %q", rare))
		f.sendEach(rare)
		f.Admin.Do("disable", id)
		if all := f.Admin.Do("hits", "--last", "400"); !strings.Contains(all, rare) {
			t.Fatalf("%s has no message: %s", rare, f.Admin.Do("hits", "--last", "1"))
		}
		f.Admin.Do("enable", id)
	}
}

// A process keeps 16 copies, so most of these passes have none.
func TestUncopiedPassIsTheOwnersOnlyInAHandler(t *testing.T) {
	f := start(t)
	ada := f.Invite("ada", api.RoleDebug)
	f.send("/lazy/first", "Lull-Tag", "ada")
	set(ada, "main.leaf", "--mine", "--capture")
	const each = 40
	f.withoutAgent(func() {
		for range each {
			f.send("/lazy/stranger")
			f.send("/here/own", "Lull-Tag", "ada")
		}
	})
	rig.Until(t, "the owner is told of the passes that could not be judged", func() bool { return len(f.breakpoints()[0].Faults) > 0 })
	ada.Do("clear", "--all")
	if hits := rig.Ask[api.HitList](f.Admin, "hits").Hits; len(hits) != each {
		t.Errorf("%d hits are listed for %d requests of the owner's", len(hits), each)
	}
}

func TestAbsentAgentSuspendsNoCondition(t *testing.T) {
	f := start(t)
	set(f.Admin, "main.leaf", "--log", "{name}", "--if", `name[:1]+"x" == "yx"`)
	f.withoutAgent(func() { // fewer than may come at once
		var sending sync.WaitGroup
		for range 10 {
			sending.Go(func() { f.sendEach(strings.Split(strings.Repeat("a", 15), "")...) })
		}
		sending.Wait()
	})
	rig.Until(t, "the owner is told of the passes that could not be tested", func() bool { return f.breakpoints()[0].Skipped > 0 })
	if b := f.breakpoints()[0]; b.Armed != 1 || b.Warning != "" {
		t.Fatalf("the breakpoint is %+v", b)
	}
	rig.Until(t, "later passes are tested", func() bool {
		f.sendEach("y")
		return strings.HasSuffix(f.Admin.Do("hits"), " y\n")
	})
}

func TestStopIsNotTestedAgainByTheNextAgent(t *testing.T) {
	f := start(t)
	set(f.Admin, "main.leaf", "--if", `name+"x" == "yx"`)
	hit, finish := f.stop("/here/y")
	f.Admin.Do("set", "name", `""`)
	f.withoutAgent(func() {})
	if step := rig.Ask[api.FleetState](f.Admin, "next").Hit; step.Goroutine != hit.Goroutine {
		t.Errorf("the step ended at %+v", step)
	}
	if b := f.breakpoints()[0]; len(b.Faults) > 0 || b.Hits != 1 {
		t.Errorf("the breakpoint is %+v", b)
	}
	finish()
}

func TestTestedHitOutlivesItsProcessAndItsPlan(t *testing.T) {
	f := start(t)
	set(f.Admin, "main.leaf", "--capture", "--if", `name == "y"`)
	member := rig.Must(proc.Identify(rig.Ask[api.Status](f.Admin, "status").Processes[0].PID))
	f.withoutAgent(func() {
		f.sendEach("a", "y", "a")
		rig.Check(t, syscall.Kill(member.Pid, syscall.SIGKILL))
		rig.Until(t, "it has ended", func() bool { return !member.Alive() })
		rig.Check(t, os.RemoveAll(home.Home(f.Hosts[0].Home).Plans()))
	})
	rig.Until(t, "the pass is accounted for", func() bool { return f.breakpoints()[0].Skipped > 0 })
	if b := f.breakpoints()[0]; b.Hits != 1 || len(b.Faults) > 0 {
		t.Errorf("the breakpoint is %+v", b)
	}
}

func TestAgentThatStopsInGoodOrderLeavesItsMembersArmed(t *testing.T) {
	f := start(t)
	all, fourth := set(f.Admin, "main.leaf", "--log", "{name}"), set(f.Admin, "main.leaf", "--log", "{name}", "--hit-count", "4")
	stopping := set(f.Admin, "main.leaf", "--if", `name == "c"`)
	f.sendEach("a")
	rig.Check(t, f.Hosts[0].Signal(syscall.SIGTERM))
	f.Hosts[0].Wait()
	for _, name := range []string{"b", "c"} {
		if status := f.send("/here/" + name); status != 200 {
			t.Fatalf("with no agent, %s got the status %d", name, status)
		}
	}
	rig.Check(t, f.Hosts[0].Restart())
	rig.Until(t, "the next agent has listed them", func() bool { return len(rig.Ask[api.HitList](f.Admin, "hits").Hits) >= 4 })
	f.sendEach("d", "e")
	f.Admin.Do("clear", "--all")
	f.expect("a b c d e", "--breakpoint", all)
	f.expect("d", "--breakpoint", fourth)
	f.expect("c", "--breakpoint", stopping)
}
