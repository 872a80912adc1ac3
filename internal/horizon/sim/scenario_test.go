package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/horizon"
)

const (
	ms  = time.Millisecond
	sec = time.Second

	// armedBy is when every fleet in these tests has engaged.
	armedBy = 14 * sec
)

// fleet returns an armed fleet in which hosts 2 to 6 are slow.
func fleet(hosts int, slow Link, length time.Duration, steps ...Step) Script {
	s := Script{Seed: 1, Hosts: hosts, Links: map[int]Link{}, Thaw: 5 * ms, Length: length}
	for host := 2; host <= 6; host++ {
		s.Links[host] = slow
	}
	s.Steps = append([]Step{{At: 3 * sec, Op: Arm}}, steps...)
	return s
}

func delayed(d time.Duration) Link { return Link{Down: d, Up: d} }

// cycles makes hits on near and far hosts in turn, each followed by a resume.
func cycles(n int, paused, running time.Duration) []Step {
	var steps []Step
	for i := range n {
		at := armedBy + time.Duration(i)*(paused+running)
		steps = append(steps, Step{At: at, Op: Hit, Host: 1 + i%3}, Step{At: at + paused, Op: Resume})
	}
	return steps
}

func clean(t *testing.T, s Script) Result {
	t.Helper()
	r := Run(s)
	if r.Violation != nil {
		t.Fatalf("%v\n%v", r.Violation, s)
	}
	return r
}

func atMost[T time.Duration | float64 | int](t *testing.T, what string, got, limit T) {
	t.Helper()
	t.Logf("%s: %v", what, got)
	if got > limit {
		t.Errorf("%s is %v, over %v", what, got, limit)
	}
}

func TestStopsWithSlowHosts(t *testing.T) {
	for _, link := range []Link{{}, delayed(30 * ms), delayed(80 * ms), delayed(300 * ms), {Down: 300 * ms}, {Up: 300 * ms}} {
		link.Loss = 0.05
		t.Run(fmt.Sprint(link.Down, "+", link.Up), func(t *testing.T) {
			t.Parallel()
			steps := append(cycles(12, 1200*ms, 2*sec), Step{At: 53 * sec, Op: Disarm})
			r := clean(t, fleet(10, link, 66*sec, steps...))
			if r.Pauses != 12 || r.Lapses != 0 || r.Status.Phase != horizon.Free || r.Rate(64, 65) < 0.999 {
				t.Errorf("%d pauses, %d lapses, ends %+v", r.Pauses, r.Lapses, r.Status)
			}
			atMost(t, "worst skew, engaging and lifting included", r.WorstSkew, horizon.DefaultTolerance)
			atMost(t, "skew a second after a resume", r.WorstSettledSkew, 2*ms)
			atMost(t, "jump", r.WorstJump, ms)
			t.Logf("engaged in %v", r.Engaging)
		})
	}
}

func TestSpeedAtScale(t *testing.T) {
	for hosts, leastRate := range map[int]float64{30: 0.9, 100: 0.9, 1000: 0.7} {
		t.Run(fmt.Sprint(hosts), func(t *testing.T) {
			t.Parallel()
			r := clean(t, fleet(hosts, Link{}, 5500*ms, Step{At: 5100 * ms, Op: Hit, Host: 9}, Step{At: 5200 * ms, Op: Resume}))
			atMost(t, "time lost while armed", 1-r.Rate(4, 5), 1-leastRate)
			atMost(t, "engaging", r.Engaging[0], 300*ms)
			atMost(t, "hit to last confirmation", r.Stopping[0], 25*ms)
			atMost(t, "resume to last confirmation", r.Resuming[0], 50*ms)
			atMost(t, "skew", r.WorstSkew, horizon.DefaultTolerance)
		})
	}
}

func longPause(length time.Duration) Script {
	steps := []Step{{At: armedBy, Op: Hit, Host: 1}, {At: armedBy + length, Op: Resume}}
	for at := armedBy; at < armedBy+length; at += 2 * sec {
		steps = append(steps, Step{At: at, Op: Stall, Host: 2 + int(at/sec)%5, For: 300 * ms})
	}
	return fleet(7, Link{Down: 300 * ms, Up: 300 * ms, Loss: 0.05}, armedBy+length+3*sec, steps...)
}

