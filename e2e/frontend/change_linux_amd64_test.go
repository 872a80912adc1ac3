package frontend

import (
	"fmt"
	"testing"

	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestThePromptAndAnEditorChangeABreakpoint(t *testing.T) {
	s := startShop(t)
	code, stdout, stderr := s.try(fmt.Sprintf("b pricing %s\ntoggle 1\ncond 1 quantity == 6\ntoggle 1\ncond -clear 1\n", quoteLocation), "debug")
	equal(t, "the exit code and errors", fmt.Sprint(code, stderr), "0")
	inOrder(t, stdout, "Breakpoint 1 ", ": disabled.", "Breakpoint 1 ", "(if quantity == 6): disabled.", "Breakpoint 1 ", "(if quantity == 6): armed", "Breakpoint 1 ", "quote: armed")

	e := s.openEditor()
	e.attach(object{})
	first := e.setBreakpoints(shopSource, dap.SourceBreakpoint{Line: quoteLine, Condition: "quantity == 5"})[0]
	second := e.setBreakpoints(shopSource, dap.SourceBreakpoint{Line: quoteLine, Condition: "quantity == 6"})[0]
	set := rig.Ask[api.BreakpointList](s.User, "breakpoints").Breakpoints
	equal(t, "the breakpoint", fmt.Sprint(second.Id, second.Verified, len(set), set[0].ID, set[0].Condition), fmt.Sprint(first.Id, true, 1, 2, "quantity == 6"))
	equal(t, "a price that met the first condition", s.order(5)(), "36")
	equal(t, "whether a bad condition holds", e.setBreakpoints(shopSource, dap.SourceBreakpoint{Line: quoteLine, Condition: "nosuch"})[0].Verified, false)
	s.awaitBreakpoints(0)
}
