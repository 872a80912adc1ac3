package frontend

import (
	"fmt"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	delve "github.com/go-delve/delve/service/api"
	"github.com/go-delve/delve/service/rpc2"
	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// These tests step from the line before the quote, in an order of 6. Certainty ends in the fmt.Fprint of the reply.
var (
	centsLocation = fmt.Sprint("shop.go:", quoteLine-1)
	replyLine     = lineOf("fmt.Fprint(w, quote")
)

// snapshotAtCents has a user take one by the command line, and returns its id.
func (s shop) snapshotAtCents(u user) string {
	s.T.Helper()
	s.order(1)() // which opens the connections
	u.Do("break", "pricing", centsLocation, "--snapshot")
	equal(s.T, "the price", s.order(6)(), "43")
	var hits []api.Hit
	rig.Until(s.T, "the snapshot is stored", func() bool {
		hits = rig.Ask[api.HitList](u.User, "hits", "--last", "1").Hits
		return len(hits) > 0 && hits[0].Kept && !hits[0].Storing
	})
	return hits[0].ID
}

// move sends a request that ends in a stop, checks its line, and returns the stop and the first frame.
func (e *editor) move(command string, line int) (dap.StoppedEventBody, dap.StackFrame) {
	e.t.Helper()
	if failure, failed := e.send(command, object{"threadId": 1}).(*dap.ErrorResponse); failed {
		e.t.Fatalf("%s: %s", command, failure.Message)
	}
	stopped := await[*dap.StoppedEvent](e).Body
	frame := e.frames()[0]
	equal(e.t, "the line after "+command+" ("+stopped.Text+")", frame.Line, line)
	return stopped, frame
}

func TestAnEditorStepsAPrivateCopy(t *testing.T) {
	s := startShop(t)
	e := s.invite("sam", "snapshot").openEditor()
	e.attach(object{})
	s.order(1)()
	e.setBreakpoints(shopSource, dap.SourceBreakpoint{Line: quoteLine - 1})
	equal(t, "whether the breakpoint has checkpoints", s.onlyBreakpoint().Checkpoints, true)
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	equal(t, "the price", s.order(6)(), "43")
	await[*dap.StoppedEvent](e)
	cents := func(frame dap.StackFrame) string { return e.variables(e.localsOf(frame))["cents"].Value }

	stopped, _ := e.move("stepBack", quoteLine-1)
	inOrder(t, stopped.Text, "nothing before it was kept")
	stopped, frame := e.move("next", quoteLine)
	equal(t, "the step", fmt.Sprint(stopped.Description, " ", frame.Name, " ", cents(frame)), "Happened: the real request came to this line. main.quote [pricing-1] 42")
	limits := request[*dap.EvaluateResponse](e, "evaluate", object{"expression": "terms", "frameId": frame.Id}).Body
	inOrder(t, limits.Result, "(earlier)")
	inOrder(t, e.variables(dap.VariablesArguments{VariablesReference: limits.VariablesReference})["[0]"].Value, "No refunds", "(earlier)")
	equal(t, "a copied value", request[*dap.EvaluateResponse](e, "evaluate", object{"expression": "folder", "context": "clipboard"}).Body.Result, fmt.Sprintf("%q", s.dir))

	info := request[*dap.DataBreakpointInfoResponse](e, "dataBreakpointInfo", object{"name": "cents", "frameId": frame.Id}).Body
	watch := func(list ...object) []dap.Breakpoint {
		return request[*dap.SetDataBreakpointsResponse](e, "setDataBreakpoints", object{"breakpoints": list}).Body.Breakpoints
	}
	set := watch(object{"dataId": "nonsense"}, object{"dataId": info.DataId})
	equal(t, "which data breakpoints hold", fmt.Sprint(set[0].Verified, set[1].Verified), "false true")
	e.move("next", quoteLine+1)
	e.move("reverseContinue", quoteLine)
	e.move("reverseContinue", quoteLine-1)
	watch()
	e.move("next", quoteLine)

	whatIf := request[*dap.SetVariableResponse](e, "setVariable", object{"variablesReference": e.localsOfTop(), "name": "cents", "value": "1000"})
	equal(t, "the what-if", whatIf.Body.Value, "1000  (what-if)")
	inOrder(t, await[*dap.StoppedEvent](e).Body.Description, "What-if")
	_, frame = e.move("next", quoteLine+1)
	equal(t, "what follows", frame.Name+" "+cents(frame), "main.quote [pricing-1]  (what-if) 1001  (what-if)")
	e.move("stepBack", quoteLine)
	_, frame = e.move("stepBack", quoteLine)
	equal(t, "cents once the what-if is taken back", cents(frame), "42")

	e.move("stepOut", replyLine)
	stopped, frame = e.move("next", replyLine+1)
	inOrder(t, stopped.Description+frame.Name, "Predicted: ", "(predicted)")
	inOrder(t, request[*dap.ThreadsResponse](e, "threads", nil).Body.Threads[0].Name, "request in pricing-1", "(predicted)")
	request[*dap.NextResponse](e, "next", object{"threadId": 1})
	e.awaitLine("pricing-1 would send")
	await[*dap.StoppedEvent](e)
	inOrder(t, e.frames()[0].Name, "main.checkout [checkout-1]")
	e.move("reverseContinue", quoteLine-1)
	request[*dap.EvaluateResponse](e, "evaluate", object{"expression": "until pricing " + quoteLocation, "context": "repl"})
	await[*dap.StoppedEvent](e)
	equal(t, "the line after the console's step", e.frames()[0].Line, quoteLine)
	equal(t, "a price meanwhile", s.order(1)(), "8")

	loop := lineOf("squares[i] = i * i")
	e.setBreakpoints(shopSource, dap.SourceBreakpoint{Line: loop - 1})
	request[*dap.ContinueResponse](e, "continue", object{"threadId": 1})
	s.order(2)()
	await[*dap.StoppedEvent](e)
	watch(object{"dataId": request[*dap.DataBreakpointInfoResponse](e, "dataBreakpointInfo", object{"name": "squares[5]"}).Body.DataId})
	_, frame = e.move("continue", loop)
	equal(t, "the turn that writes it", e.variables(e.localsOf(frame))["i"].Value, "5")
}

// localsOfTop lists the first frame's variables, as an editor does before it sets one, and returns their reference.
func (e *editor) localsOfTop() int {
	locals := e.localsOf(e.frames()[0])
	e.variables(locals)
	return locals.VariablesReference
}

func TestDelvesTerminalStepsAPrivateCopy(t *testing.T) {
	needDelve(t)
	s := startShop(t)
	sam := s.invite("sam", "snapshot")
	address := "127.0.0.1:" + sam.listenAs("dlv", "--group", "pricing")
	s.order(1)()
	prices := make(chan string, 1)
	go func() {
		s.awaitBreakpoints(1)
		prices <- s.order(6)()
	}()
	out := s.runDelve("rev next\nbreak "+centsLocation+`
continue
next
print cents
print role
print terms
print limits
watch -w cents
next
rewind
clear 2
set cents = 1000
next
locals
stack
rev next
rev next
print cents
stepout
next
print r.TLS
next
rewind
next
rev stepout
exit
`, "connect", address)
	at := func(line int) string { return fmt.Sprintf("=>  %d:", line) }
	inOrder(t, out, "only in a snapshot", at(quoteLine-1), "Happened: ", at(quoteLine), "(dlv) 42\n", `"pricing"  (earlier)`, "No refunds", "more  (earlier)", "10  (earlier)",
		"Watchpoint cents set", at(quoteLine+1), "watchpoint on [cents]", "changes cents from 42 to 43", at(quoteLine), "Watchpoint cents cleared",
		"What-if: ", "cents = 1001  (what-if)", "main.quote  (what-if)", "What-if: ", "Happened: ", "(dlv) 42\n", "Values returned:", "43", at(replyLine),
		"Predicted: ", "nil  (predicted)", "main.checkout", "pricing-1 would send", at(callLine), "Happened: ", at(quoteLine-1), at(quoteLine), at(quoteLine-1))
	equal(t, "the price", <-prices, "43")
}

// privateStep uses a tool that steps, and returns the hit that it ends at.
func (a codingAgent) privateStep(tool string, arguments object, parts ...string) string {
	a.t.Helper()
	return regexp.MustCompile(`go on as hit (\S+)`).FindStringSubmatch(a.use(tool, arguments, append(parts, "go on as hit")...))[1]
}

func TestACodingAgentStepsAPrivateCopy(t *testing.T) {
	s := startShop(t)
	sam := s.invite("sam", "snapshot")
	start, a := s.snapshotAtCents(sam), sam.startCodingAgent()
	hit := a.privateStep("step_snapshot", object{"hit": start, "kind": "next"}, "Happened", "=>", "// QUOTE", "cents = 42\n")
	a.use("evaluate", object{"hit": hit, "expression": "role"}, `"pricing"  (earlier)`)
	after := a.privateStep("step_snapshot", object{"hit": hit, "kind": "until", "location": fmt.Sprint("shop.go:", quoteLine+1)}, "cents = 43\n")
	a.privateStep("find_write", object{"hit": after, "expression": "cents", "back": true}, "from 42 to 43", "// QUOTE")
	hit = a.privateStep("what_if", object{"hit": hit, "variable": "cents", "value": "1000"}, "What-if")
	hit = a.privateStep("step_snapshot", object{"hit": hit, "kind": "next"}, "cents = 1001  (what-if)")
	a.privateStep("step_snapshot", object{"hit": hit, "kind": "back"}, "cents = 1000  (what-if)")
	a.use("stack", object{"hit": hit}, "What-if", "main.quote", "main.checkout")
	a.use("step_snapshot", object{"hit": hit, "kind": "until"}, "failed: ", "a location")
	a.use("step_snapshot", object{"hit": hit, "kind": "sideways"}, "failed: ", "not a kind of step")
	s.invite("olga", "look").startCodingAgent().use("step_snapshot", object{"hit": start, "kind": "next"}, "failed: ", "role")
	a.use("set_breakpoint", object{"group": "pricing", "location": quoteLocation}, "with checkpoints")
}

// startShopIn is startShop in a fleet whose daemons the test can harm.
func startShopIn(t *testing.T, config fleettest.Config) (shop, rig.Fleet) {
	t.Parallel()
	fleet := rig.Start(t, config)
	s := shop{user{fleet.Admin, rig.Dir(t)}}
	for _, role := range []string{"pricing", "checkout"} {
		rig.Must(fleet.Hosts[0].Launch(role, role, rig.Program(rig.Lull(), shopFolder, "--debug-main", "-trimpath"), role, s.dir))
		rig.Until(t, role+" listens", func() bool { return s.read(role+".address") != "" })
	}
	s.awaitMembers()
	return s, fleet
}

func TestAHitThatCouldNotStopTheFleetIsSteppedAsASnapshot(t *testing.T) {
	s, fleet := startShopIn(t, fleettest.Config{Hosts: 2, Proxies: true})
	fleet.Network.Set(fleet.Hosts[1].Name, fleettest.Conditions{Delay: 8 * time.Millisecond}) // so that it is ready for stops only in windows
	s.order(1)()
	e := s.invite("ed", "debug").openEditor()
	e.attach(object{})
	e.setBreakpoints(shopSource, dap.SourceBreakpoint{Line: quoteLine - 1})
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	c := rpc2.NewClient("127.0.0.1:" + s.invite("dee", "debug").listenAs("dlv"))
	rig.Must(c.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
	waiting := c.Continue()
	rig.Until(t, "the windows have closed", func() bool {
		status := s.status()
		return status.Readiness.OnlyInWindows && len(status.Readiness.Windows) == 0 && !status.Clock.Engaged && status.Clock.Rate >= 1
	})
	equal(t, "the price, for which nobody continued", s.order(6)(), "43")
	await[*dap.StoppedEvent](e)
	stopped, _ := e.move("next", quoteLine)
	inOrder(t, stopped.Description, "Happened")
	inOrder(t, (<-waiting).When, "This is a snapshot", "did not stop the fleet")
	inOrder(t, rig.Must(c.Next()).When, "Happened")
}

func TestEveryClientKeepsItsPlaceWhenReadersAndTheLeaderAreKilled(t *testing.T) {
	s, fleet := startShopIn(t, fleettest.Config{Hosts: 1, Coordinators: 3})
	sam := s.invite("sam", "snapshot")
	start := s.snapshotAtCents(sam)

	a, hit := sam.startCodingAgent(), start
	e := sam.openEditor()
	e.attach(object{"hit": start})
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	await[*dap.StoppedEvent](e)
	screen := sam.openPrompt()
	screen.press("hit "+start+"\r", "main.quote")
	c := rpc2.NewClient("127.0.0.1:" + sam.listenAs("dlv", "--group", "pricing"))
	rig.Must(c.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine - 1}))
	waiting := c.Continue()
	s.order(6)()
	rig.Check(t, (<-waiting).Err)
	rig.Until(t, "both snapshots are safe", func() bool {
		return !slices.ContainsFunc(rig.Ask[api.HitList](s.User, "hits").Hits, func(h api.Hit) bool { return h.Storing })
	})

	// Each client in turn is the first to call after a fault.
	line, cents := quoteLine, "42"
	steps := []func(){
		func() {
			_, frame := e.move("next", line)
			equal(t, "cents", e.variables(e.localsOf(frame))["cents"].Value, cents)
		},
		func() {
			equal(t, "Delve's line", rig.Must(c.Next()).CurrentThread.Line, line)
			equal(t, "Delve's cents", rig.Must(c.EvalVariable(delve.EvalScope{GoroutineID: -1}, "cents", delve.LoadConfig{})).Value, cents)
		},
		func() { hit = a.privateStep("step_snapshot", object{"hit": hit, "kind": "next"}, "cents = "+cents) },
		func() { screen.press("next\r", fmt.Sprint("shop.go:", line), "cents = "+cents) },
	}
	for _, step := range steps {
		for _, reader := range rig.Must(fleet.Until(t.Context(), func(status api.Status) bool { return len(status.Readers) > 0 })).Readers {
			_ = syscall.Kill(reader.PID, syscall.SIGKILL) // it may be the one that was killed last
		}
		step()
	}
	line, cents = quoteLine+1, "43"
	for _, step := range steps {
		leader := rig.Must(fleet.Leader(t.Context()))
		leader.Crash()
		step()
		rig.Check(t, leader.Restart())
		rig.Check(t, fleet.AwaitCoordinators(t.Context()))
	}
	screen.press("exit\r")
}
