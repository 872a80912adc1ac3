package check

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/fernhill/internal/record"
)

const (
	ms     = int64(time.Millisecond)
	second = int64(time.Second)
)

// A run is a made-up record of 20 s, steady from 2 s and stopping at 18 s, in
// which every clock is held from 5 s to 10 s. Tests then spoil it.
type run struct{ load, store *record.Process }

func newRun() run {
	process := func(group, host string) *record.Process {
		return &record.Process{
			Start: record.Start{Name: group + "-1", Group: group, Host: host, Machine: "m1", Period: ms},
			Trace: heldAt(5 * second),
		}
	}
	r := run{process("load", "h1"), process("store", "h2")}
	writes := record.Writes{Store: "store", Numbers: []uint64{9, 3, 5}}
	r.load.Entries = []record.Entry{
		{Real: 2 * second, Phase: record.Steady},
		{Real: 3 * second, Acked: &writes},
		{Real: 4 * second, Audit: &record.Audit{Writes: writes, From: 3, To: 9}},
		{Real: 18 * second, Phase: record.Stopping},
		{Real: 20 * second, Counts: &record.Counts{Requests: 2000, Depth: 7000}},
	}
	return r
}

// heldAt is a clock that stops at a real time, and goes on from there at 10 s.
func heldAt(stop int64) []record.Knot {
	return []record.Knot{
		{Real: 0, Clock: 0},
		{Real: stop, Clock: stop, Straight: true},
		{Real: 10 * second, Clock: stop},
		{Real: 20 * second, Clock: stop + 10*second, Straight: true},
	}
}

