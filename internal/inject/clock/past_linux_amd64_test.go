package clock

import (
	"path/filepath"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
)

func TestPastIsWhatTheClockReadThen(t *testing.T) {
	path := filepath.Join(t.TempDir(), "clock")
	real := second
	open := func() *Page {
		p := must.Get(OpenPage(path))
		p.real = func() int64 { return real }
		return p
	}
	p := open()
	p.Set(100 * second)
	read := map[int64]int64{}
	run := func(length time.Duration) {
		for end := real + int64(length); real < end; real += second / 10 {
			read[real], _ = p.Now()
		}
	}
	slowing := func(real, fleet int64) Curve {
		return Curve{HoldUntil: real + 3*second, Segments: []Segment{{real, fleet, 1}, {real + second, fleet + second, 0}, {real + 4*second, fleet + second, 0.25}}}
	}
	check := func() {
		t.Helper()
		for then, want := range read {
			if got := p.At(then); time.Duration(got-want).Abs() > time.Microsecond {
				t.Fatalf("at %v the clock read %v, and not %v", time.Duration(then), time.Duration(want), time.Duration(got))
			}
		}
	}
	must.Succeed(t, p.Update(slowing))
	run(time.Second / 2)
	p.Hold()
	run(6 * time.Second)
	must.Succeed(t, p.Close())

	p = open() // the next agent
	defer p.Close()
	check()
	for range 3 {
		must.Succeed(t, p.Update(slowing))
		run(5 * time.Second)
		check()
	}
}
