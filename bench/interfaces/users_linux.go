package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"

	"github.com/google/go-dap"
)

func openCommandLine(s session) (user, error) {
	commands := map[action][][]string{
		setBreakpoint: {{"break", group, s.function}},
		runToStop:     {{"wait"}},
		look:          {{"stack", "--locals"}},
		stepOver:      {{"next"}},
		stepInto:      {{"step"}},
		stepOut:       {{"stepout"}},
	}
	return func(a action) error {
		for _, args := range commands[a] {
			_, err := s.lull.Run(s.ctx, args...)
			if err != nil {
				return err
			}
		}
		if a == runToStop {
			commands[a] = [][]string{{"continue"}, {"wait"}}
		}
		return nil
	}, nil
}

// start runs a command, whose input ends with the session. Its output includes its errors.
func (s session) start(cmd *exec.Cmd) (io.Writer, *bufio.Reader, error) {
	in, errIn := cmd.StdinPipe()
	out, errOut := cmd.StdoutPipe()
	cmd.Stderr = cmd.Stdout
	err := errors.Join(errIn, errOut, cmd.Start())
	if err == nil {
		s.atEnd(func() { _, _ = in.Close(), cmd.Wait() })
	}
	return in, bufio.NewReader(out), err
}

// A prompt is described by what it says of an unknown command and of a failure, and by its command for the breakpoint.
type prompt struct{ complaint, failure, setBreakpoint string }

// sentinel is no command, so a prompt's complaint marks the end of the last one's output.
const sentinel = "endofaction"

func openPrompt(s session) (user, error) {
	p := prompt{complaint: sentinel, failure: "Error: ", setBreakpoint: "break " + group + " " + s.function}
	return p.open(s, s.lull.Command(s.ctx, "debug"))
}

func (p prompt) open(s session, cmd *exec.Cmd) (user, error) {
	in, out, err := s.start(cmd)
	lines := map[action]string{
		setBreakpoint: p.setBreakpoint, runToStop: "continue", look: "stack\nlocals", stepOver: "next", stepInto: "step", stepOut: "stepout",
	}
	return func(a action) error {
		_, err := fmt.Fprintf(in, "%s\n%s\n", lines[a], sentinel)
		for line := ""; err == nil && !strings.Contains(line, p.complaint); line, err = out.ReadString('\n') {
			if strings.Contains(line, p.failure) {
				return errors.New(line)
			}
		}
		return err
	}, err
}

type object = map[string]any

// An editor speaks the Debug Adapter Protocol. After its first error it does nothing.
type editor struct {
	in  io.Writer
	out *bufio.Reader
	seq int
	err error
}

// ask makes a request, and returns the next message of a type.
func ask[Answer any](e *editor, command string, arguments object) (answer Answer) {
	e.seq++
	request, _ := json.Marshal(object{"seq": e.seq, "type": "request", "command": command, "arguments": arguments}) // of plain values
	if e.err == nil {
		e.err = dap.WriteBaseMessage(e.in, request)
	}
	for e.err == nil {
		var message any
		message, e.err = dap.ReadProtocolMessage(e.out)
		switch m := message.(type) {
		case *dap.ErrorResponse:
			e.err = errors.New(m.Message)
		case *Answer:
			return *m
		}
	}
	return answer
}

func openEditor(s session) (user, error) {
	e := &editor{}
	e.in, e.out, e.err = s.start(s.lull.Command(s.ctx, "dap"))
	e.initialize()
	ask[dap.AttachResponse](e, "attach", object{})
	return e.user(s.function), e.err
}

func (e *editor) initialize() {
	ask[dap.InitializeResponse](e, "initialize", object{"adapterID": "go", "pathFormat": "path", "linesStartAt1": true, "columnsStartAt1": true})
}

func (e *editor) user(function string) user {
	thread := object{"threadId": 1}
	moves := map[action]string{runToStop: "configurationDone", stepOver: "next", stepInto: "stepIn", stepOut: "stepOut"}
	return func(a action) error {
		switch a {
		case setBreakpoint:
			ask[dap.SetFunctionBreakpointsResponse](e, "setFunctionBreakpoints", object{"breakpoints": []object{{"name": function}}})
		case look:
			e.look(thread)
		default:
			thread["threadId"] = ask[dap.StoppedEvent](e, moves[a], thread).Body.ThreadId
			moves[runToStop] = "continue"
		}
		return e.err
	}
}

func (e *editor) look(thread object) {
	frames := ask[dap.StackTraceResponse](e, "stackTrace", thread).Body.StackFrames
	if e.err != nil {
		return
	}
	for _, scope := range ask[dap.ScopesResponse](e, "scopes", object{"frameId": frames[0].Id}).Body.Scopes {
		ask[dap.VariablesResponse](e, "variables", object{"variablesReference": scope.VariablesReference})
	}
}
