package frontend

import (
	"fmt"
	"testing"

	delve "github.com/go-delve/delve/service/api"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
)

// continueAmid continues, and has requests sent until that returns.
func (d delver) continueAmid(send func()) (at *delve.DebuggerState) {
	waiting := d.Continue()
	rig.Until(d.t, "the command returns", func() bool {
		select {
		case at = <-waiting:
			return true
		default:
			send()
			return false
		}
	})
	return at
}

func TestDelvesHitCountGoesOnAfterAStepOntoItsHit(t *testing.T) {
	s := startShop(t)
	d := s.connectDelve("pricing")
	set := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: lineOf("squares[i] = i * i")}))
	s.order(1)
	d.continueOnce()
	set.HitCond = "% 3"
	rig.Check(t, d.AmendBreakpoint(set))
	for line := 0; line != set.Line || d.value("i") != "2"; {
		line = rig.Must(d.Next()).CurrentThread.Line
	}
	for _, pass := range []int{6, 9} {
		at := d.continueAmid(func() {})
		rig.Check(t, at.Err)
		equal(t, "the stop", fmt.Sprint(d.value("i+1"), " ", at.CurrentThread.Breakpoint.TotalHitCount), fmt.Sprint(pass, pass))
	}
}

func TestDelvesHitCountHasThePassesThatWereSteppedAfterItsHit(t *testing.T) {
	for name, first := range map[string]string{"unchanged": "% 3", "with a new count": "== 3"} {
		t.Run(name, func(t *testing.T) {
			s := startShop(t)
			d := s.connectDelve("pricing")
			set := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: lineOf("squares[i] = i * i")}))
			stopAt := func(pass int) {
				at := d.continueAmid(func() {})
				rig.Check(t, at.Err)
				equal(t, "the stop", fmt.Sprint(d.value("i+1"), " ", at.CurrentThread.Breakpoint.TotalHitCount), fmt.Sprint(pass, pass))
			}
			s.order(1)
			stopAt(1)
			set.HitCond = first
			rig.Check(t, d.AmendBreakpoint(set))
			stopAt(3)
			for line := 0; line != set.Line; {
				line = rig.Must(d.Next()).CurrentThread.Line
			}
			rig.Until(t, "the fleet has counted passes 2 to 4", func() bool {
				return rig.Ask[api.BreakpointList](s.User, "breakpoints").Breakpoints[0].Passes == 3
			})
			if set.HitCond = "% 3"; set.HitCond != first {
				rig.Check(t, d.AmendBreakpoint(set))
			}
			stopAt(6)
			stopAt(9)
		})
	}
}

func TestDelvesClientCountsASnapshotThatCameBeforeContinue(t *testing.T) {
	for name, count := range map[string]string{"unchanged": "", "with a new count": "<= 2"} {
		t.Run(name, func(t *testing.T) {
			s := startShop(t)
			d := s.invite("ann", "snapshot").connectDelve("pricing")
			set := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
			rig.Until(t, "the breakpoint has taken its snapshot", func() bool {
				s.order(1)()
				return len(rig.Ask[api.BreakpointList](s.User, "breakpoints").Breakpoints) == 0
			})
			if set.HitCond = count; count != "" {
				rig.Check(t, d.AmendBreakpoint(set))
			}
			for pass := 1; pass <= 2; pass++ {
				at := d.continueAmid(func() {
					if pass == 2 {
						s.order(2)()
					}
				})
				rig.Check(t, at.Err)
				equal(t, "the snapshot", fmt.Sprint(d.value("quantity"), " ", at.CurrentThread.Breakpoint.TotalHitCount), fmt.Sprint(pass, pass))
			}
		})
	}
}

func TestDelvesClientIsToldThatACountWasLost(t *testing.T) {
	s := startShop(t)
	d := s.connectDelve("pricing")
	set := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine, HitCond: "== 2"}))
	s.order(1)()
	s.Do("clear", "1") // as the end of its session does
	inOrder(t, fmt.Sprint(d.continueAmid(func() { s.order(1) }).Err), "breakpoint 1 is now disabled", "count of passes")
	equal(t, "whether it is disabled", rig.Must(d.GetBreakpoint(set.ID)).Disabled, true)
	rig.Must(d.ToggleBreakpoint(set.ID))
	rig.Check(t, d.continueAmid(func() { s.order(1) }).Err)
}

func TestDelvesCountHasThePassesBetweenSnapshots(t *testing.T) {
	s := startShop(t)
	d := s.invite("ann", "snapshot").connectDelve("pricing")
	rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
	rig.Check(t, d.continueAmid(func() { s.order(1)() }).Err)
	s.awaitBreakpoints(0)
	s.order(2)()
	at := d.continueAmid(func() { s.order(3)() })
	rig.Check(t, at.Err)
	var showed error
	if total := at.CurrentThread.Breakpoint.TotalHitCount; d.value("quantity") == "3" && total < 3 {
		showed = fmt.Errorf("the third pass, or a later one, is counted as number %d", total)
	}
	knownbug.Expect(t, "dlv-misses-passes-between-snapshots", showed)
}

func TestDelvesCountLeavesOutAPassThatItsConditionRuledOut(t *testing.T) {
	for _, role := range []string{"debug", "snapshot"} {
		t.Run(role, func(t *testing.T) {
			s := startShop(t)
			ann := s.invite("ann", role)
			d := ann.connectDelve("pricing")
			set := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
			if role == "debug" {
				s.order(1)
				ann.Wait()
				rig.Until(t, "the stop is listed", func() bool { return len(rig.Ask[api.HitList](s.User, "hits").Hits) > 0 })
			} else {
				rig.Until(t, "the breakpoint has taken its snapshot", func() bool {
					s.order(1)()
					return len(rig.Ask[api.BreakpointList](s.User, "breakpoints").Breakpoints) == 0
				})
			}
			set.Cond = "quantity > 100"
			rig.Check(t, d.AmendBreakpoint(set))
			set.HitCond = "== 2"
			rig.Check(t, d.AmendBreakpoint(set))
			equal(t, "the passes so far", rig.Must(d.GetBreakpoint(set.ID)).TotalHitCount, 0)
			equal(t, "the fleet's count", rig.Ask[api.BreakpointList](s.User, "breakpoints").Breakpoints[0].HitCondition, "== 2")
		})
	}
}
