package sharing

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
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
	"lull.example/lull/internal/fleettest"
)

var (
	faultCount = flag.Int("faults", 5, "how many faults the coordinators suffer under load")
	faultSeed  = flag.Uint64("fault-seed", 1, "which faults those are, after one of each kind")
)

// A coordinatorFault strikes one coordinator, and returns what brings it back.
type coordinatorFault struct {
	name   string
	strike func(counters, *fleettest.Daemon) (mend func() error)
}

var coordinatorFaults = []coordinatorFault{
	{"killed", func(_ counters, d *fleettest.Daemon) func() error {
		d.Crash()
		return d.Restart
	}},
	{"stopped", func(c counters, d *fleettest.Daemon) func() error {
		rig.Halt(c.T, d.Pid)
		return func() error { return d.Signal(syscall.SIGCONT) }
	}},
	{"disk fails", func(c counters, d *fleettest.Daemon) func() error {
		undo := rig.FillDisk(c.T, d.Pid)
		return func() error { undo(); return nil }
	}},
	{"disk lost", func(c counters, d *fleettest.Daemon) func() error {
		rig.Check(c.T, d.LoseDisk())
		return d.Restart
	}},
	{"disk old", func(c counters, d *fleettest.Daemon) func() error {
		putBack := rig.Must(d.CopyDisk())
		rig.Check(c.T, d.Restart())
		rig.Check(c.T, c.AwaitCoordinators(c.T.Context()))
		c.Admin.Do("catch-up", "--stop")
		rig.Check(c.T, putBack())
		return d.Restart
	}},
}

// A record is what the fleet has confirmed.
type record struct {
	requests [2]int
	set      map[int]string // breakpoints, with their messages
	cleared  []int
	listed   []string // hits, in their order
}

// Requests, breakpoints and lists of hits go on while one coordinator after another fails.
func TestNothingConfirmedIsLostWhileCoordinatorsFail(t *testing.T) {
	c := startThree(t)
	every := rig.Ask[api.Breakpoint](c.Admin, "break", "counter", "main.serve", "--log", "{word}").ID
	r := record{set: map[int]string{}}
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	for member := range r.requests {
		load.Go(func() {
			for ; ctx.Err() == nil; notify.Sleep(ctx, 5*time.Millisecond) {
				word := fmt.Sprint(member, "-", r.requests[member])
				r.requests[member]++
				if got := <-c.send(member, word, ""); got != word {
					t.Errorf("the request %s got %q", word, got)
				}
			}
		})
	}
	load.Go(func() { r.changeBreakpoints(ctx, c) })
	load.Go(func() { r.followHits(ctx, c) })

	random, outages := rand.New(rand.NewPCG(*faultSeed, 0)), map[string][]time.Duration{}
	for i := range *faultCount {
		fault, victim := coordinatorFaults[i%len(coordinatorFaults)], c.leader()
		if i >= len(coordinatorFaults) {
			fault = coordinatorFaults[random.IntN(len(coordinatorFaults))]
			if random.IntN(4) == 0 {
				fault.name, victim = fault.name+", of a follower", c.followers()[random.IntN(2)]
			}
		}
		mend := fault.strike(c, victim)
		struck := time.Now()
		rig.Until(t, "a command that writes succeeds", func() bool {
			_, err := c.Run(t.Context(), "catch-up", "--stop")
			return err == nil
		})
		outages[fault.name] = append(outages[fault.name], time.Since(struck).Round(10*time.Millisecond))
		rig.Check(t, mend())
		rig.Check(t, c.AwaitCoordinators(t.Context()))
	}
	stop()
	load.Wait()
	for _, name := range slices.Sorted(maps.Keys(outages)) {
		times := slices.Sorted(slices.Values(outages[name]))
		t.Logf("%s, %d times: commands worked after %v at the median, and %v at worst", name, len(times), times[len(times)/2], times[len(times)-1])
	}
	r.check(t, c, every)
}

