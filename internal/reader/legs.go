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

const legLife = hostapi.ReadyLife + hostapi.StepLimit

type keptLeg struct {
	leg    *inspect.Leg
	expiry *time.Timer
}

// planLeg makes one move of a step. Its agent asks for one at a time.
func (r *reader) planLeg(ctx context.Context, about readerapi.About[hostapi.LegRequest]) (hostapi.LegPlan, error) {
	request := about.Request
	var kept keptLeg
	if request.Move == hostapi.Advance || request.Move == hostapi.Review || request.Move == hostapi.Renew {
		found, isKnown := r.legs.Load(request.Leg)
		if !isKnown {
			return hostapi.LegPlan{}, rpc.Errorf(rpc.Failed, "the reader that planned it has gone")
		}
		kept = found.(keptLeg)
		kept.expiry.Reset(legLife)
	}
	if request.Move == hostapi.Renew {
		return hostapi.LegPlan{}, nil
	}
	move := func(p *inspect.Process, view hostapi.View) (hostapi.LegPlan, error) {
		var hit trap.Hit
		if view.Hit != nil {
			hit = view.Hit.Hit
		} else if request.Move == hostapi.FromHit || request.Move == hostapi.Advance {
			return hostapi.LegPlan{}, errors.New("its goroutine had run on, for another step or record, or because its host could hold it no longer")
		}
		next, plan, err := p.PlanLeg(kept.leg, request, hit)
		if next == nil {
			r.legs.Delete(request.Leg)
		} else {
			if kept.expiry == nil {
				kept.expiry = time.AfterFunc(legLife, func() { r.legs.Delete(request.Leg) })
			}
			r.legs.Store(request.Leg, keptLeg{next, kept.expiry})
		}
		plan.Moment = view.Moment
		return plan, err
	}
	if request.View != nil {
		return readingView(ctx, r, about.Subject, *request.View, move)
	}
	return reading(ctx, r, about.Subject, hostapi.LookRequest{Start: request.Start}, move)
}
