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

func (c counters) stopAgent(host int) {
	rig.Check(c.T, c.Hosts[host].Signal(syscall.SIGTERM))
	c.Hosts[host].Wait()
}

func TestPassesThatWaitedOnALostDiskAreOwnedUpTo(t *testing.T) {
	t.Parallel()
	t.Run("fast", func(t *testing.T) { checkPassesOnLostDisk(t, "{word}") })
	t.Run("slow", func(t *testing.T) { checkPassesOnLostDisk(t, rig.SlowString("word")) })
}

func checkPassesOnLostDisk(t *testing.T, message string) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--capture", "--hit-count", "5")
	c.Admin.Do("break", "counter", "main.serve", "--log", message)
	c.Coordinator.Crash()
	const passes = 10
	for range passes {
		<-c.send(0, "kept", "")
	}
	c.stopAgent(0)
	rig.Check(t, os.Remove(home.Home(c.Hosts[0].Home).AgentDB()))
	rig.Check(t, c.Coordinator.Restart())
	rig.Check(t, c.Hosts[0].Restart())
	c.awaitStatus("both hosts are back", func(s api.Status) bool { return len(s.Processes) == 2 })
	rig.Until(t, "the hit is listed, and the logpoint's passes are too", func() bool {
		all := c.breakpoints()
		return all[0].Hits == 1 && all[1].Hits == passes
	})
	for _, hit := range rig.Ask[api.HitList](c.Admin, "hits", "--breakpoint", "2").Hits {
		if hit.Message != "kept" && !strings.Contains(hit.Note, "lost its disk") {
			t.Errorf("nothing says why this hit has no message: %+v", hit)
		}
	}
	if b := c.breakpoints()[0]; len(b.Faults) > 0 || b.Skipped > 1 {
		t.Errorf("the counted breakpoint is %+v", b)
	}
}

func TestChangeNamesTheMembersThatLackIt(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--if", `word == "old"`)
	c.stopAgent(1)
	const away = "counter-h2"
	b := rig.Ask[api.Breakpoint](c.Admin, "condition", "1", `word == "new"`)
	if b.Armed != 1 || !slices.ContainsFunc(b.Unarmed, func(u api.Unarmed) bool { return u.Process == away }) {
		t.Errorf("with a new condition, it is %+v", b)
	}
	if b := rig.Ask[api.Breakpoint](c.Admin, "disable", "1"); len(b.Unarmed) > 0 || !strings.Contains(b.Warning, away) {
		t.Errorf("disabled, it is %+v", b)
	}
	if b := rig.Ask[api.BreakpointList](c.Admin, "clear", "1").Breakpoints[0]; !strings.Contains(b.Warning, away) {
		t.Errorf("cleared, it is %+v", b)
	}
}

func TestPassesThatWaitedForAReaderAreCountedOnce(t *testing.T) {
	const passes = 6
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", rig.SlowString("word"), "--hit-count", "% 3")
	reader := rig.Must(c.Status(t.Context())).Readers[0].PID
	rig.Halt(t, reader)
	for range passes {
		<-c.send(0, "word", "")
	}
	c.awaitPasses(2) // the third is a hit, so it waits for its message
	awaitOnDisk(t, home.Home(c.Hosts[0].Home).AgentDB(), `-6","breakpoint"`)
	rig.Check(t, c.Hosts[0].LoseMemory())
	_ = syscall.Kill(reader, syscall.SIGKILL) // unless the coordinator has ended it
	rig.Check(t, c.Hosts[0].Restart())
	awaitHits(c.Admin, 2)
	<-c.send(1, "last", "")
	c.awaitPasses(passes + 1)
	c.Admin.Do("clear", "--all")
	if hits := awaitHits(c.Admin, 2); len(hits) != 2 {
		t.Errorf("the hits are %+v", hits)
	}
}

func TestCountedPassesThatWaitForAReaderOutliveTheirDisk(t *testing.T) {
	const passes = 5
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--capture", "--if", `word+"." == "kept."`, "--hit-count", "2")
	waits := c.WatchWaits("counter-" + c.Hosts[0].Name)
	c.Coordinator.Crash()
	for range passes {
		<-c.send(0, "kept", "")
	}
	disk := home.Home(c.Hosts[0].Home).AgentDB()
	awaitOnDisk(t, disk, `-5","breakpoint"`)
	c.stopAgent(0)
	rig.Check(t, os.Remove(disk))
	rig.Check(t, c.Coordinator.Restart())
	rig.Check(t, c.Hosts[0].Restart())
	c.awaitStatus("both hosts are back", func(s api.Status) bool { return len(s.Processes) == 2 })
	// A thread whose agent was late has copied itself. The next agent reads that copy, so such a pass is counted instead.
	rig.Until(t, "each pass is listed or counted", func() bool { b := c.breakpoints()[0]; return b.Undecided+b.Passes >= passes })
	c.Admin.Do("disable", "1") // which waits for all that the hosts have to say
	undecided := rig.Ask[struct{ Undecided []api.Hit }](c.Admin, "hits").Undecided
	if counted := c.breakpoints()[0].Passes; len(undecided)+counted != passes || slices.ContainsFunc(undecided, func(pass api.Hit) bool { return pass.Passes > 0 }) {
		t.Errorf("%d passes are counted, and the undecided ones are %+v", counted, undecided)
	} else if copies := int(waits().OwnCopies); counted > copies {
		t.Errorf("%d passes are counted, though only %d had copied themselves", counted, copies)
	}
}
