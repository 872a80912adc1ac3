// Package orders is an agent's copy of the coordinator's orders, and what it remembers of earlier ones.
package orders

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync/atomic"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

// keptIntents is how many past breakpoints are remembered, for hits that are read late.
const keptIntents = 500

var ordersTable = store.Table[hostapi.Orders]("orders")

// A Copy is the agent's copy of the coordinator's orders. It is kept on
// disk, and also beside the running processes, whose traps and hits must still
// make sense to an agent that comes back with an old or empty disk.
type Copy struct {
	db      *store.DB
	dir     members.RunDir
	current atomic.Pointer[knownOrders]
}

type knownOrders struct {
	hostapi.Orders
	Cleared map[int]hostapi.Intent `json:"cleared,omitempty"` // for hits that are read late
	// Conditions has those of each breakpoint that has had several. A hit says which it was let through by.
	Conditions map[int]editions `json:"conditions,omitempty"`
}

// editions are a breakpoint's last conditions, by trap.Hit.Edition.
type editions struct {
	Latest uint8                 `json:"latest"`
	Texts  [trap.Editions]string `json:"texts"`
}

// Open takes up the last agent's copy.
func Open(db *store.DB, dir members.RunDir) (*Copy, error) {
	var known knownOrders
	err := members.ReadJSON(dir.OrdersFile(), &known)
	if err != nil {
		if known = (knownOrders{}); !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("ignoring a damaged copy of the breakpoints", "error", err)
		}
		known.Orders, err = ordersTable.Load(db, "orders")
	}
	copied := &Copy{db: db, dir: dir}
	copied.current.Store(&known)
	return copied, err
}

// Get returns the present orders, which never change, and takes no lock.
func (o *Copy) Get() *hostapi.Orders { return &o.current.Load().Orders }

// Set replaces the orders. Calls must take turns.
func (o *Copy) Set(orders hostapi.Orders) {
	next := knownOrders{orders, map[int]hostapi.Intent{}, map[int]editions{}}
	if old := o.current.Load(); old.Fleet == orders.Fleet {
		maps.Copy(next.Cleared, old.Cleared)
		maps.DeleteFunc(next.Cleared, func(id int, _ hostapi.Intent) bool { return id <= orders.Intents.LastID-keptIntents })
		maps.Copy(next.Cleared, old.Intents.Without(orders.Intents.IDs()...).ByID)
		next.followConditions(old)
	}
	if err := members.WriteJSON(o.dir.OrdersFile(), next); err != nil {
		slog.Warn("cannot keep a copy of the breakpoints beside the services", "error", err)
		_ = os.Remove(o.dir.OrdersFile()) // an old copy would win over the disk's
	}
	_ = ordersTable.Save(o.db, "orders", orders) // the disk reports its own trouble, and the coordinator has them
	o.current.Store(&next)
}

// followConditions gives each changed condition the next edition.
func (k *knownOrders) followConditions(old *knownOrders) {
	for id, known := range old.Conditions {
		if _, remembered := k.intent(id); remembered {
			k.Conditions[id] = known
		}
	}
	for id, was := range old.Intents.ByID {
		if now, stands := k.Intents.ByID[id]; stands && now.Condition != was.Condition {
			e := k.Conditions[id]
			e.Texts[e.Latest] = was.Condition
			e.Latest = (e.Latest + 1) % trap.Editions
			e.Texts[e.Latest] = now.Condition
			k.Conditions[id] = e
		}
	}
}

func (k *knownOrders) intent(id int) (hostapi.Intent, bool) {
	if intent, stands := k.Intents.ByID[id]; stands {
		return intent, true
	}
	intent, found := k.Cleared[id]
	return intent, found
}

// Intent returns a breakpoint, even one that has been cleared.
func (o *Copy) Intent(id int) (hostapi.Intent, bool) { return o.current.Load().intent(id) }

// KnownIDs returns the breakpoints that Intent finds.
func (o *Copy) KnownIDs() []int {
	known := o.current.Load()
	return slices.AppendSeq(known.Intents.IDs(), maps.Keys(known.Cleared))
}

// HasHadCondition reports whether a breakpoint that stands has a condition, or had one before.
func (o *Copy) HasHadCondition(id int) bool {
	known := o.current.Load()
	_, changed := known.Conditions[id]
	return changed || known.Intents.ByID[id].Condition != ""
}

// IntentAt is Intent with the condition of some edition. An earlier one has no Revision.
func (o *Copy) IntentAt(id int, edition uint8) (hostapi.Intent, bool) {
	known := o.current.Load()
	intent, found := known.intent(id)
	if e, changed := known.Conditions[id]; changed {
		if intent.Condition = e.Texts[edition]; edition != e.Latest {
			intent.Revision = 0
		}
	}
	return intent, found
}

// Edition returns the latest edition in which a breakpoint has had a condition.
func (o *Copy) Edition(id int, condition string) uint8 {
	e := o.current.Load().Conditions[id]
	for age := range uint8(trap.Editions) {
		if edition := (e.Latest + trap.Editions - age) % trap.Editions; e.Texts[edition] == condition {
			return edition
		}
	}
	return e.Latest
}
