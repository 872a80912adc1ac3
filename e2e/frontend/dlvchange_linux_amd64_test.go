package frontend

import (
	"testing"

	delve "github.com/go-delve/delve/service/api"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestDelvesChangedBreakpointLosesNoStopAndGainsNone(t *testing.T) {
	s := startShop(t)
	d := s.connectDelve("pricing")
	set := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
	set.Cond = "cents == 14"
	rig.Check(t, d.AmendBreakpoint(set))
	s.order(2)
	s.Wait()
	s.Do("set", "cents = 1") // as another goroutine may, between the pass and the freeze
	rig.Check(t, d.AmendBreakpoint(set))
	if s.status().State != api.Paused {
		t.Fatal("a stop whose condition was true at its pass has been ended")
	}
	d.continueOnce()

	set.HitCond = "== 1"
	rig.Check(t, d.AmendBreakpoint(set))
	set.Cond = "cents > 0"
	rig.Check(t, d.AmendBreakpoint(set))
	s.Do("continue")
	equal(t, "the price, once the count has passed", s.order(3)(), "22")
	rig.Until(t, "that pass is counted", func() bool { return s.onlyBreakpoint().Passes == 2 })
	equal(t, "the hits", s.onlyBreakpoint().Hits, 1)
}
