package agent

import (
	"context"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/rpc"
	"lull.example/lull/internal/store"
)

const reclaimKey = "rest"

// toReclaim is the part of the coordinator's log that has yet to be searched for
// hits that this host's disk lost. It is stored, so that a restart goes on with it.
var toReclaim = store.Table[hostapi.LogRange]("reclaim")

// resumeHits returns the index in the outbox after which the coordinator needs hits.
func (a *agent) resumeHits(welcome hostapi.Welcome) (uint64, error) {
	if !a.outbox.belongsTo(welcome.Orders.Fleet) {
		return a.outbox.newest(), nil
	}
	through, err := a.outbox.resume(welcome.HitsThrough)
	if err == nil && through == 0 && !welcome.HitsHeld.IsEmpty() { // it has hits from a log that this is not
		err = toReclaim.Save(a.db, reclaimKey, welcome.HitsHeld)
	}
	return through, err
}

// reclaimHits puts back in the outbox what only the coordinator still has.
func (a *agent) reclaimHits(ctx context.Context, client *rpc.Client) error {
	rest, err := toReclaim.Load(a.db, reclaimKey)
	for err == nil && !rest.IsEmpty() {
		var page hostapi.Reclaimed
		if page, err = hostapi.Reclaim.Call(ctx, client, rest); err != nil {
			return err
		}
		if err := a.outbox.addAndWait(ctx, page.Hits...); err != nil {
			return err
		}
		rest = page.Rest
		err = toReclaim.Save(a.db, reclaimKey, rest)
	}
	return err
}
