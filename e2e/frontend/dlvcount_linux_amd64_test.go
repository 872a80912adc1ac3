package frontend

import (
	"fmt"
	"sync"
	"testing"

	delve "github.com/go-delve/delve/service/api"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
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
			rig.Until(t, "the fleet has counted 4 passes", func() bool { return s.onlyBreakpoint().Passes == 4 })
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
			s.orderUntilSnapshot(1)
			if set.HitCond = count; count != "" {
				rig.Check(t, d.AmendBreakpoint(set))
			}
			for pass := 1; pass <= 2; pass++ {
				send := sync.OnceFunc(func() { s.order(2)() })
				at := d.continueAmid(func() {
					if pass == 2 && s.awaitsSnapshot() {
						send()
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

// awaitsSnapshot reports whether the only breakpoint would take the next pass.
func (s shop) awaitsSnapshot() bool {
	b := s.onlyBreakpoint()
	return b.Armed > 0 && !b.Idle
}

func TestDelvesCountHasThePassesBetweenSnapshots(t *testing.T) {
	s := startShop(t)
	d := s.invite("ann", "snapshot").connectDelve("pricing")
	rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
	passes := s.orderUntilSnapshot(100)
	d.continueOnce()
	order := func() {
		passes++
		s.order(passes)()
	}
	for range 2 {
		rig.Until(t, "the breakpoint takes nothing", func() bool { return !s.awaitsSnapshot() })
		order()
		order()
		unseen := passes
		at := d.continueAmid(func() {
			if s.awaitsSnapshot() {
				order()
			}
		})
		rig.Check(t, at.Err)
		total := int(at.CurrentThread.Breakpoint.TotalHitCount)
		equal(t, "the total, and whether it is of a new pass", fmt.Sprint(total, total > unseen), d.value("quantity")+" true")
	}
}

func TestDelvesTotalHasTheHitsThatAStepTookIn(t *testing.T) {
	s := startShop(t)
	d := s.connectDelve("pricing")
	set := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: lineOf("squares[i] = i * i")}))
	s.order(1)
	d.continueOnce()
	for line := 0; line != set.Line; {
		line = rig.Must(d.Next()).CurrentThread.Line
	}
	total := d.continueOnce().Breakpoint.TotalHitCount
	equal(t, "the stop", fmt.Sprint(d.value("i+1"), " ", total), "3 3")
}

func TestDelvesUsedBreakpointTurnsToTracesAndCountsOn(t *testing.T) {
	s := startShop(t)
	d := s.connectDelve("pricing")
	set := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
	s.order(1)
	d.continueOnce()
	set.Tracepoint, set.Variables, set.HitCond = true, []string{"quantity"}, "% 4"
	rig.Check(t, d.AmendBreakpoint(set))
	s.Do("continue")
	for quantity := 2; quantity <= 12; quantity++ {
		s.order(quantity)()
	}
	for _, pass := range []int{4, 8, 12} {
		at := d.continueOnce()
		equal(t, "the trace", fmt.Sprint(at.BreakpointInfo.Variables[0].Value, " ", at.Breakpoint.TotalHitCount), fmt.Sprint(pass, pass))
	}
}

func TestDelvesClientIsToldOfALostCountAtItsNextChange(t *testing.T) {
	for name, isDisabled := range map[string]bool{"enabled": false, "disabled": true} {
		t.Run(name, func(t *testing.T) {
			s := startShop(t)
			d := s.connectDelve("pricing")
			set := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine, HitCond: "== 3"}))
			s.order(1)()
			set.Disabled = isDisabled
			rig.Check(t, d.AmendBreakpoint(set))
			s.Do("clear", "1") // as the end of its session does
			set.Disabled, set.Cond = false, "quantity > 0"
			inOrder(t, fmt.Sprint(d.AmendBreakpoint(set)), "count of passes", "count from zero")
			rig.Check(t, d.AmendBreakpoint(set))
			s.order(1)()
			s.order(2)()
			s.order(3)
			total := d.continueOnce().Breakpoint.TotalHitCount
			equal(t, "the stop", fmt.Sprint(d.value("quantity"), " ", total), "3 3")
		})
	}
}

func TestDelvesCountLeavesOutAPassThatOneChangeRulesOut(t *testing.T) {
	s := startShop(t)
	d := s.connectDelve("pricing")
	set := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
	early := s.order(1)
	s.Wait()
	set.Cond, set.HitCond = "quantity > 100", "== 2"
	rig.Check(t, d.AmendBreakpoint(set))
	early()
	s.order(101)
	rig.Until(t, "that pass is counted", func() bool { return s.onlyBreakpoint().Passes > 0 })
	s.order(102)
	total := d.continueOnce().Breakpoint.TotalHitCount
	equal(t, "the stop", fmt.Sprint(d.value("quantity"), " ", total), "102 2")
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
				s.orderUntilSnapshot(1)
			}
			set.Cond = "quantity > 100"
			rig.Check(t, d.AmendBreakpoint(set))
			set.HitCond = "== 2"
			rig.Check(t, d.AmendBreakpoint(set))
			equal(t, "the passes so far", rig.Must(d.GetBreakpoint(set.ID)).TotalHitCount, 0)
			s.order(101)()
			s.order(102)
			equal(t, "the total", d.continueOnce().Breakpoint.TotalHitCount, 2)
			equal(t, "the quantity", d.value("quantity"), "102")
		})
	}
}
