package prompt

import (
	"context"
	"errors"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/front/client"
)

// readsSnapshot reports whether a snapshot is selected, and no stop of the user's own waits for the steps.
func (p *prompt) readsSnapshot(ctx context.Context) (bool, error) {
	if _, path := api.CutPath(p.scope.Hit); path == "" && p.session.Holds(p.shown) {
		return false, nil
	}
	return client.IsSnapshot(ctx, p.rpc, p.scope.Hit)
}

// isInCopy reports whether the step keys take private steps. In a record they move through its true steps instead.
func (p *prompt) isInCopy(ctx context.Context) (bool, error) {
	isCopy, err := p.readsSnapshot(ctx)
	if _, path := api.CutPath(p.scope.Hit); !isCopy || path != "" {
		return isCopy, err
	}
	steps, _, err := p.recorded(ctx)
	return len(steps) == 1, err
}

// stepCopy takes a private step so many times from the selected hit, and selects where each ends.
func (p *prompt) stepCopy(ctx context.Context, request api.CopyStepRequest, count int) error {
	before, err := client.Outlast(ctx, p.rpc, api.GetStack, api.StackRequest{Hit: p.scope.Hit})
	if err != nil {
		return err
	}
	for from := *before.Hit; count > 0; count-- {
		request.Hit = from.ID
		step, err := client.Outlast(ctx, p.rpc, api.StepCopy, request)
		if err != nil {
			return err
		}
		p.out.CopyStep(request.Kind, step)
		if request.Kind == api.StepSet { // its frame stays selected
			p.scope.Hit = step.Hit.ID
			return nil
		}
		p.choose(api.Scope{Hit: step.Hit.ID})
		_ = p.source(ctx, api.Frame{Process: step.Hit.Process, File: step.Hit.File, Line: step.Hit.Line, Hit: step.Hit.ID}) // `list` reports a missing file
		if err := errors.Join(p.showChanges(ctx, from, step.Hit), p.showDisplays(ctx, 0)); err != nil {
			return err
		}
		from = step.Hit
	}
	return nil
}

// changesOptions matches those of `until --changes`. The expression may have spaces, and needs no quotes.
var changesOptions = lazy.Regexp(`^(--?back +)?--?changes\b[ =]?(.*?)( +--?back)?$`)

func (p *prompt) untilChanges(ctx context.Context, expr string, back bool) error {
	if strings.TrimSpace(expr) == "" {
		return errUsage
	}
	if isCopy, err := client.IsSnapshot(ctx, p.rpc, p.scope.Hit); err != nil {
		return err
	} else if !isCopy {
		return errors.New("`until --changes` works in a snapshot; `keep` makes one of a stop, and `hit ID` selects one")
	}
	return p.stepCopy(ctx, api.CopyStepRequest{Scope: p.scope, Kind: api.StepChanges, Expr: expr, Back: back}, 1)
}
