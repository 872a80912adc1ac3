package sharing

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
)

// One request at a time goes to the hosts in turn, while one coordinator after another fails. Snapshots are taken between the faults.
func TestCountsAndSnapshotsAreExactWhileCoordinatorsFail(t *testing.T) {
	c := startThree(t)
	const times = 40
	due := map[string]func(passes int) int{
		"--hit-count=%7":              func(passes int) int { return passes / 7 },
		"--hit-count=%100":            func(passes int) int { return passes / 100 },
		"--hit-count=150":             func(passes int) int { return min(1, passes/150) },
		"--hit-count=>=200":           func(passes int) int { return max(0, passes-199) },
		fmt.Sprint("--times=", times): func(passes int) int { return min(times, passes) },
	}
	flags := map[int]string{}
	for flag := range due {
		flags[rig.Ask[api.Breakpoint](c.Admin, "break", "counter", "main.serve", "--log", "{word}", flag).ID] = flag
	}
	var passes atomic.Int64
	pass := func(word string) { <-c.send(int(passes.Add(1)%2), word, "") }
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	load.Go(func() {
		for ; ctx.Err() == nil; notify.Sleep(ctx, 20*time.Millisecond) {
			pass("word")
		}
	})

	var stored []string
	for i := range *faultCount {
		c.awaitStatus("stops are on", func(s api.Status) bool { return len(s.Processes) == 2 && !s.Clock.Learning })
		id := rig.Ask[api.Breakpoint](c.Admin, "break", "counter", "main.serve", "--snapshot").ID
		var hit api.Hit
		rig.Until(t, "its hit is stored", func() bool {
			hit = awaitHits(c.Admin, 1, "--breakpoint", strconv.Itoa(id))[0]
			return !hit.Storing
		})
		if hit.Kept { // it is a capture if stops were still off
			stored = append(stored, hit.ID)
		}
		mend := coordinatorFaults[i%len(coordinatorFaults)].strike(c, c.leader())
		rig.Until(t, "a command that writes succeeds", func() bool {
			_, err := c.Run(t.Context(), "catch-up", "--stop")
			return err == nil
		})
		rig.Check(t, mend())
		rig.Check(t, c.AwaitCoordinators(t.Context()))
	}
	stop()
	load.Wait()

	total := int(passes.Load())
	c.awaitPasses(total)
	for id, flag := range flags {
		if hits := awaitHits(c.Admin, due[flag](total), "--breakpoint", strconv.Itoa(id)); len(hits) != due[flag](total) {
			t.Errorf("%s has %d hits in %d passes", flag, len(hits), total)
		}
	}
	for _, id := range stored {
		c.awaitPrint(id, "word")
	}
	if t.Logf("%d passes, and %d snapshots", total, len(stored)); len(stored) == 0 {
		t.Error("no snapshot was taken")
	}
}
