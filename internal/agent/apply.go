package agent

import (
	"context"
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/hostapi"
)

// flushPatience is how long clearing or disabling a breakpoint waits for its last hits to be reported.
const flushPatience = 2 * time.Second

// takeOrders begins a session with the coordinator's whole orders.
func (a *armService) takeOrders(orders hostapi.Orders, version uint64) {
	a.orders.applying.Lock()
	defer a.orders.applying.Unlock()
	a.orders.version = version
	if old := a.orders.get(); old.Fleet != orders.Fleet {
		// Another fleet's breakpoints have ids that mean something else here.
		for _, m := range a.members.All() {
			m.Disarm()
		}
		a.suspensions.keepOnly(nil)
	}
	a.adoptOrders(orders, true)
}

func (a *armService) adoptOrders(orders hostapi.Orders, newRoster bool) {
	for id, was := range a.orders.get().Intents.ByID {
		now, stands := orders.Intents.ByID[id]
		if stands && now.Condition != was.Condition {
			if now.Disabled {
				a.drain(id, a.members.Living()...)
			}
			a.losses.NewCondition(id)
		}
		if stands && now.Revision != was.Revision && a.suspensions.lift(id) {
			for _, m := range a.members.Living() {
				m.Unsettle()
			}
		}
	}
	a.outbox.GiveTo(orders)
	a.orders.set(orders)
	a.suspensions.keepOnly(orders.Intents.ByID)
	a.losses.KeepOnly(orders)
	a.judging.followCounts()
	if host := a.clock.Load(); host != nil && newRoster {
		host.SetRoster(orders.Addresses())
	}
}

func (a *armService) apply(ctx context.Context, request hostapi.ApplyRequest) (*hostapi.Inventory, error) {
	a.orders.applying.Lock()
	defer a.orders.applying.Unlock()
	if err := ctx.Err(); err != nil { // its session may be over, and the next one counts versions afresh
		return nil, err
	}
	defer a.brakeToArm(request.Intents)()
	old := a.orders.get()
	orders := *old
	if request.Version > a.orders.version { // a call that was given up on may arrive late
		a.session.takeKey(request.Key)
		orders.Revocations = request.Revocations
		orders.Intents, orders.Roster = orders.Intents.Patched(request.Intents), orders.Roster.Patched(request.Roster)
		a.adoptOrders(orders, request.Roster != nil)
		if a.orders.version = request.Version; request.Intents != nil {
			a.governor.Busy()
		}
	}
	if slices.ContainsFunc(orders.Intents.IDs(), func(id int) bool { return id > old.Intents.LastID && orders.Intents.ByID[id].Keeps() }) {
		a.keeping.warm(warmPatience)
	}
	a.armAll()
	ended := maps.Clone(old.Intents.ByID)
	maps.DeleteFunc(ended, func(id int, was hostapi.Intent) bool {
		now, stands := orders.Intents.ByID[id]
		return stands && (!now.Disabled || was.Disabled)
	})
	if len(ended) > 0 {
		ctx, cancel := context.WithTimeout(ctx, flushPatience)
		defer cancel()
		a.hits.flushHits(ctx, func(id int) bool { return ended[id] != hostapi.Intent{} })
	}
	if a.uplink.InventorySerial() <= request.Serial {
		return nil, nil
	}
	return new(a.inventory()), nil
}
