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
)

func TestPassesThatWaitedAreNumberedInOrder(t *testing.T) {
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
	rig.Check(t, c.Coordinator.Restart())
	c.awaitStatus("both hosts are back", func(s api.Status) bool { return len(s.Processes) == 2 })
	for _, hit := range awaitHits(c.Admin, times) {
		got = append(got, hit.Message)
	}
	if slices.Sort(got); len(got) != times {
		t.Fatalf("the hits are %v", got)
	}
	var err error
	if !slices.Equal(got, want[:times]) {
		err = fmt.Errorf("the first %d passes are taken to be %v", times, got)
	}
	knownbug.Expect(t, "waiting-passes-numbered-by-host", err)
}
