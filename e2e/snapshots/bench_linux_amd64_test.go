package snapshots

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleettest"
)

// Run these with -benchtime Nx. Those on Fernhill fail unless its checker is clean.

// samples are milliseconds, by what was timed.
type samples struct {
	mu     sync.Mutex
	byName map[string][]float64
}

func (s *samples) add(name string, ms float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName == nil {
		s.byName = map[string][]float64{}
	}
	s.byName[name] = append(s.byName[name], ms)
}

func (s *samples) report(b *testing.B) {
	b.ReportMetric(0, "ns/op")
	for name, list := range s.byName {
		slices.Sort(list)
		b.ReportMetric(list[len(list)/2], name+"-p50")
		b.ReportMetric(list[len(list)*99/100], name+"-p99")
	}
}

func check(b *testing.B, fleet rig.Fleet, fernhill fleettest.Fernhill) {
	time.Sleep(3 * time.Second) // long enough for a lease to expire
	fleet.Close()
	verdict := rig.Must(fernhill.Check(b.Context()))
	b.Logf("%d processes at %.0f requests/s; %d pauses; worst skew %.1f ms; clock at %.2f of real time; gaps after a resume %+v, elsewhere %+v",
		verdict.Processes, verdict.RequestRate, len(verdict.Pauses), verdict.WorstSkew, verdict.OverallRate, verdict.WakeGaps, verdict.OtherGaps)
	if !verdict.Clean {
		b.Errorf("the services noticed:\n%s", strings.Join(verdict.Problems, "\n"))
	}
}

// timeOne takes one snapshot. It is readable once it is listed and its stack has been read.
func timeOne(b *testing.B, c *rpc.Client, spec api.BreakpointSpec, provoke func(), s *samples) (about api.Snapshot, stack api.Stack) {
	ctx := b.Context()
	set := rig.Must(api.Break.Call(ctx, c, spec))
	provoke()
	var hits []api.Hit
	for len(hits) == 0 {
		hits = rig.Must(api.GetHits.Call(ctx, c, api.HitsRequest{Breakpoint: set.ID, Mine: true, Wait: true})).Hits
	}
	if hit := hits[0]; !hit.Kept {
		b.Logf("hit %s is a %s: %s", hit.ID, hit.Kind, hit.Note)
		s.add("missed", 1)
		return about, stack
	}
	stack = rig.Must(api.GetStack.Call(ctx, c, api.StackRequest{Hit: hits[0].ID, Detail: api.Detail{Locals: true}}))
	read := time.Now()
	for _, entry := range rig.Must(api.GetAudit.Call(ctx, c, api.AuditRequest{Latest: 200})).Entries {
		if entry.Action == "pause" && entry.Detail == "hit "+hits[0].ID {
			s.add("readable-ms", read.Sub(entry.Time).Seconds()*1000)
		}
	}
	list := rig.Must(api.GetSnapshots.Call(ctx, c, api.None{})).Snapshots
	about = list[slices.IndexFunc(list, func(s api.Snapshot) bool { return s.Hit.ID == hits[0].ID })]
	if about.Hit.Note != "" {
		s.add("partial", 1)
	}
	s.add("held-ms", about.HeldMS)
	s.add("MB", float64(about.Bytes)/1e6)
	return about, stack
}

func BenchmarkTenServicesDeep(b *testing.B) {
	fleet, fernhill := rig.StartFernhill(b, fleettest.Config{Hosts: 3})
	c, s := fleet.Admin.API(), new(samples)
	for b.Loop() {
		about, stack := timeOne(b, c, api.BreakpointSpec{Group: "pricing", Location: fleettest.FreightFunction, Snapshot: true, Pause: true}, func() {}, s)
		if len(about.Processes) < len(fleettest.FreightRoute) || about.Hit.Note != "" || stack.Frames[len(stack.Frames)-1].Hop < len(fleettest.FreightRoute)-1 {
			b.Errorf("the snapshot is not whole: %+v", about)
		}
		time.Sleep(200 * time.Millisecond)
	}
	s.report(b)
	check(b, fleet, fernhill)
}

func BenchmarkHeap(b *testing.B) {
	for _, size := range []struct {
		megabytes int
		budget    string
	}{{100, "256MB"}, {1024, "256MB"}, {1024, "2GB"}} {
		b.Run(fmt.Sprintf("%dMB/budget=%s", size.megabytes, size.budget), func(b *testing.B) {
			a, s := startAtlas(b, fleettest.Config{AgentArgs: []string{"--snapshot-memory", size.budget}}, size.megabytes), new(samples)
			c := a.Admin.API()
			for b.Loop() {
				about, _ := timeOne(b, c, api.BreakpointSpec{Group: "router", Location: route, Snapshot: true, Pause: true}, func() { a.ask(1)() }, s)
				equal(b, "whether it is whole", about.Hit.Note == "", size.megabytes == 100 || size.budget == "2GB")
			}
			s.report(b)
		})
	}
}

