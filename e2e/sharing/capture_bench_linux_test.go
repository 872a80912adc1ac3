package sharing

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/client"
	"lull.example/lull/internal/fleettest"
)

const capturePeriod = 20 * time.Millisecond

// BenchmarkCaptureDelay times a request that is captured ten services deep, beside one that is not.
func BenchmarkCaptureDelay(b *testing.B) {
	fleet, _ := rig.StartFernhill(b, fleettest.Config{Hosts: 3})
	door, e := frontDoor(fleet), arrive(fleet, 1, 1)[0]
	time.Sleep(3 * time.Second) // symbols load
	var captured, plain timings
	for b.Loop() {
		for tag, times := range map[string]*timings{e.name: &captured, "nobody": &plain} {
			start := time.Now()
			rig.Check(b, sendFreight(door, tag, 1))
			times.since(start)
			time.Sleep(capturePeriod)
		}
	}
	whole := 0
	rig.Check(b, client.Hits(b.Context(), e.session.Client, api.HitsRequest{Mine: true}, func(hit api.Hit) {
		stack, err := api.GetStack.Call(b.Context(), e.session.Client, api.StackRequest{Hit: hit.ID})
		if err == nil && stack.Frames[len(stack.Frames)-1].Hop >= len(fleettest.FreightRoute)-1 {
			whole++
		}
	}))
	b.ReportMetric(captured.quantile(.5), "captured-p50-ms")
	b.ReportMetric(captured.quantile(.99), "captured-p99-ms")
	b.ReportMetric(plain.quantile(.5), "plain-p50-ms")
	b.ReportMetric(plain.quantile(.99), "plain-p99-ms")
	b.ReportMetric(100*float64(whole)/float64(b.N), "whole-stacks-%")
}

// BenchmarkCaptureThroughput saturates the ten-deep route, and alternates between
// nothing armed and 250 breakpoints that capture 50 requests a second in all.
func BenchmarkCaptureThroughput(b *testing.B) {
	fleet, _ := rig.StartFernhill(b, fleettest.Config{Hosts: 3})
	door := frontDoor(fleet)
	var idle, armed float64
	for b.Loop() {
		idle += saturate(b, door, nil)
		engineers := arrive(fleet, 250, 1)
		armed += saturate(b, door, engineers)
		for _, e := range engineers {
			e.session.Close()
		}
	}
	b.ReportMetric(idle/float64(b.N), "idle-requests/s")
	b.ReportMetric(100*(1-armed/idle), "lost-%")
}

// saturate returns the requests a second of some closed loops, while the engineers take turns to send one each.
func saturate(b *testing.B, door string, engineers []*engineer) float64 {
	const loops, length = 64, 5 * time.Second
	var requests atomic.Int64
	var senders sync.WaitGroup
	until := time.Now().Add(length)
	send := func(tag string) {
		if err := sendFreight(door, tag, 1); err != nil {
			b.Error(err)
		}
		requests.Add(1)
	}
	for range loops {
		senders.Go(func() {
			for time.Now().Before(until) {
				send("")
			}
		})
	}
	ticks := time.Tick(capturePeriod)
	for turn := 0; len(engineers) > 0 && (<-ticks).Before(until); turn++ {
		senders.Go(func() { send(engineers[turn%len(engineers)].name) })
	}
	senders.Wait()
	return float64(requests.Load()) / length.Seconds()
}
