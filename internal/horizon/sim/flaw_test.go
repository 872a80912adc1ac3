package sim

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"lull.example/lull/internal/horizon"
)

func onGrants(alter func(to horizon.HostID, g *horizon.Grant)) Flaw {
	return func(to horizon.HostID, m *horizon.Message) {
		if m.Kind == horizon.KindGrant && m.From == horizon.CoordinatorID {
			alter(to, &m.Grant)
		}
	}
}

// releaseAt moves the whole ramp.
func releaseAt(g *horizon.Grant, release int64) {
	g.Release, g.Full = release, g.Full+release-g.Release
}

// broadcast has no ceiling: a host runs at full rate until it hears of the pause.
func broadcast() Flaw {
	var paused, lag int64 // since when, and for how long before that
	return onGrants(func(_ horizon.HostID, g *horizon.Grant) {
		if !g.MayStop {
			return
		}
		if lag == 0 {
			lag = g.Start - g.Fleet
		}
		if g.Paused && paused == 0 {
			paused = g.Start
		} else if !g.Paused && paused != 0 {
			lag, paused = lag+g.Start-paused, 0
		}
		g.Fleet, g.Rate, g.Ceiling, g.Tolerance = g.Start-lag, 1, g.Start-lag+int64(2*sec), int64(sec)
	})
}

// slowedStops has hosts that turn slow once the fleet is engaged.
func slowedStops(delay time.Duration) Script {
	s := fleet(10, Link{}, armedBy+36*sec, cycles(12, 1200*ms, 1800*ms)...)
	for host := 2; host <= 6; host++ {
		s.Steps = append(s.Steps, Step{At: 10 * sec, Op: Delay, Host: host, For: time.Hour, By: delay})
	}
	return s
}

func BenchmarkBroadcastAgainstHorizon(b *testing.B) {
	for _, delay := range []time.Duration{0, 30 * ms, 80 * ms, 300 * ms} {
		for _, name := range []string{"broadcast", "horizon"} {
			b.Run(fmt.Sprint(name, "/", delay), func(b *testing.B) {
				var r Result
				for b.Loop() {
					s := slowedStops(delay)
					if s.Persist = true; name == "broadcast" {
						s.Flaw = broadcast()
					}
					r = Run(s)
				}
				b.ReportMetric(r.WorstSkew.Seconds()*1000, "skew-ms")
				b.ReportMetric(r.WorstSilence.Seconds()*1000, "silence-ms")
				b.ReportMetric(r.Rate(13, 14), "rate")
			})
		}
	}
}

// fixedStep moves the ramp by at most a step for each round trip.
func fixedStep(step, roundTrip time.Duration) Flaw {
	var sent []horizon.Plan
	return onGrants(func(_ horizon.HostID, g *horizon.Grant) {
		for len(sent) > 1 && sent[1].Start < g.Start-int64(roundTrip) {
			sent = sent[1:]
		}
		if g.Paused {
			releaseAt(g, min(g.Release, sent[0].Release+int64(step)))
		}
		sent = append(sent, g.Plan)
	})
}