func TestTenMinutePause(t *testing.T) {
	t.Parallel()
	s := longPause(10 * time.Minute)
	s.Drift = 50e-6
	r := clean(t, s)
	if r.Lapses != 0 || r.Clock[15] != r.Clock[614] || r.Clock[616] == r.Clock[614] {
		t.Errorf("%d lapses; the clock read %v, then %v, then %v", r.Lapses, r.Clock[15], r.Clock[614], r.Clock[616])
	}
}

func TestStepsCostLittleFleetTime(t *testing.T) {
	for _, delay := range []time.Duration{0, 300 * ms} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			each := 100*ms + 6*delay
			steps := []Step{{At: armedBy, Op: Hit, Host: 1}}
			for i := range time.Duration(100) {
				at := armedBy + 2*sec + i*each
				steps = append(steps, Step{At: at, Op: StepOver}, Step{At: at + 30*ms + 2*delay, Op: Hit, Host: 1 + int(i%2)})
			}
			r := clean(t, fleet(7, delayed(delay), armedBy+4*sec+100*each, steps...))
			if r.Pauses != 101 {
				t.Errorf("%d pauses", r.Pauses)
			}
			atMost(t, "fleet time for 100 steps", r.Clock[len(r.Clock)-1]-r.Clock[15], 40*ms)
		})
	}
}

// Each way of losing the coordinator, at each stage of a stop.
func TestLosingTheCoordinator(t *testing.T) {
	faults := []Step{{Op: Crash}, {Op: Stall}, {Op: Cut}, {Op: CutUp}, {Op: CutDown}, {Op: Cut, Host: 2}, {Op: CutUp, Host: 1}, {Op: CutDown, Host: 2}, {Op: Isolate, Host: 2}}
	// Clocks move again within some seconds. The pause that an engineer holds has the longest lead.
	for _, c := range []struct {
		delay      time.Duration
		unattended bool
		moves      int
	}{{0, true, 6}, {300 * ms, true, 6}, {0, false, 8}, {300 * ms, false, 8}} {
		delay := c.delay
		moments := map[string]time.Duration{
			"engaging": 3020*ms + 10*delay, "running": armedBy - 500*ms, "stopping": armedBy + 200*time.Microsecond + delay,
			"paused": armedBy + 1500*ms, "resuming": armedBy + 2*sec + 200*time.Microsecond + delay,
		}
		t.Run(fmt.Sprint(delay, " unattended=", c.unattended), func(t *testing.T) {
			t.Parallel()
			var skew, silence time.Duration
			for name, at := range moments {
				for _, fault := range faults {
					fault.At, fault.For = at, time.Hour
					end := int((at + 11*sec) / sec)
					s := fleet(7, delayed(delay), time.Duration(end+2)*sec, append(cycles(1, 2*sec, 0), fault)...)
					s.Unattended = c.unattended
					r := clean(t, s)
					if rate := r.Rate(end, end+1); rate < 0.8 || r.Rate(end-12+c.moves, end-11+c.moves) == 0 {
						t.Errorf("%v while %s: the rate is %.2f", fault, name, rate)
					}
					skew, silence = max(skew, r.WorstSkew), max(silence, r.WorstSilence)
				}
			}
			t.Logf("worst skew %v, worst silence %v", skew, silence)
		})
	}
}

func TestStallWhileEngagingOrLifting(t *testing.T) {
	for _, link := range []Link{{}, {Jitter: 4 * ms, Loss: 0.05}} {
		t.Run(fmt.Sprint(link.Jitter), func(t *testing.T) {
			t.Parallel()
			stallWhileChanging(t, link)
		})
	}
}

func stallWhileChanging(t *testing.T, link Link) {
	var skew time.Duration
	for _, change := range []time.Duration{3 * sec, 6 * sec} { // lifting begins a second after it is asked for
		for at := change; at < change+500*ms; at += 17 * ms {
			stall := Step{At: at, Op: Stall, Host: 2, For: 300 * ms}
			skew = max(skew, clean(t, fleet(7, link, 8*sec, Step{At: 5 * sec, Op: Disarm}, stall)).WorstSkew)
		}
	}
	atMost(t, "skew", skew, horizon.DefaultTolerance)
}

