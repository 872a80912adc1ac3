package private

import (
	"flag"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

var fernhillPlan = flag.String("fernhill.plan", "", "more options for Fernhill's plan")

// Each turn takes a snapshot at the bottom of Fernhill's deepest route, under load, and steps up through ten services to the response.
func BenchmarkSteppingUpThroughFernhill(b *testing.B) {
	fleet, _ := rig.StartFernhill(b, fleettest.Config{Hosts: 1}, strings.Fields(*fernhillPlan)...)
	c, ends, bases := fleet.Admin.API(), map[string]int{}, map[api.Basis]int{}
	var times []float64
	for b.Loop() {
		set := rig.Must(api.Break.Call(b.Context(), c, api.BreakpointSpec{Group: "pricing", Location: fleettest.FreightFunction, Snapshot: true}))
		hit := awaitHit(b, c, set.ID)
		for {
			began := time.Now()
			step, err := api.StepCopy.Call(b.Context(), c, api.CopyStepRequest{Scope: api.Scope{Hit: hit.ID}, Kind: api.StepOver})
			if err != nil {
				ends[hit.Group+": "+regexp.MustCompile(`-\d+`).ReplaceAllString(err.Error(), "")]++
				break
			}
			hit = step.Hit
			rig.Must(api.GetLocals.Call(b.Context(), c, api.LocalsRequest{Scope: api.Scope{Hit: hit.ID}}))
			times = append(times, time.Since(began).Seconds()*1e3)
			bases[hit.Basis]++
		}
	}
	for _, end := range slices.Sorted(maps.Keys(ends)) {
		fmt.Println(ends[end], end)
	}
	spread := fleettest.SpreadOf(times)
	b.ReportMetric(spread.Median, "median-ms")
	b.ReportMetric(spread.P99, "p99-ms")
	b.ReportMetric(float64(len(times))/float64(b.N), "steps")
	b.ReportMetric(float64(bases[api.Happened])/float64(b.N), "happened")
}
