package frontend

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-dap"
)

func TestEditorsAndThePromptFollowARequest(t *testing.T) {
	s := startShop(t)
	e := s.openEditor()
	e.attach(object{})
	e.setBreakpoints(shopSource, dap.SourceBreakpoint{Line: callLine})
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	topFrame := func() dap.StackFrame {
		await[*dap.StoppedEvent](e)
		return e.frames()[0]
	}
	for _, stepRemote := range []func(){
		func() {
			request[*dap.EvaluateResponse](e, "evaluate", object{"expression": "step --remote", "context": "repl"})
		},
		func() {
			targets := request[*dap.StepInTargetsResponse](e, "stepInTargets", object{"frameId": 1}).Body.Targets
			i := slices.IndexFunc(targets, func(target dap.StepInTarget) bool { return strings.HasSuffix(target.Label, "in pricing") })
			request[*dap.StepInResponse](e, "stepIn", object{"threadId": 1, "targetId": targets[i].Id})
		},
	} {
		price := s.order(6)
		equal(t, "the line of the stop", topFrame().Line, callLine)
		stepRemote()
		inOrder(t, topFrame().Name, "[pricing-1]")
		request[*dap.EvaluateResponse](e, "evaluate", object{"expression": "until pricing " + quoteLocation, "context": "repl"})
		equal(t, "the line after until", topFrame().Line, quoteLine)
		request[*dap.ContinueResponse](e, "continue", object{"threadId": 1})
		equal(t, "the price", price(), "43")
	}
	request[*dap.DisconnectResponse](e, "disconnect", object{"restart": false})
	s.awaitBreakpoints(0)

	price := make(chan string, 1)
	go func() {
		s.awaitBreakpoints(1)
		price <- s.order(6)()
	}()
	code, stdout, stderr := s.try(fmt.Sprintf("b checkout shop.go:%d\nwait\nstep --remote pricing\nuntil %d\np cents\n", callLine, quoteLine), "debug")
	inOrder(t, stdout+stderr, "// CALL", "Stepped", "pricing-1", "Stepped", "// QUOTE", "42\n")
	equal(t, "the exit code", code, 0)
	equal(t, "the price", <-price, "43")
}
