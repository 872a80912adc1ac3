package sharing

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

func TestPassesThatWaitedAreNumberedInOrder(t *testing.T) {
	rig.Check(t, checkOrder(t, 0, 0))
}

func TestManyPassesThatWaitedAreNumberedInOrder(t *testing.T) {
	rig.Check(t, checkOrder(t, 0, 200))
}

func TestPassesFarBackInALongQueueAreNumberedInOrder(t *testing.T) {
	rig.Check(t, checkOrder(t, 200, 0))
}

// checkOrder has two hosts take turns while the coordinator is away. Each makes some more passes before and after.
func checkOrder(t *testing.T, before, more int) error {
	const passes, times = 8, 4
	const apart = 50 * time.Millisecond // at least: nearer passes may be numbered in either order
	c := startCounters(t)
	const period = 31 // too short for a host to get a share
	count := []string{"--times", strconv.Itoa(times)}
	if before > 0 {
		count = []string{"--hit-count", fmt.Sprint("%", period)}
	}
	c.Admin.Do(append([]string{"break", "counter", "main.serve", "--log", "{word}"}, count...)...)
	c.Coordinator.Crash()
	for pass := range 2 * before {
		<-c.send(pass%2, "before", "")
	}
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
		awaitOnDisk(t, home.Home(host.Home).AgentDB(), fmt.Sprintf(`-%d","breakpoint"`, before+passes/2))
	}
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("both hosts are back", func(s api.Status) bool { return len(s.Processes) == 2 })
	if before > 0 {
		hits := (2*before + passes) / period
		due := hits*period - 2*before - 1 // of the passes; a flood may leave it with no message, so its id names it
		host, id := c.Hosts[due%2].Name, fmt.Sprint("-", before+due/2+1)
		listed := awaitHits(c.Admin, hits)
		if !slices.ContainsFunc(listed, func(hit api.Hit) bool { return hit.Host == host && strings.HasSuffix(hit.ID, id) }) {
			return fmt.Errorf("%s is not taken for number %d: the last hit is %+v", want[due], hits*period, listed[len(listed)-1])
		}
		return nil
	}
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
