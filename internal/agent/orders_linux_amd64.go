package agent

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/store"
)

const (
	// keptIntents is how many past breakpoints are remembered, for hits that are read late.
	keptIntents = 500
	// flushPatience is how long clearing a breakpoint waits for its last hits to be reported.
	flushPatience = 2 * time.Second
)

var ordersTable = store.Table[hostapi.Orders]("orders")

// An orderCopy is the agent's copy of the coordinator's orders. It is kept on
// disk, and also beside the running processes, whose traps and hits must still
// make sense to an agent that comes back with an old or empty disk.
type orderCopy struct {
	db      *store.DB
	dir     runDir
	current atomic.Pointer[knownOrders]

	applying sync.Mutex
	version  uint64 // the last one applied in this session
}

type knownOrders struct {
	hostapi.Orders
	Cleared map[int]hostapi.Intent `json:"cleared,omitempty"` // for hits that are read late
}

func openOrderCopy(db *store.DB, dir runDir) (*orderCopy, error) {
	var known knownOrders
	err := readJSON(dir.ordersFile(), &known)
	if errors.Is(err, fs.ErrNotExist) {
		known.Orders, err = ordersTable.Load(db, "orders")
	}
	copied := &orderCopy{db: db, dir: dir}
	copied.current.Store(&known)
	return copied, err
}

func (o *orderCopy) get() *hostapi.Orders { return &o.current.Load().Orders }

func (o *orderCopy) set(orders hostapi.Orders) error {
	next := knownOrders{orders, map[int]hostapi.Intent{}}
	if old := o.current.Load(); old.Fleet == orders.Fleet {
		maps.Copy(next.Cleared, old.Cleared)
		maps.DeleteFunc(next.Cleared, func(id int, _ hostapi.Intent) bool { return id <= orders.Intents.LastID-keptIntents })
		maps.Copy(next.Cleared, old.Intents.Without(orders.Intents.IDs()...).ByID)
	}
	if err := cmp.Or(writeJSON(o.dir.ordersFile(), next), ordersTable.Save(o.db, "orders", orders)); err != nil {
		return err
	}
	o.current.Store(&next)
	return nil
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

// takeOrders begins a session with the coordinator's whole orders.
func (a *agent) takeOrders(orders hostapi.Orders, version uint64) error {
	a.orders.applying.Lock()
	defer a.orders.applying.Unlock()
	a.orders.version = version
	if old := a.orders.get(); old.Fleet != orders.Fleet {
		// Another fleet's breakpoints have ids that mean something else here.
		for _, m := range a.members.all() {
			m.arm(nil)
		}
		a.limits.keepOnly(nil)
	}
	return a.adoptOrders(orders, true)
}

func (a *agent) adoptOrders(orders hostapi.Orders, newRoster bool) error {
	if err := a.outbox.giveTo(orders); err != nil {
		return err
	}
	if err := a.orders.set(orders); err != nil {
		return err
	}
	a.limits.keepOnly(orders.Intents.ByID)
	if host := a.clock.Load(); host != nil && newRoster {
		host.SetRoster(orders.Addresses())
	}
	return nil
}

func (a *agent) apply(ctx context.Context, request hostapi.ApplyRequest) (*hostapi.Inventory, error) {
	a.orders.applying.Lock()
	defer a.orders.applying.Unlock()
	if err := ctx.Err(); err != nil { // its session may be over, and the next one counts versions afresh
		return nil, err
	}
	old := a.orders.get()
	orders := *old
	if request.Version > a.orders.version { // a call that was given up on may arrive late
		if err := a.takeKey(request.Key); err != nil {
			return nil, err
		}
		orders.Revocations = request.Revocations
		orders.Intents, orders.Roster = orders.Intents.Patched(request.Intents), orders.Roster.Patched(request.Roster)
		if err := a.adoptOrders(orders, request.Roster != nil); err != nil {
			return nil, err
		}
		if a.orders.version = request.Version; request.Intents != nil {
			a.noteOrder()
		}
	}
	a.armAll()
	if cleared := old.Intents.Without(orders.Intents.IDs()...); len(cleared.ByID) > 0 {
		ctx, cancel := context.WithTimeout(ctx, flushPatience)
		defer cancel()
		a.flushHits(ctx, func(id int) bool { return cleared.ByID[id] != hostapi.Intent{} })
	}
	if a.uplink.inventorySerial() <= request.Serial {
		return nil, nil
	}
	return new(a.inventory()), nil
}
