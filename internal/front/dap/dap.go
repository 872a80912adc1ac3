// Package dap is `lull dap`: it serves editors over the Debug Adapter Protocol.
// Each editor is a session, so its breakpoints and holds end with it.
//
// The editor's first thread is the current request, whose stack crosses services. The others are goroutines.
package dap

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	protocol "github.com/google/go-dap"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/prompt"
	"lull.example/lull/internal/front/render"
)

// recheckPeriod is how soon an editor learns that a breakpoint was armed late, or has expired.
const recheckPeriod = 10 * time.Second

// Connect returns a client for the fleet. It may be called from several goroutines.
type Connect func() (*rpc.Client, error)

// An adapter serves one editor. Its fields belong to the goroutine that runs serve.
type adapter struct {
	conditions <-chan time.Time // nil until a breakpoint needs it: see watchClosely

	connect Connect
	admit   func(secret string) error // checks the secret that came with attach
	out     io.Writer
	seq     int
	later   []func() // what must follow the response to the current request

	session     *client.Session // nil until attach
	console     *prompt.Console // likewise
	options     options
	firstLine   int // what the editor calls a file's first line
	firstColumn int
	paths       paths
	pathFormat  pathFormat
	configured  bool
	done        bool
	isShared    bool // its user has been told that others use the fleet

	breakpoints map[string][]*breakpoint      // by the request that sets them together
	texts       map[string]string             // by the same: the file whose lines they are numbered by
	fitting     memo.Map[ownCopy, api.Source] // see builtSource
	stop        *stop                         // nil while the editor takes the fleet to be running
	heldStop    uint64                        // the last that the editor was shown, while its user holds the fleet. A snapshot may be open in its place.
	waiting     []string                      // snapshots that it has yet to show
	lagWarning  string                        // the last that the user was told
	foreignStop uint64                        // the last stop for someone else that was mentioned
	stepping    *stepping
	watchpoint  client.Watchpoint // the data breakpoint, or zero
	endListing  func()            // cancels the latest reading of goroutines
	targets     []string          // the groups that were last offered to step into, after ""
	lastID      int
}

// Serve serves one editor, which it trusts, until that leaves or ctx ends.
func Serve(ctx context.Context, connect Connect, in io.Reader, out io.Writer) error {
	return serve(ctx, connect, in, out, func(string) error { return nil })
}

