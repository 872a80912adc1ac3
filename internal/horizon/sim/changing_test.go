package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"lull.example/lull/internal/horizon"
)

var momentCount = flag.Int("moments", 22, "at how many moments of engaging, and of lifting, each fault is tried")

// A network is a kind of fleet, and how long it takes at most to engage or to lift.
type network struct {
	name     string
	hosts    int
	slow     Link
	weather  Weather
	changing time.Duration
	// isolated is how far apart a host that is cut off from everyone may end: the tolerance, or else one round.
	isolated   time.Duration
	armedEvery int // as in a Script
}

var networks = []network{
	{name: "local", hosts: 7, changing: 200 * ms, isolated: horizon.DefaultTolerance},
	{name: "lossy", hosts: 7, slow: Link{Jitter: 4 * ms, Loss: 0.05}, changing: sec, isolated: horizon.DefaultTolerance},
	{name: "idle", hosts: 12, weather: idleMachines, changing: sec, isolated: horizon.DefaultTolerance},
	{name: "busy", hosts: 12, weather: busyMachines, changing: sec, isolated: horizon.DefaultTolerance},
	{name: "30ms", hosts: 7, slow: delayed(30 * ms), changing: 3 * sec, isolated: 65 * ms},
	{name: "80ms", hosts: 7, slow: delayed(80 * ms), changing: 5 * sec, isolated: 170 * ms},
}

// worstWhileChanging begins some faults at each of many moments of engaging and of lifting.
func (n network) worstWhileChanging(t *testing.T, faults func(at time.Duration) []Step) (skew time.Duration) {
	const arm, lingering = 3 * sec, sec
	moments := time.Duration(*momentCount)
	disarm := arm + 2*n.changing + 4*sec
	for change, length := range map[time.Duration]time.Duration{arm: n.changing, disarm + lingering: n.changing + 3*sec} {
		for i := range moments {
			at := change + length*i/moments
			s := fleet(n.hosts, n.slow, at+11*sec, append(faults(at), Step{At: disarm, Op: Disarm})...)
			s.Seed, s.Weather, s.ArmedEvery = uint64(i), n.weather, n.armedEvery
			if change == arm && s.Steps[1].Op == Stall {
				s.Length = at + 3*sec
			}
			skew = max(skew, clean(t, s).WorstSkew)
		}
	}
	return skew
}

func TestFiveStallingHostsNeverPassTheTolerance(t *testing.T) {
	for _, n := range networks {
		for _, apart := range []time.Duration{0, 170 * ms, 310 * ms} {
			t.Run(fmt.Sprint(n.name, " ", apart), func(t *testing.T) {
				t.Parallel()
				atMost(t, "skew", n.worstWhileChanging(t, func(at time.Duration) (stalls []Step) {
					for i := range 5 {
						stalls = append(stalls, Step{At: at + time.Duration(i)*apart, Op: Stall, Host: 2 + i, For: 300 * ms})
					}
					return stalls
				}), horizon.DefaultTolerance)
			})
		}
	}
}

func TestAnIsolatedHostEndsHalfAStepApart(t *testing.T) {
	for _, n := range networks {
		t.Run(n.name, func(t *testing.T) {
			t.Parallel()
			atMost(t, "skew", n.worstWhileChanging(t, func(at time.Duration) []Step {
				return []Step{{At: at, Op: Isolate, Host: 2, For: time.Hour}}
			}), n.isolated)
		})
	}
}

func TestADaemonThatIsAwayNeverPassesTheTolerance(t *testing.T) {
	for name, fault := range map[string]Step{
		"an overloaded agent": {Op: Stall, Host: 2, For: 1100 * ms},
		"a change of leader":  {Op: Crash, For: 500 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lossy := networks[1]
			atMost(t, "skew", lossy.worstWhileChanging(t, func(at time.Duration) []Step {
				fault.At = at
				return []Step{fault}
			}), horizon.DefaultTolerance)
		})
	}
}

// The stalled host's ramp parts from the others' just as its stall stops being covered, and they hear late of the way back.
func TestHostsAreSentToTheMiddleInTime(t *testing.T) {
	s := fleet(7, networks[1].slow, 6*sec, Step{At: 3*sec + sec/15, Op: Stall, Host: 2, For: 1100 * ms}, Step{At: 9 * sec, Op: Disarm})
	s.Seed = 4
	atMost(t, "skew", clean(t, s).WorstSkew, horizon.DefaultTolerance)
}

