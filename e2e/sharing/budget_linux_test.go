package sharing

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/horizon"
)

func (c counters) breakMany(count int, spec api.BreakpointSpec) {
	spec.Group, spec.Location = "counter", "main.serve"
	for range count {
		rig.Must(api.Break.Call(c.T.Context(), c.Admin.API(), spec))
	}
}

func (c counters) braked() bool {
	clock := rig.Must(c.Fleet.Status(c.T.Context())).Clock
	return clock.Engaged && clock.Rate <= horizon.BrakeRate
}

// awaitFreeClock waits out the brake under which a small host loads symbols.
func (c counters) awaitFreeClock() {
	ctx, cancel := context.WithTimeout(c.T.Context(), 5*time.Second)
	defer cancel()
	_, err := c.Until(ctx, func(s api.Status) bool { return !s.Clock.Engaged && s.Clock.Rate == 1 })
	rig.Check(c.T, err)
}

// No one breakpoint is past its own rate, so only the host's budget can cut these.
func TestHitsPastTheHostsBudgetAreListedOnce(t *testing.T) {
	const breakpoints, requests = 60, 50
	t.Setenv("GOMAXPROCS", "1") // the size of the host
	c := countersOn(t, 1)
	c.breakMany(breakpoints, api.BreakpointSpec{Capture: true})
	for range requests {
		if got := <-c.send(0, "word", ""); got != "word" {
			t.Fatalf("the answer was %q", got)
		}
		time.Sleep(10 * time.Millisecond)
	}
	listed, read, cut := map[int]int{}, map[int]string{}, 0
	for _, hit := range awaitHits(c.Admin, breakpoints*requests) {
		listed[hit.Breakpoint]++
		if hit.Note == "" {
			read[hit.Breakpoint] = hit.ID
		} else if strings.Contains(hit.Note, "CPU") {
			cut++
		}
	}
	if cut == 0 {
		t.Error("the budget cut no hit")
	}
	for id := 1; id <= breakpoints; id++ {
		if listed[id] != requests || read[id] == "" {
			t.Fatalf("breakpoint %d has %d hits, and this one with a stack: %q", id, listed[id], read[id])
		}
	}
	if got := c.Admin.Print("word", "--hit", read[breakpoints]); got != `"word"` {
		t.Errorf("the word is %s", got)
	}
}

func TestFloodOfHitsSlowsTheClockWhileItLasts(t *testing.T) {
	t.Setenv("GOMAXPROCS", "1")
	c := countersOn(t, 1)
	c.breakMany(100, api.BreakpointSpec{Log: rig.SlowString("word"), HitCondition: ">= 1"}) // hits with numbers are in no batches, so each is dear to list
	c.awaitFreeClock()
	sent := 0
	rig.Until(t, "the brake is on", func() bool {
		for range 10 {
			<-c.send(0, "word", "")
			sent++
		}
		return c.braked()
	})
	rig.Until(t, "the brake is off", func() bool { return !c.braked() })
	if listed := len(awaitHits(c.Admin, 100*sent)); listed != 100*sent {
		t.Errorf("%d hits of %d", listed, 100*sent)
	}
}

func TestFloodOfBreakpointsSlowsTheClock(t *testing.T) {
	t.Setenv("GOMAXPROCS", "1")
	c := countersOn(t, 1)
	c.breakMany(1, api.BreakpointSpec{Capture: true})
	c.awaitFreeClock()
	rig.Until(t, "the brake is on", func() bool {
		c.breakMany(20, api.BreakpointSpec{Capture: true})
		c.Admin.Do("clear", "--all")
		return c.braked()
	})
	c.awaitFreeClock()
}

// BenchmarkHotLine sends 1,000 requests a second through breakpoints on one line, and reports
// the daemons' share of the cores. Pin it to one or two, and run it with -benchtime=10x.
func BenchmarkHotLine(b *testing.B) {
	const never = "float64(len(word)) < 0" // which the agent must test
	for _, kind := range []struct {
		name string
		spec api.BreakpointSpec
	}{
		{"capture", api.BreakpointSpec{Capture: true}},
		{"log", api.BreakpointSpec{Log: "{word}"}},
		{"log-count", api.BreakpointSpec{Log: "{word}", HitCondition: ">= 1"}},
		{"capture-if", api.BreakpointSpec{Capture: true, Condition: never}},
		{"stop-if", api.BreakpointSpec{Condition: never}},
	} {
		for _, count := range []int{1, 10, 250} {
			b.Run(fmt.Sprintf("%s/%d", kind.name, count), func(b *testing.B) {
				const perSecond = 1000
				c := countersOn(b, 1)
				c.breakMany(count, kind.spec)
				var replies timings
				var senders sync.WaitGroup
				spent := watchCPU(c.Fleet)
				for b.Loop() {
					for began, i := time.Now(), time.Duration(0); i < perSecond; i++ {
						time.Sleep(time.Until(began.Add(i * time.Second / perSecond)))
						senders.Go(func() {
							defer replies.since(time.Now())
							<-c.send(0, "word", "")
						})
					}
				}
				b.ReportMetric(100*spent()/b.Elapsed().Seconds()/float64(runtime.NumCPU()), "daemons-%")
				senders.Wait()
				b.ReportMetric(replies.quantile(.99), "reply-p99-ms")
				if kind.spec.Condition == "" {
					listed := 0
					rig.Must(api.Clear.Call(b.Context(), c.Admin.API(), api.ClearRequest{All: true}))
					rig.Check(b, client.Hits(b.Context(), c.Admin.API(), api.HitsRequest{}, func(api.Hit) { listed++ }))
					b.ReportMetric(100*float64(listed)/float64(count*perSecond*b.N), "listed-%")
				}
			})
		}
	}
}
