package agent

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/store"
)

const (
	// keptIntents is how many past breakpoints are remembered, for hits that are read late.
	keptIntents = 10_000
	// flushPatience is how long clearing a breakpoint waits for its last hits to be reported.
	flushPatience = 2 * time.Second
)

var (
	ordersTable = store.Table[hostapi.Orders]("orders")
	pastIntents = store.Log[hostapi.Intent]("intents")
)

// An orderCopy is the agent's copy of the coordinator's orders.
type orderCopy struct {
	db      *store.DB
	current atomic.Pointer[hostapi.Orders]

	applying sync.Mutex
	version  uint64 // the last one applied in this session
}

func openOrderCopy(db *store.DB) (*orderCopy, error) {
	orders, err := ordersTable.Load(db, "orders")
	copied := &orderCopy{db: db}
	copied.current.Store(&orders)
	return copied, err
}

func (o *orderCopy) get() *hostapi.Orders { return o.current.Load() }

func (o *orderCopy) set(orders hostapi.Orders) error {
	old := o.get()
	err := o.db.Update(func(tx *store.Tx) error {
		for id, intent := range orders.Intents.ByID {
			if old.Intents.ByID[id] != intent {
				if err := pastIntents.Replace(tx, uint64(id), intent); err != nil {
					return err
				}
			}
		}
		oldest := uint64(max(0, orders.Intents.LastID-keptIntents))
		return errors.Join(pastIntents.Trim(tx, oldest), ordersTable.Put(tx, "orders", orders))
	})
	if err == nil {
		o.current.Store(&orders)
	}
	return err
}

// intent returns a breakpoint, even one that has been cleared.
func (o *orderCopy) intent(id int) (hostapi.Intent, bool) {
	if intent, stands := o.get().Intents.ByID[id]; stands {
		return intent, true
	}
	intent, err := store.Table[hostapi.Intent](pastIntents).Load(o.db, store.Key(uint64(id)))
	return intent, err == nil && intent.Location != ""
}

// takeOrders begins a session with the coordinator's whole orders.
func (a *agent) takeOrders(orders hostapi.Orders) error {
	a.orders.applying.Lock()
	defer a.orders.applying.Unlock()
	a.orders.version = 0
	if old := a.orders.get(); old.Fleet != orders.Fleet {
		// Another fleet's breakpoints and hits have ids that mean something else here.
		for _, m := range a.members.all() {
			m.arm(nil)
		}
		a.limits.keepOnly(nil)
		if err := a.outbox.discard(); err != nil {
			return err
		}
	}
	return a.adoptOrders(orders)
}

func (a *agent) adoptOrders(orders hostapi.Orders) error {
	if err := a.orders.set(orders); err != nil {
		return err
	}
	a.limits.keepOnly(orders.Intents.ByID)
	if host := a.clock.Load(); host != nil {
		host.SetRoster(orders.Addresses())
	}
	return nil
}

func (a *agent) apply(ctx context.Context, request hostapi.ApplyRequest) (hostapi.Inventory, error) {
	a.orders.applying.Lock()
	defer a.orders.applying.Unlock()
	old := a.orders.get()
	orders := *old
	if request.Version > a.orders.version { // a call that was given up on may arrive late
		orders.Revocations = request.Revocations
		if request.Intents != nil {
			orders.Intents = *request.Intents
		}
		if request.Roster != nil {
			orders.Roster = *request.Roster
		}
		if err := a.adoptOrders(orders); err != nil {
			return hostapi.Inventory{}, err
		}
		a.orders.version = request.Version
	}
	a.armAll()
	if cleared := old.Intents.Without(orders.Intents.IDs()...); len(cleared.ByID) > 0 {
		ctx, cancel := context.WithTimeout(ctx, flushPatience)
		defer cancel()
		a.flushHits(ctx, func(id int) bool { return cleared.ByID[id] != hostapi.Intent{} })
	}
	return a.inventory(), nil
}
