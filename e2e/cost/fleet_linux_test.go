package cost

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

var (
	hosts    = flag.Int("hosts", 100, "how many hosts BenchmarkLargeFleet starts; each needs about 30 MB")
	standing = flag.Int("standing", 0, "how many other breakpoints are set first")
)

// BenchmarkLargeFleet sets and clears a breakpoint among many hosts with ten idle
// processes each. Every tenth host has a member of the group. The breakpoint
// captures, since one machine cannot keep so many hosts' clocks in step.
func BenchmarkLargeFleet(b *testing.B) { measureBreaks(b, startLargeFleet(b), (*hosts+9)/10) }

// measureBreaks reports what a warm breakpoint on the group "counter" costs the user and the coordinator.
func measureBreaks(b *testing.B, fleet rig.Fleet, members int) {
	time.Sleep(5 * time.Second) // the last changes of the roster reach every host
	coordinator := rig.Must(procfs.NewProc(fleet.Coordinator.Pid))
	idle := rig.Must(coordinator.NewStatus())

	connection := fleet.Admin.API()
	spec := api.BreakpointSpec{Group: "counter", Location: "main.serve", Capture: true}
	for n := range *standing + 1 { // the first loads the symbols
		rig.Must(api.Break.Call(b.Context(), fleet.Invite(fmt.Sprint("user", n), api.RoleDebug).API(), spec))
	}
	var times []time.Duration
	before := rig.Must(coordinator.Stat())
	for b.Loop() {
		began := time.Now()
		breakpoint := rig.Must(api.Break.Call(b.Context(), connection, spec))
		times = append(times, time.Since(began))
		if breakpoint.Armed != members {
			b.Fatalf("%d of %d members are armed", breakpoint.Armed, members)
		}
		rig.Must(api.Clear.Call(b.Context(), connection, api.ClearRequest{All: true}))
	}
	b.ReportMetric((rig.Must(coordinator.Stat()).CPUTime()-before.CPUTime())*1000/float64(b.N), "coordinator-cpu-ms")
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(slices.Sorted(slices.Values(times))[b.N/2].Seconds()*1000, "break-ms")
	b.ReportMetric(float64(idle.VmRSS)/1e6, "idle-MB")
	b.ReportMetric(float64(rig.Must(coordinator.NewStatus()).VmHWM)/1e6, "peak-MB")
}

func startLargeFleet(b *testing.B) rig.Fleet {
	fleet, program := rig.Start(b, fleettest.Config{Hosts: *hosts}), counter()
	for h, host := range fleet.Hosts {
		for n := range 10 {
			if name := fmt.Sprint("p", h, "-", n); h%10 == 0 && n == 0 {
				rig.Must(host.Launch("counter", name, program, filepath.Join(fleet.Dir, name)))
			} else {
				rig.Must(host.Launch(fmt.Sprint("idle", n), name, "sleep", "1d"))
			}
		}
		if h%10 == 9 || h == *hosts-1 { // thousands of launches at once would starve the coordinator
			rig.Must(fleet.Until(b.Context(), func(status api.Status) bool { return len(status.Processes) == 10*(h+1) }))
		}
	}
	return fleet
}
