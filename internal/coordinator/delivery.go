package coordinator

import (
	"context"
	"log/slog"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/hostapi"
)

const retryPause = 100 * time.Millisecond

// deliver keeps a host's copy of the orders up to date until its session ends.
func (c *rosterService) deliver(link *hosts.Link, have *intents.Orders) {
	sendAll := true // the first call also proves that the agent can be reached
	unsure := false // a call that failed may have been applied
	for link.Ctx.Err() == nil {
		next := c.orders.Changed.Next()
		want := c.orders.Get()
		if want == have && !sendAll {
			select {
			case <-next:
			case <-link.Ctx.Done():
			}
			continue
		}
		if intents.Difference(have, want) == (intents.Changes{Roster: true}) {
			// Every join changes the roster for every host, so let a wave of them gather.
			c.awaitOtherChange(link.Ctx, want, time.Duration(len(want.Roster.ByID))*2*time.Millisecond)
			want = c.orders.Get()
		}
		if c.tickets.refuseRevoked(link.Ticket, want) != nil { // it must not learn the next key
			link.End()
			return
		}
		request := c.applyRequest(have, want, unsure)
		request.Serial = c.hosts.InventoryOf(link).Serial
		inventory, err := hostapi.Apply.Call(link.Ctx, link.Client, request)
		if unsure = err != nil; unsure {
			slog.Debug("cannot deliver orders", "host", link.Name, "error", err)
			notify.Sleep(link.Ctx, retryPause)
			continue
		}
		have, sendAll = want, false
		c.hosts.Applied(link, want.Version, inventory)
	}
}

// awaitOtherChange waits for a while, or until more than the roster has changed.
func (c *rosterService) awaitOtherChange(ctx context.Context, since *intents.Orders, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_ = c.orders.Changed.Until(ctx, func() bool {
		changed := intents.Difference(since, c.orders.Get())
		return changed.Intents || changed.Revocations
	})
}

func (c *rosterService) applyRequest(have, orders *intents.Orders, whole bool) hostapi.ApplyRequest {
	changed := intents.Difference(have, orders)
	request := hostapi.ApplyRequest{Version: orders.Version, Revocations: orders.Revocations}
	if changed.Revocations {
		request.Key = c.tickets.clockKey(orders)
	}
	if changed.Intents {
		request.Intents = orders.Intents.PatchFrom(have.Intents, whole)
	}
	if changed.Roster {
		request.Roster = orders.Roster.PatchFrom(have.Roster, whole)
	}
	return request
}
