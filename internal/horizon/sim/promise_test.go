package sim

import (
	"testing"
	"time"

	"lull.example/lull/internal/horizon"
)

// promising are the networks on which promises count for most. The last is lopsided.
var promising = []network{
	{name: "8ms", hosts: 7, slow: delayed(8 * ms), changing: 2 * sec, armedEvery: 6},
	{name: "lossy", hosts: 7, slow: Link{Jitter: 4 * ms, Loss: 0.05}, changing: sec, armedEvery: 6},
	{name: "busy", hosts: 12, weather: busyMachines, changing: sec, armedEvery: 6},
	{name: "16ms down", hosts: 7, slow: Link{Down: 16 * ms}, changing: 2 * sec, armedEvery: 6},
}

func TestHostsThatAreNotArmedCostTheFleetLess(t *testing.T) {
	s := fleet(7, delayed(8*ms), armedBy+4*sec, cycles(6, 200*ms, 400*ms)...)
	allArmed := clean(t, s)
	s.ArmedEvery = 6
	r := clean(t, s)
	if r.Pauses != 6 || allArmed.Rate(8, 14) > 0.65 || r.Rate(8, 14) < 0.8 {
		t.Errorf("%d pauses; the rate is %.2f, and %.2f with every host armed", r.Pauses, r.Rate(8, 14), allArmed.Rate(8, 14))
	}
	atMost(t, "skew", r.WorstSkew, horizon.DefaultTolerance)
}

func TestAHostThatIsTooFarForItsPromisesKeepsUp(t *testing.T) {
	s := fleet(3, delayed(30*ms), armedBy+12*sec, cycles(4, 500*ms, 2500*ms)...)
	s.ArmedEvery = 3
	atMost(t, "skew a second after a resume", clean(t, s).WorstSettledSkew, 2*ms)
}

func TestAPromiseThatIsNotKeptIsCaught(t *testing.T) {
	s := fleet(7, delayed(8*ms), armedBy+sec, Step{At: armedBy, Op: Stall, Host: 1, For: 100 * ms}, Step{At: armedBy, Op: Hit, Host: 1})
	s.ArmedEvery = 6
	clean(t, s)
	s.Flaw = func(_ horizon.HostID, m *horizon.Message) {
		if m.Kind == horizon.KindReports && m.From == 1 {
			m.Reports = []horizon.Report{m.Reports[0]}
			m.Reports[0].Promise = 30_000
		}
	}
	if v := Run(s).Violation; v == nil || v.Promise != Skew {
		t.Errorf("the violation is %v", v)
	}
}

func TestRandomScriptsWithPromises(t *testing.T) {
	checkRandomScripts(t, func(s Script) Script {
		s.ArmedEvery = 4
		if len(s.Links) == 0 {
			s.Links[2] = Link{}
		}
		for host, link := range s.Links { // a near fleet would be asked for none
			if link.Down == 0 {
				s.Steps = append(s.Steps, Step{At: sec, Op: Delay, Host: host, For: turmoil, By: time.Duration(3+(int(s.Seed)+host)%8) * ms})
			}
		}
		return s
	})
}

func withEveryLinkDelayed(s Script) Script {
	s.ArmedEvery, s.Weather = 4, Weather{Delay: time.Duration(2+s.Seed%7) * ms}
	return s
}

func TestRandomScriptsWithPromisesFromEveryHost(t *testing.T) {
	checkRandomScripts(t, withEveryLinkDelayed)
}

func TestRandomStallsWithPromises(t *testing.T) { checkRandomStalls(t, promising) }

func TestPromisingHostsThatStallOrAreIsolated(t *testing.T) {
	for _, n := range promising[:3] {
		for _, fault := range []Step{{Op: Stall, Host: 2, For: 300 * ms}, {Op: Isolate, Host: 2, For: time.Hour}} {
			t.Run(n.name+" "+string(fault.Op), func(t *testing.T) {
				t.Parallel()
				atMost(t, "skew", n.worstWhileChanging(t, func(at time.Duration) []Step {
					fault.At = at
					return []Step{fault}
				}), horizon.DefaultTolerance)
			})
		}
	}
}
