package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// StepsOf lists a hit's recorded steps. Given an expression, it keeps those at which that has its first value, or another than before.
func StepsOf(ctx context.Context, c *rpc.Client, hit, expr string) (api.StepList, error) {
	all, err := api.GetSteps.Call(ctx, c, api.HitRequest{Hit: hit})
	if err != nil || expr == "" {
		return all, err
	}
	if isHidden := func(step api.Hit) bool { return step.NotAllowed }; slices.ContainsFunc(all.Steps, isHidden) {
		if all.Steps = slices.DeleteFunc(all.Steps, isHidden); len(all.Steps) == 0 {
			return api.StepList{}, errors.New("all of its steps are in groups that your ticket leaves out")
		}
	}
	readings, err := readAtSteps(ctx, c, all.Steps, expr)
	if err != nil {
		return api.StepList{}, err
	}
	if slices.ContainsFunc(readings, func(r stepReading) bool { return r.value.Masked }) {
		return api.StepList{}, errors.New("some of that value is masked as a credential, so its changes cannot be seen; name a part that is not")
	}
	changes := changesIn(all.Steps, readings)
	if len(changes.Steps) == 0 && len(readings) > 0 {
		return changes, fmt.Errorf("no step has a value for it: %w", readings[0].err)
	}
	return changes, nil
}

// changesIn compares values within a scope, since elsewhere the same name may be another variable. An expression
// is local throughout a function if any step there shows that it is. Otherwise its scope is its process.
func changesIn(steps []api.Hit, readings []stepReading) (changes api.StepList) {
	functionOf := func(step api.Hit) string { return fmt.Sprint(step.Process, " ", step.Goroutine, " ", step.Function) }
	hasLocal := map[string]bool{}
	for i, r := range readings {
		if r.isLocal {
			hasLocal[functionOf(steps[i])] = true
		}
	}
	last := map[string]api.Variable{}
	for i, r := range readings {
		scope := functionOf(steps[i])
		if !hasLocal[scope] {
			scope = steps[i].Process
		}
		if before, isKnown := last[scope]; r.err == nil && (!isKnown || !isSame(before, r.value)) {
			last[scope] = r.value
			changes.Steps, changes.Values = append(changes.Steps, steps[i]), append(changes.Values, r.value)
		}
	}
	return changes
}

// A stepReading is an expression's value at one step.
type stepReading struct {
	isLocal bool // it has another value, or none, among the globals
	value   api.Variable
	err     error
}

// readAtSteps fails if a step could not be asked, since a change may have been there.
func readAtSteps(ctx context.Context, c *rpc.Client, steps []api.Hit, expr string) ([]stepReading, error) {
	const mostAtOnce = 8
	readings := make([]stepReading, len(steps))
	var group errgroup.Group
	group.SetLimit(mostAtOnce)
	for i, step := range steps {
		group.Go(func() error {
			readings[i] = readAtStep(ctx, c, step, expr)
			err := readings[i].err
			if code := rpc.CodeOf(err); readings[i].value.Unavailable || code == rpc.Invalid || code == rpc.Failed {
				return nil
			}
			return err
		})
	}
	return readings, group.Wait()
}

func readAtStep(ctx context.Context, c *rpc.Client, step api.Hit, expr string) (r stepReading) {
	request := api.EvalRequest{Scope: api.Scope{Hit: step.ID}, Expr: expr, Page: api.Page{Depth: api.Whole}}
	r.value, r.err = api.Eval.Call(ctx, c, request)
	if r.value.Unavailable {
		r.err = errors.New(r.value.Value)
	}
	if r.err != nil {
		return r
	}
	request.Process = step.Process // which has only its globals
	global, err := api.Eval.Call(ctx, c, request)
	r.isLocal = err != nil || !isSame(global, r.value)
	return r
}

func isSame(a, b api.Variable) bool {
	return a.Value == b.Value && a.Len == b.Len && slices.EqualFunc(a.Children, b.Children, isSame)
}
