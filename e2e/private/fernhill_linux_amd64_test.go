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

var (
	fernhillPlan  = flag.String("fernhill.plan", "", "more options for Fernhill's plan")
	fernhillBin   = flag.String("fernhill.bin", "", "a `folder` that `fernhill build` has filled, for a plan with --real-size")
	fernhillWait  = flag.String("fernhill.wait", "80ms", "how long a request may wait")
	fernhillPlain = flag.Bool("fernhill.plain", false, "take no checkpoints")
	fernhillTrace = flag.Bool("fernhill.trace", false, "print each step")
)

// Each turn takes a snapshot at the bottom of Fernhill's deepest route, under load, and steps up through ten services to the response.
func BenchmarkSteppingUpThroughFernhill(b *testing.B) {
	benchFernhill(b, api.StepOver, func(int) (string, string) { return "pricing", fleettest.FreightFunction })
}

// Each turn takes a snapshot in the gateway, and steps into every function of the program's own, down through ten services and back.
func BenchmarkSteppingDownThroughFernhill(b *testing.B) {
	benchFernhill(b, api.StepInto, func(int) (string, string) { return "gateway", "acceptFreight" })
}

// fernhillLines are in every kind of Fernhill's routes: the deep one, those that call at once, and those that use the store, the ledger and etcd.
var fernhillLines = strings.Fields(`gateway=gateway.go:23 gateway=gateway.go:32 gateway=gateway.go:36 orders=orders.go:12 orders=reads.go:29
	checkout=orders.go:22 checkout=orders.go:26 contracts=contracts.go:14 contracts=contracts.go:18 freight=freight.go:13 routing=freight.go:25
	carriers=freight.go:38 customs=freight.go:49 customs=freight.go:53 tariffs=freight.go:62 pricing=pricing.go:19 pricing=pricing.go:27
	quotes=reads.go:21 quotes=service.go:90 quotes=service.go:93 tracking=reads.go:25 tracking=service.go:97 tracking=writes.go:56
	booking=writes.go:21 booking=writes.go:22 booking=writes.go:30 booking=writes.go:39 booking=writes.go:46 booking=writes.go:51 carriers=reads.go:14`)

// Each turn starts on another line, and steps over calls to the end of its request.
func BenchmarkSteppingFromFernhillsLines(b *testing.B) {
	benchFernhill(b, api.StepOver, func(turn int) (string, string) {
		group, location, _ := strings.Cut(fernhillLines[turn%len(fernhillLines)], "=")
		return group, location
	})
}

func benchFernhill(b *testing.B, kind api.StepKind, start func(turn int) (group, location string)) {
	b.Setenv("LULL_SNAPSHOT_WAIT", *fernhillWait)
	rig.FernhillBin = *fernhillBin
	fleet, _ := rig.StartFernhill(b, fleettest.Config{Hosts: 1}, strings.Fields(*fernhillPlan)...)
	c, counts, bases := fleet.Admin.API(), map[string]int{}, map[api.Basis]int{}
	count := func(kind, text string) {
		if text != "" {
			counts[kind+": "+regexp.MustCompile(`-\d+`).ReplaceAllString(text, "")]++
		}
	}
	var times, delays, checkpoints []float64
	for turn := 0; b.Loop(); turn++ {
		spec := api.BreakpointSpec{Snapshot: true, Checkpoints: !*fernhillPlain}
		spec.Group, spec.Location = start(turn)
		set := rig.Must(api.Break.Call(b.Context(), c, spec))
		hit := awaitStored(b, c, set.ID)
		_, _ = api.Clear.Call(b.Context(), c, api.ClearRequest{ID: set.ID}) // it has mostly cleared itself
		for _, s := range rig.Must(api.GetSnapshots.Call(b.Context(), c, api.None{})).Snapshots {
			if s.Hit.ID == hit.ID {
				count("snapshot", s.Hit.Note)
				delays, checkpoints = append(delays, s.DelayMS), append(checkpoints, float64(s.Checkpoints))
				if *fernhillTrace {
					fmt.Println(spec.Group, spec.Location, "has", s.Checkpoints, "checkpoints, which took", s.DelayMS, "ms;", s.Bytes, "bytes")
				}
			}
		}
		first, hasReplied, end := hit.ID, false, "the gateway's response"
		for !hasReplied {
			began := time.Now()
			step, err := api.StepCopy.Call(b.Context(), c, api.CopyStepRequest{Scope: api.Scope{Hit: hit.ID}, Kind: kind})
			if err != nil {
				count("end", hit.Group+": "+err.Error())
				break
			}
			hit = step.Hit
			rig.Must(api.GetLocals.Call(b.Context(), c, api.LocalsRequest{Scope: api.Scope{Hit: hit.ID}}))
			times = append(times, time.Since(began).Seconds()*1e3)
			bases[hit.Basis]++
			if count("note", hit.Note); strings.Contains(hit.Note, "the steps skip") {
				end = "the gateway's response, with a skip"
			}
			if *fernhillTrace {
				fmt.Printf("%.1f ms %s %s %s %s | %s\n", times[len(times)-1], hit.Group, locationOf(hit), hit.Basis, hit.Edge, hit.Note)
			}
			hasReplied = slices.ContainsFunc(step.Output, func(out api.Output) bool {
				return strings.HasPrefix(out.Process, "gateway") && (strings.HasPrefix(out.Text, "HTTP/1.1 ") || strings.Contains(out.Text, "grpc-status"))
			})
		}
		if hasReplied {
			count("end", end)
		}
		_, _ = api.Discard.Call(b.Context(), c, api.HitRequest{Hit: first}) // it may have had no snapshot
	}
	for _, text := range slices.Sorted(maps.Keys(counts)) {
		fmt.Println(counts[text], text)
	}
	spread := fleettest.SpreadOf(times)
	b.ReportMetric(spread.Median, "median-ms")
	b.ReportMetric(spread.P99, "p99-ms")
	b.ReportMetric(float64(len(times))/float64(b.N), "steps")
	b.ReportMetric(float64(bases[api.Happened])/float64(b.N), "happened")
	b.ReportMetric(fleettest.SpreadOf(checkpoints).Median, "checkpoints")
	b.ReportMetric(fleettest.SpreadOf(delays).Median, "delay-ms")
	b.ReportMetric(slices.Max(append(delays, 0)), "worst-delay-ms")
}
