package roster

import (
	"slices"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
)

// unheardHosts marks, by id, the hosts that a lone coordinator still awaited when another joined it. Each may yet show that the state is old.
var unheardHosts = store.Table[bool]("unheard-hosts")

// KeepDoubt stores which hosts are awaited, since only a lone term doubts its disk.
func (r *Roster) KeepDoubt() error {
	orders := r.config.Orders.Get()
	names := r.config.Recoveries.Awaited(orders, r.config.Hosts)
	if len(names) == 0 {
		return nil
	}
	return r.config.DB.Update(func(tx *store.Tx) {
		for _, name := range names {
			unheardHosts.Put(tx, store.Key(uint64(hostID(orders.Roster, name))), true)
		}
	})
}

// RecallDoubt takes up what KeepDoubt has stored.
func (r *Roster) RecallDoubt() error {
	return r.config.DB.View(func(tx *store.Tx) {
		for key := range unheardHosts.From(tx, "") {
			r.config.Recoveries.inherited.Store(int(store.Number(key)), true)
		}
	})
}

// endDoubt is for a host that has found nothing missing.
func (r *Roster) endDoubt(id int) {
	if _, wasAwaited := r.config.Recoveries.inherited.LoadAndDelete(id); wasAwaited {
		r.post(func(tx *store.Tx) { unheardHosts.Delete(tx, store.Key(uint64(id))) })
	}
}

// AwaitedByUsers adds to Awaited the hosts that an earlier term has left unheard.
func (r *Recoveries) AwaitedByUsers(orders *intents.Orders, table *hosts.Table) []string {
	names := append(r.Awaited(orders, table), r.leftUnheard(orders)...)
	slices.Sort(names)
	return slices.Compact(names)
}

// leftUnheard names the hosts that an earlier term has left unheard, and that are still on the roster.
func (r *Recoveries) leftUnheard(orders *intents.Orders) (names []string) {
	for id := range r.inherited.Range {
		if member, isListed := orders.Roster.ByID[id.(int)]; isListed {
			names = append(names, member.Name)
		}
	}
	slices.Sort(names)
	return names
}
