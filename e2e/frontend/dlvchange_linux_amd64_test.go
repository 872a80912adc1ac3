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
	equal(t, "whether one whose count has passed stays off", rig.Ask[api.BreakpointList](s.User, "breakpoints").Breakpoints[0].Disabled, true)
}
