package agent

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"sync"
	"sync/atomic"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

// keptIntents is how many past breakpoints are remembered, for hits that are read late.
const keptIntents = 500

var ordersTable = store.Table[hostapi.Orders]("orders")

// An orderCopy is the agent's copy of the coordinator's orders. It is kept on
// disk, and also beside the running processes, whose traps and hits must still
// make sense to an agent that comes back with an old or empty disk.
type orderCopy struct {
	db      *store.DB
	dir     members.RunDir
	current atomic.Pointer[knownOrders]

	applying sync.Mutex
	version  uint64 // the last one applied in this session
}

type knownOrders struct {
	hostapi.Orders
	Cleared map[int]hostapi.Intent `json:"cleared,omitempty"` // for hits that are read late
}

func openOrderCopy(db *store.DB, dir members.RunDir) (*orderCopy, error) {
	var known knownOrders
	err := members.ReadJSON(dir.OrdersFile(), &known)
	if err != nil {
		if known = (knownOrders{}); !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("ignoring a damaged copy of the breakpoints", "error", err)
		}
		known.Orders, err = ordersTable.Load(db, "orders")
	}
	copied := &orderCopy{db: db, dir: dir}
	copied.current.Store(&known)
	return copied, err
}

func (o *orderCopy) get() *hostapi.Orders { return &o.current.Load().Orders }

func (o *orderCopy) set(orders hostapi.Orders) {
	next := knownOrders{orders, map[int]hostapi.Intent{}}
	if old := o.current.Load(); old.Fleet == orders.Fleet {
		maps.Copy(next.Cleared, old.Cleared)
		maps.DeleteFunc(next.Cleared, func(id int, _ hostapi.Intent) bool { return id <= orders.Intents.LastID-keptIntents })
		maps.Copy(next.Cleared, old.Intents.Without(orders.Intents.IDs()...).ByID)
	}
	if err := members.WriteJSON(o.dir.OrdersFile(), next); err != nil {
		slog.Warn("cannot keep a copy of the breakpoints beside the services", "error", err)
		_ = os.Remove(o.dir.OrdersFile()) // an old copy would win over the disk's
	}
	_ = ordersTable.Save(o.db, "orders", orders) // the disk reports its own trouble, and the coordinator has them
	o.current.Store(&next)
}

// intent returns a breakpoint, even one that has been cleared.
func (o *orderCopy) intent(id int) (hostapi.Intent, bool) {
	known := o.current.Load()
	if intent, stands := known.Intents.ByID[id]; stands {
		return intent, true
	}
	intent, found := known.Cleared[id]
	return intent, found
}
