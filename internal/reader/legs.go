package reader

import (
	"context"
	"errors"
	"time"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/readerapi"
)

// planLeg makes one move of a step. Its agent asks for one at a time.
func (r *reader) planLeg(ctx context.Context, about readerapi.About[hostapi.LegRequest]) (hostapi.LegPlan, error) {
	request := about.Request
	var leg *inspect.Leg
	if request.Move == hostapi.Advance || request.Move == hostapi.Review {
		kept, found := r.legs.Load(request.Leg)
		if !found {
			return hostapi.LegPlan{}, rpc.Errorf(rpc.Failed, "the reader that planned it has gone")
		}
		leg = kept.(*inspect.Leg)
	}
	move := func(p *inspect.Process, view hostapi.View) (hostapi.LegPlan, error) {
		var hit trap.Hit
		if view.Hit != nil {
			hit = view.Hit.Hit
		} else if request.Move == hostapi.FromHit || request.Move == hostapi.Advance {
			return hostapi.LegPlan{}, errors.New("its goroutine had run on, for another step or record, or because its host could hold it no longer")
		}
		next, plan, err := p.PlanLeg(leg, request, hit)
		if next == nil {
			r.legs.Delete(request.Leg)
		} else if _, known := r.legs.Swap(request.Leg, next); !known {
			time.AfterFunc(hostapi.ReadyLife+hostapi.StepLimit, func() { r.legs.Delete(request.Leg) })
		}
		plan.Moment = view.Moment
		return plan, err
	}
	if request.View != nil {
		return readingView(ctx, r, about.Subject, *request.View, move)
	}
	return reading(ctx, r, about.Subject, hostapi.LookRequest{Start: request.Start}, move)
}
