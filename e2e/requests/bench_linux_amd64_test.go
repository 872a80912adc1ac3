package requests

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/base/notify"
)

var (
	processes = flag.Int("processes", 600, "the size of BenchmarkRequests' fleet")
	stuckEach = flag.Int("stuck", 1, "how many requests that never end enter at each process")
	rate      = flag.Int("rate", 2000, "how many other requests enter the fleet each second")
)

// loadEvenly sends so many short requests a second, spread over all desks, until the benchmark ends. It counts the answers.
func (o *office) loadEvenly(rate int) *atomic.Int64 {
	ctx, served := o.T.Context(), new(atomic.Int64)
	if rate == 0 {
		return served
	}
	period := time.Duration(len(o.desks)) * time.Second / time.Duration(rate)
	for desk := range o.desks {
		go func() {
			notify.Sleep(ctx, rand.N(period))
			for ticks := time.Tick(period); ctx.Err() == nil; <-ticks {
				if o.get(ctx, desk, "/via/via/blue/") == nil {
					served.Add(1)
				}
			}
		}()
	}
	return served
}

// BenchmarkRequests times the whole command, on ten hosts. Each request is three services deep.
func BenchmarkRequests(b *testing.B) {
	var names []string
	for i := range *processes {
		names = append(names, fmt.Sprint("desk-", i))
	}
	o, stuck := openOffice(b, 10, names), *processes**stuckEach
	for i := range stuck {
		go func() { _ = o.get(b.Context(), i%len(names), "/via/via/stuck/") }()
	}
	served := o.loadEvenly(*rate)
	began := time.Now()
	o.list()
	first := time.Since(began)
	countStuck := func() (count int) {
		for _, r := range o.list().Requests {
			if isAt(r.File, r.Line, "stuck") && len(r.Through) == 3 {
				count++
			}
		}
		return count
	}
	rig.Until(b, "all are stuck", func() bool { return countStuck() == stuck })
	lag := rig.Must(o.Status(b.Context())).Clock.LagSeconds
	var times []time.Duration
	for b.Loop() {
		began := time.Now()
		if count := countStuck(); count != stuck {
			b.Fatalf("%d of %d requests are listed", count, stuck)
		}
		times = append(times, time.Since(began))
	}
	slices.Sort(times)
	b.ReportMetric(float64(served.Load())/time.Since(began).Seconds(), "served/s")
	b.ReportMetric(first.Seconds()*1000, "first-ms")
	b.ReportMetric(times[len(times)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(slices.Max(times).Seconds()*1000, "worst-ms")
	b.ReportMetric((rig.Must(o.Status(b.Context())).Clock.LagSeconds-lag)*1000, "lost-ms")
}
