package sharing

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/home"
)

func TestPassesThatWaitedAreNumberedInOrder(t *testing.T) {
	rig.Check(t, checkOrder(t, 0))
}

func TestManyPassesThatWaitedAreNumberedInOrder(t *testing.T) {
	knownbug.Expect(t, "waiting-passes-numbered-by-host", checkOrder(t, hitcount.MaxQueued))
}

// checkOrder has two hosts take turns while the coordinator is away. Then each makes some more passes.
func checkOrder(t *testing.T, more int) error {
	const passes, times = 8, 4
	const apart = 50 * time.Millisecond // at least: nearer passes may be numbered in either order
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--times", strconv.Itoa(times))
	c.Coordinator.Crash()
	var want, got []string
	for pass := range passes {
		word := fmt.Sprint("pass", pass+1)
		<-c.send(pass%2, word, "")
		want = append(want, word)
		time.Sleep(apart)
	}
	for pass := range 2 * more {
		<-c.send(pass%2, "more", "")
	}
	for _, host := range c.Hosts {
		awaitOnDisk(t, home.Home(host.Home).AgentDB(), `-4","breakpoint"`)
	}
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("both hosts are back", func(s api.Status) bool { return len(s.Processes) == 2 })
	for _, hit := range awaitHits(c.Admin, times) {
		got = append(got, hit.Message)
	}
	if slices.Sort(got); len(got) != times {
		t.Fatalf("the hits are %v", got)
	}
	if !slices.Equal(got, want[:times]) {
		return fmt.Errorf("the first %d passes are taken to be %v", times, got)
	}
	return nil
}
