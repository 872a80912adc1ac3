package sharing

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/front/client"
)

var bookingRate = flag.String("bookings", "500", "for BenchmarkBusyHost, how many a second")

// BenchmarkBusyHost puts breakpoints on a line that every booking passes while it holds a lock across a
// call, and counts the rounds of 3 s that had an abort. Pin it to two cores, and run it with -benchtime=12x.
func BenchmarkBusyHost(b *testing.B) {
	const round = 3 * time.Second
	fleet := rig.Start(b, fleettest.Config{Hosts: 1})
	var services []int
	launch := func(group string, args ...string) (address string) {
		file := filepath.Join(fleet.Dir, group+".address")
		program := rig.Program(rig.Lull(), "e2e/sharing/testdata/booking")
		services = append(services, rig.Must(fleet.Hosts[0].Launch(group, group, append([]string{program, file}, args...)...)).Pid)
		rig.Until(b, "it listens", func() bool {
			text, _ := os.ReadFile(file)
			address = string(text)
			return address != ""
		})
		return address
	}
	front := launch("front", launch("back"), *bookingRate)
	tally := func() (numbers map[string]float64) {
		rig.Check(b, json.Unmarshal([]byte(<-sendTo(front+"/", "", "")), &numbers))
		return numbers
	}
	busy := func() (seconds float64) {
		for _, pid := range services {
			seconds += rig.Must(rig.Must(procfs.NewProc(pid)).Stat()).CPUTime()
		}
		return seconds
	}
	time.Sleep(symbolsLoad)

	const needsReader = `order+"x" == "y"`
	kinds := []struct {
		name string
		spec api.BreakpointSpec

		aborted, p99, read, daemons, services float64
	}{
		{name: "control"},
		{name: "capture", spec: api.BreakpointSpec{Capture: true}},
		{name: "log", spec: api.BreakpointSpec{Log: "{order}"}},
		{name: "capture-if", spec: api.BreakpointSpec{Capture: true, Condition: needsReader}},
		{name: "stop-if", spec: api.BreakpointSpec{Condition: needsReader}},
	}
	ctx, admin := b.Context(), fleet.Admin.API()
	for b.Loop() {
		for i := range kinds {
			k, id := &kinds[i], 0
			tally()
			spent, before := watchCPU(fleet), busy()
			if k.spec.Group, k.spec.Location = "back", "main.price"; i > 0 {
				id = rig.Must(api.Break.Call(ctx, admin, k.spec)).ID
			}
			time.Sleep(round)
			rig.Must(api.Clear.Call(ctx, admin, api.ClearRequest{All: true}))
			got := tally()
			k.aborted, k.p99, k.daemons, k.services = k.aborted+min(got["aborts"], 1), max(k.p99, got["p99"]), k.daemons+spent(), k.services+busy()-before
			rig.Check(b, client.Hits(ctx, admin, api.HitsRequest{Latest: 2 * int(got["bookings"])}, func(hit api.Hit) {
				if hit.Breakpoint == id && hit.Note == "" {
					k.read++
				}
			}))
			time.Sleep(round / 6)
		}
	}
	seconds := float64(b.N) * round.Seconds()
	for _, k := range kinds {
		share := 100 / seconds / float64(runtime.NumCPU())
		b.Logf("%-10s  aborts in %2.0f of %d rounds, worst p99 %5.1f ms, %5.1f hits read a second, daemons %4.1f%%, services %4.1f%%",
			k.name, k.aborted, b.N, k.p99, k.read/seconds, k.daemons*share, k.services*share)
	}
}
