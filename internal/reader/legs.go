package reader

import (
	"context"
	"errors"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/readerapi"
)

// planLeg makes one move of a step. Its agent asks for one at a time.
func (r *reader) planLeg(ctx context.Context, about readerapi.About[hostapi.LegRequest]) (hostapi.LegPlan, error) {
	request := about.Request
	return reading(ctx, r, about.Subject, hostapi.LookRequest{Start: request.Start}, request.Move == hostapi.Advance, func(p *inspect.Process, view hostapi.View) (plan hostapi.LegPlan, err error) {
		var hit trap.Hit
		if view.Hit != nil {
			hit = view.Hit.Hit
		} else if request.Move == hostapi.FromHit || request.Move == hostapi.Advance {
			return plan, errors.New("its goroutine ran on, because stops were off; see `lull status`")
		}
		var step *inspect.Step
		switch request.Move {
		case hostapi.FromHit:
			step, err = p.Step(hit, request.Kind)
		case hostapi.ToHandler:
			step, err = p.StepToHandler(request.Goroutines[0])
		case hostapi.ToPlaces:
			step, err = p.StepToPlaces(request.Places, request.Mark, request.Goroutines[0])
		case hostapi.Foresee:
			plan.Outlook, err = p.Outlook(request.Goroutines, request.Deadline)
			return plan, err
		case hostapi.ToCaller:
			if step, plan.Link, err = p.StepToCaller(request.Link); errors.Is(err, inspect.ErrNoOwnCaller) {
				return hostapi.LegPlan{Progress: hostapi.NoOwnCaller, Link: plan.Link}, nil
			}
		default:
			kept, found := r.legs.Load(request.Leg)
			if !found {
				return plan, rpc.Errorf(rpc.Failed, "the reader that planned it has gone")
			}
			step = kept.(*inspect.Step)
			plan.Progress, err = step.Advance(p, hit)
		}
		if err != nil {
			return plan, err
		}
		progress := plan.Progress
		plan = step.Plan()
		if plan.Progress = progress; progress == hostapi.Going || progress == hostapi.Early {
			if _, known := r.legs.Swap(request.Leg, step); !known {
				time.AfterFunc(hostapi.StepLimit, func() { r.legs.Delete(request.Leg) })
			}
			return plan, nil
		}
		r.legs.Delete(request.Leg)
		segment, err := p.AtHit(hit, api.Detail{})
		if i := slices.IndexFunc(segment.Frames, func(f api.Frame) bool { return f.Place.Depth >= plan.Depth }); i >= 0 {
			plan.At = segment.Frames[i]
		}
		return plan, err
	})
}
