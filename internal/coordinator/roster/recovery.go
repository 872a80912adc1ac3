package roster

import (
	"cmp"
	"context"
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

// Recoveries counts the reasons to doubt that the orders and hits are complete.
type Recoveries struct {
	pending atomic.Int32
	changed notify.Signal
}

func (r *Recoveries) begin() { r.pending.Add(1) }

func (r *Recoveries) end() {
	r.pending.Add(-1)
	r.changed.Broadcast()
}

// Await waits until the agents have said what they know.
func (r *Recoveries) Await(ctx context.Context) error {
	return r.changed.Until(ctx, func() bool { return r.pending.Load() == 0 })
}

// recover waits until the agents have brought the orders and hits up to date,
// since the disk may be old or empty. It ends a recovery that its caller began.
func (r *Roster) recover(ctx context.Context, ranBefore bool) {
	defer r.config.Recoveries.end()
	if !ranBefore {
		return
	}
	if len(r.config.Orders.Get().Roster.ByID) == 0 {
		notify.Sleep(ctx, recoveryGrace)
	}
	waiting, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	_ = r.config.Hosts.Until(waiting, func() bool { return len(r.config.Hosts.Behind(r.config.Orders.Get().Roster)) == 0 })
	r.config.Recovered()
	r.config.HostsChanged()
}

// awaitAdmission keeps a host waiting while others may still bring news: that its
// ticket was revoked, or, if it is new, which ids are taken.
func (r *Roster) awaitAdmission(ctx context.Context, name string) error {
	notify.Sleep(ctx, time.Until(r.graceEnds))
	if hostID(r.config.Orders.Get().Roster, name) == 0 {
		if err := r.config.Recoveries.Await(ctx); err != nil {
			return err
		}
	}
	return cmp.Or(ctx.Err(), r.config.Tickets.RefuseRevoked(r.config.Caller(ctx).Claim, r.config.Orders.Get()))
}

// learnFrom merges an agent's copy of the orders, if they are this fleet's.
func (r *Roster) learnFrom(request hostapi.JoinRequest) {
	var tookOver bool
	r.Change(func(orders *hostapi.Orders) {
		if tookOver = r.shouldTakeOver(*orders, request); tookOver {
			r.config.Recoveries.begin()
			// Hosts that came first have ids that mean others in that fleet. They will join again.
			*orders = hostapi.Orders{Fleet: request.Orders.Fleet, TagKey: cmp.Or(request.Orders.TagKey, orders.TagKey), Revocations: orders.Revocations}
		}
		if orders.Fleet == request.Orders.Fleet {
			*orders = orders.Merge(request.Orders)
		}
	})
	if tookOver { // it started as a new fleet's coordinator, and must now start as a returning one
		r.config.Clock.Relearn()
		go r.recover(r.config.Ctx, true)
	}
}

// shouldTakeOver reports whether this coordinator, having a new identity and no
// breakpoint yet, replaces the one of an agent whose processes still run.
func (r *Roster) shouldTakeOver(orders hostapi.Orders, request hostapi.JoinRequest) bool {
	isNew := orders.Fleet == r.config.Tickets.OwnFleet() && orders.Intents.LastID == 0
	return isNew && request.Orders.Fleet != "" && request.Orders.Fleet != orders.Fleet && len(request.Inventory.Processes) > 0
}
