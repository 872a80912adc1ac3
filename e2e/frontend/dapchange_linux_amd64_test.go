package frontend

import (
	"fmt"
	"testing"

	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func (e *editor) breakTwiceAtQuote(first, second string) {
	e.setBreakpoints(shopSource, dap.SourceBreakpoint{Line: quoteLine, Condition: first}, dap.SourceBreakpoint{Line: quoteLine, Condition: second})
}

// queueAStop returns an editor that shows one stop of a request, while another waits behind that.
func (s shop) queueAStop() *editor {
	e := s.openEditor()
	e.attach(object{})
	e.breakTwiceAtQuote("cents > 1", "cents > 2")
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	s.order(6)
	await[*dap.StoppedEvent](e)
	rig.Until(s.T, "one hit is shown, and the other waits", func() bool {
		return s.status().Queued == 1 && len(rig.Ask[api.HitList](s.User, "hits").Hits) == 2
	})
	return e
}

func TestAnEditorsNewConditionHoldsForQueuedStops(t *testing.T) {
	s := startShop(t)
	e := s.queueAStop()
	e.breakTwiceAtQuote("cents == 14", "cents < 15")
	request[*dap.ContinueResponse](e, "continue", object{"threadId": 1})
	e.send("threads", nil) // which is answered after the next stop has been judged
	equal(t, "the fleet's state", s.status().State, api.Running)
	e.awaitLine("does not meet it")
}

func TestAnEditorsNewConditionKeepsAQueuedStopThatMeetsIt(t *testing.T) {
	s := startShop(t)
	e := s.queueAStop()
	e.breakTwiceAtQuote("cents == 42", "cents > 41")
	request[*dap.ContinueResponse](e, "continue", object{"threadId": 1})
	e.awaitQuote("42")
}

func TestTheCommandLinesNewConditionHoldsForQueuedStops(t *testing.T) {
	s := startShop(t)
	s.Do("break", "pricing", quoteLocation, "--if", "cents > 1")
	s.Do("break", "pricing", quoteLocation, "--if", "cents > 2")
	price := s.order(6)
	shown := s.Wait().Breakpoint
	rig.Until(t, "the other hit waits", func() bool { return s.status().Queued == 1 })
	s.Do("condition", fmt.Sprint(shown), "cents == 14")
	s.Do("condition", fmt.Sprint(3-shown), "cents == 42")
	equal(t, "the stops that are left", fmt.Sprint(s.status().Hit.Breakpoint, s.status().Queued), fmt.Sprint(shown, 1))
	inOrder(t, s.Do("condition", fmt.Sprint(3-shown), "cents == 14"), "is not shown", "does not meet it")
	s.Do("continue")
	equal(t, "the price", price(), "43")
}

func TestKeepSaysWhetherTheFleetHasGoneOn(t *testing.T) {
	e := startShop(t).queueAStop()
	for _, want := range []string{"still paused for your next stop", "the fleet has gone on"} {
		inOrder(t, request[*dap.EvaluateResponse](e, "evaluate", object{"expression": ":keep", "context": "repl"}).Body.Result, want)
		await[*dap.StoppedEvent](e)
	}
}

func TestABreakpointThatAnEditorRemovedInAnOutageIsCleared(t *testing.T) {
	c := startScripted(t)
	e := c.openEditor()
	e.attach(object{})
	e.setBreakpoints("main.go", dap.SourceBreakpoint{Line: 3})
	c.losesClear.Store(true)
	e.setBreakpoints("main.go")
	rig.Until(t, "it is cleared", func() bool { return !c.isSet.Load() })
}
