package prompt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/front/client"
)

// takesNow matches the arguments of a snapshot with no breakpoint.
var takesNow = lazy.Regexp(`^--?(request|group)\b`)

func (p *prompt) snapshot(ctx context.Context, args string) error {
	if !takesNow().MatchString(args) {
		return p.setBreakpoint(ctx, args, api.BreakpointSpec{Snapshot: true})
	}
	var request api.TakeRequest
	flags := newFlags()
	client.TakeFlags(flags, &request)
	_, err := parse(flags, args, 0)
	if err != nil {
		return err
	}
	taken, err := api.TakeSnapshot.Call(ctx, p.rpc, request)
	if err != nil {
		return err
	}
	return p.hit(ctx, taken.Hit.ID)
}

// keep resumes, and goes on reading the stop.
func (p *prompt) keep(ctx context.Context, _ string) error {
	return show(ctx, p, api.Continue, api.ContinueRequest{Stop: p.shown.Stop, Keep: true}, func(state api.FleetState) {
		scope := p.scope
		p.arrive(ctx, state)
		p.out.Linef("The stop is kept as hit %s.", state.Kept.ID)
		if scope.Hit = state.Kept.ID; !p.session.Holds(state) {
			p.choose(scope)
		}
	})
}

var errNoRecord = errors.New("no record is selected; make one with `break --record N`, or select one with `hit ID`")

// recorded returns the steps of the selected hit, and its place among them.
func (p *prompt) recorded(ctx context.Context) (steps []api.Hit, at int, _ error) {
	if p.scope.Hit == "" {
		return nil, 0, errNoRecord
	}
	list, err := api.GetSteps.Call(ctx, p.rpc, api.HitRequest{Hit: p.scope.Hit})
	return list.Steps, slices.IndexFunc(list.Steps, func(step api.Hit) bool { return step.ID == p.scope.Hit }), err
}

func (p *prompt) steps(ctx context.Context, args string) error {
	option, expr := cutWord(args)
	if option != "" && (option != "--changes" || expr == "") {
		return errors.New("write `steps`, or `steps --changes EXPR`")
	}
	if p.scope.Hit == "" {
		return errNoRecord
	}
	list, err := client.StepsOf(ctx, p.rpc, p.scope.Hit, expr)
	if err == nil {
		p.out.Steps(list, p.scope.Hit)
	}
	return err
}

func (p *prompt) back(ctx context.Context, args string) error { return p.travel(ctx, args, -1) }

func (p *prompt) forward(ctx context.Context, args string) error { return p.travel(ctx, args, 1) }

// stepOutInRecord goes to the first recorded step in a caller.
func (p *prompt) stepOutInRecord(ctx context.Context, args string) error {
	count, err := number(args, 1)
	if err != nil {
		return err
	}
	steps, from, err := p.recorded(ctx)
	if err != nil {
		return err
	}
	to := max(from, 0)
	for ; count > 0 && len(steps) > 1; count-- {
		if to, err = client.StepInRecord(ctx, p.rpc, steps, to, api.StepOut); to == 0 {
			return cmp.Or(err, errors.New("the record ends before that step does"))
		}
	}
	return p.forward(ctx, strconv.Itoa(to-from))
}

// travel selects another step of a record, and shows how its frame's variables differ.
func (p *prompt) travel(ctx context.Context, args string, direction int) error {
	count, err := number(args, 1)
	if err != nil {
		return err
	}
	if inCopy, err := p.isInCopy(ctx); err != nil {
		return err
	} else if inCopy {
		return p.stepCopy(ctx, api.CopyStepRequest{Kind: map[int]api.StepKind{-1: api.StepBack, 1: api.StepOver}[direction]}, count)
	}
	steps, from, err := p.recorded(ctx)
	if err != nil {
		return err
	}
	to := max(0, min(from+direction*min(count, len(steps)), len(steps)-1))
	switch {
	case len(steps) == 1:
		return errors.New("this hit has no recorded steps; `break --record N` makes some")
	case to == from && count > 0:
		return fmt.Errorf("the record has no step %s this one", map[int]string{-1: "before", 1: "after"}[direction])
	}
	p.out.Linef("Step %d of %d.", to, len(steps)-1)
	if err := p.visit(ctx, api.Scope{Hit: steps[to].ID}); err != nil {
		return err
	}
	return p.showChanges(ctx, steps[from], steps[to])
}

// showChanges shows the variables that differ between two steps, if both are in the same function.
func (p *prompt) showChanges(ctx context.Context, a, b api.Hit) error {
	if a.Process != b.Process || a.Goroutine != b.Goroutine || a.Function != b.Function {
		return nil
	}
	before, err := api.GetLocals.Call(ctx, p.rpc, api.LocalsRequest{Scope: api.Scope{Hit: a.ID}})
	if err != nil {
		return err
	}
	return show(ctx, p, api.GetLocals, api.LocalsRequest{Scope: api.Scope{Hit: b.ID}}, func(after api.VariableList) { p.out.Changes(before.Variables, after.Variables) })
}

func (p *prompt) save(ctx context.Context, file string) error {
	if file == "" {
		return errUsage
	}
	if p.scope.Hit == "" {
		return errors.New("no snapshot is selected; `keep` makes one of a stop, and `hit ID` selects one")
	}
	_, err := client.Save(ctx, p.rpc, p.scope.Hit, file)
	if err == nil {
		p.out.Linef("Saved, with any secrets that the services' memory has. `lull open %s` reads it with no fleet.", file)
	}
	return err
}
