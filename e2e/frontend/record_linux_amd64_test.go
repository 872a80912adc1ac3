package frontend

import (
	"fmt"
	"testing"

	"github.com/google/go-dap"
)

func TestAnEditorStepsBackward(t *testing.T) {
	s := startShop(t)
	e := s.openEditor()
	e.attach(object{"record": 3})
	e.setBreakpoints(shopSource, dap.SourceBreakpoint{Line: quoteLine - 1})
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	equal(t, "the price, for which nobody continued", s.order(6)(), "43")
	equal(t, "the reason", await[*dap.StoppedEvent](e).Body.Reason, "breakpoint")
	inOrder(t, fmt.Sprint(e.frames()), "main.quote [pricing-1]", "main.checkout [checkout-1]")

	move := func(command string, line int, cents string) {
		t.Helper()
		if failure, failed := e.send(command, object{"threadId": 1}).(*dap.ErrorResponse); failed {
			t.Fatalf("%s: %s", command, failure.Message)
		}
		await[*dap.StoppedEvent](e)
		frame := e.frames()[0]
		equal(t, "the line after "+command, frame.Line, line)
		equal(t, "cents after "+command, e.variables(e.localsOf(frame))["cents"].Value, cents)
	}
	move("next", quoteLine, "42")
	move("continue", lineOf("fmt.Fprint(w, quote"), "")
	move("stepBack", quoteLine+1, "43")
	move("stepBack", quoteLine, "42")
	request[*dap.ReverseContinueResponse](e, "reverseContinue", object{"threadId": 1})
	await[*dap.StoppedEvent](e)
	equal(t, "the first line", e.frames()[0].Line, quoteLine-1)
	equal(t, "a price meanwhile", s.order(1)(), "8")
}

func TestThePromptReadsARecordAndKeepsAStop(t *testing.T) {
	s := startShop(t)
	screen := s.openPrompt()
	screen.press("break pricing "+quoteLocation+" --record 1\r", "record 1 step")
	equal(t, "the price", s.order(2)(), "15")
	screen.press("wait\r", "main.quote", "// QUOTE")
	screen.press("next\r", "Step 1 of 1", "= 15", "(was 14)")
	screen.press("back\r", "Step 0 of 1")

	screen.press("break pricing "+quoteLocation+"\r", "Breakpoint 2")
	price := s.order(3)
	screen.shows("Breakpoint 2", "// QUOTE")
	screen.press("keep\r", "is kept as hit")
	equal(t, "the price", price(), "22")
	screen.press("print cents + 1000\r", "1021")
	screen.press("exit\r")
}