func serve(ctx context.Context, connect Connect, in io.Reader, out io.Writer, admit func(string) error) error {
	a := &adapter{connect: connect, admit: admit, out: out, firstLine: 1, firstColumn: 1, breakpoints: map[string][]*breakpoint{}, texts: map[string]string{}}
	a.endListing = func() {}
	defer func() {
		if a.session != nil { // the editor has gone without a disconnect request
			a.session.Abandon()
		}
	}()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	requests := make(chan request)
	failure := make(chan error, 1)
	go func() { failure <- read(ctx, in, requests) }()
	recheck := time.NewTicker(recheckPeriod)
	defer recheck.Stop()

	for !a.done {
		var changed <-chan struct{}
		var hits <-chan api.Hit
		var stepped <-chan error
		if a.stepping != nil {
			stepped = a.stepping.result
		} else if a.configured {
			changed, hits = a.session.Changed, a.session.Hits
		}
		var listed <-chan listing
		if a.stop != nil {
			listed = a.stop.listing
		}
		select {
		case found := <-listed:
			a.announceThreads(found)
		case r := <-requests:
			a.answer(ctx, r)
		case <-changed:
			a.followFleet(ctx)
		case hit := <-hits:
			a.reportHit(ctx, hit)
		case err := <-stepped:
			a.endStep(ctx, err)
		case <-recheck.C:
			a.recheckBreakpoints(ctx)
		case <-a.conditions:
			a.recheckBreakpoints(ctx)
		case err := <-failure:
			return err
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

type request struct {
	protocol.Request
	Arguments json.RawMessage `json:"arguments"`
}

func read(ctx context.Context, in io.Reader, requests chan<- request) error {
	for messages := bufio.NewReader(in); ; {
		var r request
		data, err := protocol.ReadBaseMessage(messages)
		if err == nil {
			err = json.Unmarshal(data, &r)
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("the editor did not send a Debug Adapter Protocol message: %w", err)
		}
		if r.Type != "request" {
			continue
		}
		select {
		case requests <- r:
		case <-ctx.Done():
			return nil
		}
	}
}

// A handler returns the body of a request's response.
type handler func(a *adapter, ctx context.Context, arguments json.RawMessage) (any, error)

func handle[Arguments any](f func(*adapter, context.Context, Arguments) (any, error)) handler {
	return func(a *adapter, ctx context.Context, raw json.RawMessage) (any, error) {
		var arguments Arguments
		if len(raw) > 0 {
			if err := json.Unmarshal(raw, &arguments); err != nil {
				return nil, fmt.Errorf("unreadable arguments: %w", err)
			}
		}
		return f(a, ctx, arguments)
	}
}

// anything stands for arguments that are not needed.
type anything = json.RawMessage

func (a *adapter) handlerOf(command string) (handler, error) {
	if h := map[string]handler{
		"initialize": handle((*adapter).initialize),
		"attach":     handle((*adapter).attach),
		"launch":     handle((*adapter).attach), // the fleet runs already
		"disconnect": (*adapter).disconnect,
	}[command]; h != nil {
		return h, nil
	}
	if a.session == nil {
		return nil, fmt.Errorf("%.40q needs an attach request first", command)
	}
	if h := map[string]handler{
		"setBreakpoints":          handle((*adapter).setBreakpoints),
		"setFunctionBreakpoints":  handle((*adapter).setFunctionBreakpoints),
		"setExceptionBreakpoints": handle((*adapter).setExceptionBreakpoints),
		"configurationDone":       (*adapter).configurationDone,
		"continue":                (*adapter).resume,
		"pause":                   (*adapter).pause,
		"next":                    step(api.StepOver),
		"stepIn":                  step(api.StepInto),
		"stepInTargets":           (*adapter).stepInTargets,
		"stepOut":                 step(api.StepOut),
		"stepBack":                (*adapter).stepBack,
		"reverseContinue":         (*adapter).reverseContinue,
		"dataBreakpointInfo":      handle((*adapter).dataBreakpointInfo),
		"setDataBreakpoints":      handle((*adapter).setDataBreakpoints),
		"exceptionInfo":           (*adapter).exceptionInfo,
		"threads":                 (*adapter).threads,
		"stackTrace":              handle((*adapter).stackTrace),
		"source":                  handle((*adapter).source),
		"scopes":                  handle((*adapter).scopes),
		"variables":               handle((*adapter).variables),
		"evaluate":                handle((*adapter).evaluate),
		"setVariable":             handle((*adapter).setVariable),
	}[command]; h != nil {
		return h, nil
	}
	return nil, fmt.Errorf("lull has no request %.40q", command)
}

// isRead names the requests whose failure an editor shows in place. They also
// fail when they cross a resume, which is not worth a dialog.
var isRead = map[string]bool{"evaluate": true, "stackTrace": true, "scopes": true, "variables": true}

func (a *adapter) answer(ctx context.Context, r request) {
	var body any
	h, err := a.handlerOf(r.Command)
	if err == nil {
		body, err = h(a, ctx, r.Arguments)
	}
	response := protocol.Response{ProtocolMessage: a.header("response"), RequestSeq: r.Seq, Command: r.Command, Success: err == nil}
	if err != nil {
		response.Message = render.Escape(err.Error())
		// The text goes in as a variable, since braces in the format have a meaning.
		// A name that began with an underscore would declare it fit for telemetry.
		body = protocol.ErrorResponseBody{Error: &protocol.ErrorMessage{
			Id: int(rpc.CodeOf(err)), Format: "{text}", Variables: map[string]string{"text": response.Message}, ShowUser: !isRead[r.Command],
		}}
	}
	a.send(struct {
		protocol.Response
		Body any `json:"body,omitempty"`
	}{response, body})
	for _, f := range a.later {
		f()
	}
	a.later = nil
}

// afterwards runs f once the current request has its response.
func (a *adapter) afterwards(f func()) { a.later = append(a.later, f) }

func (a *adapter) event(name string, body any) {
	a.send(struct {
		protocol.Event
		Body any `json:"body,omitempty"`
	}{protocol.Event{ProtocolMessage: a.header("event"), Event: name}, body})
}

// sayf writes a line in the editor's console.
func (a *adapter) sayf(format string, args ...any) {
	a.event("output", protocol.OutputEventBody{Category: "console", Output: render.Escape(fmt.Sprintf(format, args...)) + "\n"})
}

func (a *adapter) header(kind string) protocol.ProtocolMessage {
	a.seq++
	return protocol.ProtocolMessage{Seq: a.seq, Type: kind}
}

func (a *adapter) send(message any) {
	data, err := json.Marshal(message)
	if err == nil {
		err = protocol.WriteBaseMessage(a.out, data)
	}
	a.done = a.done || err != nil // the editor has left
}

// newID returns a number that nothing else in this session has.
func (a *adapter) newID() int {
	a.lastID++
	return a.lastID
}
