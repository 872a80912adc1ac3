package stacks

import (
	"cmp"
	"context"
	"fmt"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
)

// frameIn returns the frame that a scope picks, and the stack that it is in.
func (c *Service) frameIn(ctx context.Context, scope api.Scope) (frame api.Frame, stack recording, err error) {
	if scope.Process != "" && scope.Goroutine == 0 {
		process, stack, err := c.processIn(ctx, scope.Hit, scope.Process)
		if err == nil && scope.Hit == "" {
			err = c.Floor.CheckStop(scope.Stop)
		}
		return api.Frame{Place: api.Place{Incarnation: process.Incarnation}}, stack, err
	}
	stack, err = c.stack(ctx, api.StackRequest{Hit: scope.Hit, Stop: scope.Stop, Process: scope.Process, Goroutine: scope.Goroutine})
	if err != nil {
		return frame, stack, err
	}
	if scope.Opening {
		scope.Frame = stack.Opening
	}
	if scope.Frame < 0 || scope.Frame >= len(stack.Frames) {
		return frame, stack, rpc.Errorf(rpc.Invalid, "there is no frame %d; the stack has frames 0 to %d", scope.Frame, len(stack.Frames)-1)
	}
	frame = stack.Frames[scope.Frame]
	if frame.Gap == api.GapNotAllowed {
		return frame, stack, access.GroupsOf(ctx).Refuse(fmt.Sprintf("frame %d, in process %s,", scope.Frame, frame.Process))
	}
	if frame.Gap != "" {
		return frame, stack, rpc.Errorf(rpc.Invalid, "frame %d is a gap (%s), which has no variables", scope.Frame, frame.Gap)
	}
	return frame, stack, nil
}

func (c *Service) GetLocals(ctx context.Context, request api.LocalsRequest) (api.VariableList, error) {
	frame, stack, err := c.frameIn(ctx, request.Scope)
	if err != nil {
		return api.VariableList{}, err
	}
	if frame.Place.Message != 0 {
		return readSender(ctx, c, readerapi.ImageLocals, frame.Place, frame.Place)
	}
	if !stack.Live && !stack.Snapshot {
		return stack.locals(ctx, c, frame)
	}
	if part, found := stack.in.lostCallerAt(frame.Place); found {
		list, err := reach.ReadImage(ctx, c.Reach, readerapi.ImageLocals, part, frame.Place)
		stack.in.asEarlier(list.Variables...)
		return list, err
	}
	return ReadIn(ctx, stack.in, readerapi.Locals, frame.Place.Incarnation, frame.Place)
}

func (c *Service) Eval(ctx context.Context, request api.EvalRequest) (api.Variable, error) {
	frame, stack, err := c.frameIn(ctx, request.Scope)
	if err != nil {
		return api.Variable{}, err
	}
	question := readerapi.EvalRequest{Place: frame.Place, Expr: request.Expr, Page: request.Page}
	if frame.Place.Message != 0 {
		return readSender(ctx, c, readerapi.ImageEval, frame.Place, question)
	}
	if !stack.Live && !stack.Snapshot {
		return stack.eval(ctx, c, frame, request)
	}
	if part, found := stack.in.lostCallerAt(frame.Place); found {
		value, err := reach.ReadImage(ctx, c.Reach, readerapi.ImageEval, part, question)
		return stack.in.asEarlier(value)[0], err
	}
	return stack.in.eval(ctx, question)
}

func (c *Service) Set(ctx context.Context, request api.SetRequest) (api.Variable, error) {
	request.Stop = cmp.Or(request.Stop, c.Floor.State().Stop) // so that a frame of one stop is never written in the next
	frame, stack, err := c.frameIn(ctx, request.Scope)
	if err != nil {
		return api.Variable{}, err
	}
	if frame.Place.Message != 0 {
		return api.Variable{}, rpc.Errorf(rpc.Conflict, "that frame sent a message and has moved on, so nothing in it can be set")
	}
	if !stack.Live {
		return api.Variable{}, rpc.Errorf(rpc.Conflict, "that hit is a recording; its request has moved on, so nothing in it can be set")
	}
	who := access.CallerOf(ctx)
	change := floor.Change{User: who.User, Hit: request.Hit, Stop: request.Stop}
	if _, err := c.Floor.Ask(change, nil); err != nil {
		return api.Variable{}, err
	}
	process := c.Hosts.Find(frame.Place.Incarnation)
	c.Fresh.Await(ctx)
	if err := c.Floor.AwaitCopies(ctx); err != nil {
		return api.Variable{}, err
	}
	defer c.Floor.Tell(floor.Changed{})
	defer c.ForgetStacks()
	planned, err := ReadIn(ctx, stack.in, readerapi.PlanSet, frame.Place.Incarnation, readerapi.SetRequest{Place: frame.Place, Target: request.Target, Value: request.Value})
	if err != nil {
		return api.Variable{}, err
	}
	// The record comes first, so that no change can be made without one.
	assignment := fmt.Sprintf("%s = %s in %s %s", request.Target, request.Value, process.Name, frame.Function)
	if err := c.Audit.Write(who.Name, "set", assignment); err != nil {
		return api.Variable{}, err
	}
	if err := c.noteSet(frame.Place.Incarnation); err != nil {
		c.Audit.Post(who.Name, "set not confirmed", assignment+": "+err.Error())
		return api.Variable{}, err
	}
	if _, err = c.Floor.Ask(change, func() error { return c.Tickets.CheckRevoked(ctx) }); err == nil { // it may have waited
		_, err = hosts.Ask(ctx, hostapi.Set, process, planned)
	}
	if err != nil {
		c.Audit.Post(who.Name, "set not confirmed", assignment+": "+err.Error())
		return api.Variable{}, err
	}
	result, err := ReadIn(ctx, stack.in, readerapi.Eval, frame.Place.Incarnation, readerapi.EvalRequest{Place: frame.Place, Expr: request.Target})
	if err != nil { // the assignment may have changed what its own target means
		return api.Variable{Name: request.Target, Value: "(set, but it cannot be read again: " + err.Error() + ")", Unavailable: true}, nil
	}
	return result, nil
}
