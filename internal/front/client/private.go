package client

import (
	"context"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// IsSnapshot reports whether a hit, which may be empty, is one that private steps can go on from: a snapshot's, or that of such a step.
func IsSnapshot(ctx context.Context, c *rpc.Client, hit string) (bool, error) {
	if _, path := api.CutPath(hit); hit == "" || path != "" {
		return hit != "", nil
	}
	stack, err := api.GetStack.Call(ctx, c, api.StackRequest{Hit: hit})
	return stack.Snapshot, err
}

// WithCheckpoints gives them to a breakpoint that takes snapshots, for a front end whose user will step on from those.
func WithCheckpoints(spec api.BreakpointSpec) api.BreakpointSpec {
	spec.Checkpoints = spec.Snapshot && spec.Record == 0
	return spec
}

// failoverTime is longer than it takes to elect a leader, or to restart a reader.
const failoverTime = 15 * time.Second

// Outlast repeats a call that changes nothing, while a lost leader or reader is replaced. A private step is such a call.
func Outlast[Request, Reply any](ctx context.Context, c *rpc.Client, method rpc.Method[Request, Reply], request Request) (Reply, error) {
	for began := time.Now(); ; {
		reply, err := method.Call(ctx, c, request)
		if rpc.CodeOf(err) != rpc.Unavailable || time.Since(began) > failoverTime || !rest(ctx) {
			return reply, err
		}
	}
}

// Read makes a call that reads a hit. It outlasts a failover if that hit is a snapshot, which will still be there. A live stop may not be.
func Read[Request, Reply any](ctx context.Context, c *rpc.Client, isSnapshot bool, method rpc.Method[Request, Reply], request Request) (Reply, error) {
	if isSnapshot {
		return Outlast(ctx, c, method, request)
	}
	return method.Call(ctx, c, request)
}

// A Watchpoint is an expression whose writes a client runs to, in a private copy.
// It names its frame by the function, since steps change the frames' numbers.
type Watchpoint struct{ Snapshot, Process, Function, Expr string }

// NewWatchpoint returns one for an expression in a frame of a snapshot, or of a private step.
func NewWatchpoint(ctx context.Context, c *rpc.Client, scope api.Scope, expr string) (Watchpoint, error) {
	frame, err := Frame(ctx, c, scope)
	if err == nil {
		_, err = api.Eval.Call(ctx, c, api.EvalRequest{Scope: scope, Expr: expr})
	}
	snapshot, _ := api.CutPath(scope.Hit)
	return Watchpoint{snapshot, frame.Process, frame.Function, expr}, err
}

// IsIn reports whether a hit is the watchpoint's snapshot, or a private step from there.
func (w Watchpoint) IsIn(hit string) bool {
	snapshot, _ := api.CutPath(hit)
	return w.Snapshot != "" && w.Snapshot == snapshot
}

// Request returns the step from a hit to the next write, or back to the last.
func (w Watchpoint) Request(ctx context.Context, c *rpc.Client, hit string, back bool) (api.CopyStepRequest, error) {
	stack, err := Outlast(ctx, c, api.GetStack, api.StackRequest{Hit: hit})
	frame := slices.IndexFunc(stack.Frames, func(f api.Frame) bool { return f.Process == w.Process && f.Function == w.Function })
	if frame < 0 && err == nil {
		err = rpc.Errorf(rpc.Conflict, "%s is watched in %s, which has returned; remove that watchpoint, or step back", w.Expr, w.Function)
	}
	return api.CopyStepRequest{Scope: api.Scope{Hit: hit, Frame: frame}, Kind: api.StepChanges, Expr: w.Expr, Back: back}, err
}
