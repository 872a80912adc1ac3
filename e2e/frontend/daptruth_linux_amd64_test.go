package frontend

import (
	"fmt"
	"strings"
	"testing"

	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/fleettest"
)

func TestEditorsBreakpointsStayOnTheirStatementsThroughAnEdit(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	e := d.openEditor()
	e.attach(object{})
	reserve := parcelsLine("RESERVE")
	var ids [2]string
	for added := range ids {
		set := e.setBreakpoints(d.checkout(added), dap.SourceBreakpoint{Line: reserve + added}, dap.SourceBreakpoint{Line: reserve + 1 + added})
		equal(t, "the markers", fmt.Sprint(set[0].Verified, set[0].Line, set[1].Verified, set[1].Line), fmt.Sprint(true, reserve+added, true, reserve+1+added))
		ids[added] = fmt.Sprint(set[0].Id, set[1].Id)
	}
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	d.ship()
	for _, line := range []int{reserve, reserve + 1} {
		await[*dap.StoppedEvent](e)
		equal(t, "the line in the build", e.frames()[0].Line, line)
		request[*dap.ContinueResponse](e, "continue", object{"threadId": 1})
	}
	equal(t, "the ids after the edit", ids[1], ids[0])
}

func TestEditedFileOnAnotherMachineIsNotVerified(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	e := d.openEditor()
	e.attach(object{"substitutePath": []object{{"from": `C:\work`, "to": "lull.example/lull/e2e/frontend/testdata"}}})
	arguments := dap.SetBreakpointsArguments{Source: dap.Source{Path: `C:\work\parcels\main.go`}, Breakpoints: []dap.SourceBreakpoint{{Line: parcelsLine("RESERVE")}}}
	equal(t, "whether it holds", request[*dap.SetBreakpointsResponse](e, "setBreakpoints", arguments).Body.Breakpoints[0].Verified, true)
	arguments.SourceModified = true
	arguments.Breakpoints[0].Line++
	equal(t, "whether it holds after an edit", request[*dap.SetBreakpointsResponse](e, "setBreakpoints", arguments).Body.Breakpoints[0].Verified, false)
	d.awaitBreakpoints(0)
}

func TestEditorSetsAClearedBreakpointAgain(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	e := d.openEditor()
	e.attach(object{})
	at := dap.SourceBreakpoint{Line: parcelsLine("RESERVE")}
	e.setBreakpoints(parcelsSource, at)
	for _, turnedOff := range []bool{true, false} {
		if d.Do("clear", "--all"); turnedOff {
			e.setBreakpoints(parcelsSource)
		}
		equal(t, "whether it holds", e.setBreakpoints(parcelsSource, at)[0].Verified, true)
		inOrder(t, d.Do("breakpoints"), parcelsAt("RESERVE"))
	}
}

func TestEditorsMarkerStaysWhileItsServiceIsDown(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	e := d.openEditor()
	e.attach(object{})
	line := parcelsLine("RESERVE") + 2
	e.setBreakpoints(d.checkout(2), dap.SourceBreakpoint{Line: line, Condition: "id > 0"})
	fleettest.Stop(d.service)
	for verified := true; verified; {
		changed := await[*dap.BreakpointEvent](e).Body.Breakpoint
		equal(t, "the marker's line", changed.Line, line)
		verified = changed.Verified
	}
}

func TestEditorCopiesAndListsWholeValues(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	e := d.openEditor()
	d.stopAt(e, "RESERVE", object{})
	evaluate := func(source, context string) dap.EvaluateResponseBody {
		return request[*dap.EvaluateResponse](e, "evaluate", object{"expression": source, "context": context}).Body
	}
	text, counts := `"`+strings.Repeat("parcel ", 3000)+`end"`, "["+strings.Repeat("0,", 11_999)+"77]"
	for source, parts := range map[string][]string{"s.Body": {text}, "s.Counts": {counts}, "s": {"Body: ", text, "Notes: ", text, counts, "Next: (*"}} {
		t.Run(source, func(t *testing.T) { inOrder(t, evaluate(source, "clipboard").Result, parts...) })
	}
	page := e.variables(dap.VariablesArguments{VariablesReference: evaluate("s.Counts", "watch").VariablesReference, Filter: "indexed", Count: 12_000})
	equal(t, "a long page", fmt.Sprint(len(page), " ", page["[11999]"].Value), "12000 77")
	fields := e.variables(dap.VariablesArguments{VariablesReference: evaluate("s", "watch").VariablesReference, Start: 1, Count: 1})
	equal(t, "a page of fields", fmt.Sprint(len(fields), fields["Notes"].Name), "1Notes")
}

func TestStepFromTheConsoleSaysThatTheFleetRuns(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	e := d.openEditor()
	d.stopAt(e, "RESERVE", object{})
	request[*dap.EvaluateResponse](e, "evaluate", object{"expression": "until parcels " + parcelsAt("CHARGE"), "context": "repl"})
	for {
		switch rig.Must(dap.ReadProtocolMessage(e.in)).(type) {
		case *dap.ContinuedEvent:
			equal(t, "the reason", await[*dap.StoppedEvent](e).Body.Reason, "step")
			return
		case *dap.StoppedEvent:
			t.Fatal("the editor is told of a stop, but not that the fleet ran")
		}
	}
}

func TestStepButtonsGoByFramesInARecord(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	e := d.openEditor()
	d.stopAt(e, "WEIGH", object{"record": 6, "into": true})
	move := func(command string) dap.StackFrame {
		t.Helper()
		if failure, failed := e.send(command, object{"threadId": 1}).(*dap.ErrorResponse); failed {
			t.Fatalf("%s: %s", command, failure.Message)
		}
		await[*dap.StoppedEvent](e)
		return e.frames()[0]
	}
	inOrder(t, move("next").Name, "main.ship")
	equal(t, "the first line", move("reverseContinue").Line, parcelsLine("WEIGH"))
	inOrder(t, move("stepIn").Name, "main.weigh")
	back := move("stepOut")
	inOrder(t, back.Name, "main.ship")
	equal(t, "the line after a step that was not recorded", move("stepOut").Line, back.Line)
	equal(t, "the line before it", move("stepBack").Name, "main.weigh [parcels]")
}
