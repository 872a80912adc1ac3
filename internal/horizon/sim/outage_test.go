package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/horizon"
)

var (
	fleetNames = flag.String("fleets", "12", "the fleets on which stops must outlive faults: numbers of busy machines, or far, with commas between")
	age        = flag.Duration("age", 5*sec, "how old a pause is when an outage strikes it; a large fleet needs 10s to build its lead")
	trials     = flag.Int("trials", 1, "how many seeds each of those gets")
)

// eachFleet runs a test on busy machines. In the far fleet, five of 56 idle ones are 80 ms away.
func eachFleet(t *testing.T, run func(t *testing.T, s Script)) {
	t.Parallel()
	for name := range strings.SplitSeq(*fleetNames, ",") {
		s := fleet(56, delayed(80*ms), 0)
		if s.Weather = idleMachines; name != "far" {
			s = fleet(0, Link{}, 0)
			if _, err := fmt.Sscan(name, &s.Hosts); err != nil {
				t.Fatal(err)
			}
			s.Weather = busyMachines
		}
		for seed := range uint64(*trials) {
			t.Run(fmt.Sprint(name, "/", seed+1), func(t *testing.T) {
				t.Parallel()
				s := s
				s.Seed = seed + 1
				run(t, s)
			})
		}
	}
}

// onceEngaged has a script begin to engage at 2 s, and calls then when it has.
func onceEngaged(s *Script, then func(World)) {
	called := false
	s.Length, s.Steps = time.Minute, []Step{{At: 2 * sec, Op: Arm}}
	s.Watch = func(w World, status horizon.Status) {
		if status.Engaged && !called {
			called = true
			then(w)
		}
	}
}

func TestFiftySixBusyHostsEngageInHalfASecond(t *testing.T) {
	t.Parallel()
	var took []time.Duration
	for seed := range uint64(5) {
		s := fleet(56, Link{}, 0)
		s.Seed, s.Weather = seed+1, busyMachines
		onceEngaged(&s, World.EndAfterSecond)
		took = append(took, clean(t, s).Engaging[0])
	}
	slices.Sort(took)
	t.Log(took)
	atMost(t, "the median time to engage", took[len(took)/2], 500*ms)
}

// What a stop of 10 s costs beyond those, from asking for the horizon until it is lifted.
func TestAStopEveryTwoMinutesLeavesMostOfTheFleetsTime(t *testing.T) {
	eachFleet(t, func(t *testing.T, s Script) {
		onceEngaged(&s, func(w World) {
			w.After(20*ms, func() { w.Apply(Step{Op: Hit, Host: 1}); w.Apply(Step{Op: Disarm}) })
			w.After(20*ms+10*sec, func() { w.Apply(Step{Op: Resume}) })
		})
		s.Length = 24 * sec
		r := clean(t, s)
		if r.Pauses != 1 || r.Lapses != 0 || r.Status.Phase != horizon.Free {
			t.Fatalf("%d pauses, %d lapses, and it ends %+v", r.Pauses, r.Lapses, r.Status)
		}
		lost := 12*sec - (r.Clock[23] - r.Clock[1])
		t.Logf("engaged in %v; %v more were lost", r.Engaging[0], lost)
		atMost(t, "the share of the time that is lost", lost.Seconds()/120, 0.05)
	})
}

// An outage strikes a pause, which must then last for some time more.
type outage struct {
	steps []Step
	lasts time.Duration
}

var outages = map[string]outage{
	"a failover in 1.2 s":           {[]Step{{Op: Crash, For: 1200 * ms}}, 8 * sec},
	"a failover in 3.5 s":           {[]Step{{Op: Crash, For: 3500 * ms}}, 8 * sec},
	"two failovers":                 {[]Step{{Op: Crash, For: 1200 * ms}, {At: 3 * sec, Op: Crash, For: 1200 * ms}}, 10 * sec},
	"a host that is deaf for 3 s":   {[]Step{{Op: Isolate, Host: 7, For: 3 * sec}}, 8 * sec},
	"an agent that is dead for 3 s": {[]Step{{Op: Crash, Host: 7, For: 3 * sec}}, 8 * sec},
	"an agent and then the leader":  {[]Step{{Op: Crash, Host: 7, For: 3 * sec}, {At: 100 * ms, Op: Crash, For: sec}}, 8 * sec},
}