func (r *record) changeBreakpoints(ctx context.Context, c counters) {
	for n := 0; ctx.Err() == nil; n++ {
		message := fmt.Sprint("message ", n)
		set, err := fleettest.Ask[api.Breakpoint](c.T.Context(), c.Client, "break", "absent", "main.serve", "--new-group", "--log", message)
		if err == nil {
			if earlier, taken := r.set[set.ID]; taken || slices.Contains(r.cleared, set.ID) {
				c.T.Errorf("breakpoint %d was given out again, after %q", set.ID, earlier)
			}
			r.set[set.ID] = message
		}
		if len(r.set) > 3 {
			oldest := slices.Min(slices.Collect(maps.Keys(r.set)))
			if list, err := fleettest.Ask[api.BreakpointList](c.T.Context(), c.Client, "breakpoints"); err == nil {
				r.checkBreakpoints(c.T, list.Breakpoints)
			}
			delete(r.set, oldest) // if the command fails, it may or may not stand
			if _, err := c.Run(c.T.Context(), "clear", strconv.Itoa(oldest)); err == nil {
				r.cleared = append(r.cleared, oldest)
			}
		}
		notify.Sleep(ctx, 100*time.Millisecond)
	}
}

func (r *record) checkBreakpoints(t testing.TB, standing []api.Breakpoint) {
	for id, message := range r.set {
		if !slices.ContainsFunc(standing, func(b api.Breakpoint) bool { return b.ID == id && b.Log == message }) {
			t.Errorf("breakpoint %d is lost", id)
		}
	}
	for _, b := range standing {
		if slices.Contains(r.cleared, b.ID) {
			t.Errorf("breakpoint %d is back", b.ID)
		}
	}
}

func (r *record) followHits(ctx context.Context, c counters) {
	client := c.Admin.API()
	for request := (api.HitsRequest{Wait: true}); ctx.Err() == nil; notify.Sleep(ctx, 20*time.Millisecond) {
		page, err := api.GetHits.Call(ctx, client, request)
		if err != nil {
			continue
		}
		if page.Restarted {
			c.T.Errorf("the list of hits began again after %d", len(r.listed))
		}
		for _, hit := range page.Hits {
			r.listed = append(r.listed, hit.ID)
		}
		request.After = page.Next
	}
}

func (r *record) check(t *testing.T, c counters, every int) {
	r.checkBreakpoints(t, c.breakpoints())
	audit := rig.Ask[api.AuditLog](c.Admin, "audit", "--last", "1000000").Entries
	for _, id := range slices.AppendSeq(r.cleared, maps.Keys(r.set)) {
		if !slices.ContainsFunc(audit, func(e api.AuditEntry) bool {
			return e.Action == "break" && e.Detail == fmt.Sprint(id, ": absent main.serve")
		}) {
			t.Errorf("the audit log lacks breakpoint %d", id)
		}
	}
	total := r.requests[0] + r.requests[1]
	var hits []api.Hit
	rig.Until(t, "every request has its hit", func() bool {
		hits = wholeList[api.HitList](c, "hits").Hits
		return len(hits) >= total
	})
	// A hit's id ends with its number in its process. One in a flood may be listed without its message.
	seen := map[string]bool{}
	for i, hit := range hits {
		_, number, _ := strings.Cut(hit.ID, "-")
		word := fmt.Sprint(slices.Index([]string{"h1", "h2"}, hit.Host), "-", rig.Must(strconv.Atoi(number))-1)
		isTrue := hit.Breakpoint == every && (hit.Message == word || hit.Message == "" && strings.HasPrefix(hit.Note, "not read"))
		if seen[word] || !isTrue || i < len(r.listed) && r.listed[i] != hit.ID {
			t.Fatalf("hit %d is doubled, false or out of its place: %+v", i, hit)
		}
		seen[word] = true
	}
	for member, requests := range r.requests {
		for n := range requests {
			if word := fmt.Sprint(member, "-", n); !seen[word] {
				t.Fatalf("the request %s has no hit", word)
			}
		}
	}
	if len(hits) != total || len(r.listed) == 0 || len(r.cleared) == 0 {
		t.Errorf("%d hits of %d requests; %d were listed meanwhile, and %d breakpoints cleared", len(hits), total, len(r.listed), len(r.cleared))
	}
	t.Logf("%d hits, and %d breakpoints set and cleared", total, len(r.cleared))
}
