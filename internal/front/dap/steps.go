package dap

import (
	"context"
	"errors"
	"go/parser"
	"io"
	"slices"
	"strings"

	protocol "github.com/google/go-dap"
	"github.com/spf13/pflag"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
)

// A stepping is a step on its way. It may wait long, so the editor is served meanwhile.
type stepping struct {
	result chan error
	cancel context.CancelFunc
}

func step(kind api.StepKind) handler {
	return func(a *adapter, ctx context.Context, _ anything) (any, error) {
		return nil, a.beginStep(ctx, api.StepRequest{Kind: kind})
	}
}

func (a *adapter) beginStep(ctx context.Context, request api.StepRequest) error {
	switch {
	case a.stop == nil:
		return errRunning
	case a.inSnapshot() && (request.Kind == api.StepRemote || request.Kind == api.StepUntil):
		return errors.New("a snapshot's request cannot be run; only its recorded steps can be shown")
	case a.inSnapshot():
		return a.stepInRecord(ctx, request.Kind)
	case a.stop.state.Hit == nil:
		a.stopAgain(ctx)
		return errors.New("the fleet was paused by hand, so there is no request to step; set a breakpoint and continue")
	}
	ctx, cancel := context.WithCancel(ctx)
	result, c := make(chan error, 1), a.session.Client
	a.stop, a.stepping = nil, &stepping{result, cancel}
	go func() {
		defer cancel()
		state, err := api.Step.Call(ctx, c, request)
		if err == nil && state.Notice != "" {
			err = errors.New(state.Notice)
		}
		result <- err
	}()
	return nil
}

func (a *adapter) endStep(ctx context.Context, err error) {
	a.stepping = nil
	if err != nil {
		a.sayf("%v", err)
	}
	a.followFleet(ctx)
}

// stepInTargets offers `step --remote`, alone and for each group, and `step --libraries`.
func (a *adapter) stepInTargets(ctx context.Context, _ anything) (any, error) {
	status, err := api.GetStatus.Call(ctx, a.session.Client, api.None{})
	a.targets = []string{""}
	for _, process := range status.Processes {
		a.targets = append(a.targets, process.Group)
	}
	slices.Sort(a.targets)
	a.targets = slices.Compact(a.targets)
	body := protocol.StepInTargetsResponseBody{Targets: []protocol.StepInTarget{{Id: 1, Label: "This request's next handler in another service"}}}
	for i, group := range a.targets[1:] {
		body.Targets = append(body.Targets, protocol.StepInTarget{Id: i + 2, Label: "This request's handler in " + group})
	}
	body.Targets = append(body.Targets, protocol.StepInTarget{Id: len(a.targets) + 1, Label: "The next function, even a library's"})
	return body, err
}

func (a *adapter) stepIn(ctx context.Context, arguments protocol.StepInArguments) (any, error) {
	switch id := arguments.TargetId; {
	case id == 0 && a.options.StepIntoLibraries, id > 0 && id == len(a.targets)+1:
		return nil, a.beginStep(ctx, api.StepRequest{Kind: api.StepLibraries})
	case id == 0:
		return nil, a.beginStep(ctx, api.StepRequest{Kind: api.StepInto})
	case id < 0 || id > len(a.targets):
		return nil, errors.New("there is no such target to step into")
	default:
		return nil, a.beginStep(ctx, api.StepRequest{Kind: api.StepRemote, Group: a.targets[id-1]})
	}
}

// isStepCommand reports whether words typed in the console are `step` with a flag or `until`, neither of which is an expression.
func isStepCommand(words []string) bool {
	return len(words) > 1 && words[0] == "step" && (slices.Contains(words, "--remote") || slices.Contains(words, "--libraries")) ||
		len(words) > 2 && words[0] == "until" && !isExpression(strings.Join(words, " "))
}

func isExpression(text string) bool {
	_, err := parser.ParseExpr(text)
	return err == nil
}

func (a *adapter) stepFromConsole(ctx context.Context, words []string) (any, error) {
	request, flags := api.StepRequest{Kind: api.StepRemote}, pflag.NewFlagSet(words[0], pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	client.StepFlags(flags, &request)
	into := client.IntoFlags(flags)
	switch err := flags.Parse(words[1:]); {
	case err != nil:
		return nil, err
	case words[0] == "step" && flags.NArg() <= 1:
		if err := into.Apply(&request, flags.Arg(0)); err != nil {
			return nil, err
		}
	case words[0] == "until" && flags.NArg() == 2 && *into == client.Into{}:
		spec := api.BreakpointSpec{Group: flags.Arg(0), Location: flags.Arg(1)}
		client.Locate(&spec)
		request.Until(spec)
	default:
		return nil, errors.New("type `step --remote [GROUP]`, `step --libraries` or `until GROUP LOCATION`")
	}
	err := a.beginStep(ctx, request)
	if err == nil && a.stepping != nil { // unlike a step's response, this one does not say that the thread runs
		a.afterwards(a.continued)
	}
	return protocol.EvaluateResponseBody{}, err
}