// A ramp that was first shortened would have to begin over a doubling later than the isolated host's, to end in the middle.
func TestAFarFleetKeepsItsRampLongForASilentHost(t *testing.T) {
	const us = time.Microsecond
	clean(t, Script{
		Seed: 1673, Hosts: 7, Drift: 50e-6, Thaw: 12700 * us, Length: 35 * sec,
		Links: map[int]Link{5: {Down: 300 * ms, Up: 300 * ms, Loss: 0.05, Repeat: 0.02}},
		Steps: []Step{{At: 4456220 * us, Op: Disarm}, {At: 16672940 * us, Op: Arm}, {At: 20868500 * us, Op: Isolate, Host: 1, For: time.Hour}},
	})
}

// No round trip can show that the far host's wall clock is wrong, so its clock is that far behind until the horizon engages.
func TestClocksThatDisagreeMeetGently(t *testing.T) {
	for _, wrong := range []time.Duration{-250 * ms, -110 * ms, 110 * ms} {
		r := clean(t, fleet(2, delayed(300*ms), 16*sec, Step{Op: StepWall, Host: 2, By: wrong}))
		if r.WorstSkew < wrong.Abs()/2 || !r.Status.Engaged {
			t.Errorf("a wall clock that is off by %v gave a skew of %v, and it ends %v", wrong, r.WorstSkew, r.Status.Phase)
		}
	}
}

func TestAHostThatIsCutOffDuringAnothersStallEndsWithinTheTolerance(t *testing.T) {
	r := clean(t, fleet(7, Link{}, 30*sec, Step{At: armedBy, Op: Pause},
		Step{At: 16 * sec, Op: Stall, Host: 2, For: 1600 * ms}, Step{At: 16840 * ms, Op: Isolate, Host: 3, For: time.Hour}))
	atMost(t, "skew", r.WorstSkew, horizon.DefaultTolerance)
}

// Some host is stalled at nearly every moment, from before the breakpoint is set.
func TestAFleetEngagesAndStaysPausedThoughHostsStallInTurn(t *testing.T) {
	for _, n := range networks {
		t.Run(n.name, func(t *testing.T) {
			t.Parallel()
			s := fleet(n.hosts, n.slow, 40*sec, Step{At: 20 * sec, Op: Hit, Host: 1})
			s.Weather = n.weather
			for i, at := 0, 2*sec; at < s.Length; i, at = i+1, at+330*ms {
				s.Steps = append(s.Steps, Step{At: at, Op: Stall, Host: 2 + i%5, For: 300 * ms})
			}
			r := clean(t, s)
			if !r.Status.Paused || r.Lapses > 0 {
				t.Errorf("%d lapses, and it ends %+v", r.Lapses, r.Status)
			}
			t.Log("engaged in", r.Engaging)
			atMost(t, "skew", r.WorstSkew, horizon.DefaultTolerance)
		})
	}
}

func BenchmarkEngageAndLift(b *testing.B) {
	all := append(networks[:len(networks):len(networks)], network{name: "300ms", hosts: 7, slow: delayed(300 * ms)},
		network{name: "56 idle", hosts: 56, weather: idleMachines}, network{name: "56 busy", hosts: 56, weather: busyMachines},
		network{name: "250 busy", hosts: 250, weather: busyMachines}, network{name: "1000 local", hosts: 1000})
	for _, n := range all {
		b.Run(n.name, func(b *testing.B) {
			const disarm, lingering = 16 * sec, sec
			s := fleet(n.hosts, n.slow, 30*sec, Step{At: disarm, Op: Disarm})
			s.Weather, s.Persist = n.weather, true
			var r Result
			for b.Loop() {
				r = Run(s)
			}
			b.ReportMetric(r.Engaging[0].Seconds()*1000, "engage-ms")
			b.ReportMetric((r.FreedAt-disarm-lingering).Seconds()*1000, "lift-ms")
			b.ReportMetric(r.WorstSkew.Seconds()*1000, "skew-ms")
		})
	}
}