func TestRestartedCoordinatorKeepsTheClock(t *testing.T) {
	for _, op := range []Op{Crash, Amnesia} {
		// A coordinator that is back in time ends a pause which nobody holds. A later one finds the hosts on their ramp.
		for away, lag := range map[time.Duration]time.Duration{100 * ms: 26 * sec, 3 * sec: 30 * sec} {
			script := fleet(7, Link{}, 60*sec, Step{At: armedBy, Op: Pause}, Step{At: 40 * sec, Op: op, For: away})
			script.Unattended = true
			r := clean(t, script)
			if s := r.Status; s.Phase != horizon.Engaged || s.Epoch != 2 || s.Lag < lag || r.Rate(55, 59) < 0.99 {
				t.Errorf("after %s for %v: %+v", op, away, s)
			}
			atMost(t, "skew", r.WorstSkew, horizon.DefaultTolerance)
		}
	}
}

func TestRestartedAgentKeepsThePause(t *testing.T) {
	for _, op := range []Op{Crash, PowerLoss, Leave} {
		r := clean(t, fleet(7, Link{}, 25*sec, Step{At: armedBy, Op: Hit, Host: 1}, Step{At: 15 * sec, Op: op, Host: 2, For: 1500 * ms}))
		if s := r.Status; !s.Paused || !s.Confirmed || s.Pause != 1 || r.Rate(15, 24) != 0 {
			t.Errorf("after %s: %+v", op, s)
		}
	}
}

func TestSilentHostEndsThePauseAndIsNamed(t *testing.T) {
	r := clean(t, fleet(7, Link{}, 30*sec, Step{At: armedBy, Op: Pause}, Step{At: 15 * sec, Op: Crash, Host: 4, For: time.Hour}))
	if s := r.Status; s.Phase != horizon.Free || s.Lapsed != 1 || !slices.Equal(s.Silent, []horizon.HostID{4}) {
		t.Errorf("%+v", s)
	}
	atMost(t, "skew", r.WorstSkew, horizon.DefaultTolerance)
}

func TestDeadRelayIsReplaced(t *testing.T) {
	r := clean(t, fleet(64, Link{}, 6*sec, Step{At: 4 * sec, Op: Crash, Host: 9, For: time.Hour}, Step{At: 4100 * ms, Op: Pause}))
	if s := r.Status; !slices.Equal(s.Silent, []horizon.HostID{9}) || s.Brake != 9 {
		t.Errorf("only the relay itself should be missed: %+v", s)
	}
}

func TestLateHostsDoNotAddTraffic(t *testing.T) {
	const hosts = 144
	s := fleet(hosts, Link{}, 9*sec, Step{At: 8 * sec, Op: Pause})
	for host := 2; host <= hosts; host += 3 {
		s.Links[host] = delayed(30 * ms)
	}
	sent, most := map[int64]int{}, 0
	s.Flaw = func(_ horizon.HostID, m *horizon.Message) { // only watches
		if m.From == horizon.CoordinatorID && m.Kind == horizon.KindGrant && m.Grant.MayStop {
			sent[m.Grant.Start]++
			most = max(most, sent[m.Grant.Start])
		}
	}
	if r := clean(t, s); r.Pauses != 1 || most == 0 {
		t.Fatalf("%d pauses, %d grants", r.Pauses, len(sent))
	}
	atMost(t, "datagrams for one grant", most, hosts/4)
}

func TestFalseHitsDoNotStopTheFleet(t *testing.T) {
	var steps []Step
	for at := 4 * sec; at < 6*sec; at += 2 * ms {
		steps = append(steps, Step{At: at, Op: FalseHit, Host: 1, For: 100 * time.Microsecond})
	}
	r := clean(t, fleet(7, Link{}, 7*sec, steps...))
	if r.Status.Pause != 0 || r.Rate(4, 6) < 0.99 {
		t.Errorf("rate %.3f, %+v", r.Rate(4, 6), r.Status)
	}
}

func TestHitDuringAThawIsTheNextPause(t *testing.T) {
	s := fleet(7, Link{}, 16*sec, Step{At: armedBy, Op: Pause}, Step{At: 15 * sec, Op: Resume})
	for at := 15 * sec; at < 15*sec+s.Thaw+ms; at += 100 * time.Microsecond {
		s.Steps = append(s.Steps, Step{At: at, Op: Hit, Host: 3})
	}
	if status := clean(t, s).Status; !status.Paused || !status.Confirmed || status.Pause != 2 {
		t.Errorf("%+v", status)
	}
}

