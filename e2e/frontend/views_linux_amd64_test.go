package frontend

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestEachViewOfAFileKeepsItsBreakpoints(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	e := d.openEditor()
	e.attach(object{})
	request[*dap.SetFunctionBreakpointsResponse](e, "setFunctionBreakpoints", object{"breakpoints": []object{{"name": "main.weigh"}}})
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	d.launch(0, "other")
	var views []dap.Source
	for _, group := range []string{"parcels", "other"} {
		d.write(group, "")
		await[*dap.StoppedEvent](e)
		views = append(views, *e.frames()[0].Source)
		request[*dap.ContinueResponse](e, "continue", object{"threadId": 1})
	}
	equal(t, "whether they are two views", views[0].SourceReference != views[1].SourceReference, true)
	request[*dap.SetFunctionBreakpointsResponse](e, "setFunctionBreakpoints", object{"breakpoints": []object{}})
	for i, mark := range []string{"RESERVE", "CHARGE"} {
		request[*dap.SetBreakpointsResponse](e, "setBreakpoints", dap.SetBreakpointsArguments{Source: views[i], Breakpoints: []dap.SourceBreakpoint{{Line: parcelsLine(mark)}}})
	}
	inOrder(t, d.Do("breakpoints"), parcelsAt("RESERVE"), parcelsAt("CHARGE"))
	request[*dap.SetBreakpointsResponse](e, "setBreakpoints", dap.SetBreakpointsArguments{Source: views[1]})
	d.awaitBreakpoints(1)
	d.ship()
	await[*dap.StoppedEvent](e)
	equal(t, "the line", e.frames()[0].Line, parcelsLine("RESERVE"))
}

func TestEditorOpensShadowedVariablesAndResults(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	e := d.openEditor()
	d.stopAt(e, "PACK", object{})
	open := func(in dap.VariablesArguments, path ...string) map[string]dap.Variable {
		for _, name := range path {
			in = dap.VariablesArguments{VariablesReference: e.variables(in)[name].VariablesReference}
		}
		return e.variables(in)
	}
	locals := e.localsOf(e.frames()[0])
	equal(t, "a shadowed variable's part", open(locals, "(box)", "Next", "Counts")["[1]"].Value, "42")
	sizes := e.variables(dap.VariablesArguments{VariablesReference: open(locals)["(sizes)"].VariablesReference, Filter: "indexed", Start: 50, Count: 100})
	equal(t, "a shadowed variable's page", fmt.Sprint(len(sizes), " ", sizes["[149]"].Value), "100 9")
	results := dap.VariablesArguments{VariablesReference: request[*dap.EvaluateResponse](e, "evaluate", object{"expression": "order()"}).Body.VariablesReference}
	equal(t, "a result's part", open(results, "~r0", "Next", "Counts")["[1]"].Value, "42")
	for name := range open(results, "~r1") {
		inOrder(t, open(results, "~r1", name)["…"].Value, "no more of it can be read")
	}
	d.fails([]string{"print", "order().r2"}, "no result r2")
	d.fails([]string{"print", "order().Next"}, "several results")
}

func TestThePageOpensShadowedVariablesAndResults(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	b := openBrowser(t)
	d.Do("break", "parcels", parcelsAt("PACK"))
	d.ship()
	b.do(chromedp.Navigate("https://" + d.status().Address + "/#/hit/" + d.Wait().ID))
	b.enter("#ticket", strings.TrimSpace(d.Do("invite", "--user", "olga", "--role", "look")))
	b.click("#variables summary", "(sizes)")
	b.click("#variables button", "50 more")
	b.shows("#variables", "[149] = 9")
	b.enter("#expression", "order()")
	b.click("#result summary", "order()")
	b.click("#result details details summary", "~r0")
	b.click("#result details details details summary", "Next = *main")
	b.click("#result details details details details summary", "Counts = []int len: 2,")
	b.shows("#result", "[1] = 42")
	b.click("#result details details summary", "~r1")
	b.click("#result details details details summary", "len: 20,")
	b.shows("#result", "no more of it can be read")
}

func TestASecondRecordOfAGoroutineDoesNotBlameTheClock(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	for round := range 6 { // since the second may find the fleet taken before it looks for the goroutine
		for range 2 {
			d.Do("break", "parcels", parcelsAt("WEIGH"), "--record", "1")
		}
		d.ship()
		rig.Until(t, "both hits are listed", func() bool { return len(rig.Ask[api.HitList](d.User, "hits").Hits) == 2*(round+1) })
	}
	if hits := d.Do("hits"); strings.Contains(hits, "ran on, because stops were off") {
		t.Errorf("stops are blamed:\n%s", hits)
	}
}

func TestThePromptStepsOutInARecord(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	screen := d.openPrompt()
	screen.press("break parcels "+parcelsAt("SCALE")+" --record 4\r", "record 4 steps")
	d.ship()
	screen.press("wait\r", "// SCALE")
	screen.press("stepout\r", "Step 3 of 4", "main.ship")
	screen.press("stepout\r", "the record ends before that step does")
	screen.press("exit\r")
}
