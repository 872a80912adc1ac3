package sharing

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/front/client"
)

const (
	capturePeriod = 20 * time.Millisecond
	roundLength   = 5 * time.Second
	symbolsLoad   = 3 * time.Second
)

// BenchmarkCaptureDelay times a request that is captured ten services deep, beside one that is not.
func BenchmarkCaptureDelay(b *testing.B) {
	fleet, _ := rig.StartFernhill(b, fleettest.Config{Hosts: 3})
	door, e := frontDoor(fleet), arrive(fleet, 1, 1)[0]
	time.Sleep(symbolsLoad)
	var captured, plain timings
	spent := watchCPU(fleet)
	for b.Loop() {
		for tag, times := range map[string]*timings{e.name: &captured, "nobody": &plain} {
			start := time.Now()
			rig.Check(b, sendFreight(door, tag, 1))
			times.since(start)
			time.Sleep(capturePeriod)
		}
	}
	b.ReportMetric(1000*spent()/float64(b.N), "cpu-ms/capture")
	resident := 0
	for _, host := range fleet.Hosts {
		resident = max(resident, rig.Must(rig.Must(procfs.NewProc(rig.Must(host.AgentPID(b.Context())))).Stat()).ResidentMemory())
	}
	b.ReportMetric(float64(resident)/1e6, "agent-MB")
	b.ReportMetric(captured.quantile(.5), "captured-p50-ms")
	b.ReportMetric(captured.quantile(.99), "captured-p99-ms")
	b.ReportMetric(plain.quantile(.5), "plain-p50-ms")
	b.ReportMetric(plain.quantile(.99), "plain-p99-ms")
	b.ReportMetric(wholePercent(fleet, b.N), "whole-stacks-%")
}

// wholePercent says how many of the tagged requests that were sent have a stack that reaches the front door.
func wholePercent(fleet rig.Fleet, sent int) float64 {
	ctx, admin := fleet.T.Context(), fleet.Admin.API()
	var whole, listed int
	rig.Check(fleet.T, client.Hits(ctx, admin, api.HitsRequest{}, func(hit api.Hit) {
		stack, err := api.GetStack.Call(ctx, admin, api.StackRequest{Hit: hit.ID})
		if listed++; err == nil && stack.Frames[len(stack.Frames)-1].Hop >= len(fleettest.FreightRoute)-1 {
			whole++
		}
	}))
	if listed > sent {
		fleet.T.Errorf("%d hits are listed for %d requests", listed, sent)
	}
	return 100 * float64(whole) / float64(sent)
}

// watchCPU returns a function that gives the seconds of CPU which the daemons have used since.
func watchCPU(fleet rig.Fleet) func() float64 {
	pids := []int{fleet.Coordinator.Pid}
	for _, host := range fleet.Hosts {
		pids = append(pids, rig.Must(host.AgentPID(fleet.T.Context())))
	}
	for _, reader := range rig.Must(fleet.Status(fleet.T.Context())).Readers {
		pids = append(pids, reader.PID)
	}
	total := func() (seconds float64) {
		for _, pid := range pids {
			seconds += rig.Must(rig.Must(procfs.NewProc(pid)).Stat()).CPUTime()
		}
		return seconds
	}
	before := total()
	return func() float64 { return total() - before }
}

// BenchmarkCaptureThroughput saturates the ten-deep route, and alternates between
// nothing armed and 250 breakpoints that capture 50 requests a second in all.
func BenchmarkCaptureThroughput(b *testing.B) {
	fleet, _ := rig.StartFernhill(b, fleettest.Config{Hosts: 3})
	door := frontDoor(fleet)
	first := arrive(fleet, 1, 1)[0]
	time.Sleep(symbolsLoad)
	first.session.Close()
	for range 2 { // a fresh fleet is faster at first, which would count against the captures
		saturate(b, door, nil)
	}
	var idle, armed, cpu float64
	var sent int
	for b.Loop() {
		rate, _ := saturate(b, door, nil)
		idle += rate
		engineers := arrive(fleet, 250, 1)
		spent := watchCPU(fleet)
		rate, tagged := saturate(b, door, engineers)
		armed, sent = armed+rate, sent+tagged
		cpu += spent()
		for _, e := range engineers {
			e.session.Close()
		}
	}
	b.ReportMetric(idle/float64(b.N), "idle-requests/s")
	b.ReportMetric(100*(1-armed/idle), "lost-%")
	b.ReportMetric(1000*cpu/float64(b.N)/float64(roundLength/capturePeriod), "cpu-ms/capture")
	b.ReportMetric(wholePercent(fleet, sent), "whole-stacks-%")
}

// saturate returns the requests a second of some closed loops, while the engineers
// take turns to send one each, and how many they sent.
func saturate(b *testing.B, door string, engineers []*engineer) (rate float64, tagged int) {
	const loops = 64
	var requests atomic.Int64
	var senders sync.WaitGroup
	until := time.Now().Add(roundLength)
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
	for ; len(engineers) > 0 && (<-ticks).Before(until); tagged++ {
		name := engineers[tagged%len(engineers)].name
		senders.Go(func() { send(name) })
	}
	senders.Wait()
	return float64(requests.Load()) / roundLength.Seconds(), tagged
}
