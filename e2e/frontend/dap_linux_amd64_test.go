package frontend

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// An editor speaks the Debug Adapter Protocol.
type editor struct {
	t      testing.TB
	in     *bufio.Reader
	out    io.Writer
	seq    int
	events []dap.Message // not yet awaited
}

// send makes a request, and returns its response.
func (e *editor) send(command string, arguments any) dap.Message {
	e.t.Helper()
	e.seq++
	data := rig.Must(json.Marshal(object{"seq": e.seq, "type": "request", "command": command, "arguments": arguments}))
	rig.Check(e.t, dap.WriteBaseMessage(e.out, data))
	for {
		message := rig.Must(dap.ReadProtocolMessage(e.in))
		if response, ok := message.(dap.ResponseMessage); ok {
			equal(e.t, "the request that is answered", response.GetResponse().RequestSeq, e.seq)
			return message
		}
		e.events = append(e.events, message)
	}
}

func request[Response dap.Message](e *editor, command string, arguments any) Response {
	e.t.Helper()
	message := e.send(command, arguments)
	response, ok := message.(Response)
	if !ok {
		e.t.Fatalf("%s got %+v", command, message)
	}
	return response
}

// await returns the next event of a type, and forgets those before it.
func await[Event dap.Message](e *editor) Event {
	e.t.Helper()
	for {
		if len(e.events) == 0 {
			e.events = append(e.events, rig.Must(dap.ReadProtocolMessage(e.in)))
		}
		event, ok := e.events[0].(Event)
		if e.events = e.events[1:]; ok {
			return event
		}
	}
}

// awaitLine waits for some text in the editor's console.
func (e *editor) awaitLine(text string) {
	e.t.Helper()
	for !strings.Contains(await[*dap.OutputEvent](e).Body.Output, text) {
	}
}

func (e *editor) attach(options object) {
	request[*dap.InitializeResponse](e, "initialize", object{"adapterID": "go"})
	request[*dap.AttachResponse](e, "attach", options)
	await[*dap.InitializedEvent](e)
}

func (e *editor) setBreakpoints(path string, breakpoints ...dap.SourceBreakpoint) []dap.Breakpoint {
	return request[*dap.SetBreakpointsResponse](e, "setBreakpoints", dap.SetBreakpointsArguments{Source: dap.Source{Path: path}, Breakpoints: breakpoints}).Body.Breakpoints
}

func (e *editor) frames() []dap.StackFrame {
	return request[*dap.StackTraceResponse](e, "stackTrace", object{"threadId": 1}).Body.StackFrames
}

func (e *editor) variables(arguments dap.VariablesArguments) map[string]dap.Variable {
	byName := map[string]dap.Variable{}
	for _, v := range request[*dap.VariablesResponse](e, "variables", arguments).Body.Variables {
		byName[v.Name] = v
	}
	return byName
}

func (e *editor) localsOf(frame dap.StackFrame) dap.VariablesArguments {
	scopes := request[*dap.ScopesResponse](e, "scopes", object{"frameId": frame.Id}).Body.Scopes
	return dap.VariablesArguments{VariablesReference: scopes[0].VariablesReference}
}

// openEditor starts an adapter on standard input and output, in a folder with no source.
func (u user) openEditor() *editor {
	cmd := u.command("dap")
	cmd.Dir = u.dir
	in := rig.Must(cmd.StdinPipe())
	e := &editor{t: u.T, out: in, in: bufio.NewReader(rig.Must(cmd.StdoutPipe()))}
	rig.Check(u.T, cmd.Start())
	u.T.Cleanup(func() {
		_ = in.Close()
		if err := cmd.Wait(); err != nil {
			u.T.Error(err)
		}
	})
	return e
}

