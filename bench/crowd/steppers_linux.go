package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// walkLimit is how long an engineer steps through one request.
const walkLimit = 5 * time.Minute

// A walk is the private steps that an engineer takes from one snapshot.
type walk struct {
	start    attempt
	steps    []step
	services []string // the groups that it came to, in order
	end      error    // why it could not go on; nil if its time was up
}

// A step is timed together with the reading of its stack and variables, as an editor does both.
type step struct {
	began time.Time
	took  time.Duration
	basis api.Basis
}

// keepStepping walks through one request after another, until a time.
func (e engineer) keepStepping(ctx context.Context, think time.Duration, until time.Time) (walks []walk) {
	for time.Now().Before(until) && ctx.Err() == nil {
		w := walk{start: attempt{owner: e.name}}
		w.end = e.beginWalk(ctx, &w.start)
		if w.end == nil {
			w.end = e.stepOn(ctx, &w, think, min(walkLimit, time.Until(until)))
		}
		walks = append(walks, w)
		_ = fleettest.Sleep(ctx, think)
	}
	return walks
}

// beginWalk takes a snapshot with checkpoints in the gateway.
func (e engineer) beginWalk(ctx context.Context, a *attempt) error {
	ctx, cancel := context.WithTimeout(ctx, attemptLimit)
	defer cancel()
	spec := api.BreakpointSpec{Group: "gateway", Location: "shipping.(*Service).acceptFreight", Mine: true, Snapshot: true, Checkpoints: true}
	_, _, err := e.breakAndRead(ctx, a, spec)
	if err != nil {
		return fmt.Errorf("it had no snapshot: %w", err)
	}
	return nil
}

// stepOn steps into each callee until it is in the route's last, and then presses `next`, which takes it back up to the response.
func (e engineer) stepOn(ctx context.Context, w *walk, think, length time.Duration) error {
	for at, began := w.start.hit, time.Now(); time.Since(began) < length && fleettest.Sleep(ctx, think) == nil; {
		pressed := time.Now()
		request := api.CopyStepRequest{Scope: api.Scope{Hit: at}, Kind: api.StepRemote}
		if slices.Contains(w.services, "pricing") {
			request.Kind = api.StepOver
		}
		hit, err := e.stepOnce(ctx, request)
		if err != nil {
			return err
		}
		at, w.steps = hit.ID, append(w.steps, step{pressed, time.Since(pressed), hit.Basis})
		if !slices.Contains(w.services, hit.Group) {
			w.services = append(w.services, hit.Group)
		}
	}
	return nil
}

func (e engineer) stepOnce(ctx context.Context, request api.CopyStepRequest) (api.Hit, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptLimit)
	defer cancel()
	stepped, err := insist(ctx, api.StepCopy, e.lull, request)
	if err != nil {
		return api.Hit{}, err
	}
	stack, err := insist(ctx, api.GetStack, e.lull, api.StackRequest{Hit: stepped.Hit.ID, Detail: api.Detail{Locals: true}})
	if err != nil {
		return api.Hit{}, fmt.Errorf("reading a step: %w", err)
	}
	if !slices.ContainsFunc(stack.Frames, func(f api.Frame) bool { return len(f.Locals) > 0 }) {
		return api.Hit{}, errors.New("a step has no variables")
	}
	return stepped.Hit, nil
}