func TestAHeldPauseOutlivesOutages(t *testing.T) {
	t.Parallel()
	for name, o := range outages {
		t.Run(name, func(t *testing.T) { eachFleet(t, o.check) })
	}
}

func (o outage) check(t *testing.T, s Script) {
	var held []int64
	onceEngaged(&s, func(w World) {
		struck := *age + time.Duration(s.Seed)*17*ms
		w.After(100*ms, func() { w.Apply(Step{Op: Hit, Host: 1}) })
		w.After(struck-ms, func() { held = slices.Clone(w.w.judge.clocks) })
		for _, step := range o.steps {
			w.After(struck+step.At, func() { w.Apply(step) })
		}
		w.After(struck+o.lasts, func() {
			status := w.w.coordinator.core.Status()
			hasRun := func(h *host) bool { return h.isSeen() && (!h.frozen || w.w.judge.clocks[h.id-1] != held[h.id-1]) }
			if !status.Paused || !status.Confirmed || status.Pause != 1 || slices.ContainsFunc(w.w.hosts, hasRun) {
				t.Errorf("the pause has not lasted: %+v", status)
			}
			w.Apply(Step{Op: Resume})
			w.After(sec, w.EndAfterSecond)
		})
	})
	r := clean(t, s)
	if r.Status.Phase != horizon.Engaged {
		t.Errorf("it ends %+v", r.Status)
	}
	atMost(t, "skew", r.WorstSkew, horizon.DefaultTolerance)
}

func TestANewLeaderGoesOnWithAnEngagedHorizon(t *testing.T) {
	for _, agent := range [][]Step{nil, {{At: armedBy - 100*ms, Op: Crash, Host: 2, For: 1500 * ms}}} {
		r := clean(t, fleet(7, Link{}, armedBy+4*sec, append(agent, Step{At: armedBy, Op: Crash, For: sec}, Step{At: armedBy + 2*sec, Op: Hit, Host: 1})...))
		if s := r.Status; !s.Paused || !s.Confirmed {
			t.Errorf("2 s after the loss, a hit has not stopped the fleet: %+v", s)
		}
		atMost(t, "skew", r.WorstSkew, horizon.DefaultTolerance)
	}
}

// Agents hear late that a host has left, and a coordinator that leads again finds old probes in its socket.
func TestAnOldCountOfHostsDoesNotEndAPause(t *testing.T) {
	s := fleet(7, Link{}, armedBy+10*sec, Step{At: armedBy, Op: Hit, Host: 1}, Step{At: armedBy + sec, Op: Leave, Host: 7, For: time.Hour},
		Step{At: armedBy + 2*sec, Op: Crash, For: sec})
	if status := clean(t, s).Status; !status.Paused || !status.Confirmed || status.Inherited != 1 {
		t.Errorf("%+v", status)
	}
}

// A grant that is 100 ms late blocks no reader of the clock.
func TestAClockCrawlsWhileAGrantIsLate(t *testing.T) {
	s, stood := fleet(7, Link{}, 7*sec, Step{At: 5 * sec, Op: Stall, For: 100 * ms}), 0
	s.Watch = func(w World, status horizon.Status) {
		for at := 5 * sec; status.Engaged && at < 5200*ms && w.Now() < 5*sec; at += ms {
			w.After(at-w.Now(), func() {
				if slices.ContainsFunc(w.w.hosts, func(h *host) bool { return !h.serves() }) {
					stood++
				}
			})
		}
	}
	if r := clean(t, s); r.Rate(5, 6) > 0.95 || stood > 0 {
		t.Errorf("the rate was %.2f, and some clock stood at %d samples", r.Rate(5, 6), stood)
	}
}
