package clock

import (
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/clock/internal/native"
)

var fullRate = planOf(time.Hour, stretch{Rate: 1})

func TestAdoptionKeepsCurveAndHoldButNotAnEarlierBoot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "clock")
	p := must.Get(OpenPage(path))
	p.Set(12345)
	if p.Update(fullRate) != nil || !p.Hold() {
		t.Fatal("could not hold a new page")
	}
	want, _ := p.Now()
	installHere(p, 0) // a service's mapping must not keep the lock
	p.Close()

	p = must.Get(OpenPage(path))
	if got, isHeld := p.Now(); !isHeld || got != want {
		t.Errorf("held %v at %d; want it held at %d", isHeld, got, want)
	}
	if _, err := OpenPage(path); err == nil || !strings.Contains(err.Error(), "another agent") {
		t.Errorf("a second writer got %v", err)
	}
	p.mem.identity[0]++
	p.Close()

	before := time.Now().UnixNano()
	p = must.Get(OpenPage(path))
	defer p.Close()
	if got, isHeld := p.Now(); isHeld || got < before {
		t.Errorf("a stale page was adopted: held %v at %d", isHeld, got)
	}
}

func TestReleaseYieldsToALaterHold(t *testing.T) {
	p := newPage(t)
	stub := installHere(p, 0)
	hold := func() { native.Call(stub.Hold, 0, nil) }
	if err := p.Update(fullRate); err != nil {
		t.Fatal(err)
	}
	hold()
	for name, release := range map[string]func(Mark) (bool, error){
		"before": func(m Mark) (bool, error) { hold(); return p.Release(m, fullRate) },
		"while planning": func(m Mark) (bool, error) {
			return p.Release(m, func(real, fleet int64) Curve { hold(); return fullRate(real, fleet) })
		},
	} {
		released := must.Get(release(p.Mark()))
		if _, isHeld := p.Now(); released || !isHeld {
			t.Errorf("with a hold %s: released %v, held %v", name, released, isHeld)
		}
	}
}

func TestReaderOvertakesAStalledWriter(t *testing.T) {
	p := newPage(t)
	stub := installHere(p, 0)
	var read int64
	err := p.Update(func(real, fleet int64) Curve {
		if read == 0 {
			read = stub.read(0)
		}
		return planOf(0, stretch{Rate: 0})(real, fleet)
	})
	if now, _ := p.Now(); err != nil || now < read {
		t.Errorf("the clock stopped at %d after a reader saw %d: %v", now, read, err)
	}
}

func TestBadCurvesAreRefused(t *testing.T) {
	p := newPage(t)
	for want, segments := range map[string]func(r, f int64) []Segment{
		"not 0":         func(_, _ int64) []Segment { return nil },
		"not 33":        func(_, _ int64) []Segment { return make([]Segment, MaxSegments+1) },
		"rate -1":       func(r, f int64) []Segment { return []Segment{{r, f, -1}} },
		"rate NaN":      func(r, f int64) []Segment { return []Segment{{r, f, math.NaN()}} },
		"in the future": func(r, f int64) []Segment { return []Segment{{r + 1, f, 1}} },
		"begins before": func(r, f int64) []Segment { return []Segment{{r, f, 1}, {r - 1, f, 1}} },
		"by -1ms":       func(r, f int64) []Segment { return []Segment{{r, f - 1e6, 1}} },
		"by 1ms":        func(r, f int64) []Segment { return []Segment{{r, f, 0}, {r + 5, f + 1e6, 1}} },
	} {
		before := p.mem.control
		err := p.Update(func(r, f int64) Curve { return Curve{Segments: segments(r, f)} })
		if err == nil || !strings.Contains(err.Error(), want) || p.mem.control != before {
			t.Errorf("got %v, want %q; control went from %#x to %#x", err, want, before, p.mem.control)
		}
	}
}

func BenchmarkUpdate(b *testing.B) {
	p := newPage(b)
	stretches := make([]stretch, MaxSegments)
	for i := range stretches {
		stretches[i] = stretch{time.Second, 1}
	}
	plan := planOf(time.Hour, stretches...)
	for b.Loop() {
		if err := p.Update(plan); err != nil {
			b.Fatal(err)
		}
	}
}
