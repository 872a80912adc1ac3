package coordinator

import (
	"cmp"
	"context"
	"encoding/hex"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hostapi"
)

const (
	// recoveryGrace is how long a coordinator that knows no host waits for one
	// from an earlier run. Agents try several times a second.
	recoveryGrace = time.Second
	// recoveryLimit is how long it waits for known hosts before it goes on without them.
	recoveryLimit = 4 * time.Second
)

// recoveries counts the reasons to doubt that the orders and hits are complete.
type recoveries struct {
	pending atomic.Int32
	changed notify.Signal
}

func (r *recoveries) begin() { r.pending.Add(1) }

func (r *recoveries) end() {
	r.pending.Add(-1)
	r.changed.Broadcast()
}

// await waits until the agents have said what they know.
func (r *recoveries) await(ctx context.Context) error {
	return r.changed.Until(ctx, func() bool { return r.pending.Load() == 0 })
}

// recover waits until the agents have brought the orders and hits up to date,
// since the disk may be old or empty. It ends a recovery that its caller began.
func (c *rosterService) recover(ctx context.Context, ranBefore bool) {
	defer c.recoveries.end()
	if !ranBefore {
		return
	}
	if len(c.orders.Get().Roster.ByID) == 0 {
		notify.Sleep(ctx, recoveryGrace)
	}
	waiting, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	_ = c.hosts.Until(waiting, func() bool { return len(c.hostsBehind()) == 0 })
	for _, intent := range c.orders.Get().Intents.ByID {
		c.sessions.touch(holderOf(intent))
	}
	c.clock.updateDemand(0)
}

// awaitAdmission keeps a host waiting while others may still bring news: that its
// ticket was revoked, or, if it is new, which ids are taken.
func (c *rosterService) awaitAdmission(ctx context.Context, name string) error {
	notify.Sleep(ctx, time.Until(c.graceEnds))
	if hostID(c.orders.Get().Roster, name) == 0 {
		if err := c.recoveries.await(ctx); err != nil {
			return err
		}
	}
	return cmp.Or(ctx.Err(), c.tickets.checkRevoked(ctx))
}

// learnFrom merges an agent's copy of the orders, if they are this fleet's.
func (c *rosterService) learnFrom(request hostapi.JoinRequest) {
	var tookOver bool
	c.changeRoster(func(orders *hostapi.Orders) {
		if tookOver = c.shouldTakeOver(*orders, request); tookOver {
			c.recoveries.begin()
			// Hosts that came first have ids that mean others in that fleet. They will join again.
			*orders = hostapi.Orders{Fleet: request.Orders.Fleet, Revocations: orders.Revocations}
		}
		if orders.Fleet == request.Orders.Fleet {
			*orders = orders.Merge(request.Orders)
		}
	})
	if tookOver { // it started as a new fleet's coordinator, and must now start as a returning one
		c.clock.Relearn()
		go c.recover(c.ctx, true)
	}
}

// shouldTakeOver reports whether this coordinator, having a new identity and no
// breakpoint yet, replaces the one of an agent whose processes still run.
func (c *rosterService) shouldTakeOver(orders hostapi.Orders, request hostapi.JoinRequest) bool {
	isNew := orders.Fleet == c.tickets.ownFleet() && orders.Intents.LastID == 0
	return isNew && request.Orders.Fleet != "" && request.Orders.Fleet != orders.Fleet && len(request.Inventory.Processes) > 0
}

// ownFleet is the name of a fleet that began with this identity.
func (c *tickets) ownFleet() string { return hex.EncodeToString(c.issuer.Identity.Fingerprint[:8]) }
