package sharing

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/home"
)

func TestASnapshotNamesAHostWhoseAgentIsAway(t *testing.T) {
	c := startCounters(t)
	snapshot := func(breakpoint string) (hit api.Hit) {
		rig.Until(t, "a pass is a snapshot", func() bool {
			<-c.send(0, "word", "")
			hits := awaitHits(c.Admin, 1, "--breakpoint", breakpoint)
			hit = hits[len(hits)-1]
			return hit.Kind == api.HitSnapshot
		})
		return hit
	}
	c.Admin.Do("break", "counter", "main.serve", "--snapshot")
	if hit := snapshot("1"); strings.Contains(hit.Note, "counted") {
		t.Errorf("with both agents there, the hit is %+v", hit)
	}
	c.Admin.Do("break", "counter", "main.serve", "--snapshot")
	away := c.Hosts[1]
	agent := rig.Must(away.AgentPID(t.Context()))
	signal(t, syscall.SIGSTOP, away.Pid, agent) // or else the watchdog would replace it
	defer signal(t, syscall.SIGCONT, agent, away.Pid)
	<-c.send(1, "earlier", "")
	if hit := snapshot("2"); !strings.Contains(hit.Note, "earlier passes on host "+away.Name) {
		t.Errorf("the hit is %+v", hit)
	}
}

func TestAPassThatNeedsNoReaderDoesNotOvertakeOneThatDoes(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	_, address := c.launch(c.Hosts[0], "equal", rig.Program(rig.Lull(), "e2e/sharing/testdata/equal", "--debug-main"))
	c.addresses = []string{address}
	c.Admin.Do("break", "counter", "main.serve", "--capture", "--if", "err == errSame || err == errEqual", "--times", "1")
	c.Coordinator.Crash()
	for i, word := range []string{"equal", "same"} {
		<-c.send(0, word, "")
		awaitOnDisk(t, home.Home(c.Hosts[0].Home).AgentDB(), fmt.Sprintf(`-%d","breakpoint"`, 1+i))
	}
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the host is back", func(s api.Status) bool { return len(s.Processes) == 1 })
	if hit := awaitHits(c.Admin, 1)[0]; !strings.HasSuffix(hit.ID, "-1") {
		t.Errorf("the hit is a later pass: %+v", hit)
	}
}

func TestPassesThatWaitOnTwoCopiesOfADiskAreCountedOnce(t *testing.T) {
	t.Parallel()
	l := &hardLedger{counters: countersOn(t, 1)}
	host, disk := l.Hosts[0], home.Home(l.Hosts[0].Home).AgentDB()
	l.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--if", `word+"." != "."`, "--hit-count", "4")
	l.Coordinator.Crash()
	l.pass(0, 2, "waits")
	awaitOnDisk(t, disk, `-2","breakpoint"`)
	killAgentAndWatchdog(t, host)
	image := rig.Must(os.ReadFile(disk))
	rig.Check(t, host.Restart())
	rig.Check(t, l.Coordinator.Restart())
	l.awaitHosts(1)
	l.awaitPasses(2)
	l.startClone(t, host, image)
	l.awaitHosts(2)
	rig.Until(t, "no passes wait on the copy", func() bool { return rig.Ask[api.HitList](l.Admin, "hits").Incomplete == "" })
	l.pass(0, 1, "third")
	l.pass(0, 1, "fourth")
	if hit := awaitHits(l.Admin, 1)[0]; hit.Message != "fourth" {
		t.Errorf("the hit is %+v", hit)
	}
}

func TestACountThatARebootLeavesShortSaysSo(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--hit-count", "% 7")
	<-c.send(0, "counted", "")
	c.awaitPasses(1)
	c.Coordinator.Crash()
	<-c.send(0, "lost", "")
	rig.Check(t, c.Hosts[0].LoseMemory())
	rig.Check(t, os.Remove(home.Home(c.Hosts[0].Home).AgentDB()))
	rig.Check(t, c.Coordinator.Restart())
	rig.Check(t, c.Hosts[0].Restart())
	c.awaitStatus("the other host is back", func(s api.Status) bool { return len(s.Processes) > 0 })
	rig.Until(t, "the count names the host", func() bool {
		return strings.Contains(c.breakpoint().Warning, "passes on host "+c.Hosts[0].Name+" are unknown")
	})
}

// The first two passes wait on a host with no agent, while the other host's later ones use up the count's misses.
func TestPassesThatAreLateForACountWithNoEndAreDoubted(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--hit-count", ">= 4")
	killAgentAndWatchdog(t, c.Hosts[1])
	fleetTime := func() time.Time {
		lag := rig.Must(c.Status(t.Context())).Clock.LagSeconds
		return time.Now().Add(-time.Duration(lag * float64(time.Second)))
	}
	for pass, member := range []int{1, 1, 0, 0, 0, 0} {
		<-c.send(member, fmt.Sprint(pass+1), "")
		passed := fleetTime() // passes that are nearer than the skew have no known order, and busy cores slow the clock
		rig.Until(t, "the clock has moved on", func() bool { return fleetTime().Sub(passed) > 4*hitcount.Skew })
	}
	c.awaitPasses(4)
	rig.Check(t, c.Hosts[1].Restart())
	for _, hit := range awaitHits(c.Admin, 3) {
		if isLate := hit.Host == c.Hosts[1].Name; isLate != (hit.Doubt != "") {
			t.Errorf("pass %q on host %s has the doubt %q", hit.Message, hit.Host, hit.Doubt)
		}
	}
}
