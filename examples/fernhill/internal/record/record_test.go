package record

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// The trace must stand in for every sample, whatever the clock and the scheduler do.
func TestTraceFollowsEverySample(t *testing.T) {
	const period = int64(time.Millisecond)
	random := rand.New(rand.NewPCG(1, 2))
	tracer := tracer{period: period}
	samples, rate := []Knot{{Real: 1, Clock: 1}}, 1.0
	tracer.add(samples[0])
	var trace []Knot
	for range 20_000 {
		passed := period + random.Int64N(period/10)
		switch random.IntN(100) {
		case 0:
			rate = 1 / float64(1+random.IntN(64))
		case 1:
			passed += random.Int64N(20 * period)
		case 2:
			trace = append(trace, tracer.take()...)
		}
		last := samples[len(samples)-1]
		samples = append(samples, Knot{Real: last.Real + passed, Clock: last.Clock + int64(rate*float64(passed))})
		tracer.add(samples[len(samples)-1])
	}
	trace = append(trace, tracer.take()...)
	if len(trace) > len(samples)/10 {
		t.Errorf("%d knots for %d samples", len(trace), len(samples))
	}
	for i, sample := range samples[1:] {
		for trace[1].Real < sample.Real {
			trace = trace[1:]
		}
		a, b, previous := trace[0], trace[1], samples[i]
		if adjacent := a.Real == previous.Real && b.Real == sample.Real; adjacent == b.Straight {
			t.Fatalf("knots %+v and %+v around sample %+v are marked wrongly", a, b, sample)
		}
		if b.Straight && sample.Real-previous.Real > period+MinGap {
			t.Fatalf("the gap before %+v is hidden", sample)
		}
		line := float64(a.Clock) + float64(b.Clock-a.Clock)*float64(sample.Real-a.Real)/float64(b.Real-a.Real)
		if off := math.Abs(line - float64(sample.Clock)); off > float64(precision+1) {
			t.Fatalf("sample %+v is %v off the trace", sample, time.Duration(off))
		}
	}
}

func TestRecordOfAKilledProcessIsReadable(t *testing.T) {
	dir := t.TempDir()
	r, err := Open(filepath.Join(dir, "beta"), "store-1", "store", "h1", time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	r.Incident(Abort, "first")
	r.Incident(Abort, "second")
	r.Flush()
	r.fileMu.Lock() // it never writes again
	if _, err := r.file.WriteString(`{"real":12,"inci`); err != nil {
		t.Fatal(err)
	}
	processes, err := ReadAll(dir)
	if err != nil || len(processes) != 1 {
		t.Fatalf("read %d records: %v", len(processes), err)
	}
	aborts := 0
	for _, e := range processes[0].Entries {
		if e.Incident != nil && e.Incident.Kind == Abort {
			aborts += e.Incident.Count
		}
	}
	if p := processes[0]; aborts != 2 || p.Name != "store-1" || p.PID != os.Getpid() {
		t.Errorf("got %d aborts in %+v", aborts, p.Start)
	}
}

func TestASecondRunIsToldFromARestart(t *testing.T) {
	lived := func(name string, from, to time.Duration) *Process {
		return &Process{Start: Start{Name: name}, Began: int64(from), Entries: []Entry{{Real: int64(to)}}}
	}
	again, first := lived("store", 20*time.Second, 30*time.Second), lived("store", 0, 10*time.Second)
	if !holdsTwoRuns([]*Process{again, first, lived("load", time.Second, 10*time.Second)}) {
		t.Error("two runs passed for one")
	}
	if holdsTwoRuns([]*Process{again, first, lived("load", time.Second, 30*time.Second)}) {
		t.Error("one process that restarted passed for a second run")
	}
}
