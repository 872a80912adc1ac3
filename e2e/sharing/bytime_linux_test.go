package sharing

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/home"
)

func TestPassesThatWaitedForAReaderOnTwoHostsAreNumberedByTime(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--if", `word+"." != "."`, "--times", "4")
	c.Coordinator.Crash()
	for n := range 8 {
		<-c.send(n%2, fmt.Sprint(n), "")
		awaitOnDisk(t, home.Home(c.Hosts[n%2].Home).AgentDB(), fmt.Sprintf(`-%d","breakpoint"`, 1+n/2))
	}
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("both hosts are back", func(s api.Status) bool { return len(s.Processes) == 2 })
	var got []string
	for _, hit := range awaitHits(c.Admin, 4) {
		got = append(got, hit.Message)
	}
	if slices.Sort(got); !slices.Equal(got, []string{"0", "1", "2", "3"}) {
		t.Errorf("the hits are passes %q", got)
	}
}

// A capture asks a reader at once, while an earlier one on the disk is only tried now and then.
func TestAFreshCaptureDoesNotOvertakeOneThatWaitsForAReader(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	c.Admin.Do("break", "counter", "main.serve", "--capture", "--if", `word+"." != "."`, "--times", "1")
	c.Coordinator.Crash()
	<-c.send(0, "first", "")
	awaitOnDisk(t, home.Home(c.Hosts[0].Home).AgentDB(), `-1","breakpoint"`)
	sending, stop := context.WithCancel(t.Context())
	var sender sync.WaitGroup
	defer sender.Wait()
	defer stop()
	sender.Go(func() {
		for ; sending.Err() == nil; notify.Sleep(sending, 12*time.Millisecond) { // under the rate that would suspend the breakpoint
			<-c.send(0, "later", "")
		}
	})
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("the host is back", func(s api.Status) bool { return len(s.Processes) == 1 })
	if hit := awaitHits(c.Admin, 1)[0]; !strings.HasSuffix(hit.ID, "-1") {
		t.Errorf("the hit is a later pass: %+v", hit)
	}
}

func TestPassesThatALateAgentFindsTogetherAreNumberedByTime(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	_, second := c.launch(c.Hosts[0], "second", counterProgram())
	c.addresses = append(c.addresses, second)
	const reads = `word+"." != "."`
	for i, flags := range [][]string{{"--capture", "--if", reads}, {"--log", "{word}", "--if", reads}, {"--capture", "--mine"}, {"--log", "{word}", "--mine"}} {
		id := fmt.Sprint(i + 1)
		c.Admin.Do(append([]string{"break", "counter", "main.serve", "--hit-count", "% 3"}, flags...)...)
		agent, watchdog := rig.Must(c.Hosts[0].AgentPID(t.Context())), c.Hosts[0].Pid
		signal(t, syscall.SIGSTOP, watchdog, agent) // or else the watchdog would replace it
		for n := range 9 {
			<-c.send(1-n%2, "word", "admin")
		}
		signal(t, syscall.SIGCONT, agent, watchdog)
		var got []string
		for _, hit := range awaitHits(c.Admin, 3, "--breakpoint", id) {
			_, place, _ := strings.Cut(hit.ID, "-")
			passesBefore := i * map[bool]int{true: 5, false: 4}[hit.Process == "second"]
			got = append(got, fmt.Sprint(hit.Process, " ", rig.Must(strconv.Atoi(place))-passesBefore))
		}
		if slices.Sort(got); !slices.Equal(got, []string{"counter-h1 3", "second 2", "second 5"}) {
			t.Errorf("with %q, the hits are passes %q", flags, got)
		}
		c.Admin.Do("clear", id)
	}
}

func TestReasonsForUndecidedPassesOutlastADisable(t *testing.T) {
	t.Parallel()
	const rounds, passes = 3, 2
	c := countersOn(t, 1)
	c.Admin.Do("break", "counter", "main.serve", "--capture", "--if", "word[9] == 'x'")
	for range rounds {
		for range passes {
			<-c.send(0, "short", "")
		}
		c.Admin.Do("disable", "1")
		c.Admin.Do("enable", "1")
	}
	rig.Until(t, "each pass has its reason", func() bool {
		b := c.breakpoint()
		return b.Undecided == rounds*passes && len(b.Faults) == 1 && b.Faults[0].Passes == b.Undecided
	})
}
