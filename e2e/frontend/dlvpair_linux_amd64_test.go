package frontend

import (
	"strconv"
	"testing"

	delve "github.com/go-delve/delve/service/api"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestTwoDelvesOfOneUserEachKeepToTheirGroup(t *testing.T) {
	s := startShop(t)
	elsewhere := s.user
	elsewhere.dir = t.TempDir() // for a log of its own, which names its port
	pricing, checkout := s.connectDelve("pricing"), elsewhere.connectDelve("checkout")
	set := rig.Must(pricing.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
	waiting := checkout.Continue()
	price := s.order(6)
	equal(t, "the stop in pricing", pricing.continueOnce().Line, quoteLine)
	rig.Must(pricing.Next())
	equal(t, "the value after its step", pricing.value("cents"), "43")
	rig.Must(pricing.ClearBreakpoint(set.ID))
	s.Do("continue")
	price()

	rig.Must(checkout.CreateBreakpoint(&delve.Breakpoint{FunctionName: "main.checkout"}))
	s.order(1)
	at := <-waiting
	rig.Check(t, at.Err)
	equal(t, "the first stop that the other is shown", at.CurrentThread.Function.Name(), "main.checkout")
}

func TestAChangeOfABusyTracepointShowsNoPassTwice(t *testing.T) {
	s := startShop(t)
	d := s.connectDelve("pricing")
	set := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine, Tracepoint: true, Variables: []string{"quantity"}}))
	changed := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < 5 && err == nil; i++ {
			set.Variables[0] += "+0"
			err = d.AmendBreakpoint(set)
		}
		changed <- err
	}()
	passes := 0
	for ; passes == 0 || len(changed) == 0; passes++ {
		s.order(passes)()
	}
	rig.Check(t, <-changed)
	var list struct{ Hits, Undecided []api.Hit }
	skipped := func() (sum int) { // by a host with no CPU to spare, and so never shown
		list = rig.Ask[struct{ Hits, Undecided []api.Hit }](s.User, "hits")
		for _, run := range list.Undecided {
			sum += max(run.Passes, 1)
		}
		return sum
	}
	rig.Until(t, "the passes are listed", func() bool {
		unshown := skipped()
		return len(list.Hits)+unshown >= passes
	})
	last := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{FunctionName: "main.price"})) // a stop comes after all traces
	s.order(passes)
	shown, traces := map[string]bool{}, 0
	for at := d.continueOnce(); at.Breakpoint.ID != last.ID; at = d.continueOnce() {
		value := at.BreakpointInfo.Variables[0]
		if _, err := strconv.Atoi(value.Value); err == nil && shown[value.Value] { // a pass that was not read has no number
			t.Errorf("pass %s is shown twice", value.Value)
		}
		shown[value.Value] = true
		traces++
	}
	for _, hit := range list.Hits {
		if _, err := strconv.Atoi(hit.Message); err == nil && !shown[hit.Message] || len(shown) == 0 {
			t.Errorf("pass %q is listed, and not shown", hit.Message)
		}
	}
	rig.Until(t, "each pass is shown, or listed as skipped", func() bool { return traces+skipped() >= passes })
}

func TestADelvesHaltLeavesTheOthersStopAlone(t *testing.T) {
	s := startShop(t)
	elsewhere := s.user
	elsewhere.dir = t.TempDir()
	pricing, checkout := s.connectDelve("pricing"), elsewhere.connectDelve("checkout")
	rig.Must(pricing.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
	s.order(6)
	pricing.continueOnce()
	if at := rig.Must(checkout.Halt()); at.SelectedGoroutine != nil {
		t.Errorf("it has taken that stop for its own, at %+v", at.SelectedGoroutine)
	}
}
