package clock

import (
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
)

func TestThePastOutlivesItsAgentAndManyWrites(t *testing.T) {
	path, real, random := filepath.Join(t.TempDir(), "clock"), second, rand.New(rand.NewPCG(1, 2))
	open := func() *Page {
		p := must.Get(OpenPage(path))
		p.real = func() int64 { return real }
		return p
	}
	p, read := open(), map[int64]int64{}
	p.Set(100 * second)
	for range 60 {
		rate := []float64{1, 1, 0, 0.25, 0.999}[random.IntN(5)]
		for range random.IntN(keptPoints / 4) {
			must.Succeed(t, p.Update(func(real, fleet int64) Curve { return Curve{Segments: []Segment{{real, fleet, rate}}} }))
			real += 1 + random.Int64N(second/50)
			if random.IntN(20) == 0 {
				read[real], _ = p.Now()
			}
		}
	}
	for _, agent := range []string{"first", "next"} {
		var worst time.Duration
		for then, want := range read {
			worst = max(worst, time.Duration(p.At(then)-want).Abs())
		}
		if worst > time.Millisecond {
			t.Errorf("the %s agent is wrong by %v", agent, worst)
		}
		must.Succeed(t, p.Close())
		p = open()
	}
	must.Succeed(t, p.Close())
}
