package sharing

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/front/client"
)

// BenchmarkClockUnderCaptures sends 400 requests a second through a line ten services deep, and reports the clock's rate.
// Its agents take themselves to have four cores. Run it on twelve, with -benchtime=8x.
func BenchmarkClockUnderCaptures(b *testing.B) {
	const perSecond = 400
	var hundred []api.BreakpointSpec // each for one request in a hundred
	for i := range 50 {
		hundred = append(hundred,
			api.BreakpointSpec{Capture: true, Condition: fmt.Sprint("parcel.Order%100 == ", 2*i)},
			api.BreakpointSpec{Log: "{parcel.Order}", Condition: fmt.Sprint("parcel.Order%100 == ", 2*i+1)})
	}
	for _, specs := range [][]api.BreakpointSpec{{{Capture: true}}, hundred} {
		b.Run(fmt.Sprint(len(specs)), func(b *testing.B) {
			rig.Fernhill(b) // so that it is built on all the cores
			b.Setenv("GOMAXPROCS", "4")
			fleet, fernhill := rig.StartFernhill(b, fleettest.Config{Hosts: 3})
			ctx, admin, door := b.Context(), fleet.Admin.API(), frontDoor(fleet)
			for _, spec := range specs {
				spec.Group, spec.Location = "pricing", fleettest.FreightFunction
				rig.Must(api.Break.Call(ctx, admin, spec))
			}
			time.Sleep(symbolsLoad)
			var replies timings
			var senders sync.WaitGroup
			lag, spent := rig.Must(fleet.Status(ctx)).Clock.LagSeconds, watchCPU(fleet)
			for b.Loop() {
				for began, i := time.Now(), 0; i < perSecond; i++ {
					time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / perSecond)))
					senders.Go(func() {
						defer replies.since(time.Now())
						_ = sendFreight(door, "", i) // the services' record has each failure
					})
				}
			}
			seconds := b.Elapsed().Seconds()
			b.ReportMetric(1-(rig.Must(fleet.Status(ctx)).Clock.LagSeconds-lag)/seconds, "clock-rate")
			b.ReportMetric(spent()/seconds, "daemons-cores")
			senders.Wait()
			b.ReportMetric(replies.quantile(.99), "reply-p99-ms")
			rig.Must(api.Clear.Call(ctx, admin, api.ClearRequest{All: true}))
			var listed, read float64
			rig.Check(b, client.Hits(ctx, admin, api.HitsRequest{}, func(hit api.Hit) {
				if listed++; hit.Note == "" {
					read++
				}
			}))
			b.ReportMetric(listed/seconds, "listed/s")
			b.ReportMetric(read/seconds, "read/s")
			fleet.Close()
			b.ReportMetric(float64(len(rig.Must(fernhill.Check(ctx)).Problems)), "problems")
		})
	}
}
