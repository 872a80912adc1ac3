package agent

import (
	"context"
	"fmt"
	"log/slog"

	"lull.example/lull/internal/agent/session"
	"lull.example/lull/internal/agent/vitals"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
)

// A sessionHost is the agent as its session sees it: a session.Host.
type sessionHost struct{ *agent }

func (a sessionHost) HasMembers() bool { return len(a.members.All()) > 0 }

func (a sessionHost) Inventory() hostapi.Inventory { return a.arming.Inventory() }

func (a sessionHost) Memory() uint64 { return vitals.MemoryID(a.dir.ClockPage()) }

func (a sessionHost) Welcomed(welcome hostapi.Welcome, old, now session.Enrolment) error {
	if _, err := a.fences.Set(a.ctx, welcome.Fences); err != nil {
		slog.Warn("this host cannot keep the fleet's fences, so a lost host that returns would reach its services", "error", err)
	}
	a.keeping.FollowLeader(welcome.LedSince)
	newKey := a.orders.Get().TagKey != welcome.Orders.TagKey
	if a.orders.Get().Fleet != welcome.Orders.Fleet && a.hits.lacksOrders.Swap(false) {
		a.hits.scanRings() // first, since this fleet's ids mean something else
	}
	if a.arming.TakeOrders(welcome.Orders, welcome.Version); newKey {
		a.giveTagKey(welcome.Orders.TagKey)
	}
	if a.hits.lacksOrders.Swap(false) {
		a.page.Ring()
	}
	host := a.clock.Load()
	if host == nil {
		return a.startClock(now)
	}
	if old.ID != now.ID || old.Key != now.Key {
		return fmt.Errorf("%w: the host has a new place on the roster", ErrRestart)
	}
	host.SetCoordinator(now.Reached)
	return nil
}

func (a sessionHost) Begin() (end func()) {
	endForPauses := a.pauses.Session()
	return func() {
		a.outbox.PassesChanged.Broadcast() // AwaitJudged ends with the session
		a.steps.SessionEnded()
		endForPauses()
	}
}

func (a sessionHost) Serve(ctx context.Context, client *rpc.Client) error {
	return a.counts.Serve(ctx, client)
}