func TestIdleFleetIsQuietAndAgrees(t *testing.T) {
	s := fleet(10, delayed(80*ms), 10*time.Minute)
	s.Steps, s.Drift = nil, 100e-6
	r := clean(t, s)
	atMost(t, "messages a second for each host", r.Messages/600/10, 4)
	atMost(t, "skew", r.WorstSkew, 2*ms)
}

// withDriftedWalls returns an unarmed fleet that has no time service.
func withDriftedWalls(delay time.Duration) Script {
	s := fleet(12, delayed(delay), 30*sec)
	s.Steps = nil
	for host := 1; host <= s.Hosts; host++ {
		s.Steps = append(s.Steps, Step{Op: StepWall, Host: host, By: time.Duration(host*37%57-28) * ms})
	}
	return s
}

// A far host's wall clock is often wrong by less than its round trip shows.
func TestFarHostsAgreeThoughWallClocksDoNot(t *testing.T) {
	for _, delay := range []time.Duration{30 * ms, 80 * ms} {
		atMost(t, "skew", clean(t, withDriftedWalls(delay)).FinalSkew, 2*ms)
	}
}

func TestCatchUp(t *testing.T) {
	t.Parallel()
	r := clean(t, fleet(7, delayed(300*ms), 12*time.Minute, Step{At: armedBy, Op: Disarm}, Step{At: armedBy, Op: CatchUp}))
	atMost(t, "rate", r.Rate(100, 110), 1.041)
	atMost(t, "lag at the end", r.Status.Lag.Abs(), 2*ms)
	atMost(t, "skew", r.WorstSkew, horizon.DefaultTolerance)
	if r.Status.CatchingUp || r.Rate(100, 110) < 1.039 {
		t.Errorf("rate %.3f, %+v", r.Rate(100, 110), r.Status)
	}
}

func TestOtherTolerances(t *testing.T) {
	for _, tolerance := range []time.Duration{2 * ms, 150 * ms, sec} {
		s := fleet(7, Link{}, 30*sec, cycles(3, sec, 3*sec)...)
		s.Tolerance, s.Persist = tolerance, true // the services' lease suits only the default
		r := Run(s)
		if r.Pauses != 3 || r.Lapses != 0 || r.WorstEngagedSkew > tolerance || r.Rate(28, 29) < 0.5 {
			t.Errorf("at %v: %d pauses, skew %v, rate %.2f, %+v", tolerance, r.Pauses, r.WorstEngagedSkew, r.Rate(28, 29), r.Status)
		}
	}
}

func TestLastHostLeavesAndReturns(t *testing.T) {
	r := clean(t, Script{Hosts: 1, Length: 8 * sec, Steps: []Step{
		{At: sec, Op: Leave, Host: 1, For: 3 * sec}, {At: 2 * sec, Op: Arm}, {At: 3 * sec, Op: Pause},
	}})
	if s := r.Status; !s.Paused || !s.Confirmed {
		t.Errorf("%+v", s)
	}
}

// On shared machines, some host is always late. Each stall must cost its length
// less the tolerance, and should cost little more.
func TestStallsCostLittleMoreThanTheyMust(t *testing.T) {
	s := fleet(30, Link{}, 25*sec)
	var unavoidable time.Duration
	for i := range 100 {
		length := time.Duration(10+i*37%50) * ms
		s.Steps = append(s.Steps, Step{At: 4*sec + time.Duration(i)*200*ms, Op: Stall, Host: 1 + i%30, For: length})
		unavoidable += max(0, length-horizon.DefaultTolerance)
	}
	r := clean(t, s)
	t.Logf("rate %.2f", r.Rate(4, 24))
	atMost(t, "time lost", 20*sec-(r.Clock[24]-r.Clock[4]), unavoidable*3/2)
}

// The hosts fall silent in mid-ramp, so the new coordinator has only old news of their clock.
func TestHostsThatReturnLateCorrectTheCoordinator(t *testing.T) {
	steps := []Step{{At: 5 * sec, Op: Crash, For: sec}}
	for host := 1; host <= 3; host++ {
		steps = append(steps, Step{At: 10 * sec, Op: Isolate, Host: host, For: 8 * sec})
	}
	if r := clean(t, fleet(3, Link{}, 22*sec, steps...)); r.Status.Phase != horizon.Engaged {
		t.Errorf("4 s after the hosts came back: %+v", r.Status)
	}
}
