package sharing

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

func hasFrame(stack api.Stack, function string) bool {
	return slices.ContainsFunc(stack.Frames, func(f api.Frame) bool { return f.Function == function })
}

func TestAStopThatTheDiskRefusesSaysSo(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve")
	defer rig.FillDisk(t, c.Coordinator.Pid)()
	reply := c.send(0, "word", "")
	if hit := c.Admin.Wait(); !hit.Storing {
		t.Errorf("the stop is %+v", hit)
	}
	if text := c.Admin.Do("stack"); !strings.Contains(text, "not yet known to be on a disk") {
		t.Errorf("the stack is shown as\n%s", text)
	}
	c.Admin.Finish()
	<-reply
}

func TestAStackThatHealsInThePauseIsStoredWhole(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 2, Proxies: true})}
	_, caller := c.launch(c.Hosts[0], "caller", counterProgram())
	_, server := c.launch(c.Hosts[1], "server", counterProgram())
	c.Admin.Do("break", "counter", "main.serve")
	c.Network.CutCalls("h1")
	reply := sendTo(caller+"/"+server, "word", "")
	hit := c.Admin.Wait()
	if hasFrame(rig.Ask[api.Stack](c.Admin, "stack"), "main.relay") {
		t.Fatal("the caller was read through the cut")
	}
	c.Network.Heal()
	client := c.Admin.API()
	rig.Until(t, "the caller is shown", func() bool {
		return hasFrame(rig.Must(api.GetStack.Call(t.Context(), client, api.StackRequest{})), "main.relay")
	})
	rig.Must(api.Continue.Call(t.Context(), client, api.ContinueRequest{}))
	<-reply
	if stack := rig.Ask[api.Stack](c.Admin, "stack", "--hit", hit.ID); !hasFrame(stack, "main.relay") {
		t.Errorf("later the stack is %+v", stack.Frames)
	}
}

func TestACallerThatEndsAtOnceCanBeRead(t *testing.T) {
	job := rig.Program(rig.Lull(), "e2e/sharing/testdata/job")
	expectJob := func(c counters) {
		if stack := rig.Ask[api.Stack](c.Admin, "stack", "--hit", awaitHits(c.Admin, 1)[0].ID); !hasFrame(stack, "main.main") {
			c.T.Errorf("the stack is %+v", stack.Frames)
		}
	}
	t.Run("snapshot", func(t *testing.T) {
		c := startCounters(t)
		c.Admin.Do("break", "counter", "main.serve", "--snapshot")
		rig.Must(c.Hosts[1].Launch("job", "job", job, c.addresses[0])).Wait()
		expectJob(c)
	})
	// A capture holds its reply for only 20 ms, so the call is relayed to a port that does not answer, and the job ends once it is copied.
	t.Run("capture", func(t *testing.T) {
		c := startCounters(t)
		silent := rig.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer silent.Close()
		c.Admin.Do("break", "counter", "main.relay", "--capture")
		client := c.Admin.API()
		caller := rig.Must(c.Hosts[1].Launch("job", "job", job, c.addresses[0]+"/"+silent.Addr().String()))
		rig.Until(t, "the hit is listed", func() bool {
			return len(rig.Must(api.GetHits.Call(t.Context(), client, api.HitsRequest{})).Hits) > 0
		})
		rig.Check(t, caller.Kill())
		caller.Wait()
		expectJob(c)
	})
}

// captureNewBuild has a member of a new build hit and end. The counters must have a breakpoint that captures.
func (c counters) captureNewBuild() {
	member, address := c.launch(c.Hosts[0], "newcomer", rig.Program("go", "e2e/sharing/testdata/counter", "-gcflags=-N -l"))
	<-sendTo(address+"/", "first", "")
	fleettest.Stop(member)
}

func TestALeavingHostLeavesItsBuilds(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	for _, process := range rig.Ask[api.Status](c.Admin, "status").Processes {
		rig.Check(t, syscall.Kill(process.PID, syscall.SIGKILL))
	}
	c.Coordinator.Crash()
	c.captureNewBuild()
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the hosts are back", func(s api.Status) bool { return !s.Hosts[0].Silent && !s.Hosts[1].Silent })
	hit := awaitHits(c.Admin, 1)[0]
	fleettest.Stop(c.Hosts[0].Process)
	if got := c.Admin.Print("word", "--hit", hit.ID); got != `"first"` {
		t.Errorf("word is %s", got)
	}
}

// captureWithNoRoom captures a build that neither its host's disk nor the coordinator, which is away, can take.
func captureWithNoRoom(t *testing.T) (c counters, builds string) {
	t.Parallel()
	c = counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	builds = home.Home(c.Hosts[0].Home).AgentBuilds()
	rig.Check(t, os.RemoveAll(builds))
	rig.Check(t, os.WriteFile(builds, nil, 0o600)) // so every copy fails
	c.launch(c.Hosts[0], "counter-1", counterProgram())
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	c.Coordinator.Crash()
	c.captureNewBuild()
	return c, builds
}

