package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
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

// start runs a command of lull's until the session ends. Its output includes its errors.
func (s session) start(command string) (io.Writer, *bufio.Reader, error) {
	cmd := s.lull.Command(s.ctx, command)
	in, errIn := cmd.StdinPipe()
	out, errOut := cmd.StdoutPipe()
	cmd.Stderr = cmd.Stdout
	return in, bufio.NewReader(out), errors.Join(errIn, errOut, cmd.Start())
}

func openPrompt(s session) (user, error) {
	const sentinel = "endofaction" // no command, so the prompt's complaint marks the end of the last one's output
	in, out, err := s.start("debug")
	lines := map[action]string{
		setBreakpoint: "break " + group + " " + s.function, runToStop: "continue", look: "stack\nlocals", stepOver: "next", stepInto: "step", stepOut: "stepout",
	}
	return func(a action) error {
		_, err := fmt.Fprintf(in, "%s\n%s\n", lines[a], sentinel)
		for line := ""; err == nil && !strings.Contains(line, sentinel); line, err = out.ReadString('\n') {
			if strings.HasPrefix(line, "Error: ") {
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
	e.in, e.out, e.err = s.start("dap")
	ask[dap.InitializeResponse](e, "initialize", object{"adapterID": "go"})
	ask[dap.AttachResponse](e, "attach", object{})
	thread := object{"threadId": 1}
	moves := map[action]string{runToStop: "configurationDone", stepOver: "next", stepInto: "stepIn", stepOut: "stepOut"}
	return func(a action) error {
		switch a {
		case setBreakpoint:
			ask[dap.SetFunctionBreakpointsResponse](e, "setFunctionBreakpoints", object{"breakpoints": []object{{"name": s.function}}})
		case look:
			e.look(thread)
		default:
			ask[dap.StoppedEvent](e, moves[a], thread)
			moves[runToStop] = "continue"
		}
		return e.err
	}, e.err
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
