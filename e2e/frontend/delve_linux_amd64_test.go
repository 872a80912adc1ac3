package frontend

import (
	"fmt"
	"strings"
	"testing"

	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestPromptListsSymbolsAndDisplays(t *testing.T) {
	s := startShop(t)
	go func() {
		s.awaitBreakpoints(1)
		s.order(6)()
	}()
	script := "display -a nosuch\ndisplay -a quantity*2\nb pricing " + quoteLocation + `
c
display -d 0
next
funcs ^main\.(quote|price)$
types ^main\.order$
vars ^(main\.role|net/http\.ErrAbortHandler)$
funcs nosuch
goroutines -with running -with userloc main.quote pricing
goroutines -without anyloc main.quote -with anyloc main.price
goroutines -without running -with anyloc main.quote
goroutines -with running -without state running
`
	code, stdout, stderr := s.try(script, "debug")
	equal(t, "the exit code and errors", fmt.Sprint(code, stderr), "0")
	inOrder(t, stdout, "// QUOTE", "0: nosuch = <", "1: quantity*2 = 12\n", "1: quantity*2 = 12\n", "main.price\nmain.quote\nmain.order\n",
		"main.role", `"pricing"`, "net/http.ErrAbortHandler", "abort Handler", "Nothing matches.\n1 goroutine, running", "main.quote", "No goroutines.", "No goroutines.", "No goroutines.")
	equal(t, "how often the removed display was shown", strings.Count(stdout, "0: nosuch"), 1)
	equal(t, "how many stacks were listed", strings.Count(stdout, " goroutine, "), 1)
	s.fails([]string{"goroutines", "--with", "label a=b"}, "a filter is")
}

func TestUpRestartsOneService(t *testing.T) {
	s := startShop(t)
	pids := func() map[string]int {
		byName := map[string]int{}
		for _, p := range s.status().Processes {
			byName[p.Name] = p.PID
		}
		return byName
	}
	before := pids()
	s.Do("break", "pricing", quoteLocation)
	address := s.read("pricing.address")
	inOrder(t, s.Do("restart", "pricing"), "Restarted pricing-1.")
	after := pids()
	equal(t, "whether pricing is new, and checkout the same", fmt.Sprint(after["pricing-1"] != 0 && after["pricing-1"] != before["pricing-1"], after["checkout-1"] == before["checkout-1"]), "true true")
	rig.Until(t, "it listens", func() bool { now := s.read("pricing.address"); return now != address && now != "" })
	price := s.order(1)
	equal(t, "the process that stopped", s.Wait().Process, "pricing-1")
	s.fails([]string{"restart", "checkout-1"}, "continue first")
	s.Do("continue")
	equal(t, "the price", price(), "8")
	s.fails([]string{"restart", "pricng"}, `did you mean "pricing"`)
	newUser(t).fails([]string{"restart", "pricing"}, "no `lull up`")
}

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