// firstHitOnReturn restarts the coordinator.
func (c counters) firstHitOnReturn() string {
	rig.Check(c.Admin.T, c.Coordinator.Restart())
	c.awaitStatus("the host is back", func(s api.Status) bool { return !s.Hosts[0].Silent })
	return awaitHits(c.Admin, 1)[0].ID
}

func TestAHostServesABuildThatItsDiskHasRefused(t *testing.T) {
	c, _ := captureWithNoRoom(t)
	if got := c.Admin.Print("word", "--hit", c.firstHitOnReturn()); got != `"first"` {
		t.Errorf("word is %s", got)
	}
}

func TestARefusedBuildIsStoredOnceThereIsRoom(t *testing.T) {
	c, builds := captureWithNoRoom(t)
	awaitOnDisk(t, filepath.Join(c.Dir, "h1.log"), "cannot keep a copy of a build")
	rig.Check(t, os.Remove(builds))
	rig.Until(t, "the build is stored", func() bool { return len(rig.Must(filepath.Glob(filepath.Join(builds, "[0-9a-f]*")))) > 0 })
}

func TestARefusedBuildOutlivesItsAgent(t *testing.T) {
	c, _ := captureWithNoRoom(t)
	awaitOnDisk(t, home.Home(c.Hosts[0].Home).AgentDB(), "newcomer")
	killAgentAndWatchdog(t, c.Hosts[0])
	rig.Check(t, c.Hosts[0].Restart())
	_, err := fleettest.Ask[any](t.Context(), c.Client, "print", "word", "--hit", c.firstHitOnReturn())
	knownbug.Expect(t, "full-disk-loses-captures-binary", err)
}

func TestAnEmptyDatabasePrunesNoBuild(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	c.captureNewBuild()
	hit := awaitHits(c.Admin, 1)[0]
	c.Admin.Print("word", "--hit", hit.ID)
	// It is the newest, and takes all the room for builds that nothing needs.
	filler := filepath.Join(home.Home(c.Coordinator.Home).Builds(), strings.Repeat("f", len(rig.Ask[api.Status](c.Admin, "status").Processes[0].Build))+".00000000")
	rig.Check(t, os.WriteFile(filler, nil, 0o600))
	rig.Check(t, os.Truncate(filler, 1<<30+1))
	for _, host := range c.Hosts {
		crashAgent(t, host)
		rig.Check(t, os.RemoveAll(home.Home(host.Home).AgentBuilds()))
	}
	c.loseDatabase(rig.Must(os.ReadFile(home.Home(c.Coordinator.Home).Identity())))
	c.awaitRefusal()
	for _, host := range c.Hosts {
		rig.Check(t, host.Restart())
	}
	c.recoverWith(c.Hosts...)
	rig.Until(t, "the builds are pruned", func() bool {
		_, err := os.Stat(filler)
		return err != nil
	})
	if got := c.Admin.Print("word", "--hit", hit.ID); got != `"first"` {
		t.Errorf("word is %s", got)
	}
}

func TestHitsThatNoDiskTakesAreSaidToBeMissing(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}")
	undoHost, undo := rig.FillDisk(t, rig.Must(c.Hosts[0].AgentPID(t.Context()))), rig.FillDisk(t, c.Coordinator.Pid)
	<-c.send(0, "word", "")
	rig.Until(t, "the list says what it lacks", func() bool {
		_, err := c.Run(t.Context(), "hits")
		return err != nil && strings.Contains(err.Error(), "newer hits wait")
	})
	undo()
	rig.Until(t, "the list is whole", func() bool {
		list, err := c.Run(t.Context(), "hits")
		return err == nil && strings.Contains(list, "word")
	})
	undoHost()
}

func TestHitsOfAHostThatIsBehindAreSaidToBeMissing(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}")
	<-c.send(0, "word", "")
	hit := awaitHits(c.Admin, 1)[0]
	for _, host := range c.Hosts {
		crashAgent(t, host)
	}
	<-c.send(0, "behind", "")
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the coordinator answers", func(api.Status) bool { return true })
	c.Admin.Refused("host h1, h2 has not yet given", "hits")
	c.Admin.Refused("host h1, h2 has not yet given", "stack", "--hit", strings.TrimSuffix(hit.ID, "1")+"2")
	c.bringAgentsBack()
	if hits := awaitHits(c.Admin, 2); len(hits) != 2 {
		t.Errorf("the hits are %+v", hits)
	}
}
