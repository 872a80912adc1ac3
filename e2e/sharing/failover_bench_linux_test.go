package sharing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func reportTimes(b *testing.B, times []time.Duration) {
	slices.Sort(times)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(times[len(times)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(times[len(times)-1].Seconds()*1000, "worst-ms")
}

// From a fault of the leader until the fleet can be paused. A stopping breakpoint makes the next leader wait out the last one's grants.
func BenchmarkStopsAfterAFailover(b *testing.B) {
	for _, fault := range coordinatorFaults[:2] {
		for _, armed := range []bool{false, true} {
			b.Run(fmt.Sprint(fault.name, "/armed=", armed), func(b *testing.B) {
				var times []time.Duration
				for b.Loop() {
					c := threeOn(b, 3) // a new one, since grants outlast a pause by 10 s
					if armed {
						c.Admin.Do("break", "counter", "main.serve")
					}
					c.awaitStatus("the clock is steady", func(s api.Status) bool {
						return s.Clock.Engaged == armed && s.Clock.StopsOff == "" && s.Clock.Rate == 1
					})
					mend, struck := fault.strike(c, c.leader()), time.Now()
					rig.Until(b, "the fleet pauses", func() bool {
						_, err := c.Run(b.Context(), "pause")
						return err == nil
					})
					times = append(times, time.Since(struck))
					c.Admin.Do("continue")
					rig.Check(b, mend())
					c.Close()
				}
				reportTimes(b, times)
			})
		}
	}
}

// From a request that hits until its stack has come. All homes are on the temporary folder's disk.
func BenchmarkHitToStackByCoordinators(b *testing.B) {
	for _, coordinators := range []int{1, 3} {
		b.Run(fmt.Sprint(coordinators), func(b *testing.B) {
			c := countersIn(b, fleettest.Config{Hosts: 2, Coordinators: coordinators, Dir: b.TempDir()})
			c.Admin.Do("break", "counter", "main.serve")
			client := c.Admin.API()
			var times []time.Duration
			for b.Loop() {
				time.Sleep(50 * time.Millisecond) // the last stop's images are stored meanwhile
				sent, reply := time.Now(), c.send(0, "word", "")
				rig.Must(api.GetStack.Call(b.Context(), client, api.StackRequest{Wait: true}))
				times = append(times, time.Since(sent))
				c.Admin.Do("continue")
				<-reply
			}
			reportTimes(b, times)
		})
	}
}
