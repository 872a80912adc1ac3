package sim

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/horizon"
)

// unarmed returns a fleet with no breakpoint.
func unarmed(hosts int, length time.Duration, steps ...Step) Script {
	return Script{Seed: 1, Hosts: hosts, Thaw: 5 * ms, Length: length, Steps: steps}
}

func wantRate(t *testing.T, r Result, from, to int, rate float64) {
	t.Helper()
	if got := r.Rate(from, to); math.Abs(got-rate) > 0.02 {
		t.Errorf("from %d s to %d s the rate is %.3f, want %.3f", from, to, got, rate)
	}
}

func TestBrakeSlowsTheFleetAndLetsGo(t *testing.T) {
	for _, hosts := range []int{1, 10, 100} {
		t.Run(fmt.Sprint(hosts), func(t *testing.T) {
			t.Parallel()
			r := clean(t, unarmed(hosts, 10*sec, Step{At: 3800 * ms, Op: Brake, Host: hosts, For: 2200 * ms}))
			wantRate(t, r, 2, 3, 1)
			wantRate(t, r, 4, 6, horizon.BrakeRate)
			if rising := r.Rate(6, 7); rising < 0.4 || rising > 0.7 {
				t.Errorf("in the second after the brake the rate is %.3f", rising)
			}
			wantRate(t, r, 7, 9, 1)
			atMost(t, "skew", r.WorstSkew, horizon.DefaultTolerance)
			if r.Status.Phase != horizon.Free {
				t.Errorf("the horizon is still there: %+v", r.Status)
			}
		})
	}
}

func TestBrakeOutlastsAResume(t *testing.T) {
	r := clean(t, fleet(7, Link{}, 10*sec,
		Step{At: 4 * sec, Op: Pause}, Step{At: 4500 * ms, Op: Brake, Host: 3, For: 2500 * ms},
		Step{At: 4600 * ms, Op: Disarm}, Step{At: 5 * sec, Op: Resume}))
	wantRate(t, r, 6, 7, horizon.BrakeRate)
	wantRate(t, r, 8, 9, 1)
}

func TestBrakeEndsWithItsHost(t *testing.T) {
	for _, fault := range []Step{{Op: Crash, For: 300 * ms}, {Op: PowerLoss, For: time.Hour}, {Op: Isolate, For: time.Hour}} {
		t.Run(string(fault.Op), func(t *testing.T) {
			t.Parallel()
			fault.At, fault.Host = 5*sec, 3
			r := clean(t, unarmed(7, 18*sec, Step{At: 3 * sec, Op: Brake, Host: 3, For: time.Hour}, fault))
			wantRate(t, r, 4, 5, horizon.BrakeRate)
			wantRate(t, r, 15, 17, 1)
		})
	}
}

// Far hosts are a little off while they settle, and work that did not wait for them would go unbraked.
func TestHostsWaitForTheBrakeUnlessOneIsSilent(t *testing.T) {
	for _, silent := range []bool{false, true} {
		s, refused := withDriftedWalls(30*ms), false
		if silent {
			s.Steps = append(s.Steps, Step{At: 5 * sec, Op: PowerLoss, Host: 9, For: time.Hour})
		}
		s.Flaw = func(_ horizon.HostID, m *horizon.Message) {
			refused = refused || m.Kind == horizon.KindGrant && m.Grant.NoBrake
		}
		if clean(t, s); refused != silent {
			t.Errorf("a host is silent: %v; the brake was refused: %v", silent, refused)
		}
	}
}

