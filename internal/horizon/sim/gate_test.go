package sim

import (
	"testing"
	"time"

	"lull.example/lull/internal/horizon"
)

// gated returns a fleet that has no breakpoint but those which wait for their requests.
func (n network) gated(seed int, length time.Duration, steps ...Step) Script {
	s := fleet(n.hosts, n.slow, length)
	s.Seed, s.Weather, s.Steps = uint64(seed), n.weather, steps
	return s
}

// A request comes to a free fleet, or as another breakpoint is cleared, or at some moment of the lifting. Its agents may stall.
func TestARequestPassesItsGateOnlyOnceItCanStopTheFleet(t *testing.T) {
	for _, n := range networks {
		t.Run(n.name, func(t *testing.T) {
			t.Parallel()
			cleared := 4*sec + n.changing
			for i, after := range []time.Duration{-sec / 2, 0, 100 * ms, 990 * ms, 1010 * ms, 2 * sec, 3 * sec, 4 * sec, 10 * sec} {
				at := cleared + after
				s := n.gated(i, at+2*n.changing+3*sec, Step{At: 3 * sec, Op: Arm}, Step{At: cleared, Op: Disarm},
					Step{At: at, Op: Stall, Host: 1 + i%4, For: time.Duration(i%2) * 300 * ms}, Step{At: at, Op: Enter, Host: 1 + i%2, For: time.Hour})
				r := clean(t, s)
				if len(r.Entries) != 1 || !r.Entries[0].Held || !r.Status.Paused || r.Entries[0].Inside > horizon.DefaultTolerance || r.WorstSkew > horizon.DefaultTolerance {
					t.Errorf("%+v, with a skew of %v, and it ends %v\n%v", r.Entries, r.WorstSkew, r.Status.Phase, s)
				}
			}
		})
	}
}

func TestALocalFleetHardlyFeelsTheGateAndIsSoonFreeAgain(t *testing.T) {
	r := clean(t, networks[0].gated(1, 10*sec, Step{At: 3 * sec, Op: Enter, Host: 1, For: 2 * sec}, Step{At: 4 * sec, Op: Resume}))
	atMost(t, "the wait in fleet time", r.Entries[0].AtEntry, 100*ms)
	if r.Pauses != 1 || r.Status.Phase != horizon.Free {
		t.Errorf("%d pauses, and it ends %v", r.Pauses, r.Status.Phase)
	}
}

func TestGatesCloseAsSoonAsANewFleetHasItsClock(t *testing.T) {
	for seed := range 5 {
		r := clean(t, networks[0].gated(seed, 2*sec, Step{At: 50 * ms, Op: Enter, Host: 1, For: time.Hour}))
		if len(r.Entries) != 1 || !r.Entries[0].Held {
			t.Errorf("seed %d: %+v", seed, r.Entries)
		}
	}
}

// Where stops cannot be had, a request still waits only at its first gate.
func TestGatesOpenTogetherAfterAFailure(t *testing.T) {
	t.Parallel()
	for _, fault := range []Step{{Op: Crash}, {Op: Crash, Host: 1}, {Op: Crash, Host: 2}, {Op: Isolate, Host: 3}, {Op: CutUp, Host: 1}, {Op: CutDown, Host: 2}} {
		for i, before := range []time.Duration{-20 * ms, 0, 900 * ms, 2 * sec, 5 * sec} {
			const at = 8 * sec
			fault.At, fault.For = at-before, 20*sec
			s := networks[0].gated(i, at+12*sec, fault, Step{At: at, Op: Enter, Host: 1, For: time.Hour})
			if r := clean(t, s); len(r.Entries) != 1 || r.Entries[0].AtEntry > 3600*ms || r.Entries[0].Inside > horizon.DefaultTolerance {
				t.Errorf("%+v\n%v", r.Entries, s)
			}
		}
	}
}

func BenchmarkGate(b *testing.B) {
	for _, n := range append(networks[:len(networks):len(networks)], network{name: "56 busy", hosts: 56, weather: busyMachines}) {
		b.Run(n.name, func(b *testing.B) {
			var r Result
			for b.Loop() {
				r = Run(n.gated(1, 10*sec, Step{At: 3 * sec, Op: Enter, Host: 1, For: time.Hour}))
			}
			b.ReportMetric((r.Engaging[0]-3*sec).Seconds()*1000, "real-ms")
			b.ReportMetric(r.Entries[0].AtEntry.Seconds()*1000, "fleet-ms")
		})
	}
}
