package roster

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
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

	returning atomic.Bool // the fleet is older than this run
	vouched   atomic.Bool // some agent has brought its orders
	called    atomic.Bool // some host has called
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

// Unheard names the hosts that have not joined since the start, and so may know of later orders.
func (r *Recoveries) Unheard(orders *intents.Orders, table *hosts.Table) (names []string) {
	if !r.returning.Load() {
		return nil
	}
	for id, member := range orders.Roster.ByID {
		if table.Link(id) == nil {
			names = append(names, member.Name)
		}
	}
	slices.Sort(names)
	return names
}

// Vouched reports whether some agent has brought its copy of the orders since the start.
func (r *Recoveries) Vouched() bool { return r.vouched.Load() }

// MayLack reports whether some host, known or not, may have orders or hits of which the coordinator has not heard.
func (r *Recoveries) MayLack(orders *intents.Orders, table *hosts.Table) bool {
	return r.returning.Load() && !r.called.Load() || LacksRoster(orders.Orders) || len(r.Unheard(orders, table)) > 0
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
func (r *Roster) learnFrom(request hostapi.JoinRequest, claim ticket.Claim) {
	var tookOver, vouches bool
	r.Change(func(orders *hostapi.Orders) {
		returns := r.isDisplaced(*orders, request) && orders.Intents.IsBlank() && !r.hasProcesses()
		if tookOver = returns || r.shouldTakeOver(*orders, request, claim); tookOver {
			r.config.Recoveries.begin()
			r.config.Recoveries.returning.Store(true)
			// Hosts that came first have ids that mean others in that fleet. They will join again.
			for _, link := range r.config.Hosts.Connected() {
				link.End()
			}
			*orders = hostapi.Orders{Fleet: request.Orders.Fleet, TagKey: cmp.Or(request.Orders.TagKey, orders.TagKey), Revocations: orders.Revocations}
		}
		if returns {
			NoteLoss(orders, time.Now())
		}
		if orders.Fleet != request.Orders.Fleet && r.hasServed(request.Orders) { // they are of this key's tickets
			revocations := maps.Clone(request.Orders.Revocations)
			maps.DeleteFunc(revocations, IsMark)
			*orders = orders.Merge(hostapi.Orders{Revocations: revocations})
		}
		if orders.Fleet == request.Orders.Fleet {
			// A host that this run or a blank coordinator has enrolled knows only what that has told it.
			vouches = !LacksRoster(request.Orders) && (!r.hasJoined(*orders, request.Name) || LacksRoster(*orders))
			if *orders = orders.Merge(request.Orders); vouches {
				raise(orders, vouchedMark, orders.Revocations[lostMark])
			}
			orders.Roster = r.withoutTwins(orders.Roster)
		}
		if own := r.config.Tickets.OwnFleet(); orders.Fleet != own {
			raise(orders, servedMark(own, orders.Fleet), 1)
		}
	})
	if vouches {
		r.config.Recoveries.vouched.Store(true)
	}
	r.config.Recoveries.called.Store(true)
	if tookOver { // it started as a new fleet's coordinator, and must now start as a returning one
		r.config.Clock.Relearn()
		go r.recover(r.config.Ctx, true)
	}
}

// withoutTwins leaves each name one id. A host with an empty disk may have been given a new one before its old one was known.
func (r *Roster) withoutTwins(roster hostapi.Registry[hostapi.Member]) hostapi.Registry[hostapi.Member] {
	var twins []int
	named := make(map[string]int, len(roster.ByID))
	for _, id := range roster.IDs() {
		name := roster.ByID[id].Name
		switch earlier := named[name]; {
		case earlier == 0:
			named[name] = id
		case r.config.Hosts.Link(earlier) != nil && r.config.Hosts.Link(id) == nil:
			twins = append(twins, id)
		default:
			twins, named[name] = append(twins, earlier), id
		}
	}
	if len(twins) == 0 {
		return roster
	}
	return roster.Without(twins...)
}

// mayLackHosts reports whether the next ids may be those of hosts that the roster has not heard of.
func (r *Roster) mayLackHosts() bool {
	recoveries := r.config.Recoveries
	return recoveries.returning.Load() && !recoveries.Vouched() || recoveries.MayLack(r.config.Orders.Get(), r.config.Hosts)
}

func (r *Roster) hasJoined(orders hostapi.Orders, name string) bool {
	return r.config.Hosts.Link(hostID(orders.Roster, name)) != nil
}

// shouldTakeOver reports whether this coordinator, having a new identity and neither a
// breakpoint nor a service yet, replaces the one of an agent whose processes still run. So it does for a host
// from before a lost database: a fleet keeps the name of its first key, which blank orders do not know.
func (r *Roster) shouldTakeOver(orders hostapi.Orders, request hostapi.JoinRequest, claim ticket.Claim) bool {
	isEarlier := LacksRoster(orders) && (claim.Serial < UnsureBefore(orders) || r.hasServed(request.Orders))
	isNew := orders.Fleet == r.config.Tickets.OwnFleet() && orders.Intents.IsBlank()
	return isNew && request.Orders.Fleet != "" && request.Orders.Fleet != orders.Fleet && (isEarlier || len(request.Inventory.Processes) > 0) && r.isIdle(orders)
}

// hasServed reports whether a host's orders are of a fleet that has had this key.
func (r *Roster) hasServed(theirs hostapi.Orders) bool {
	own := r.config.Tickets.OwnFleet()
	return theirs.Fleet == own || theirs.Revocations[servedMark(own, theirs.Fleet)] > 0
}

// isDisplaced reports whether a host has breakpoints of a fleet that has had this key, while the database is of another.
// That happens when a lost key is put back after a start without it, or the database is lost after a change of key.
func (r *Roster) isDisplaced(orders hostapi.Orders, request hostapi.JoinRequest) bool {
	return r.hasServed(request.Orders) && orders.Fleet != request.Orders.Fleet && !request.Orders.Intents.IsBlank()
}

// refuseDisplaced keeps a host from dropping its breakpoints and hits for those of a fleet that is in use too.
func (r *Roster) refuseDisplaced(request hostapi.JoinRequest) error {
	if !r.isDisplaced(r.config.Orders.Get().Orders, request) {
		return nil
	}
	err := rpc.Errorf(rpc.Invalid, "the coordinator's database is of another fleet than this host, whose breakpoints and hits would be lost; "+
		"to get them back, stop the coordinator and the agents that it has admitted, and move coordinator.db away; to give them up, end this host's services and agent, and remove its agent.db")
	r.refusals.Do(func() { slog.Error("refused a host", "host", request.Name, "error", err) })
	return err
}

// hasProcesses reports whether some host that has joined has any.
func (r *Roster) hasProcesses() bool {
	return len(r.config.Hosts.Residents(func(api.Process) bool { return true })) > 0
}

// isIdle reports whether every host is known to have no processes.
func (r *Roster) isIdle(orders hostapi.Orders) bool {
	for id := range orders.Roster.ByID {
		if link := r.config.Hosts.Link(id); link == nil || len(r.config.Hosts.InventoryOf(link).Processes) > 0 {
			return false
		}
	}
	return true
}
