package sim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

// These match the virtual machines of docs/scale.md: a round trip of 4 ms, and one to
// 56 hosts at once of 7 ms when they are idle and 13.4 ms when they are busy.
var (
	idleMachines = Weather{Delay: 1500 * time.Microsecond, Jitter: ms / 4, Busy: 0.01, Wait: 1500 * time.Microsecond, Stalls: 0.05}
	busyMachines = Weather{Delay: 1500 * time.Microsecond, Jitter: ms / 4, Busy: 0.15, Wait: 3200 * time.Microsecond, Stalls: 0.05}
)

// fastestClock is the rate at which a host catches up.
const fastestClock = 1.25

func TestRooflineIsTheToleranceOverTheLongestDelay(t *testing.T) {
	five, one := fleet(10, delayed(80*ms), 12*sec), fleet(10, Link{}, 12*sec)
	one.Links[2] = delayed(80 * ms)
	for want, s := range map[float64]Script{15.0 / 160: five, 15.0 / 80: one, 1: fleet(10, Link{}, 12*sec)} {
		if got := Roofline(s, fastestClock, 2, 12); math.Abs(got-want) > 0.005 {
			t.Errorf("the roofline is %.3f, want %.3f", got, want)
		}
	}
}

func TestStopsOnBusyMachines(t *testing.T) {
	t.Parallel()
	s := fleet(100, Link{}, armedBy+4*sec, cycles(6, 200*ms, 400*ms)...)
	s.Weather = busyMachines
	r := clean(t, s)
	if r.Pauses != 6 {
		t.Errorf("%d pauses", r.Pauses)
	}
	atMost(t, "rate", r.Rate(6, 14), Roofline(s, fastestClock, 6, 14))
}

var armedEvery = flag.Int("armed-every", 4, "the benchmarks arm one host in so many")

// BenchmarkRateAgainstRoofline also reports the roofline, which is for a fleet with every host armed.
func BenchmarkRateAgainstRoofline(b *testing.B) {
	for _, hosts := range []int{56, 250, 1000} {
		for i, weather := range []Weather{idleMachines, busyMachines} {
			b.Run(fmt.Sprint(hosts, "/", []string{"idle", "busy"}[i]), func(b *testing.B) {
				s := fleet(hosts, Link{}, 15*sec+ms)
				s.Weather, s.Persist, s.ArmedEvery = weather, true, *armedEvery
				var r Result
				for b.Loop() {
					r = Run(s)
				}
				coordinator, host := r.Traffic(5, 15)
				b.ReportMetric(r.Rate(5, 15), "rate")
				b.ReportMetric(Roofline(s, fastestClock, 5, 15), "roofline")
				b.ReportMetric(r.WorstSkew.Seconds()*1000, "skew-ms")
				b.ReportMetric(float64(coordinator), "coordinator-datagrams/s")
				b.ReportMetric(float64(host), "host-datagrams/s")
			})
		}
	}
}

func BenchmarkStopsOnAThousandMachines(b *testing.B) {
	const stops, paused, running = 100, 200 * ms, 400 * ms
	for i, weather := range []Weather{idleMachines, busyMachines} {
		b.Run([]string{"idle", "busy"}[i], func(b *testing.B) {
			s := fleet(1000, Link{}, armedBy+stops*(paused+running), cycles(stops, paused, running)...)
			s.Weather, s.ArmedEvery = weather, *armedEvery
			var r Result
			for b.Loop() {
				r = Run(s)
			}
			if r.Violation != nil || r.Pauses != stops {
				b.Fatalf("%d pauses: %v", r.Pauses, r.Violation)
			}
			for name, times := range map[string][]time.Duration{"still": r.Stilling, "confirmed": r.Stopping} {
				slices.Sort(times)
				b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-median-ms")
				b.ReportMetric(times[(len(times)-1)*99/100].Seconds()*1000, name+"-p99-ms")
			}
			b.ReportMetric(r.Engaging[0].Seconds()*1000, "engage-ms")
			b.ReportMetric(r.WorstSkew.Seconds()*1000, "skew-ms")
		})
	}
}
