package agent

import (
	"context"
	"math"
	"slices"
	"sync/atomic"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
)

// A catchUp is what a session must do before the outbox and the coordinator have the same hits.
// Until it is done reports set no mark, so the next session starts it again, whatever disks meet then.
type catchUp struct {
	sendAfter uint64           // the index in the outbox after which the coordinator needs hits
	reclaim   hostapi.LogRange // the part of the coordinator's log that may have hits which the outbox lacks
	wholeFrom atomic.Uint64    // the first index in the outbox that may be a mark
}

func (a *agent) planCatchUp(welcome hostapi.Welcome) (plan *catchUp, err error) {
	plan = new(catchUp)
	if !a.outbox.belongsTo(welcome.Orders.Fleet) {
		plan.sendAfter = a.outbox.newest()
		plan.wholeFrom.Store(plan.sendAfter + 1)
		return plan, nil
	}
	plan.sendAfter, err = a.outbox.resume(welcome.HitsThrough)
	if plan.sendAfter == 0 && !welcome.HitsHeld.IsEmpty() { // it has hits from a log that this is not
		plan.reclaim = welcome.HitsHeld
		plan.wholeFrom.Store(math.MaxUint64)
	}
	return plan, err
}

// reclaimHits puts in the outbox what only the coordinator has, until the session ends.
func (a *agent) reclaimHits(ctx context.Context, client *rpc.Client, plan *catchUp) error {
	if !plan.reclaim.IsEmpty() {
		if err := a.reclaimRange(ctx, client, plan.reclaim); err != nil {
			return err
		}
		plan.wholeFrom.Store(a.outbox.newest())
		a.uplink.inventoryChanged() // for a report with the mark
	}
	for {
		missed := peek(&a.uplink, &a.uplink.missedStacks)
		if err := a.reclaimStops(ctx, client); err != nil {
			return err
		}
		if err := a.uplink.await(ctx, func() bool { return a.uplink.missedStacks > missed }); err != nil {
			return err
		}
	}
}

func (a *agent) reclaimRange(ctx context.Context, client *rpc.Client, rest hostapi.LogRange) error {
	kept, err := a.outbox.contents(ctx)
	for err == nil && !rest.IsEmpty() {
		var page hostapi.Reclaimed
		if page, err = hostapi.Reclaim.Call(ctx, client, rest); err != nil {
			return err
		}
		lacking := slices.DeleteFunc(page.Hits, func(record hostapi.HitRecord) bool {
			rank, found := kept[record.ID]
			return found && rank >= record.Rank()
		})
		rest, err = page.Rest, a.outbox.addAndWait(ctx, lacking...)
	}
	return err
}

func (a *agent) fetchStops(context.Context, api.None) (api.None, error) {
	a.uplink.missedStack()
	return api.None{}, nil
}

// reclaimStops fetches the stops and stacks that keepStack did not get.
func (a *agent) reclaimStops(ctx context.Context, client *rpc.Client) error {
	var request hostapi.UncopiedRequest
	for a.outbox.belongsTo(a.orders.get().Fleet) {
		page, err := hostapi.Uncopied.Call(ctx, client, request)
		if len(page.Hits) == 0 || err != nil {
			return err
		}
		if err := a.outbox.addAndWait(ctx, page.Hits...); err != nil {
			return err
		}
		request.After = page.Hits[len(page.Hits)-1].ID
	}
	return nil
}