func TestCrowdedHostHalvesTheRateOnlyUnderTheHorizon(t *testing.T) {
	r := clean(t, unarmed(7, 19*sec,
		Step{At: 2 * sec, Op: Crowd, Host: 3, For: 7 * sec}, Step{At: 5 * sec, Op: Arm},
		Step{At: 13 * sec, Op: Crowd, Host: 4, For: time.Hour}, Step{At: 14 * sec, Op: Disarm}))
	wantRate(t, r, 3, 5, 1)
	wantRate(t, r, 6, 9, horizon.CrowdedRate)
	if rising := r.Rate(11, 12); rising < 0.6 || rising > 0.8 {
		t.Errorf("two seconds after the crowding the rate is %.3f", rising)
	}
	if last := r.Rate(16, 17); last > 0.95 {
		t.Errorf("the horizon was lifted in haste: the rate is %.3f", last)
	}
	wantRate(t, r, 17, 18, 1)
	atMost(t, "skew", r.WorstSkew, horizon.DefaultTolerance)
}

func TestPauseDoesNotPassForRoom(t *testing.T) {
	r := clean(t, fleet(7, Link{}, 17*sec,
		Step{At: 3 * sec, Op: Crowd, Host: 3, For: 1100 * ms}, Step{At: 4 * sec, Op: Pause}, Step{At: 15 * sec, Op: Resume}))
	if rate := r.Rate(15, 16); rate > 0.6 || r.Status.Brake != 3 {
		t.Errorf("after the pause the rate is %.3f, with %+v", rate, r.Status)
	}
}

func TestCrowdedFleetGetsHalfTheGrants(t *testing.T) {
	roomy := clean(t, fleet(7, Link{}, 20*sec))
	crowded := clean(t, fleet(7, Link{}, 20*sec, Step{At: 2500 * ms, Op: Crowd, Host: 3, For: time.Hour}))
	if share := float64(crowded.Messages) / float64(roomy.Messages); share > 0.6 {
		t.Errorf("%d messages, against %d with room", crowded.Messages, roomy.Messages)
	}
}

// A fleet's load returns with its rate, so a host is often crowded just then.
func TestLiftingClockIsNotSlowedAgain(t *testing.T) {
	r := clean(t, fleet(7, Link{}, 16*sec, Step{At: 7 * sec, Op: Disarm}, Step{At: 8100 * ms, Op: Crowd, Host: 3, For: time.Hour}))
	wantRate(t, r, 8, 15, 1)
	if _, host := r.Traffic(9, 10); host == 0 || host > 2*int(sec/(5*ms)) || r.Status.Phase != horizon.Free {
		t.Errorf("%d datagrams a second, and it ends %+v", host, r.Status)
	}
}

func TestCrowdedFleetGetsNoBurstOfRounds(t *testing.T) {
	r := clean(t, fleet(7, Link{}, 20*sec, Step{At: sec, Op: Crowd, Host: 3, For: time.Hour}, Step{At: 8 * sec, Op: Disarm}))
	busiest := 0
	for second := 2; second < 19; second++ {
		_, host := r.Traffic(second, second+1)
		busiest = max(busiest, host)
	}
	atMost(t, "datagrams in the busiest second", busiest, 2*int(sec/(6*ms))+10)
	if len(r.Engaging) != 1 || r.Status.Phase != horizon.Free {
		t.Errorf("it engaged in %v, and ends %+v", r.Engaging, r.Status)
	}
}

// The random scripts again, with hosts braking or crowded at any moment.
func TestRandomScriptsWithBrakes(t *testing.T) {
	checkRandomScripts(t, func(s Script) Script {
		r := rand.New(rand.NewPCG(s.Seed, 2))
		for range 6 {
			s.Steps = append(s.Steps, Step{
				At: time.Duration(r.Int64N(int64(turmoil))), Op: Brake, Host: 1 + r.IntN(s.Hosts), For: time.Duration(r.Int64N(int64(3 * sec))),
			})
		}
		for range r.IntN(3) {
			s.Steps = append(s.Steps, Step{
				At: time.Duration(r.Int64N(int64(turmoil))), Op: Crowd, Host: 1 + r.IntN(s.Hosts), For: time.Duration(r.Int64N(int64(turmoil))),
			})
		}
		slices.SortStableFunc(s.Steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
		return s
	})
}
