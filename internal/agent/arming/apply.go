package arming

import (
	"context"
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/hostapi"
)

// FlushPatience is how long clearing or disabling a breakpoint waits for its last hits to be reported.
const FlushPatience = 2 * time.Second

// TakeOrders begins a session with the coordinator's whole orders.
func (a *Armer) TakeOrders(orders hostapi.Orders, version uint64) {
	a.applying.Lock()
	defer a.applying.Unlock()
	a.version, a.delivered, a.learned = version, orders.Intents, false
	if old := a.config.Orders.Get(); old.Fleet != orders.Fleet {
		// Another fleet's breakpoints have ids that mean something else here.
		for _, m := range a.config.Members.All() {
			m.Disarm()
		}
		a.suspensions.keepOnly(nil)
	}
	a.adoptOrders(orders, true)
}

// Learn takes what is newer in another copy of a fleet's breakpoints, ahead of its delivery.
func (a *Armer) Learn(fleet string, intents hostapi.Registry[hostapi.Intent]) {
	a.applying.Lock()
	defer a.applying.Unlock()
	orders := *a.config.Orders.Get()
	if merged := hostapi.MergeIntents(orders.Intents, intents); orders.Fleet == fleet && !merged.Equal(orders.Intents) {
		orders.Intents, a.learned = merged, true
		a.adoptOrders(orders, false)
		go a.ArmAll()
	}
}

func (a *Armer) adoptOrders(orders hostapi.Orders, newRoster bool) {
	for id, was := range a.config.Orders.Get().Intents.ByID {
		now, stands := orders.Intents.ByID[id]
		if stands && (now.Condition != was.Condition || now.Log != was.Log) {
			a.config.Losses.NewCondition(id)
		}
	}
	a.config.Host.Follow(orders, newRoster)
	a.config.Orders.Set(orders)
	a.suspensions.keepOnly(orders.Intents.ByID)
	a.config.Losses.KeepOnly(orders)
	a.config.Counts.Follow()
}

// Apply answers hostapi.Apply.
func (a *Armer) Apply(ctx context.Context, request hostapi.ApplyRequest) (*hostapi.Inventory, error) {
	a.applying.Lock()
	defer a.applying.Unlock()
	if err := ctx.Err(); err != nil { // its session may be over, and the next one counts versions afresh
		return nil, err
	}
	old, before := a.config.Orders.Get(), a.delivered
	orders := *old
	if request.Version > a.version { // a call that was given up on may arrive late
		a.judgeBeforeChange(ctx, request.Intents, old.Intents)
		added := addedBy(request.Intents, before)
		defer a.config.Host.Prepare(request, added)()
		orders.Revocations, orders.Changed, orders.Commit = request.Revocations, request.Changed, request.Commit
		a.delivered, orders.Roster = a.delivered.Patched(request.Intents), orders.Roster.Patched(request.Roster)
		if orders.Intents = a.delivered; a.learned {
			orders.Intents = hostapi.MergeIntents(a.delivered, old.Intents)
			a.learned = !orders.Intents.Equal(a.delivered)
		}
		a.adoptOrders(orders, request.Roster != nil)
		a.version = request.Version
		if slices.ContainsFunc(added, hostapi.Intent.Keeps) {
			a.config.Host.ExpectSnapshots()
		}
	}
	a.ArmAll()
	ended := maps.Clone(before.ByID)
	maps.DeleteFunc(ended, func(id int, was hostapi.Intent) bool {
		now, stands := orders.Intents.ByID[id]
		return stands && (!now.Disabled || was.Disabled)
	})
	if len(ended) > 0 {
		ctx, cancel := context.WithTimeout(ctx, FlushPatience)
		defer cancel()
		a.config.Host.FlushHits(ctx, func(id int) bool { return ended[id] != hostapi.Intent{} })
	}
	if a.config.Uplink.InventorySerial() <= request.Serial {
		return nil, nil
	}
	return new(a.Inventory()), nil
}

// judgeBeforeChange has the passes so far judged by the hit counts that they came under, if a patch changes some.
// A thread that did not park has left its pass in the ring.
func (a *Armer) judgeBeforeChange(ctx context.Context, patch *hostapi.Patch[hostapi.Intent], before hostapi.Registry[hostapi.Intent]) {
	if patch == nil {
		return
	}
	changes := func(id int) bool {
		was, stood := before.ByID[id]
		now, stands := patch.Changed.ByID[id]
		return stood && stands && now.HitCondition != was.HitCondition && !was.Stops() && !was.Keeps()
	}
	if slices.ContainsFunc(slices.Collect(maps.Keys(patch.Changed.ByID)), changes) {
		ctx, cancel := context.WithTimeout(ctx, FlushPatience/2)
		defer cancel()
		a.config.Host.FlushHits(ctx, changes)
	}
}

// addedBy returns the breakpoints that are new in a patch, or no longer idle.
func addedBy(patch *hostapi.Patch[hostapi.Intent], before hostapi.Registry[hostapi.Intent]) (intents []hostapi.Intent) {
	if patch == nil {
		return nil
	}
	for id, intent := range patch.Changed.ByID {
		if !before.Knows(id) || before.ByID[id].Idle && !intent.Idle {
			intents = append(intents, intent)
		}
	}
	return intents
}
