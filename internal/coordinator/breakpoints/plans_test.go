package breakpoints

import (
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

func TestOnlyAPendingBreakpointIsPinnedByALaterBuild(t *testing.T) {
	c := newTestService(t)
	pending := hostapi.Intent{BreakpointSpec: api.BreakpointSpec{Group: "shop", Location: "main.go:7"}}
	byNumber := pending // as a release that knew no statements left it
	byNumber.File, byNumber.Line = "shop/main.go", 7
	c.Orders.Change(func(o *hostapi.Orders) { o.Intents = o.Intents.With(1, pending).With(2, byNumber) })
	plan := hostapi.Plan{File: "shop/main.go", Line: 7, Statement: `[{"file":"shop/main.go","line":7}]`}
	c.pin(hostapi.PlanRequest{Process: api.Process{Group: "shop"}, Goals: []hostapi.Goal{pending.Goal()}}, []hostapi.Plan{plan})
	if got := c.Orders.Get().Intents.ByID; got[1].Statement != plan.Statement || got[1].Line != 7 || got[2] != byNumber {
		t.Errorf("got %+v", got)
	}
}
