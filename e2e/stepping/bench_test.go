//go:build linux

package stepping

import (
	"slices"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// BenchmarkSteps times each kind of step at the client, from the request until
// the fleet is stopped again.
func BenchmarkSteps(b *testing.B) {
	w := startWalk(b, "--debug-main")
	w.breakAt("front", "call")
	times := map[string][]time.Duration{}
	timed := func(name string, kind api.StepKind, group, line string) {
		time.Sleep(20 * time.Millisecond) // nobody steps faster
		began := time.Now()
		w.expect(kind, group, line)
		times[name] = append(times[name], time.Since(began))
	}
	for id := 0; b.Loop(); id++ {
		answer := w.get("/front?via=back&", id)
		w.Wait()
		timed("into-remote", api.StepInto, "back", "handler")
		timed("local", api.StepOver, "back", "handler-1")
		timed("local", api.StepOver, "back", "handler-2")
		timed("out-to-remote", api.StepOut, "front", "call")
		rig.Ask[api.FleetState](w.User, "continue")
		<-answer
	}
	b.ReportMetric(0, "ns/op")
	for name, all := range times {
		slices.Sort(all)
		b.ReportMetric(all[len(all)/2].Seconds()*1000, name+"-median-ms")
		b.ReportMetric(all[len(all)-1].Seconds()*1000, name+"-max-ms")
	}
}
