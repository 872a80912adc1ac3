package dap

import (
	"context"
	"encoding/json"
	"errors"
	"strings"

	protocol "github.com/google/go-dap"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
)

// In a snapshot the editor's keys take private steps. Each ends at a new hit, which the editor sees as the next stop.

// inCopy reports whether the step keys take private steps. In a record they move through its true steps instead.
func (a *adapter) inCopy() bool {
	return a.inSnapshot() && len(a.stop.record.steps) == 1
}

// readHit makes a call that reads the stop.
func readHit[Request, Reply any](ctx context.Context, a *adapter, method rpc.Method[Request, Reply], request Request) (Reply, error) {
	return client.Read(ctx, a.session.Client, a.inSnapshot(), method, request)
}

// stepCopy follows the response with so many private steps. If one fails, the editor stays where the last has ended, and is told why.
func (a *adapter) stepCopy(ctx context.Context, request api.CopyStepRequest, count int) {
	a.afterwards(func() {
		for ; count > 0; count-- {
			request.Hit = a.stop.hitID()
			step, err := client.Outlast(ctx, a.session.Client, api.StepCopy, request)
			if err != nil {
				a.stayFor(err)
				return
			}
			a.arriveInCopy(ctx, request.Kind, step)
		}
		a.event("stopped", a.stop.describe(a.armed()))
	})
}

// stayFor stops the editor where it is, since it takes its thread to run.
func (a *adapter) stayFor(failure error) {
	a.sayf("%v", failure)
	body := a.stop.describe(a.armed())
	body.Text = render.Escape(failure.Error())
	a.event("stopped", body)
}

// arriveInCopy makes the end of a private step the stop, and says what was written on the way.
func (a *adapter) arriveInCopy(ctx context.Context, kind api.StepKind, step api.CopyStep) {
	var news strings.Builder
	out, before := render.New(&news, false), a.stop
	out.CopyOutput(step)
	out.CopyChange(kind, step)
	if was := before.state.Hit; step.Hit.Basis != api.Happened && (step.Hit.Basis != was.Basis || step.Hit.Edge != was.Edge) {
		out.Linef("%s", render.LineBasis(step.Hit))
	}
	if step.Hit.Note != "" {
		out.Linef("Note: %s.", step.Hit.Note)
	}
	if news.Len() > 0 {
		a.event("output", protocol.OutputEventBody{Category: "console", Output: news.String()})
	}
	steps, at := []api.Hit{step.Hit}, 0
	if _, path := api.CutPath(step.Hit.ID); path == "" { // it is back at the snapshot, which may be one of a record's steps
		if all, i, err := a.stepsOf(ctx, step.Hit.ID); err == nil {
			steps, at = all, i
		}
	}
	a.enter(ctx, steps, at)
	// Listing a large process's goroutines takes far longer than a step, and a step moves hardly any of them.
	if was := before.state.Hit; was.Process == step.Hit.Process && was.Goroutine == step.Hit.Goroutine {
		a.stop.threads, a.stop.listing, a.stop.hasListed = before.threads, before.listing, before.hasListed
	}
}

// setInCopy makes a what-if. A stopped event follows, since every value on show now has another basis.
func (a *adapter) setInCopy(ctx context.Context, request api.SetRequest) (any, error) {
	step, err := client.Outlast(ctx, a.session.Client, api.StepCopy, request.InCopy())
	if err != nil {
		return nil, err
	}
	a.afterwards(func() {
		a.arriveInCopy(ctx, api.StepSet, step)
		a.event("stopped", a.stop.describe(a.armed()))
	})
	if step.Now == nil {
		step.Now = &api.Variable{Value: request.Value, Basis: api.WhatIf}
	}
	return protocol.SetVariableResponseBody{Value: render.Escape(render.Marked(*step.Now)), Type: render.Escape(step.Now.Type)}, nil
}

// runToWrite goes to the next write of the data breakpoint, or the last. It reports false if the snapshot on show has none.
func (a *adapter) runToWrite(ctx context.Context, back bool) bool {
	if !a.inSnapshot() || !a.watchpoint.IsIn(a.stop.hitID()) {
		return false
	}
	request, err := a.watchpoint.Request(ctx, a.session.Client, a.stop.hitID(), back)
	if err != nil {
		a.afterwards(func() { a.stayFor(err) })
	} else {
		a.stepCopy(ctx, request, 1)
	}
	return true
}

var errNoCopy = errors.New("only a snapshot's variables can be watched; enter `:keep` to make one of a stop")

// dataBreakpointInfo answers with a client.Watchpoint as the id, or with no id and the reason.
func (a *adapter) dataBreakpointInfo(ctx context.Context, arguments protocol.DataBreakpointInfoArguments) (any, error) {
	watchpoint, err := a.watchpointFor(ctx, arguments)
	if err != nil {
		return protocol.DataBreakpointInfoResponseBody{Description: render.Escape(err.Error())}, nil //nolint:nilerr // the protocol's way to refuse
	}
	id, err := json.Marshal(watchpoint)
	return protocol.DataBreakpointInfoResponseBody{DataId: string(id), Description: render.Escape(watchpoint.Expr), AccessTypes: []protocol.DataBreakpointAccessType{"write"}}, err
}

func (a *adapter) watchpointFor(ctx context.Context, arguments protocol.DataBreakpointInfoArguments) (none client.Watchpoint, _ error) {
	if !a.inSnapshot() {
		return none, errNoCopy
	}
	if arguments.VariablesReference == 0 {
		scope, err := a.frameScope(ctx, arguments.FrameId)
		if err != nil {
			return none, err
		}
		return client.NewWatchpoint(ctx, a.session.Client, scope, arguments.Name)
	}
	c, err := a.containerAt(arguments.VariablesReference)
	if err != nil {
		return none, err
	}
	if c.exprs[arguments.Name] == "" {
		return none, errors.New("no expression names this value")
	}
	return client.NewWatchpoint(ctx, a.session.Client, c.scope, c.exprs[arguments.Name])
}

// setDataBreakpoints takes the last that is of the snapshot on show.
func (a *adapter) setDataBreakpoints(_ context.Context, arguments protocol.SetDataBreakpointsArguments) (any, error) {
	a.watchpoint = client.Watchpoint{}
	views := make([]protocol.Breakpoint, len(arguments.Breakpoints))
	for i := len(views) - 1; i >= 0; i-- {
		var watchpoint client.Watchpoint
		switch b := arguments.Breakpoints[i]; {
		case json.Unmarshal([]byte(b.DataId), &watchpoint) != nil || !a.inSnapshot() || !watchpoint.IsIn(a.stop.hitID()):
			views[i].Message = "it is not of the snapshot that is open"
		case b.Condition != "" || b.HitCondition != "" || b.AccessType != "" && b.AccessType != "write":
			views[i].Message = "a data breakpoint stops at every write, and takes no condition"
		case a.watchpoint.Expr != "":
			views[i].Message = "only one value can be watched at a time"
		default:
			a.watchpoint, views[i].Verified = watchpoint, true
		}
	}
	return protocol.SetDataBreakpointsResponseBody{Breakpoints: views}, nil
}
