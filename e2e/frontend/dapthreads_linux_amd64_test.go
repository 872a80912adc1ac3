package frontend

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// threadNamed asks again at each thread event, as editors do.
func (e *editor) threadNamed(text string) int {
	for {
		threads := request[*dap.ThreadsResponse](e, "threads", nil).Body.Threads
		i := slices.IndexFunc(threads, func(thread dap.Thread) bool { return strings.Contains(thread.Name, text) })
		if i >= 0 {
			return threads[i].Id
		}
		await[*dap.ThreadEvent](e)
	}
}

func (e *editor) topOf(thread int) dap.StackFrame {
	return request[*dap.StackTraceResponse](e, "stackTrace", object{"threadId": thread}).Body.StackFrames[0]
}

func (e *editor) evaluate(context, text string, frame dap.StackFrame) string {
	e.t.Helper()
	reply := e.send("evaluate", object{"expression": text, "context": context, "frameId": frame.Id})
	failure, failed := reply.(*dap.ErrorResponse)
	if failed {
		return "failed: " + failure.Message
	}
	return reply.(*dap.EvaluateResponse).Body.Result
}

func TestAnEditorReadsOtherGoroutinesAndAPause(t *testing.T) {
	s := startShop(t)
	e := s.openEditor()
	e.attach(object{})
	e.setBreakpoints(shopSource, dap.SourceBreakpoint{Line: quoteLine})
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	roleIn := func(process string) string {
		top := e.topOf(e.threadNamed(process + " goroutine 1: main.main"))
		equal(t, "the first frame", top.Name, "main.main ["+process+"]")
		return e.evaluate("watch", "role", top)
	}

	request[*dap.PauseResponse](e, "pause", object{"threadId": 1})
	inOrder(t, e.topOf(await[*dap.StoppedEvent](e).Body.ThreadId).Name, "main.", "[checkout-1]")
	equal(t, "a watch with no frame", e.evaluate("watch", "role", dap.StackFrame{}), `"checkout"`)
	equal(t, "a watch in a pause", roleIn("pricing-1"), `"pricing"`)
	request[*dap.ContinueResponse](e, "continue", object{"threadId": 1})

	price := s.order(6)
	await[*dap.StoppedEvent](e)
	equal(t, "the request's thread", e.threadNamed("request in pricing-1"), 1)
	equal(t, "a watch beside a hit", roleIn("pricing-1"), `"pricing"`)
	e.evaluate("repl", "goroutine checkout-1", e.topOf(1))
	equal(t, "a watch in another process", roleIn("checkout-1"), `"checkout"`)
	inOrder(t, request[*dap.ErrorResponse](e, "next", object{"threadId": e.threadNamed("main.main")}).Message, "only the request")
	equal(t, "the line after that refusal", e.topOf(1).Line, quoteLine)
	request[*dap.ContinueResponse](e, "continue", object{"threadId": 1})
	equal(t, "the price", price(), "43")
}

func TestAnEditorsConsoleTakesThePromptsCommands(t *testing.T) {
	s := startShop(t)
	e := s.openEditor()
	e.attach(object{})
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	var frame dap.StackFrame
	enter := func(line string, answer ...string) {
		t.Helper()
		inOrder(t, e.evaluate("repl", line, frame), answer...)
	}
	arrivesAt := func(line int) {
		t.Helper()
		await[*dap.StoppedEvent](e)
		frame = e.topOf(1)
		equal(t, "the line", frame.Line, line)
	}
	enter("status", "pricing")
	enter("cents", "failed", "running")
	enter("capture pricing "+quoteLocation, "Breakpoint 1")
	enter(fmt.Sprintf("break pricing shop.go:%d if quantity == 6", quoteLine-1), "Breakpoint 2")
	price := s.order(6)
	arrivesAt(quoteLine - 1)
	enter("stack -all", "main.quote", "called by checkout-1", "http.")
	enter("p -quantity", "-6")
	enter("c", "failed", "no variable c")
	enter("up 2", "main.checkout")
	enter("o.Quantity", "6")
	frame = e.frames()[1]
	enter("args", "r = ")
	enter("next x", "failed", "usage")
	enter("next 2")
	await[*dap.ContinuedEvent](e)
	arrivesAt(quoteLine + 1)
	enter("set cents = 50", "cents = 50")
	enter("continue")
	await[*dap.ContinuedEvent](e)
	equal(t, "the price", price(), "50")

	equal(t, "the price of a captured order", s.order(2)(), "15")
	var last api.Hit
	rig.Until(t, "it is listed", func() bool {
		last = rig.Ask[api.HitList](s.User, "hits", "--last", "1").Hits[0]
		_, quantity, _ := s.try("", "print", "quantity", "--hit", last.ID)
		return quantity == "2\n"
	})
	enter("hit " + last.ID)
	arrivesAt(quoteLine)
	enter("locals", "cents = 14")
}

func TestAVariableWinsOverACommandInTheConsole(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	rig.Must(d.fleet.Hosts[0].Launch("kinds", "kinds", rig.Program("go", "e2e/frontend/testdata/kinds", "-gcflags=-N -l")))
	e := d.openEditor()
	e.attach(object{})
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	inOrder(t, e.evaluate("repl", "break kinds main.look", dap.StackFrame{}), "Breakpoint 1")
	await[*dap.StoppedEvent](e)
	equal(t, "next", e.evaluate("repl", "next", e.topOf(1)), "8")
	equal(t, "next -1", e.evaluate("repl", "next -1", e.topOf(1)), "7")
}
