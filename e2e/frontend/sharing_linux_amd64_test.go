package frontend

import (
	"fmt"
	"testing"

	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func (e *editor) breakAtQuote() {
	e.attach(object{})
	e.setBreakpoints(shopSource, dap.SourceBreakpoint{Line: quoteLine})
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
}

func (e *editor) enter(command string) {
	request[*dap.EvaluateResponse](e, "evaluate", object{"expression": command, "context": "repl"})
}

// awaitQuote waits for the editor to show a stop or a snapshot at the quote.
func (e *editor) awaitQuote(cents string) {
	e.t.Helper()
	await[*dap.StoppedEvent](e)
	inOrder(e.t, fmt.Sprint(e.frames()), "main.quote [pricing-1]", "main.checkout [checkout-1]")
	equal(e.t, "cents", e.variables(e.localsOf(e.frames()[0]))["cents"].Value, cents)
}

func TestAnIdleStopBecomesASnapshotOnceAColleagueWaits(t *testing.T) {
	s := startShop(t, "--idle-limit", "300ms")
	ada, bob := s.invite("ada", "debug"), s.invite("bob", "snapshot")
	e := ada.openEditor()
	e.breakAtQuote()
	price := s.order(6)
	e.awaitQuote("42")
	hit := rig.Ask[api.Status](ada.User, "status").Hit

	bob.Do("break", "pricing", quoteLocation, "--log", "{cents}")
	equal(t, "the price, for which nobody continued", price(), "43")
	e.awaitLine("ada did nothing for 300ms while bob waited, so breakpoint 1 was cleared")
	e.awaitQuote("42")
	inOrder(t, ada.Do("goroutines", "--hit", hit.ID), "main.main")
	equal(t, "the next price, which stops nobody", s.order(1)(), "8")
}

func TestAnEditorOnASharedFleetOffersSnapshots(t *testing.T) {
	s := startShop(t)
	s.invite("bob", "snapshot").Do("break", "pricing", quoteLocation, "--log", "{cents}")
	e := s.openEditor()
	e.breakAtQuote()
	e.awaitLine("This fleet is shared with bob. A stop freezes its 2 processes")
	price := s.order(6)
	e.awaitLine("Enter `:keep`")
	e.awaitQuote("42")
	e.enter(":keep")
	equal(t, "the price", price(), "43")
	e.awaitQuote("42")

	e.enter(":snapshots")
	request[*dap.ContinueResponse](e, "continue", object{"threadId": 1})
	equal(t, "the price, for which nobody continued", s.order(2)(), "15")
	e.awaitQuote("14")

	cy := s.invite("cy", "snapshot").openEditor()
	cy.breakAtQuote()
	equal(t, "the price at a breakpoint of one who may not stop", s.order(3)(), "22")
	cy.awaitQuote("21")
}
