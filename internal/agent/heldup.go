package agent

import (
	"context"
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

const (
	// heldUpAge is far longer than a pass waits for its number if nothing is wrong.
	heldUpAge = 2 * time.Second
	// lastHitsTimeout leaves time to answer, though the coordinator may be slow to store them.
	lastHitsTimeout = 250 * time.Millisecond
)

// callBack answers hostapi.CallBack. A pass waits on the disk for a reader only if none has answered.
func (a *hitService) callBack(ctx context.Context, none api.None) (heldUp []int, err error) {
	if _, err := uplink.Insist(ctx, &a.uplink, hostapi.Echo, none); err != nil {
		return nil, err
	}
	heldUp = slices.Concat(slices.Collect(maps.Keys(a.unread.Waiting())), a.outbox.UnjudgedSince(a.fleetNow().Add(-heldUpAge)))
	if len(heldUp) == 0 && a.outbox.Undelivered() < floodHits { // the last of them may have just left for the coordinator
		sending, cancel := context.WithTimeout(ctx, lastHitsTimeout)
		defer cancel()
		a.storeBatches(sending)
		a.uplink.AwaitReported(sending, 0, a.outbox.Newest())
	}
	return heldUp, nil
}
