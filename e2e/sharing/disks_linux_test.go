package sharing

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

func (c counters) awaitStatus(what string, test func(api.Status) bool) {
	c.T.Helper()
	rig.Until(c.T, what, func() bool {
		status, err := c.Status(c.T.Context())
		return err == nil && test(status)
	})
}

// stopOnce makes a request that stops the fleet, clears every breakpoint, and returns the hit's id.
func (c counters) stopOnce(word string) string {
	c.T.Helper()
	reply := c.send(0, word, "")
	hit := c.Admin.Wait()
	if got := c.Admin.Print("word"); got != `"`+word+`"` {
		c.T.Errorf("the stop has %s", got)
	}
	c.Admin.Finish()
	<-reply
	return hit.ID
}

func TestHitCountsAreExactOnAFullDisk(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--hit-count", "% 3")
	defer rig.FillDisk(t, rig.Must(c.Hosts[0].AgentPID(t.Context())))()
	for i := range 30 {
		<-c.send(i%2, "word", "")
	}
	c.awaitPasses(30)
	if hits := awaitHits(c.Admin, 10); len(hits) != 10 || slices.ContainsFunc(hits, func(h api.Hit) bool { return h.Note != "" }) {
		t.Errorf("got %+v, want one in three", hits)
	}
}

func TestAHostWithAFullDiskGoesOn(t *testing.T) {
	c := startCounters(t)
	file, pid := home.Home(c.Hosts[0].Home).AgentDB(), rig.Must(c.Hosts[0].AgentPID(t.Context()))
	c.Admin.Do("break", "counter", "main.serve") // first, since the limit holds for its room in /dev/shm too
	undo := rig.FillDisk(t, pid)
	id := c.stopOnce("precious")
	if hits := awaitHits(c.Admin, 1); len(hits) != 1 || c.Admin.Print("word", "--hit", id) != `"precious"` {
		t.Errorf("got %+v", hits)
	}
	c.awaitStatus("the disk is named", func(s api.Status) bool { return strings.Contains(s.Hosts[0].Disk, file) && s.Hosts[1].Disk == "" })

	undo()
	c.awaitStatus("the disk is well", func(s api.Status) bool { return s.Hosts[0].Disk == "" })
	if now := rig.Must(c.Hosts[0].AgentPID(t.Context())); now != pid {
		t.Error("the agent was restarted")
	}
	c.expectStopFromAgent(id)
}

func TestACoordinatorWithAFullDiskGoesOn(t *testing.T) {
	c := startCounters(t)
	file := home.Home(c.Coordinator.Home).CoordinatorDB()
	undo := rig.FillDisk(t, c.Coordinator.Pid)
	c.Admin.Do("break", "counter", "main.serve")
	id := c.stopOnce("precious")
	rig.Until(t, "the list of hits says what it lacks", func() bool {
		_, err := c.Run(t.Context(), "hits")
		return err != nil && strings.Contains(err.Error(), file)
	})
	if s := rig.Ask[api.Status](c.Admin, "status"); !strings.Contains(s.Disk, file) || s.Hosts[0].Silent || s.Hosts[1].Silent {
		t.Errorf("got %+v", s)
	}

	undo()
	rig.Until(t, "the stop arrives with its stack", func() bool {
		got, _ := c.Run(t.Context(), "print", "word", "--hit", id)
		return strings.Contains(got, "precious")
	})
	if hits := rig.Ask[api.HitList](c.Admin, "hits").Hits; len(hits) != 1 {
		t.Errorf("got %+v", hits)
	}
}

// Each file is cut short under its running daemon.
func TestDamageThatIsFoundLater(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	<-c.send(0, "precious", "")
	id := awaitHits(c.Admin, 1)[0].ID
	expectKept := func(file string) {
		if kept := rig.Must(filepath.Glob(file + ".damaged-*")); len(kept) != 1 {
			t.Errorf("kept %v", kept)
		}
	}

	file := home.Home(c.Hosts[0].Home).AgentDB()
	rig.Check(t, os.Truncate(file, 8192))
	<-c.send(0, "later", "")
	c.awaitStatus("the host names its file", func(s api.Status) bool { return strings.Contains(s.Hosts[0].Disk, file+".damaged-") })
	awaitHits(c.Admin, 2)
	awaitOnDisk(t, file, id)
	expectKept(file)

	file = home.Home(c.Coordinator.Home).CoordinatorDB()
	rig.Check(t, os.Truncate(file, 8192))
	_, _ = c.Run(t.Context(), "hits")
	c.recoverWith(c.Hosts...)
	c.awaitStatus("the coordinator names its file", func(s api.Status) bool { return strings.Contains(s.Disk, file+".damaged-") })
	expectKept(file)
	if hits := awaitHits(c.Admin, 2); len(hits) != 2 || c.Admin.Print("word", "--hit", id) != `"precious"` {
		t.Errorf("it came back with %+v", hits)
	}
}

// Each session begins with hits that the coordinator cannot store.
func TestCountsGoOnThoughTheCoordinatorCannotCatchUp(t *testing.T) {
	c := startCounters(t)
	defer rig.FillDisk(t, c.Coordinator.Pid)()
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	<-c.send(0, "refused", "")
	awaitOnDisk(t, home.Home(c.Hosts[0].Home).AgentDB(), `-1","breakpoint"`)
	agent := rig.Must(c.Hosts[0].AgentPID(t.Context()))
	rig.Check(t, unix.Kill(agent, unix.SIGKILL))
	c.awaitStatus("the agent is back", func(s api.Status) bool { return s.Hosts[0].AgentPID != agent && !s.Hosts[0].Silent })
	c.Admin.Do("break", "counter", "main.serve", "--times", "1")
	c.stopOnce("counted")
}