func TestAnEditorMayNameFilesByURI(t *testing.T) {
	s := startShop(t)
	folder := filepath.Join(s.dir, "my shop")
	rig.Check(t, os.CopyFS(folder, os.DirFS(filepath.Dir(shopSource))))
	folderURI := "file://" + strings.ReplaceAll(folder, " ", "%20")
	e := s.openEditor()
	inOrder(t, request[*dap.ErrorResponse](e, "initialize", object{"pathFormat": "url"}).Message, "pathFormat", "uri")
	request[*dap.InitializeResponse](e, "initialize", object{"adapterID": "go", "pathFormat": "uri"})
	request[*dap.AttachResponse](e, "attach", object{"substitutePath": []object{{"from": folderURI, "to": filepath.Dir(shopSource)}}})
	set := e.setBreakpoints(folderURI+"/shop.go", dap.SourceBreakpoint{Line: quoteLine})
	if !set[0].Verified {
		t.Fatalf("the breakpoint was refused: %s", set[0].Message)
	}
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)

	price := s.order(5)
	await[*dap.StoppedEvent](e)
	equal(t, "the innermost frame's file", e.frames()[0].Source.Path, folderURI+"/shop.go")
	request[*dap.DisconnectResponse](e, "disconnect", nil)
	equal(t, "the price", price(), "36")
}

func TestAnEditorDebugsAcrossServices(t *testing.T) {
	s := startShop(t)
	e := s.openEditor()
	inOrder(t, request[*dap.ErrorResponse](e, "threads", nil).Message, "attach")
	e.attach(object{"mode": "remote", "debugAdapter": "dlv-dap", "unknown": []int{1}})
	stop := dap.SourceBreakpoint{Line: quoteLine, Condition: "quantity == 6"}
	set := e.setBreakpoints(shopSource, stop, dap.SourceBreakpoint{Line: callLine, LogMessage: "ordered"}, dap.SourceBreakpoint{Line: 9999})
	equal(t, "which breakpoints hold", fmt.Sprint(set[0].Verified, set[1].Verified, set[2].Verified), "true true false")
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)

	equal(t, "a price that does not meet the condition", s.order(5)(), "36")
	e.awaitLine("9999")
	e.awaitLine(fmt.Sprint("checkout-1 shop/shop.go:", callLine))
	equal(t, "an unchanged breakpoint's id", e.setBreakpoints(shopSource, stop)[0].Id, set[0].Id)
	s.awaitBreakpoints(1)

	price := s.order(6)
	stopped := await[*dap.StoppedEvent](e).Body
	equal(t, "the stop", fmt.Sprint(stopped.Reason, stopped.AllThreadsStopped, stopped.HitBreakpointIds), fmt.Sprint("breakpoint", true, []int{set[0].Id}))
	frames := e.frames()
	inOrder(t, fmt.Sprint(frames), "main.quote [pricing-1]", "main.price", "called by checkout-1 (checkout on local)", "main.checkout [checkout-1]", "untraced")
	equal(t, "the innermost frame's file", frames[0].Source.Path, shopSource)

	caller := frames[slices.IndexFunc(frames, func(f dap.StackFrame) bool { return f.Line == callLine })]
	order := e.variables(dap.VariablesArguments{VariablesReference: e.variables(e.localsOf(caller))["o"].VariablesReference})
	equal(t, "a field in the remote frame", order["Quantity"].Value, "6")
	equal(t, "an expression there", request[*dap.EvaluateResponse](e, "evaluate", object{"expression": "o.Quantity + 1", "frameId": caller.Id}).Body.Result, "7")

	locals := e.localsOf(frames[0])
	squares := e.variables(locals)["squares"]
	equal(t, "the slice's length", squares.IndexedVariables, 1000)
	page := e.variables(dap.VariablesArguments{VariablesReference: squares.VariablesReference, Filter: "indexed", Start: 100, Count: 800})
	equal(t, "a page", fmt.Sprint(len(page), " ", page["[899]"].Value), "800 808201")
	elements := 0
	for reference := squares.VariablesReference; reference != 0; { // as an editor that cannot page
		page := e.variables(dap.VariablesArguments{VariablesReference: reference})
		reference = page["…"].VariablesReference
		delete(page, "…")
		elements += len(page)
	}
	equal(t, "the elements reached by opening the rest", elements, 1000)

	request[*dap.SetVariableResponse](e, "setVariable", object{"variablesReference": squares.VariablesReference, "name": "[1]", "value": "9"})
	request[*dap.NextResponse](e, "next", object{"threadId": 1})
	equal(t, "the reason", await[*dap.StoppedEvent](e).Body.Reason, "step")
	equal(t, "the line", e.frames()[0].Line, quoteLine+1)
	inOrder(t, request[*dap.ErrorResponse](e, "variables", locals).Message, "earlier stop")
	request[*dap.ContinueResponse](e, "continue", object{"threadId": 1})
	equal(t, "the price", price(), "51")

	request[*dap.PauseResponse](e, "pause", object{"threadId": 1})
	equal(t, "the reason", await[*dap.StoppedEvent](e).Body.Reason, "pause")
	s.Do("continue")
	await[*dap.ContinuedEvent](e)

	price = s.order(6)
	await[*dap.StoppedEvent](e)
	request[*dap.DisconnectResponse](e, "disconnect", object{"terminateDebuggee": true})
	equal(t, "the price after the editor left", price(), "43")
	s.awaitBreakpoints(0)
}

