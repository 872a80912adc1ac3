package frontend

import (
	"testing"

	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestTheConsoleFollowsAPickOfAnotherFrameAndBack(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	e := d.openEditor()
	d.stopAt(e, "SCALE", object{})
	frames := e.frames()
	inner, caller := frames[0], frames[1]
	evaluate := func(context, line string, frame dap.StackFrame) string {
		return request[*dap.EvaluateResponse](e, "evaluate", object{"expression": line, "context": context, "frameId": frame.Id}).Body.Result
	}
	for id, pick := range map[string]func(dap.StackFrame){
		"7": func(frame dap.StackFrame) { e.localsOf(frame) },
		"8": func(frame dap.StackFrame) { evaluate("watch", "id", frame) }, // an editor that has the frame's variables already
	} {
		evaluate("repl", "up", inner)
		pick(inner) // the editor only reads its frame again
		equal(t, "the caller's variable", evaluate("repl", "len(s.Counts)", inner), "12000")
		pick(caller)
		pick(inner)
		evaluate("repl", "set id = "+id, inner)
		equal(t, "id in both frames", evaluate("watch", "id", inner)+" "+evaluate("watch", "id", caller), id+" 101")
	}
}

func TestTheConsoleArmsASnapshotRightAfterTheLast(t *testing.T) {
	s := startShop(t)
	e := s.openEditor()
	e.breakAtQuote()
	armed := func() int { return len(rig.Ask[api.BreakpointList](s.User, "breakpoints").Breakpoints) }
	for quantity, cents := range []string{"7", "14", "21"} {
		e.enter(":snapshots")
		e.enter(":snapshots")
		equal(t, "the breakpoints", armed(), 1)
		s.order(quantity + 1)()
		e.awaitQuote(cents)
		request[*dap.ContinueResponse](e, "continue", object{"threadId": 1})
	}
}
