package coordinator

import (
	"context"
	"log/slog"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hostapi"
)

const (
	// deliveryTimeout is the longest that a command waits for one slow host.
	deliveryTimeout = 20 * time.Second
	retryPause      = 100 * time.Millisecond
)

// deliver keeps a host's copy of the orders up to date until its session ends.
func (c *coordinator) deliver(link *hostLink, have *versionedOrders) {
	sendAll := true // the first call also proves that the agent can be reached
	unsure := false // a call that failed may have been applied
	for link.ctx.Err() == nil {
		next := c.orders.changed.Next()
		want := c.orders.get()
		if want == have && !sendAll {
			select {
			case <-next:
			case <-link.ctx.Done():
			}
			continue
		}
		if difference(have, want) == (changes{roster: true}) {
			// Every join changes the roster for every host, so let a wave of them gather.
			c.awaitOtherChange(link.ctx, want, time.Duration(len(want.Roster.ByID))*2*time.Millisecond)
			want = c.orders.get()
		}
		if c.refuseRevoked(link.ticket, want) != nil { // it must not learn the next key
			link.end()
			return
		}
		request := c.applyRequest(have, want, unsure)
		request.Serial = c.hosts.serialOf(link)
		inventory, err := hostapi.Apply.Call(link.ctx, link.client, request)
		if unsure = err != nil; unsure {
			slog.Debug("cannot deliver orders", "host", link.name, "error", err)
			notify.Sleep(link.ctx, retryPause)
			continue
		}
		have, sendAll = want, false
		c.hosts.applied(link, want.version, inventory)
	}
}

// awaitOtherChange waits for a while, or until more than the roster has changed.
func (c *coordinator) awaitOtherChange(ctx context.Context, since *versionedOrders, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_ = c.orders.changed.Until(ctx, func() bool {
		changed := difference(since, c.orders.get())
		return changed.intents || changed.revocations
	})
}

func (c *coordinator) applyRequest(have, orders *versionedOrders, whole bool) hostapi.ApplyRequest {
	changed := difference(have, orders)
	request := hostapi.ApplyRequest{Version: orders.version, Revocations: orders.Revocations}
	if changed.revocations {
		request.Key = c.clockKey(orders)
	}
	if changed.intents {
		request.Intents = orders.Intents.PatchFrom(have.Intents, whole)
	}
	if changed.roster {
		request.Roster = orders.Roster.PatchFrom(have.Roster, whole)
	}
	return request
}

// awaitDelivery waits until every host that is connected, or is about to be again,
// has applied a version of the orders, or has taken too long.
func (c *coordinator) awaitDelivery(ctx context.Context, version uint64) {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	for _, link := range c.hosts.latest() {
		for ; link != nil; link = c.hosts.successor(ctx, link) {
			_ = link.changed.Until(ctx, func() bool { return link.ctx.Err() != nil || link.version.Load() >= version })
			if link.version.Load() >= version || ctx.Err() != nil {
				break
			}
		}
	}
}
