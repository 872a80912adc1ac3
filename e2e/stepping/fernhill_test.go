//go:build linux

package stepping

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// thinkingTime is short for a person, but two such pauses outlast the store's lock.
const thinkingTime = 110 * time.Millisecond

// BenchmarkRemoteSteps times `step --remote` down the freight route, in a fleet under load.
func BenchmarkRemoteSteps(b *testing.B) {
	fleet, fernhill := rig.StartFernhill(b, fleettest.Config{Hosts: 3})
	d := debug(fleet)
	var times []time.Duration
	for b.Loop() {
		rig.Ask[api.Breakpoint](d.User, "break", "contracts", "applyContract")
		d.Wait()
		rig.Ask[api.BreakpointList](d.User, "clear", "--all")
		order := d.Print("order.ID")
		for _, group := range []string{"freight", "routing", "carriers", "customs", "tariffs", "pricing"} {
			time.Sleep(thinkingTime)
			began := time.Now()
			if hit := d.step(api.StepRemote); hit.Group != group {
				b.Fatalf("the step ended at %+v, not in %s", hit, group)
			}
			times = append(times, time.Since(began))
		}
		rig.Ask[api.FleetState](d.User, "until", "pricing", "priceFreight")
		if reached := d.Print("parcel.Order"); reached != order {
			b.Fatalf("the steps went from order %s to order %s", order, reached)
		}
		d.Finish()
	}
	slices.Sort(times)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(times[len(times)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(times[len(times)-1].Seconds()*1000, "max-ms")
	expectNoHarm(d, fernhill)
}

// TestHundredStepsInsideALock steps down through gRPC and HTTP calls while the
// request holds one of the store's 200 ms locks, in a fleet under load.
func TestHundredStepsInsideALock(t *testing.T) {
	fleet, fernhill := rig.StartFernhill(t, fleettest.Config{Hosts: 3})
	d := debug(fleet)

	source := rig.Must(os.ReadFile("../../examples/fernhill/internal/shipping/writes.go"))
	before, _, _ := strings.Cut(string(source), `s.ask(ctx, "quotes"`)
	rig.Ask[api.Breakpoint](d.User, "break", "booking", fmt.Sprint("writes.go:", strings.Count(before, "\n")+1))
	first := d.Wait()

	hit := first
	var local, across []time.Duration
	for range 100 {
		time.Sleep(thinkingTime)
		kind := api.StepLibraries
		if !strings.Contains(hit.File, "/fernhill/") {
			kind = api.StepOut
		} else if strings.HasSuffix(hit.Function, "Peer.call") { // on into the callee
			kind = api.StepInto
		}
		last, began := hit, time.Now()
		if hit = d.step(kind); hit.Process == last.Process {
			local = append(local, time.Since(began))
		} else {
			across = append(across, time.Since(began))
		}
	}
	stack := rig.Ask[api.Stack](d.User, "stack").Frames
	if !slices.ContainsFunc(stack, func(f api.Frame) bool {
		return strings.HasSuffix(f.Function, ".withSlot") && f.Process == first.Process && f.Place.Goroutine == first.Goroutine
	}) || len(across) == 0 {
		t.Errorf("the steps left the lock, or stayed in one process (%d crossings)", len(across))
	}
	slices.Sort(local)
	t.Logf("100 steps took %v of fleet time; local ones %v at the median and %v at most; those across services %v",
		hit.Time.Sub(first.Time), local[len(local)/2], local[len(local)-1], across)

	d.Finish()
	expectNoHarm(d, fernhill)
}

func expectNoHarm(d debugger, fernhill fleettest.Fernhill) {
	time.Sleep(3 * time.Second) // long enough for a lease to expire
	d.fleet.Close()
	if verdict := rig.Must(fernhill.Check(d.T.Context())); !verdict.Clean {
		d.T.Errorf("the services noticed:\n%s", strings.Join(verdict.Problems, "\n"))
	}
}