// BenchmarkFiftySteps records inside one of the store's 200 ms locks.
func BenchmarkFiftySteps(b *testing.B) {
	fleet, fernhill := rig.StartFernhill(b, fleettest.Config{Hosts: 3})
	before, _, _ := strings.Cut(string(rig.Must(os.ReadFile("../../examples/fernhill/internal/shipping/writes.go"))), `s.ask(ctx, "quotes"`)
	spec := api.BreakpointSpec{Group: "booking", Location: fmt.Sprint("writes.go:", strings.Count(before, "\n")+1), Record: 50, Into: true}
	c, s := fleet.Admin.API(), new(samples)
	for b.Loop() {
		about, _ := timeOne(b, c, spec, func() {}, s)
		steps := rig.Must(api.GetSteps.Call(b.Context(), c, api.HitRequest{Hit: about.Hit.ID})).Steps
		last := rig.Must(api.GetStack.Call(b.Context(), c, api.StackRequest{Hit: steps[len(steps)-1].ID})).Frames
		if about.Steps != 50 || !slices.ContainsFunc(steps, func(h api.Hit) bool { return h.Group != "booking" }) ||
			!slices.ContainsFunc(last, func(f api.Frame) bool { return strings.HasSuffix(f.Function, ".withSlot") }) {
			b.Errorf("the steps are too few, stay in one service or leave the lock: %+v\n%s", about, fleet.Admin.Do("steps", "--hit", about.Hit.ID))
		}
		s.add("fleet-ms", steps[len(steps)-1].Time.Sub(steps[0].Time).Seconds()*1000)
		time.Sleep(300 * time.Millisecond)
	}
	s.report(b)
	check(b, fleet, fernhill)
}

// BenchmarkKeptAnswers asks 1,000 questions of a stop, and again once its fleet has been killed.
func BenchmarkKeptAnswers(b *testing.B) {
	fleet, fernhill := rig.StartFernhill(b, fleettest.Config{Hosts: 3})
	u := fleet.Admin
	u.Do("break", "pricing", fleettest.FreightFunction, "--times", "1")
	hit, c := u.Wait().ID, u.API()
	questions := expressions(b.Context(), c, 1000, "runtime.allglen", "os.Args", "time.Local")
	live := askAll(c, hit, questions)
	u.Do("continue", "--keep")
	compare(b, "after the stop", askAll(c, hit, questions), live)
	time.Sleep(time.Second)
	fleet.Coordinator.Crash()
	check(b, fleet, fernhill)
	rig.Check(b, fleet.Coordinator.Restart())
	defer fleettest.Stop(fleet.Coordinator.Process)
	rig.Must(fleet.Until(b.Context(), func(s api.Status) bool { return len(s.Processes) == 0 && len(s.Readers) > 0 }))
	compare(b, "after the fleet and the coordinator", askAll(u.API(), hit, questions), live)
	values := slices.DeleteFunc(slices.Clone(live), func(answer string) bool { return strings.Contains(answer, ": error: ") })
	b.Logf("%d answers, of which %d are values and the rest errors", len(live), len(values))
}

// BenchmarkForkedAnswers asks 1,000 questions of a stop, and of a snapshot that forked the same request's ten processes at that point.
func BenchmarkForkedAnswers(b *testing.B) {
	fleet, fernhill := rig.StartFernhill(b, fleettest.Config{Hosts: 3})
	u, c := fleet.Admin, fleet.Admin.API()
	for b.Loop() {
		u.Do("pause")
		forked := rig.Ask[api.Breakpoint](u, "break", "pricing", fleettest.FreightFunction, "--snapshot")
		u.Do("break", "pricing", fleettest.FreightFunction, "--times", "1")
		u.Do("continue")
		stop := u.Wait()
		hit := awaitStored(u, awaitHits(u, forked.ID)[0])
		equal(b, "the snapshot's goroutine, pause and note", fmt.Sprint(hit.Process, hit.Goroutine, forked.Pause, hit.Note), fmt.Sprint(stop.Process, stop.Goroutine, false, ""))
		questions := expressions(b.Context(), c, 1000, "runtime.allglen", "os.Args", "time.Local")
		live := askAll(c, stop.ID, questions)
		u.Do("continue")
		time.Sleep(2 * time.Second) // in which the processes make more garbage
		compare(b, "from forks", askAll(c, hit.ID, questions), live)
		values := slices.DeleteFunc(live, func(answer string) bool { return strings.Contains(answer, ": error: ") })
		b.Logf("%d answers are values, and the rest errors", len(values))
	}
	check(b, fleet, fernhill)
}

// BenchmarkRunningAnswers is the same for forks that are made while the fleet runs. The stop is a line later, and that line changes nothing.
// It is no test, since a library's goroutine may truly change something between the two.
func BenchmarkRunningAnswers(b *testing.B) {
	a := startAtlas(b, fleettest.Config{}, 0)
	u, c := a.Admin, a.Admin.API()
	for b.Loop() {
		forked := rig.Ask[api.Breakpoint](u, "break", "router", fmt.Sprint("main.go:", lineOf("// SURVEY")), "--snapshot")
		u.Do("break", "router", route, "--times", "1")
		answer := a.ask(7)
		stop := u.Wait().ID
		hit := awaitStored(u, awaitHits(u, forked.ID)[0])
		questions := expressions(b.Context(), c, 1000, "main.cities", "main.ring", "main.errLost", "main.served")
		live := askAll(c, stop, questions)
		u.Do("continue")
		has(b, answer(), "24c7")
		equal(b, "whether it paused the fleet", forked.Pause, false)
		compare(b, "from forks", askAll(c, hit.ID, questions), live)
	}
}
