package frontend

import (
	"fmt"
	"testing"

	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestOwnersHearWhyAConditionHasNoValue(t *testing.T) {
	const inStub, inReader = "100/(quantity-5) > 1000", `string(rune(quantity))[1] == 'x'`
	s := startShop(t)
	p, e := s.openPrompt(), s.openEditor()
	p.press(fmt.Sprintf("b pricing %s if %s\r", quoteLocation, inStub), "armed in 1 process")
	e.attach(object{})
	e.setBreakpoints(shopSource, dap.SourceBreakpoint{Line: quoteLine, Condition: inStub})
	s.Do("break", "pricing", quoteLocation, "--if", inReader)
	s.Do("break", "pricing", quoteLocation, "--if", inReader, "--capture")

	for _, quantity := range []int{5, 6, 5} {
		equal(t, "the price", s.order(quantity)(), fmt.Sprint(7*quantity+1))
	}
	p.shows("Breakpoint 1: its condition could not be evaluated on ", "integer divide by zero")
	e.awaitLine("integer divide by zero")

	outOfBounds := "[{string(rune(quantity))[1]: index out of bounds [1] with length 1 3 0}] 0 0 "
	want := "[{integer divide by zero 2 0}] 0 0 [{integer divide by zero 2 0}] 0 0 " + outOfBounds + outOfBounds
	rig.Until(t, "every pass is counted", func() bool {
		got := ""
		for _, b := range rig.Ask[api.BreakpointList](s.User, "breakpoints").Breakpoints {
			got += fmt.Sprint(b.Faults, " ", b.Hits, b.Skipped, " ")
		}
		return got == want
	})
	inOrder(t, s.Do("breakpoints"), "on 2 passes: integer divide by zero", "on 3 passes: string(rune(quantity))[1]")
	p.press("exit\r")
}

func TestThePromptAndAnEditorShowAnUndecidedPass(t *testing.T) {
	const condition = "100/(quantity-5) > 1000"
	s := startShop(t)
	p, e := s.openPrompt(), s.openEditor()
	p.press(fmt.Sprintf("b pricing %s if %s\r", quoteLocation, condition), "armed in 1 process")
	e.attach(object{})
	e.setBreakpoints(shopSource, dap.SourceBreakpoint{Line: quoteLine, Condition: condition})
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	equal(t, "the price", s.order(5)(), "36")
	p.shows("undecided  breakpoint 1", "(integer divide by zero)")
	e.awaitLine("is undecided: integer divide by zero")
	p.press("exit\r")
}
