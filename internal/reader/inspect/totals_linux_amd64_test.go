package inspect

import (
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestTotalsOfLoopsMatchTheirRecord(t *testing.T) {
	t.Parallel()
	program := written("totals")
	board := newScoreboard(t, map[string]float64{"default: variables, top frame": 0.1, "default: variables, callers": 0.01})
	checkBuilds(t, "default", program, must.Get(program.Record(t.TempDir())), board, 1, *oracleSets)
}

func TestConstantsChooseTheInstanceThatGoWould(t *testing.T) {
	t.Parallel()
	r := &trial{T: t, build: "default", dir: t.TempDir()}
	must.Succeed(t, written("totals").Write(r.dir))
	r.compile()
	x := r.start(t)
	x.expectShown(x.frames(x.stopAt("main.price"))[0].Place, map[string]string{
		"halfOf(seven, 3)": "!no instance", "halfOf(3, seven)": "!no instance", "halfOf(seven, 3.0)": "10.5", "halfOf[float64, float64](seven, 3)": "10.5",
		"divide(7.0, 2)": "3.5", "divide(7, 2)": "3", "divide(seven, 2)": "3.5", "divide[float64](7, 2)": "3.5", "find(prices, 3)": "1",
	})
}
