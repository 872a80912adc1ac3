package frontend

import (
	"testing"

	"github.com/google/go-dap"

	"lull.example/lull/internal/api"
)

// openAHitAtAStop returns an editor that has opened an earlier order's snapshot, while it holds a later order.
func (s shop) openAHitAtAStop() (e *editor, price func() string) {
	e = s.openEditor()
	e.breakAtQuote()
	price = s.order(1)
	e.awaitQuote("7")
	earlier := s.status().Hit.ID
	e.enter(":keep")
	price()
	e.awaitQuote("7")
	request[*dap.ContinueResponse](e, "continue", object{"threadId": 1})
	price = s.order(2)
	e.awaitQuote("14")
	e.enter("hit " + earlier)
	e.send("threads", nil) // which is answered after the hit has been opened
	return e, price
}

func TestAnEditorKeepsItsStopWhileItShowsAnotherHit(t *testing.T) {
	s := startShop(t)
	e, price := s.openAHitAtAStop()
	e.enter(":keep")
	equal(t, "the price", price(), "15")
	equal(t, "the fleet's state", s.status().State, api.Running)
	e.awaitLine("The fleet is still paused for you")
	e.awaitLine("Reading hit")
	e.awaitQuote("14")
	inOrder(t, e.send("evaluate", object{"expression": ":keep", "context": "repl"}).(dap.ResponseMessage).GetResponse().Message, "you do not hold")
}

func TestANewConditionLeavesTheStopBeneathAnotherHit(t *testing.T) {
	s := startShop(t)
	e, _ := s.openAHitAtAStop()
	e.setBreakpoints(shopSource, dap.SourceBreakpoint{Line: quoteLine, Condition: "cents == 77"})
	request[*dap.PauseResponse](e, "pause", object{"threadId": 1}) // unlike a continue, it is safe if the editor is back at its stop already
	e.send("threads", nil)
	equal(t, "whether the fleet is still at the stop", s.status().Hit != nil, true)
}
