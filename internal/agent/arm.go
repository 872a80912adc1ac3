package agent

import (
	"context"
	"slices"

	"lull.example/lull/internal/hostapi"
)

// An armingHost is the agent as its armer sees it: an arming.Host.
type armingHost struct{ *agent }

func (a armingHost) Follow(next hostapi.Orders, newRoster bool) {
	a.outbox.GiveTo(next)
	if host := a.clock.Load(); host != nil && newRoster {
		host.SetRoster(next.Addresses())
	}
}

func (a armingHost) Prepare(request hostapi.ApplyRequest, added []hostapi.Intent) (done func()) {
	a.prepareCheckpointsOf(slices.Values(added), a.members.Living())
	release := a.brakeToArm(added)
	if host := a.clock.Load(); request.Key != [32]byte{} && host != nil {
		host.SetKey(request.Key)
		a.session.SetKey(request.Key)
	}
	if request.Intents != nil {
		a.governor.Busy()
	}
	return release
}

func (a armingHost) AllowHolds() {
	if host := a.clock.Load(); host != nil {
		_ = host.AwaitPromise(a.ctx) // it fails only at shutdown
	}
}

func (a armingHost) ExpectSnapshots() { a.keeping.Expect() }

func (a armingHost) FlushHits(ctx context.Context, match func(breakpoint int) bool) {
	a.hits.flushHits(ctx, match)
}

func (a armingHost) Describe(inventory *hostapi.Inventory) {
	inventory.Kept, inventory.Vitals = a.binaries.Kept(), a.processes.Vitals()
	inventory.Skips, inventory.Crashed = a.losses.Stamp(), a.processes.Crashes()
	inventory.Brake = a.governor.Causes()
}
