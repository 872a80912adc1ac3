package inspecting

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// BenchmarkFirstBreak starts Fernhill afresh each time, and measures its first breakpoint,
// the stack of the hit that soon follows, and what loading symbols costs the agents.
// Run it with -benchtime=5x.
func BenchmarkFirstBreak(b *testing.B) {
	const hosts = 3
	figures := map[string][]float64{}
	timed := func(name string, f func()) {
		began := time.Now()
		f()
		figures[name] = append(figures[name], time.Since(began).Seconds()*1000)
	}
	for b.Loop() {
		fleet, _ := rig.StartFernhill(b, fleettest.Config{Hosts: hosts})
		connection := fleet.Admin.API()
		usage := func() (cpu, resident, peak float64) { // of the mean agent
			for _, host := range fleet.Hosts {
				agent := rig.Must(procfs.NewProc(rig.Must(host.AgentPID(b.Context()))))
				status := rig.Must(agent.NewStatus())
				cpu += rig.Must(agent.Stat()).CPUTime() * 1000 / hosts
				resident += float64(status.VmRSS) / 1e6 / hosts
				peak += float64(status.VmHWM) / 1e6 / hosts
			}
			return cpu, resident, peak
		}
		before, _, _ := usage()
		timed("break-ms", func() { fleet.Admin.Do("break", "pricing", fleettest.FreightFunction) })
		rig.Must(api.Wait.Call(b.Context(), connection, api.None{}))
		timed("stop-to-stack-ms", func() {
			rig.Must(api.GetStack.Call(b.Context(), connection, api.StackRequest{Detail: api.Detail{Locals: true}}))
		})
		fleet.Admin.Do("clear", "--all")
		fleet.Admin.Do("continue", "--force")
		time.Sleep(5 * time.Second) // for the builds that the stack did not need
		cpu, resident, peak := usage()
		for name, value := range map[string]float64{"agent-cpu-ms": cpu - before, "agent-MB": resident, "agent-peak-MB": peak} {
			figures[name] = append(figures[name], value)
		}
		fleet.Close()
	}
	b.ReportMetric(0, "ns/op")
	for name, list := range figures {
		slices.Sort(list)
		b.ReportMetric(list[len(list)/2], name)
	}
	b.ReportMetric(slices.Max(figures["stop-to-stack-ms"]), "worst-stop-to-stack-ms")
}
