package dap

import (
	"context"
	"errors"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
)

// The editor sees a snapshot as a stop, and moves between its recorded steps with no word to the fleet.

// A record is a snapshot's hit and its steps, and the one that is shown.
type record struct {
	steps []api.Hit
	at    int
}

func (a *adapter) inSnapshot() bool { return a.stop != nil && a.stop.record != nil }

// stepsOf returns the record that a hit is in, and its place there. A private step is alone in one.
func (a *adapter) stepsOf(ctx context.Context, hit string) (steps []api.Hit, at int, _ error) {
	if _, path := api.CutPath(hit); path != "" {
		stack, err := client.Outlast(ctx, a.session.Client, api.GetStack, api.StackRequest{Hit: hit})
		if err != nil {
			return nil, 0, err
		}
		return []api.Hit{*stack.Hit}, 0, nil
	}
	list, err := api.GetSteps.Call(ctx, a.session.Client, api.HitRequest{Hit: hit})
	if rpc.CodeOf(err) == rpc.NotFound {
		stack, _ := api.GetStack.Call(ctx, a.session.Client, api.StackRequest{Hit: hit}) // the first error says more
		if stack.Hit != nil && stack.Hit.Kind == api.HitCapture {
			list.Steps, err = []api.Hit{*stack.Hit}, nil
		}
	}
	return list.Steps, max(0, slices.IndexFunc(list.Steps, func(step api.Hit) bool { return step.ID == hit })), err
}

func (a *adapter) openSnapshot(ctx context.Context, hit string) {
	steps, at, err := a.stepsOf(ctx, hit)
	switch {
	case err != nil:
		a.sayf("Hit %s cannot be opened: %v", hit, err)
		return
	case len(steps) > 1:
		a.sayf("Reading hit %s, with %d recorded steps. %s", hit, len(steps)-1, steps[0].Note)
	case steps[0].Kind == api.HitCapture:
		a.sayf("Reading hit %s. %s", hit, steps[0].Note)
	case steps[0].Basis == "":
		a.sayf("Reading hit %s. The step keys run a private copy of it, forward and back. %s", hit, steps[0].Note)
	}
	if a.heldStop != 0 && steps[0].Basis == "" {
		a.sayf("The fleet is still paused for you. Continue past this hit to return to your stop.")
	}
	a.showStep(ctx, steps, at)
}

func (a *adapter) showStep(ctx context.Context, steps []api.Hit, at int) {
	a.enter(ctx, steps, at)
	a.event("stopped", a.stop.describe(a.armed()))
}

// enter makes one of a record's steps the stop.
func (a *adapter) enter(ctx context.Context, steps []api.Hit, at int) {
	a.stop = newStop(api.FleetState{Hit: &steps[at]})
	a.stop.record, a.stop.failure = &record{steps, at}, a.failureAt(ctx, &steps[at])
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

var errLiveGoesForward = errors.New("only a snapshot goes backward; enter `:keep` to make one of this stop, or `:snapshots` for your next hits")

func (a *adapter) stepBack(ctx context.Context, _ anything) (any, error) {
	switch {
	case !a.inSnapshot():
		a.stopAgain(ctx)
		return nil, errLiveGoesForward
	case a.inCopy():
		a.stepCopy(ctx, api.CopyStepRequest{Kind: api.StepBack}, 1)
	default:
		a.travel(ctx, -1)
	}
	return nil, nil
}

// reverseContinue goes to the last write of the data breakpoint, or with none to where the steps began.
func (a *adapter) reverseContinue(ctx context.Context, _ anything) (any, error) {
	if !a.inSnapshot() {
		a.stopAgain(ctx)
		return nil, errLiveGoesForward
	}
	switch snapshot, path := api.CutPath(a.stop.hitID()); {
	case a.runToWrite(ctx, true):
	case path == "":
		a.travel(ctx, -api.MaxRecord)
	default:
		a.afterwards(func() {
			if steps, at, err := a.stepsOf(ctx, snapshot); err != nil {
				a.stayFor(err)
			} else {
				a.showStep(ctx, steps, at)
			}
		})
	}
	return nil, nil
}

// continueInSnapshot goes to the next write of the data breakpoint. With none it goes to a record's last step, and from there to the next snapshot or back to the fleet.
func (a *adapter) continueInSnapshot(ctx context.Context) {
	if a.runToWrite(ctx, false) {
		return
	}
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