func (r run) check(t *testing.T, more ...*record.Process) *Report {
	t.Helper()
	report, err := Run(append(more, r.load, r.store), Options{MaxSkew: 15 * time.Millisecond, MaxJump: 5 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func incident(real int64, kind record.Kind) record.Entry {
	return record.Entry{Real: real, Incident: &record.Incident{Kind: kind, Count: 1}}
}

func TestErasedPauseIsClean(t *testing.T) {
	r := newRun()
	r.store.Entries = []record.Entry{
		incident(second, record.Election), // start-up
		{Real: 17 * second, Phase: record.Stopping},
		incident(17*second+ms, record.Abort), // shut-down
	}
	report := r.check(t)
	if !report.Clean || report.WorstSkew != 0 || report.Jumps.Max != 0 || report.ClockRate != 1 || report.ReadBack != 3 {
		t.Errorf("got %+v", report)
	}
	if report.OverallRate < 0.5 || report.OverallRate > 0.7 {
		t.Errorf("with the pause, the rate was %v", report.OverallRate)
	}
	if len(report.Pauses) != 1 || report.Pauses[0].LastStop != 5*second || report.Pauses[0].LastResume != 10*second {
		t.Errorf("got pauses %+v", report.Pauses)
	}
}

func TestEachFaultIsFound(t *testing.T) {
	faults := map[string]func(run){
		"clocks differed by 40.00 ms": func(r run) { r.store.Trace = heldAt(5*second + 40*ms) },
		"a clock jumped by 4999.00 ms": func(r run) {
			for _, p := range []*record.Process{r.load, r.store} {
				p.Trace[2].Clock, p.Trace[3].Clock = 10*second, 20*second
			}
		},
		"a clock jumped by 8.00 ms across a pause, over the limit of 5ms; in store-1,": func(r run) { // it woke late
			r.store.Trace[2] = record.Knot{Real: 10*second + 9*ms, Clock: 5*second + 9*ms}
		},
		"lost writes: 1, such as load-1's write 5": func(r run) { // found at first, and lost later
			audit := &record.Audit{Writes: record.Writes{Store: "store", Numbers: []uint64{3, 4, 9}}, From: 3, To: 9}
			r.load.Entries = slices.Insert(r.load.Entries, 3, record.Entry{Real: 12 * second, Audit: audit})
		},
		"no write was read back":  func(r run) { r.load.Entries = slices.Delete(r.load.Entries, 2, 3) },
		"no request was answered": func(r run) { r.load.Entries[4].Counts.Requests = 0 },
	}
	for _, i := range incidentNames {
		faults[i.name+": 1"] = func(r run) { r.store.Entries = []record.Entry{incident(10*second+ms, i.kind)} }
	}
	for want, spoil := range faults {
		t.Run(want, func(t *testing.T) {
			r := newRun()
			spoil(r)
			if report := r.check(t); report.Clean || len(report.Problems) != 1 || !strings.Contains(report.Problems[0], want) {
				t.Errorf("got %q", report.Problems)
			}
		})
	}
}

func TestOneStalledProcessIsNeitherPauseNorSkew(t *testing.T) {
	r := newRun()
	r.store.Trace = slices.Insert(r.store.Trace, 1,
		record.Knot{Real: 3 * second, Clock: 3 * second, Straight: true},
		record.Knot{Real: 3*second + 51*ms, Clock: 3*second + 51*ms})
	if report := r.check(t); !report.Clean || len(report.Pauses) != 1 || report.OtherGaps.Max != 50 || report.WorstSkew != 0 {
		t.Errorf("got %+v", report)
	}
}

func TestWaitBeforeAPauseIsToldFromOneAfterIt(t *testing.T) {
	for _, c := range []struct{ before, after, sinceHold int64 }{{21 * ms, 0, 0}, {0, 21 * ms, 21 * ms}} {
		r := newRun()
		r.store.Host = r.load.Host
		r.store.Trace[1] = record.Knot{Real: 5*second - c.before, Clock: 5*second - c.before, Straight: true}
		r.store.Trace[2] = record.Knot{Real: 10*second + c.after, Clock: 5*second + c.after}
		if report := r.check(t); report.Jumps.Max < 20 || report.SinceHold.Max != millis(c.sinceHold) {
			t.Errorf("%+v gave jumps %v, and since the hold %v", c, report.Jumps, report.SinceHold)
		}
	}
}

func TestSkewBetweenPausesIsFound(t *testing.T) {
	r := newRun()
	r.store.Trace = slices.Insert(r.store.Trace, 3, record.Knot{Real: 11 * second, Clock: 6*second - 7*ms, Straight: true})
	if report := r.check(t); report.WorstSkew != 7 || *report.ResumeSkew != 7 || report.Pauses[0].HeldSkew != 0 {
		t.Errorf("got %+v", report)
	}
}

func TestMachinesWithOtherRealClocks(t *testing.T) {
	// The store's machine booted 1000 s earlier, runs 100 ppm fast, and its wall clock is 1 s off.
	local := func(real int64) int64 { return 1000*second + real + real/10_000 }
	elsewhere := func() run {
		r := newRun()
		r.store.Machine, r.store.Epoch, r.store.Trace = "m2", -999*second, heldAt(5*second+8*ms)
		for i := range r.store.Trace {
			r.store.Trace[i].Real = local(r.store.Trace[i].Real)
		}
		return r
	}
	t.Run("surveyed", func(t *testing.T) {
		r := elsewhere()
		for real := int64(0); real <= 20*second; real += second {
			survey := &record.Survey{Machine: "m1", Offset: real - local(real), RoundTrip: ms / 5}
			if real/second%2 == 1 { // a slow reply, which misleads
				survey.Offset, survey.RoundTrip = survey.Offset+20*ms, 50*ms
			}
			r.store.Entries = append(r.store.Entries, record.Entry{Real: local(real), Survey: survey})
		}
		report := r.check(t)
		stopped := report.Pauses[0].Hosts
		if math.Abs(float64(report.WorstSkew-8)) > 0.01 || millis(stopped["h2"]-stopped["h1"]+500) != 8 || report.Unsurveyed != 0 {
			t.Errorf("got %+v", report)
		}
	})
	t.Run("unsurveyed", func(t *testing.T) {
		if report := elsewhere().check(t); report.WorstSkew != 8 || report.Unsurveyed != 1 {
			t.Errorf("got %+v", report)
		}
	})
}

func TestJoinerOnRealTimeIsFound(t *testing.T) {
	joiner := &record.Process{
		Start: record.Start{Name: "late", Machine: "m1", Period: ms}, Began: 11 * second,
		Trace: []record.Knot{{Real: 11 * second, Clock: 11 * second}, {Real: 20 * second, Clock: 20 * second, Straight: true}},
	}
	if report := newRun().check(t, joiner); report.Clean || len(report.Joiners) != 1 || report.Joiners[0].Skew != 5000 {
		t.Errorf("got %+v", report)
	}
}

func TestFleetThatNeverStartedIsNotClean(t *testing.T) {
	r := newRun()
	r.load.Entries = r.load.Entries[1:]
	if _, err := Run([]*record.Process{r.load, r.store}, Options{}); !errors.Is(err, ErrNotSteady) {
		t.Errorf("got %v", err)
	}
}

func TestAStallIsToldAndExcusesNothing(t *testing.T) {
	r := newRun()
	r.store.Trace = slices.Insert(r.store.Trace, 1,
		record.Knot{Real: 3 * second, Clock: 3 * second, Straight: true}, record.Knot{Real: 3*second + 61*ms, Clock: 3*second + 61*ms})
	r.store.Entries = []record.Entry{incident(3*second+62*ms, record.Election), incident(12*second, record.Abort)}
	problems := r.check(t).Problems
	told := slices.DeleteFunc(slices.Clone(problems), func(p string) bool { return !strings.Contains(p, "store-1 on h2 for 60") })
	if len(problems) != 2 || len(told) != 1 || !strings.Contains(told[0], "election") {
		t.Errorf("the problems are %q", problems)
	}
}

func TestStartUpLastsUntilEveryCacheIsFull(t *testing.T) {
	r := newRun()
	r.store.Entries = []record.Entry{{Real: second, Phase: record.Filling}, incident(2500*ms, record.Election)}
	if Steady([]*record.Process{r.load, r.store}) {
		t.Error("the fleet is steady while a cache is being filled")
	}
	r.store.Entries = append(r.store.Entries, record.Entry{Real: 3 * second, Phase: record.Filled})
	if report := r.check(t); report.From != 3*second || !report.Clean {
		t.Errorf("got %+v", report)
	}
}