// The requests are those that nvim-dap makes, and the checks are what it does with the answers.
func TestNeovimsExpectations(t *testing.T) {
	s := startShop(t)
	e := s.openEditor()
	e.attach(object{"name": "lull", "type": "lull", "request": "attach"})
	set := e.setBreakpoints(shopSource, dap.SourceBreakpoint{Line: 9999})
	equal(t, "the line of a refused breakpoint", fmt.Sprint(set[0].Verified, set[0].Line), "false 9999")
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", object{})

	for _, command := range []string{"pause", "pause", "next"} { // a fleet that was paused by hand cannot step
		if failure, failed := e.send(command, object{"threadId": 1}).(*dap.ErrorResponse); failed {
			equal(t, "the error's format, in which _ marks text as fit for telemetry", failure.Body.Error.Format, "{text}")
		}
		equal(t, "the stop after "+command, await[*dap.StoppedEvent](e).Body.Reason, "pause")
	}
	request[*dap.DisconnectResponse](e, "disconnect", object{"restart": false})

	e = s.openEditor() // it has not learnt where the source is
	e.attach(object{})
	request[*dap.SetFunctionBreakpointsResponse](e, "setFunctionBreakpoints", object{"breakpoints": []object{{"name": "main.quote"}}})
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", object{})
	price := s.order(6)
	await[*dap.StoppedEvent](e)
	buffer := fmt.Sprintf("dap-src://1/%d/", e.frames()[0].Source.SourceReference)
	equal(t, "whether a breakpoint in a fetched file holds", e.setBreakpoints(buffer, dap.SourceBreakpoint{Line: quoteLine + 1})[0].Verified, true)
	request[*dap.DisconnectResponse](e, "disconnect", object{"restart": false})
	equal(t, "the price", price(), "43")
}

func TestAnEditorIsWarnedOfOutsidePeers(t *testing.T) {
	s := startShop(t)
	outsider := rig.Must(net.Dial("tcp", s.read("checkout.address")))
	defer outsider.Close()
	rig.Until(t, "the connection is accepted", func() bool {
		return slices.ContainsFunc(rig.Ask[api.Diagnosis](s.User, "doctor").Findings, func(f api.Finding) bool { return f.Check == "peers" && f.Level == api.Warning })
	})
	e := s.openEditor()
	e.attach(object{})
	e.setBreakpoints(shopSource, dap.SourceBreakpoint{Line: quoteLine})
	e.awaitLine("Before you pause: ")
}

func TestAnEditorOnAnotherMachine(t *testing.T) {
	s := startShop(t)
	e := s.invite("dana", "debug").openEditor()
	e.attach(object{"group": "pricing", "showLibraryFrames": true, "substitutePath": []object{{"from": `C:\work`, "to": "lull.example/lull/e2e/frontend/testdata"}}})
	const path = `C:\work\shop\shop.go`
	equal(t, "whether the breakpoint holds", e.setBreakpoints(path, dap.SourceBreakpoint{Line: quoteLine, HitCondition: "2"})[0].Verified, true)
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)

	s.Do("pause", "--reason", "not dana's")
	e.awaitLine("held by admin: not dana's")
	s.Do("continue")
	equal(t, "the first price", s.order(1)(), "8")
	price := s.order(2)
	equal(t, "the first stop", await[*dap.StoppedEvent](e).Body.Reason, "breakpoint")
	frames := e.frames()
	equal(t, "the file", frames[0].Source.Path, path)
	library := frames[slices.IndexFunc(frames, func(f dap.StackFrame) bool { return strings.HasPrefix(f.Name, "http.(*conn).serve") })]
	inOrder(t, request[*dap.SourceResponse](e, "source", object{"sourceReference": library.Source.SourceReference}).Body.Content, "package http")
	request[*dap.ContinueResponse](e, "continue", object{"threadId": 1})
	equal(t, "the second price", price(), "15")
}

