package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/horizon"
)

func TestAHeldPauseOutlivesLostHosts(t *testing.T) {
	t.Parallel()
	destroy := Step{Op: PowerLoss, Host: 7, For: time.Hour}
	for name, o := range map[string]outage{
		"a host is destroyed":       {[]Step{destroy}, 8 * sec},
		"with the leader":           {[]Step{destroy, {Op: Crash, For: 1200 * ms}}, 8 * sec},
		"a host is cut off for 3 s": {[]Step{{Op: Unplug, Host: 7, For: 3 * sec}}, 8 * sec},
		"for 9 s":                   {[]Step{{Op: Unplug, Host: 7, For: 9 * sec}}, 11 * sec},
	} {
		t.Run(name, func(t *testing.T) {
			eachFleet(t, func(t *testing.T, s Script) {
				s.Fences = true
				o.check(t, s)
			})
		})
	}
}

// Each host misses a pause, or waits out one that has ended.
func TestAFencedHostReturnsInStepWithinTwiceItsCut(t *testing.T) {
	t.Parallel()
	for _, hosts := range [][]int{{7}, {6, 7}} {
		for _, c := range []struct{ cutAt, cut, hitAt, resumeAt time.Duration }{
			{4 * sec, 22 * sec, 20 * sec, 25 * sec}, {10 * sec, 15 * sec, 5 * sec, 25 * sec}, {10 * sec, 5 * sec, 5 * sec, 11 * sec},
		} {
			s := fleet(7, Link{}, c.cutAt+3*c.cut+sec, Step{At: c.hitAt, Op: Hit, Host: 1}, Step{At: c.resumeAt, Op: Resume})
			for _, host := range hosts {
				s.Steps = append(s.Steps, Step{At: c.cutAt, Op: Unplug, Host: host, For: c.cut})
			}
			s.Fences = true
			r := clean(t, s)
			if len(r.Fences) != len(hosts) || r.Pauses == 0 || r.Lapses > 0 || slices.ContainsFunc(r.Fences, func(f Fence) bool { return f.To == 0 }) {
				t.Fatalf("%+v: %d pauses, %d lapses, and the fences %+v", c, r.Pauses, r.Lapses, r.Fences)
			}
			for _, f := range r.Fences {
				atMost(t, fmt.Sprint("the time out after a cut of ", c.cut), f.To-c.cutAt-c.cut, 2*c.cut)
			}
			atMost(t, "skew", r.WorstSkew, horizon.DefaultTolerance)
		}
	}
}

// A host is destroyed at each moment around a stop. With one such loss a minute, 99% of all moments must leave the engineer her stop.
func TestALostHostSeldomCostsAStop(t *testing.T) {
	eachFleet(t, func(t *testing.T, s Script) {
		const asked, step = 3500 * ms, 200 * ms
		var lost, longestWait time.Duration
		s.Fences = true
		for offset := -800 * ms; offset <= 3*sec; offset += step {
			s.Seed, s.Length = s.Seed+100, 15*sec
			s.Steps = []Step{{At: asked + offset, Op: PowerLoss, Host: 9, For: time.Hour}, {At: asked, Op: Arm}}
			isReady := false
			s.Watch = func(w World, status horizon.Status) {
				if status.Engaged && !isReady {
					isReady, longestWait = true, max(longestWait, w.Now()-asked)
					w.w.script.Length = max(w.Now(), asked+offset) + 3*sec
					w.After(20*ms, func() { w.Apply(Step{Op: Hit, Host: 1}) })
				}
			}
			if r := clean(t, s); !r.Status.Paused || !r.Status.Confirmed {
				lost += step
			}
		}
		t.Log("the longest wait to engage:", longestWait)
		atMost(t, "the span of moments at which the loss ends the stop", lost, time.Minute/100)
	})
}

// As TestRandomScripts, but hosts are unplugged and fenced, and half of the fleets are seldom engaged for long.
func TestRandomScriptsWithFences(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := Random(seed, 3+int(seed%5))
			if s.Fences = true; seed%3 > 0 { // near fleets have the shortest lead
				for host, link := range s.Links {
					link.Up, link.Down, link.Jitter = link.Up/30, link.Down/30, link.Jitter/30
					s.Links[host] = link
				}
			}
			for i := range s.Steps {
				switch step := &s.Steps[i]; {
				case step.Op == Arm && step.At < turmoil && seed%2 == 0:
					step.Op = Disarm
				case step.Host != 0 && (step.Op == Isolate && i%2 == 0 || step.Op == Leave || step.Op == Cut):
					step.Op = Unplug
				}
			}
			r := Run(s)
			if r.Violation != nil {
				short := Shrink(s)
				t.Fatalf("%v\n%v", Run(short).Violation, short)
			}
			if r.Status.Phase != horizon.Engaged || r.FinalSkew > agreement(s) || slices.ContainsFunc(r.Fences, func(f Fence) bool { return f.To == 0 }) {
				t.Fatalf("the fleet did not recover: skew %v, %+v %+v\n%v", r.FinalSkew, r.Status, r.Fences, s)
			}
			t.Log(len(r.Fences), "fences")
		})
	}
}

// The fence is what keeps the clocks that meet close: it must not fall as soon as its host answers.
func TestAFenceThatFallsEarlyIsCaught(t *testing.T) {
	t.Parallel()
	s := fleet(7, Link{}, 30*sec, Step{At: 5 * sec, Op: Hit, Host: 1}, Step{At: 10 * sec, Op: Unplug, Host: 7, For: 12 * sec}, Step{At: 21 * sec, Op: Resume})
	s.Fences = true
	atMost(t, "skew with no flaw", clean(t, s).WorstSkew, horizon.DefaultTolerance)
	var first int64
	s.Flaw = func(_ horizon.HostID, m *horizon.Message) {
		if m.Kind == horizon.KindReports && m.From == 1 {
			first = m.Reports[0].Clock
		} else if m.Kind == horizon.KindReports && m.From == 7 && m.Reports[0].Gap < -int64(sec) {
			m.Reports = []horizon.Report{m.Reports[0]}
			m.Reports[0].Gap, m.Reports[0].Clock = 0, first
		}
	}
	if r := Run(s); r.Violation == nil {
		t.Errorf("not caught: skew %v", r.WorstSkew)
	}
}
