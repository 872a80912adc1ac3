package inspecting

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// BenchmarkArming times `lull break` on 40 members: first with no symbols loaded, and
// then again. Both must engage the horizon. Run it with -benchtime=5x.
func BenchmarkArming(b *testing.B) {
	var cold, warm []time.Duration
	for b.Loop() {
		d := start(b, slices.Repeat([]string{woven()}, 40)...)
		timed := func() time.Duration {
			began := time.Now()
			equal(b, "armed", d.arm(mark("quote")).Armed, 40)
			defer d.Do("clear", "--all")
			return time.Since(began)
		}
		cold = append(cold, timed())
		d.awaitFreeClock()
		warm = append(warm, timed())
		d.Close()
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(median(cold), "cold-ms")
	b.ReportMetric(median(warm), "warm-ms")
}

func (d *depots) awaitFreeClock() {
	if _, err := d.Fleet.Until(d.t.Context(), func(s api.Status) bool { return !s.Clock.Engaged }); err != nil {
		d.t.Fatal(err)
	}
}

func median(times []time.Duration) float64 {
	return slices.Sorted(slices.Values(times))[len(times)/2].Seconds() * 1000
}

// BenchmarkFalseCondition measures what one pass of a false condition costs the service.
func BenchmarkFalseCondition(b *testing.B) {
	for name, condition := range map[string]string{"stub": "i < 0", "float": "float64(i)*1.5 < 0", "reader": `string(rune(i)) == ""`} {
		b.Run(name, func(b *testing.B) {
			const passes = 2000
			d := start(b, woven())
			d.arm(mark("tally"), "--if", condition)
			for b.Loop() {
				equal(b, "the sum", d.members[0].get("tally", passes), fmt.Sprint(passes*(passes-1)/2))
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(b.Elapsed().Seconds()*1e6/passes/float64(b.N), "us/pass")
			b.ReportMetric(float64(d.breakpoint().Skipped)*100/passes/float64(b.N), "%untested")
		})
	}
}

func (d *depots) breakpoint() api.Breakpoint {
	return rig.Ask[api.BreakpointList](d.User, "breakpoints").Breakpoints[0]
}

// BenchmarkStack times ten services' stack with variables: from the news of a stop to
// the stack, on an open connection, and then the command beside one that does nothing.
// Run it with -benchtime=30x.
func BenchmarkStack(b *testing.B) {
	fleet, _ := rig.StartFernhill(b, fleettest.Config{Hosts: 3})
	connection := fleet.Admin.API()
	times := map[string][]time.Duration{}
	timed := func(name string, f func()) {
		began := time.Now()
		f()
		times[name] = append(times[name], time.Since(began))
	}
	read := func() {
		rig.Must(api.GetStack.Call(b.Context(), connection, api.StackRequest{Detail: api.Detail{Locals: true}}))
	}
	for b.Loop() {
		fleet.Admin.Do("break", "pricing", fleettest.FreightFunction)
		rig.Must(api.Wait.Call(b.Context(), connection, api.None{}))
		timed("stop-to-stack", read)
		timed("again", read)
		timed("command", func() { b.ReportMetric(float64(len(fleet.Admin.Do("stack", "--locals", "--json"))), "bytes") })
		timed("small-command", func() { fleet.Admin.Do("breakpoints") })
		timed("version-command", func() { fleet.Admin.Do("version") })
		fleet.Admin.Do("clear", "--all")
		fleet.Admin.Do("continue", "--force")
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(median(times["stop-to-stack"][:1]), "first-stop-to-stack-ms")
	for name, list := range times {
		b.ReportMetric(median(list), name+"-ms")
	}
}
