package agent

import (
	"context"
	"time"
)

// handOverPatience is how long a host that leaves waits for passes that do not move.
const handOverPatience = 2 * time.Second

// HandOver has the passes that still wait read and counted, since the host may never return. The rest are listed as undecided.
func (a sessionHost) HandOver(ctx context.Context) {
	progress := func() [2]uint64 { return [2]uint64{a.outbox.Newest(), uint64(a.losses.Waiting())} }
	for ctx.Err() == nil {
		if before := progress(); a.drain(ctx) || progress() == before {
			break
		}
	}
	if a.uplink.Connected() {
		a.losses.GiveUpWaiting()
		a.hits.listRuns(true)
		listing, cancel := context.WithTimeout(ctx, handOverPatience)
		defer cancel()
		_ = a.outbox.Flush(listing) // the sums in the inventory still tell of them
		a.uplink.AwaitReported(listing, 0, a.outbox.Newest())
	}
	a.losses.Flush()
	a.uplink.InventoryChanged()
}

// drain waits a little, and reports whether no pass is left.
func (a *agent) drain(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, handOverPatience)
	defer cancel()
	every := func(int) bool { return true }
	a.hits.flushHits(ctx, every)
	_ = a.outbox.PassesChanged.Until(ctx, func() bool { return a.losses.Waiting() == 0 })
	a.hits.flushHits(ctx, every)
	return ctx.Err() == nil
}
