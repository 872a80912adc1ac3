package sharing

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

func TestHitsThatOnlyALostDiskHadAreListedFromTheRing(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	const sent, unsent = 2, 5
	for range sent {
		<-c.send(0, "sent", "")
	}
	rig.Until(t, "the first hits are listed", func() bool { return c.breakpoints()[0].Hits == sent })
	c.Coordinator.Crash()
	for range unsent {
		<-c.send(0, "unsent", "")
	}
	c.stopAgent(0)
	rig.Check(t, os.Remove(home.Home(c.Hosts[0].Home).AgentDB()))
	rig.Check(t, c.Coordinator.Restart())
	rig.Check(t, c.Hosts[0].Restart())
	c.awaitStatus("both hosts are back", func(s api.Status) bool { return len(s.Processes) == 2 })
	rig.Until(t, "each pass is a hit", func() bool { return c.breakpoints()[0].Hits >= sent+unsent })
	c.Admin.Do("disable", "1") // which waits for all that the hosts have to say
	if b := c.breakpoints()[0]; b.Hits != sent+unsent || b.Skipped > unsent || len(b.Faults) > 0 {
		t.Errorf("after %d passes the breakpoint is %+v", sent+unsent, b)
	}
}

// These passes are both on the disk and in the ring when the next agent starts.
func TestUnsentPassesKeepTheirValuesThroughARestart(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--if", `word+"." == "kept."`)
	c.Coordinator.Crash()
	for _, word := range []string{"kept", "dropped", "kept", "dropped", "kept"} {
		<-c.send(0, word, "")
	}
	awaitOnDisk(t, home.Home(c.Hosts[0].Home).AgentDB(), `-5","breakpoint"`)
	c.stopAgent(0)
	rig.Check(t, c.Hosts[0].Restart())
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("both hosts are back", func(s api.Status) bool { return len(s.Processes) == 2 })
	awaitHits(c.Admin, 3)
	c.Admin.Do("disable", "1")
	if b := c.breakpoints()[0]; b.Hits != 3 || b.Skipped+b.Undecided > 0 || len(b.Faults) > 0 {
		t.Errorf("the breakpoint is %+v", b)
	}
}

func TestARestartedAgentTakesOverAMemberWhoseBuildHasAWarning(t *testing.T) {
	c := startCounters(t)
	_, c.addresses[0] = c.launch(c.Hosts[0], "warned", rig.Program(rig.Lull(), "e2e/sharing/testdata/counter", "--debug-main", "-tags", "unhooked"))
	c.awaitStatus("it has its warning", func(s api.Status) bool {
		return slices.ContainsFunc(s.Processes, func(p api.Process) bool { return strings.Contains(p.Note, "NATS") })
	})
	c.Admin.Do("pause")
	if shown := c.Admin.Do("print", "--group", "counter", "1"); !strings.Contains(shown, "warned") {
		t.Errorf("its group is shown without it:\n%s", shown)
	}
	c.Admin.Do("continue")
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	c.stopAgent(0)
	<-c.send(0, "waits", "")
	rig.Check(t, c.Hosts[0].Restart())
	awaitHits(c.Admin, 1)
	<-c.send(0, "later", "")
	awaitHits(c.Admin, 2)
}

func TestAnAgentThatIsStoppedInAnOutageKeepsTheRingsOfUnsentHits(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	processes := rig.Ask[api.Status](c.Admin, "status").Processes
	pid := processes[slices.IndexFunc(processes, func(p api.Process) bool { return p.Host == c.Hosts[0].Name })].PID
	c.Coordinator.Crash()
	const unsent = 5
	for range unsent {
		<-c.send(0, "unsent", "")
	}
	rig.Check(t, syscall.Kill(pid, syscall.SIGKILL))
	rig.Until(t, "the service has ended", func() bool { return syscall.Kill(pid, 0) != nil })
	c.stopAgent(0)
	rig.Check(t, os.Remove(home.Home(c.Hosts[0].Home).AgentDB()))
	rig.Check(t, c.Coordinator.Restart())
	rig.Check(t, c.Hosts[0].Restart())
	c.awaitStatus("both hosts are back", func(s api.Status) bool {
		return len(s.Hosts) == 2 && !slices.ContainsFunc(s.Hosts, func(h api.Host) bool { return h.Silent })
	})
	rig.Until(t, "each pass is a hit", func() bool { return c.breakpoints()[0].Hits == unsent })
}