// listenForEditors starts an adapter on a port, and returns that.
func (u user) listenForEditors() (port string) { return u.listenAs("dap") }

func (u user) listenAs(command string, flags ...string) (port string) {
	u.background(command+".log", append([]string{command, "--listen", "0"}, flags...)...)
	rig.Until(u.T, "the adapter listens on loopback", func() bool {
		match := regexp.MustCompile(`at: 127\.0\.0\.1:(\d+)\n`).FindStringSubmatch(u.read(command + ".log"))
		if match != nil {
			port = match[1]
		}
		return match != nil
	})
	return port
}

func TestOnlyItsOwnerMayUseTheAdaptersPort(t *testing.T) {
	s := startShop(t)
	port := s.listenForEditors()
	conn := rig.Must(net.Dial("tcp", "127.0.0.1:"+port))
	defer conn.Close()
	(&editor{t: t, in: bufio.NewReader(conn), out: conn}).attach(nil)

	if os.Geteuid() != 0 {
		t.Skip("only root can connect as another user")
	}
	stranger := func() *editor {
		cmd := exec.CommandContext(t.Context(), "bash", "-c", "exec 3<>/dev/tcp/127.0.0.1/"+port+" 4<&0; cat <&4 >&3 & exec cat <&3")
		cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
		e := &editor{t: t, out: rig.Must(cmd.StdinPipe()), in: bufio.NewReader(rig.Must(cmd.StdoutPipe()))}
		rig.Check(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
		return e
	}
	for _, secret := range []string{"", "wrong"} {
		e := stranger()
		request[*dap.ErrorResponse](e, "pause", nil)
		inOrder(t, request[*dap.ErrorResponse](e, "attach", object{"secret": secret}).Message, "secret")
	}
	equal(t, "the state", s.status().State, api.Running)
	stranger().attach(object{"secret": strings.TrimSpace(s.read("home/dap-secret"))})
}

func TestEmacsDebugsAcrossServices(t *testing.T) {
	if exec.Command("emacs", "--batch", "--eval", "(progn (package-initialize) (require 'dap-mode))").Run() != nil {
		t.Skip("this needs Emacs with dap-mode (in Debian: emacs-nox and elpa-dap-mode)")
	}
	s := startShop(t)
	emacs := exec.CommandContext(t.Context(), "emacs", "--batch", "--load", "testdata/session.el")
	emacs.Env = append(os.Environ(), "HOME="+s.dir, "PORT="+s.listenForEditors(), "SOURCE="+shopSource, fmt.Sprint("LINE=", quoteLine))
	var output strings.Builder
	emacs.Stdout, emacs.Stderr = &output, &output
	rig.Check(t, emacs.Start())
	rig.Until(t, "both services are armed", func() bool { // they have one binary, and their hosts answer in either order
		list := rig.Ask[api.BreakpointList](s.User, "breakpoints").Breakpoints
		return len(list) == 1 && list[0].Armed == 2
	})
	price := s.order(6)
	if err := emacs.Wait(); err != nil {
		t.Fatalf("%v:\n%s", err, &output)
	}
	inOrder(t, output.String(), fmt.Sprintf("stopped at shop.go:%d", quoteLine), fmt.Sprintf("walked to shop.go:%d", callLine), "o.Quantity is 6",
		fmt.Sprintf("stepped to shop.go:%d", quoteLine+1), "continued")
	equal(t, "the price", price(), "43")
}
