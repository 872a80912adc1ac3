package roster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/replica"
	"lull.example/lull/internal/hostapi"
)

// A lone coordinator cannot tell whether its disk is old, but its hosts can: each remembers a commit. So after a start it waits
// for them, and one that names a commit which the disk lacks stops it from answering. Several coordinators check each other instead.
const (
	// rejoinTime is how long agents take to find a new leader. They try several times a second.
	rejoinTime = time.Second
	// recoveryLimit is how long a lone coordinator waits for known hosts before it goes on without them.
	recoveryLimit = 4 * time.Second
)

// Recoveries says how far the hosts have come back since the term began.
type Recoveries struct {
	pending atomic.Bool
	changed notify.Signal

	unsure  atomic.Bool // only the hosts can tell whether the disk is old
	invited atomic.Bool // the coordinator has a ticket
	vouched atomic.Bool // some host from before has found nothing missing
	called  atomic.Bool // some host has called
	sure    atomic.Bool // every host from before has found nothing missing, or is off the roster

	inherited sync.Map // of host ids: see unheardHosts
}

// Await waits until the hosts have had time to join.
func (r *Recoveries) Await(ctx context.Context) error {
	return r.changed.Until(ctx, func() bool { return !r.pending.Load() })
}

// Unheard names the hosts that have not joined since the start, and so may know that the disk is old.
func (r *Recoveries) Unheard(orders *intents.Orders, table *hosts.Table) (names []string) {
	if !r.unsure.Load() {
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

// Vouched reports whether some host from before the start has joined.
func (r *Recoveries) Vouched() bool { return r.vouched.Load() }

// Awaited is Unheard until that has once been empty with a host's word. A host that joins later knows nothing about the disk.
func (r *Recoveries) Awaited(orders *intents.Orders, table *hosts.Table) []string {
	if r.sure.Load() {
		return nil
	}
	unheard := r.Unheard(orders, table)
	if len(unheard) == 0 && len(orders.Roster.ByID) > 0 && r.Vouched() {
		r.sure.Store(true)
	}
	return unheard
}

// RefuseChange is RefuseInDoubt, but also waits for the other hosts, since the first to call may be as stale as the disk.
// Coordinators that joined a lone one wait for the hosts that it still awaited, since their disks are copies of its own.
func (r *Recoveries) RefuseChange(orders *intents.Orders, table *hosts.Table) error {
	err := r.RefuseInDoubt(orders, table)
	if unheard := r.Awaited(orders, table); err == nil && len(unheard) > 0 && r.invited.Load() {
		return errInDoubt("each of its earlier hosts (" + hosts.NameSome(unheard) + "; `lull forget` those that are gone)")
	}
	if unheard := r.leftUnheard(orders); err == nil && len(unheard) > 0 {
		return rpc.Errorf(rpc.Unavailable, "the coordinators' state comes from a lone one whose disk may have been old, "+
			"so they change nothing until each of its earlier hosts (%s; `lull forget` those that are gone) has called", hosts.NameSome(unheard))
	}
	return err
}

// RefuseInDoubt fails for a lone coordinator with a ticket, until a host from before its start has called. Other coordinators may have
// joined it since its disk was written, and it would drop any change when it hears from them. A new host knows nothing about that.
func (r *Recoveries) RefuseInDoubt(orders *intents.Orders, table *hosts.Table) error {
	if !r.invited.Load() || !r.unsure.Load() || r.Vouched() {
		return nil
	}
	awaited := "another coordinator"
	if unheard := r.Unheard(orders, table); len(unheard) > 0 {
		awaited += " or one of its earlier hosts (" + hosts.NameSome(unheard) + ")"
	}
	return errInDoubt(awaited)
}

func errInDoubt(awaited string) error {
	return rpc.Errorf(rpc.Unavailable, "the coordinator has a ticket, but its disk knows of no other coordinator and may be old, "+
		"so it changes nothing until %s calls it; if it is the only coordinator, start it without the ticket", awaited)
}

// MayLack reports whether some host, known or not, may have orders of which the coordinator has not heard.
func (r *Recoveries) MayLack(orders *intents.Orders, table *hosts.Table) bool {
	return r.unsure.Load() && !r.called.Load() || len(r.Unheard(orders, table)) > 0
}

// recover waits for the hosts, so that the first answers have their processes and hits.
func (r *Roster) recover(ctx context.Context) {
	recoveries := r.config.Recoveries
	defer recoveries.changed.Broadcast()
	defer recoveries.pending.Store(false)
	notify.Sleep(ctx, time.Until(r.graceEnds))
	limit := rejoinTime
	if r.config.Unsure {
		limit = recoveryLimit
	}
	waiting, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_ = r.config.Hosts.Until(waiting, func() bool { return len(r.config.Hosts.Behind(r.config.Orders.Get().Roster)) == 0 })
	r.config.Recovered()
	r.config.HostsChanged()
}

// awaitAdmission keeps a new host waiting while others may still show that the disk is old, and so that its ticket may have been revoked.
func (r *Roster) awaitAdmission(ctx context.Context, name string) error {
	if r.config.Unsure && hostID(r.config.Orders.Get().Roster, name) == 0 {
		err := r.config.Recoveries.Await(ctx)
		if err != nil {
			return err
		}
	}
	return cmp.Or(ctx.Err(), r.config.Ctx.Err(), r.config.Tickets.RefuseRevoked(r.config.Caller(ctx).Claim, r.config.Orders.Get()))
}

// Lacks reports whether a host of the fleet has seen something that a state has not.
func Lacks(tx *store.Tx, own hostapi.Orders, request hostapi.JoinRequest) bool {
	theirs, era := request.Orders, own.Commit.Era
	if theirs.Commit == (hostapi.Commit{}) && era == 0 && (theirs.Intents.LastID > own.Intents.LastID || theirs.Roster.LastID > own.Roster.LastID) {
		return true // the fourth release and earlier named no commits
	}
	return slices.ContainsFunc([]hostapi.Commit{theirs.Commit, request.Commit}, func(seen hostapi.Commit) bool {
		return seen.Era > era || seen.Era == era && !replica.Has(tx, replica.Mark{Term: seen.Term, Count: seen.Count})
	})
}

var errOutdated = rpc.Errorf(rpc.Unavailable, "this host has shown that the coordinator's disk is old")

// vet compares what a host remembers with the state.
func (r *Roster) vet(request hostapi.JoinRequest) error {
	own, theirs := r.config.Orders.Get().Orders, request.Orders
	isForeign := theirs.Fleet != own.Fleet && theirs.Fleet != ""
	if isForeign {
		return r.vetForeign(own, request)
	}
	lacks, err := store.Read(r.config.DB, func(tx *store.Tx) bool { return Lacks(tx, own, request) })
	if err != nil {
		return err
	}
	if lacks {
		r.config.Outdated(fmt.Sprintf("host %s has seen later changes", request.Name))
		return errOutdated
	}
	r.Change(func(orders *hostapi.Orders) {
		switch {
		case theirs.Commit.Era < orders.Commit.Era || theirs.Commit == (hostapi.Commit{}): // its commits prove nothing
			orders.Roster = withLaterHosts(orders.Roster, theirs.Roster, request.Name)
			*orders = orders.WithLimitsOf(theirs)
		case theirs.Changed > orders.Changed: // they were in force while the disk was full
			r.noteLossesSince(orders.Roster, theirs)
			r.noteUnseenLosses(orders.Roster, theirs)
			*orders = theirs.WithLimitsOf(*orders)
		case r.config.IsAlone(): // so may these have been, though something else has changed since the restart
			r.noteUnseenLosses(orders.Roster, theirs)
			orders.Intents = hostapi.MergeIntents(orders.Intents, theirs.Intents)
			orders.Roster = withLaterHosts(orders.Roster, theirs.Roster, request.Name)
			*orders = orders.WithLimitsOf(theirs)
		}
	})
	if theirs.Fleet != "" && r.config.Hosts.Link(hostID(own.Roster, request.Name)) == nil { // or else it knows only what this term has told it
		r.config.Recoveries.vouched.Store(true)
	}
	r.config.Recoveries.called.Store(true)
	return nil
}

// withLaterHosts adds to a roster from a backup or a full disk the hosts that joined later, as a caller knows them. They may still serve.
func withLaterHosts(restored, later hostapi.Registry[hostapi.Member], caller string) hostapi.Registry[hostapi.Member] {
	all := restored
	for _, id := range later.IDs() {
		if member := later.ByID[id]; !restored.Knows(id) && member.Name != caller && hostID(restored, member.Name) == 0 {
			all = all.With(id, member)
		}
	}
	all.LastID = restored.LastID // some of those ids may have been given out apart
	return all
}

// vetForeign keeps a host from dropping its breakpoints and hits, unless it has been moved from another fleet on purpose.
func (r *Roster) vetForeign(own hostapi.Orders, request hostapi.JoinRequest) error {
	key := r.config.Tickets.OwnFleet()
	isUnused := own.Intents.IsBlank() && r.isIdle()
	hadThisKey := (request.Orders.Fleet == key || request.Commit != hostapi.Commit{}) && !request.Orders.Intents.IsBlank()
	switch {
	case isUnused && (hadThisKey || own.Fleet == key && len(request.Inventory.Processes) > 0):
		r.config.Outdated(fmt.Sprintf("host %s belongs to a fleet that it does not know", request.Name))
		return errOutdated
	case hadThisKey:
		err := rpc.Errorf(rpc.Invalid, "the coordinator's database is of another fleet than this host, whose breakpoints and hits would be lost; "+
			"to get them back, stop the coordinator and the agents that it has admitted, move coordinator.db away, start it and run `lull recover`; "+
			"to give them up, end this host's services and agent, and remove its agent.db")
		r.refusals.Do(func() { slog.Error("refused a host", "host", request.Name, "error", err) })
		return err
	}
	r.config.Recoveries.called.Store(true)
	return nil
}

// isIdle reports whether no host is known to have processes.
func (r *Roster) isIdle() bool {
	return len(r.config.Hosts.Residents(func(api.Process) bool { return true })) == 0
}

// mayLackHosts reports whether the next ids may be those of hosts that the roster has not heard of.
func (r *Roster) mayLackHosts() bool {
	recoveries := r.config.Recoveries
	return recoveries.unsure.Load() && !recoveries.Vouched() || recoveries.MayLack(r.config.Orders.Get(), r.config.Hosts)
}

// commit names the latest, for a host to remember.
func (r *Roster) commit() hostapi.Commit {
	mark := r.config.Mark()
	return hostapi.Commit{Era: r.config.Orders.Get().Commit.Era, Term: mark.Term, Count: mark.Count}
}

// AwaitCommit answers hostapi.AwaitCommit. A larger fleet's hosts hear less often, and several coordinators need no host's memory.
func (r *Roster) AwaitCommit(ctx context.Context, last hostapi.Commit) (hostapi.Commit, error) {
	_, err := r.calling(ctx)
	if err != nil {
		return last, err
	}
	notify.Sleep(ctx, time.Duration(len(r.config.Orders.Get().Roster.ByID))*commitPeriod)
	err = r.config.Committed.Until(ctx, func() bool { return r.config.IsAlone() && r.commit() != last })
	return r.commit(), err
}

// commitPeriod is how often some host hears of a commit, while there are any.
const commitPeriod = 25 * time.Millisecond