// Each case is an idea that looks simpler than the protocol. The script must be
// clean without it, and caught with it.
func TestFlawsAreCaught(t *testing.T) {
	stops := fleet(7, delayed(80*ms), 30*sec, cycles(4, sec, 2*sec)...)
	cases := map[string]struct {
		script Script
		flaw   Flaw
	}{
		"a broadcast stop": {slowedStops(80 * ms), broadcast()},
		"engaging in one message": {
			fleet(7, Link{}, 10*sec, Step{At: 3*sec + 5*ms, Op: Isolate, Host: 2, For: time.Hour}),
			onGrants(func(to horizon.HostID, g *horizon.Grant) {
				if to != 2 && g.Rate > 0 {
					releaseAt(g, g.Start+int64(2*sec))
					g.Fleet = min(g.Fleet, g.Ceiling)
				}
			}),
		},
		"lifting in one message": {
			fleet(7, Link{}, 20*sec, Step{At: armedBy, Op: Isolate, Host: 2, For: time.Hour}, Step{At: armedBy, Op: Disarm}),
			onGrants(func(_ horizon.HostID, g *horizon.Grant) {
				if !g.MayStop && g.Release > g.Start+int64(sec) {
					releaseAt(g, g.Start-int64(10*sec))
				}
			}),
		},
		"a fixed step of 300 ms": {longPause(30 * sec), fixedStep(300*ms, 600*ms)},
		"a resume at full rate": {
			fleet(7, Link{}, 20*sec, cycles(1, sec, sec)...),
			onGrants(func(_ horizon.HostID, g *horizon.Grant) {
				if g.MayStop {
					g.Rate = 1
				}
			}),
		},
		"counting a far host as being at its ceiling": {stops, func(_ horizon.HostID, m *horizon.Message) {
			if m.Kind == horizon.KindReports && m.From >= 2 && m.From <= 6 {
				m.Reports = []horizon.Report{m.Reports[0]}
				m.Reports[0].Clock += int64(horizon.DefaultTolerance)
			}
		}},
		"a looser tolerance for a client": {
			fleet(7, Link{}, 20*sec, Step{At: armedBy, Op: Crash, Host: 2, For: sec}),
			looseHost(2),
		},
		"a ramp that begins too late": {stops, onGrants(func(_ horizon.HostID, g *horizon.Grant) {
			if g.MayStop {
				releaseAt(g, g.Start+int64(4*sec))
			}
		})},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r := clean(t, c.script); r.Lapses > 0 {
				t.Fatal("a pause lapsed with no flaw")
			}
			c.script.Flaw = c.flaw
			r := Run(c.script)
			if r.Violation == nil && r.Lapses == 0 {
				t.Fatalf("not caught: skew %v, silence %v, lock %v", r.WorstSkew, r.WorstSilence, r.WorstLock)
			}
			t.Log(r.Violation, "; lapses:", r.Lapses)
		})
	}
}

// looseHost lets the fleet go on without waiting for a host, by forging its reports.
func looseHost(id horizon.HostID) Flaw {
	return func(_ horizon.HostID, m *horizon.Message) {
		if m.Kind == horizon.KindReports && m.From == 1 {
			forged := m.Reports[0]
			forged.Host = id
			m.Reports = []horizon.Report{m.Reports[0], forged}
		}
	}
}

// Without pacing, hosts run in bursts at different moments, and a call waits for the next burst.
func TestPacingKeepsLocksShort(t *testing.T) {
	s := fleet(7, delayed(300*ms), 60*sec, Step{At: armedBy, Op: FalseHit, Host: 1, For: 900 * ms})
	paced := clean(t, s).WorstLock
	s.Flaw = onGrants(func(_ horizon.HostID, g *horizon.Grant) {
		if g.MayStop {
			g.Rate, g.Fleet = 1, g.Ceiling-int64(ms)
		}
	})
	atMost(t, "longest lock", paced, Run(s).WorstLock*9/10)
}

// One host goes from last to first while another is held: a silence of twice the tolerance.
func TestToleranceMustSuitTheLease(t *testing.T) {
	s := fleet(7, Link{}, 40*sec)
	for at := 4 * sec; at < 39*sec; at += 701 * ms {
		s.Steps = append(s.Steps, Step{At: at, Op: FalseHit, Host: 1, For: 40 * ms}, Step{At: at + 39*ms, Op: FalseHit, Host: 2, For: 300 * ms})
	}
	atMost(t, "silence", clean(t, s).WorstSilence, lease-10*ms)
	s.Tolerance = 25 * ms
	if r := Run(s); r.WorstSilence < lease-5*ms {
		t.Errorf("a tolerance of 25 ms should all but use up the lease, but the silence is %v", r.WorstSilence)
	}
}

func TestShrinkFindsTheStepsThatMatter(t *testing.T) {
	s := Random(3, 4)
	s.Flaw = looseHost(2)
	s.Steps = append(s.Steps, Step{At: 45 * sec, Op: Crash, Host: 2, For: sec})
	short := Shrink(s)
	if Run(short).Violation == nil || len(short.Steps) > 3 {
		t.Errorf("%d steps shrank to\n%v", len(s.Steps), short)
	}
}

func TestRunsRepeat(t *testing.T) {
	if a, b := Run(Random(7, 4)), Run(Random(7, 4)); !reflect.DeepEqual(a, b) {
		t.Errorf("one script gave\n%+v\nand\n%+v", a, b)
	}
}
