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
	readings, err := readAtSteps(ctx, c, all.Steps, expr)
	if err != nil {
		return api.StepList{}, err
	}
	var changes api.StepList
	last := map[string]api.Variable{}
	for i, r := range readings {
		before, isKnown := last[r.scope]
		if r.err == nil && (!isKnown || !isSame(before, r.value)) {
			last[r.scope] = r.value
			changes.Steps, changes.Values = append(changes.Steps, all.Steps[i]), append(changes.Values, r.value)
		}
	}
	if len(changes.Steps) == 0 && len(readings) > 0 {
		return changes, fmt.Errorf("no step has a value for it: %w", readings[0].err)
	}
	return changes, nil
}

// A stepReading is an expression's value at one step. In another scope the same name may be another variable.
type stepReading struct {
	scope string
	value api.Variable
	err   error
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
	r.scope = step.Process
	if err != nil || !isSame(global, r.value) {
		r.scope = fmt.Sprint(step.Process, " ", step.Goroutine, " ", step.Function)
	}
	return r
}

func isSame(a, b api.Variable) bool {
	return a.Value == b.Value && a.Len == b.Len && slices.EqualFunc(a.Children, b.Children, isSame)
}
