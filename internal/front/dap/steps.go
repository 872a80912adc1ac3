package dap

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	protocol "github.com/google/go-dap"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
)

// A stepping is a step on its way. It may wait long, so the editor is served meanwhile.
type stepping struct {
	result chan error
	cancel context.CancelFunc
	from   atomic.Uint64 // the stop at which the present step began
}

// stepArguments are those of next, stepIn and stepOut.
type stepArguments struct{ ThreadID, TargetID int }

func step(kind api.StepKind) handler {
	return handle(func(a *adapter, ctx context.Context, arguments stepArguments) (any, error) {
		request := api.StepRequest{Kind: kind}
		switch id := arguments.TargetID; {
		case arguments.ThreadID > thread:
			a.stopAgain(ctx)
			return nil, errors.New("only the request that has hit can be stepped; select the first thread")
		case kind != api.StepInto:
		case id == 0 && a.options.StepIntoLibraries, id > 0 && id == len(a.targets)+1:
			request.Kind = api.StepLibraries
		case id < 0 || id > len(a.targets):
			return nil, errors.New("there is no such target to step into")
		case id > 0:
			request = api.StepRequest{Kind: api.StepRemote, Group: a.targets[id-1]}
		}
		return nil, a.beginSteps(ctx, request, 1)
	})
}

func (a *adapter) beginSteps(ctx context.Context, request api.StepRequest, count int) error {
	switch {
	case a.stop == nil:
		return errRunning
	case a.inCopy() || a.inSnapshot() && (request.Kind == api.StepRemote || request.Kind == api.StepUntil):
		a.stepCopy(ctx, request.InCopy(""), count)
		return nil
	case a.inSnapshot():
		return a.stepInRecord(ctx, request.Kind)
	case a.stop.state.Hit == nil:
		a.stopAgain(ctx)
		return errors.New("the fleet was paused by hand, so there is no request to step; set a breakpoint and continue")
	}
	request.Stop = a.stop.state.Stop
	ctx, cancel := context.WithCancel(ctx)
	result, c := make(chan error, 1), a.session.Client
	steps, oldNotice := &stepping{result: result, cancel: cancel}, a.stop.state.Notice
	steps.from.Store(request.Stop)
	a.stop, a.stepping = nil, steps
	go func() {
		defer cancel()
		var notice error
		err := client.Step(ctx, c, request, count, func(state api.FleetState) {
			if steps.from.Store(state.Stop); state.Notice != "" && state.Notice != oldNotice {
				notice = errors.New(state.Notice)
			}
		})
		result <- cmp.Or(err, notice)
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
