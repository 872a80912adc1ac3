package arming

import (
	"context"
	"log/slog"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/notify"
)

const (
	// startLimit is how long a new member waits after a plan has failed. It covers the restart of a reader or a
	// change of leader. With no limit, a build that crashes every reader could not run while its group had a breakpoint.
	startLimit = 15 * time.Second
	// startRetry is the time between its attempts.
	startRetry = time.Second
)

// AwaitPlans keeps arming a member that has yet to run, while it lacks a plan that no reader could make.
func (a *Armer) AwaitPlans(ctx context.Context, m *members.Member) {
	failure := planFailure(m)
	if failure == "" {
		return
	}
	slog.Warn("a new member waits for its breakpoints", "process", m.Name, "error", failure)
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	for planFailure(m) != "" && m.ID.Alive() {
		notify.Sleep(ctx, startRetry)
		if ctx.Err() != nil {
			return
		}
		if a.Arm(m) {
			a.config.Uplink.InventoryChanged()
		}
	}
}

// planFailure says why a member lacks some plan. It is empty if none is lacking.
func planFailure(m *members.Member) string {
	for _, s := range m.UnsettledSites() {
		if s.Unplanned {
			return s.Problem
		}
	}
	return ""
}

// CountAllUnarmed is CountIfUnarmed for a member that started with no agent.
func (a *Armer) CountAllUnarmed(m *members.Member) {
	for id, intent := range a.config.Orders.Get().Intents.ByID {
		if !intent.Disabled && intent.Covers(m.Group) {
			a.config.Losses.StartedWithoutAgent(id, 1+m.OthersUnarmed)
		}
	}
	a.config.Losses.Flush()
}

// CountIfUnarmed comes just before a member first runs. Each breakpoint that had no plan or no room
// there keeps a count of that, since the member is no longer named once it is armed or has ended.
func (a *Armer) CountIfUnarmed(m *members.Member) {
	for id, s := range m.UnsettledSites() {
		if s.Plan == nil && m.ID.Alive() {
			slog.Warn("a new member starts unarmed", "process", m.Name, "breakpoint", id, "error", s.Problem)
			a.config.Losses.StartedUnarmed(id)
			a.config.Losses.Flush()
		}
	}
}
