package dap

import (
	"context"
	"errors"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
)

// The editor sees a snapshot as a stop, and moves between its steps with no word to the fleet.

// A record is a snapshot's hit and its steps, and the one that is shown.
type record struct {
	steps []api.Hit
	at    int
}

func (a *adapter) inSnapshot() bool { return a.stop != nil && a.stop.record != nil }

func (a *adapter) openSnapshot(ctx context.Context, hit string) {
	list, err := api.GetSteps.Call(ctx, a.session.Client, api.HitRequest{Hit: hit})
	if rpc.CodeOf(err) == rpc.NotFound {
		stack, _ := api.GetStack.Call(ctx, a.session.Client, api.StackRequest{Hit: hit}) // the first error says more
		if stack.Hit != nil && stack.Hit.Kind == api.HitCapture {
			list.Steps, err = []api.Hit{*stack.Hit}, nil
		}
	}
	if err != nil {
		a.sayf("Hit %s cannot be opened: %v", hit, err)
		return
	}
	a.sayf("Reading hit %s, with %d recorded steps. %s", hit, len(list.Steps)-1, list.Steps[0].Note)
	if a.heldStop != 0 {
		a.sayf("The fleet is still paused for you. Continue past this hit to return to your stop.")
	}
	a.showStep(ctx, list.Steps, max(0, slices.IndexFunc(list.Steps, func(step api.Hit) bool { return step.ID == hit })))
}

func (a *adapter) showStep(ctx context.Context, steps []api.Hit, at int) {
	a.stop = newStop(api.FleetState{Hit: &steps[at]})
	a.stop.record, a.stop.failure = &record{steps, at}, a.failureAt(ctx, &steps[at])
	a.event("stopped", a.stop.describe(a.armed()))
}

// travel moves by some steps, or as far as the record goes.
func (a *adapter) travel(ctx context.Context, by int) {
	r := a.stop.record
	a.afterwards(func() {
		to := max(0, min(r.at+by, len(r.steps)-1))
		if to == r.at {
			a.sayf("No step was recorded beyond this one.")
		}
		a.showStep(ctx, r.steps, to)
	})
}

// stepInRecord goes to the next step that is in no deeper a frame, or for Step Out in a caller's. Step Into takes any.
func (a *adapter) stepInRecord(ctx context.Context, kind api.StepKind) error {
	r := a.stop.record
	if kind != api.StepOver && kind != api.StepOut {
		a.travel(ctx, 1)
		return nil
	}
	to, err := client.StepInRecord(ctx, a.session.Client, r.steps, r.at, kind)
	if to != 0 {
		a.travel(ctx, to-r.at)
		return nil
	}
	a.afterwards(func() {
		if err == nil {
			a.sayf("The record ends before that step does.")
		}
		a.showStep(ctx, r.steps, r.at)
	})
	return err
}

// goBack returns the handler that goes back so many steps.
func goBack(steps int) handler {
	return func(a *adapter, ctx context.Context, _ anything) (any, error) {
		if !a.inSnapshot() {
			a.stopAgain(ctx)
			return nil, errors.New(`only recorded steps go backward; attach with "record": N, or with the "hit" of a record`)
		}
		a.travel(ctx, -steps)
		return nil, nil
	}
}

// continueInSnapshot goes to the last step, and from there to the next snapshot or back to the fleet.
func (a *adapter) continueInSnapshot(ctx context.Context) {
	if r := a.stop.record; r.at < len(r.steps)-1 {
		a.travel(ctx, api.MaxRecord)
		return
	}
	a.stop = nil
	a.afterwards(func() { a.followFleet(ctx) })
}

// openWaiting opens the oldest snapshot that came while the editor was showing something else.
func (a *adapter) openWaiting(ctx context.Context) {
	for a.stop == nil && len(a.waiting) > 0 {
		hit := a.waiting[0]
		a.waiting = a.waiting[1:]
		a.openSnapshot(ctx, hit)
	}
}
