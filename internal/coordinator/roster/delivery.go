package roster

import (
	"context"
	"log/slog"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/hostapi"
)

const retryPause = 100 * time.Millisecond

// deliver keeps a host's copy of the orders up to date until its session ends.
func (r *Roster) deliver(link *hosts.Link, have *intents.Orders) {
	sendAll := true // the first call also proves that the agent can be reached
	unsure := false // a call that failed may have been applied
	for link.Ctx.Err() == nil {
		next := r.config.Orders.Changed.Next()
		want := r.config.Orders.Get()
		if want == have && !sendAll {
			select {
			case <-next:
			case <-link.Ctx.Done():
			}
			continue
		}
		if intents.Difference(have, want) == (intents.Changes{Roster: true}) {
			// Every join changes the roster for every host, so let a wave of them gather.
			r.awaitOtherChange(link.Ctx, want, time.Duration(len(want.Roster.ByID))*2*time.Millisecond)
			want = r.config.Orders.Get()
		}
		// It must not learn the next key, nor take another fleet's breakpoints for its own.
		if r.config.Tickets.RefuseRevoked(link.Ticket, want) != nil || want.Fleet != have.Fleet {
			link.End()
			return
		}
		request := r.applyRequest(have, want, unsure)
		request.Serial = r.config.Hosts.InventoryOf(link).Serial
		inventory, err := hostapi.Apply.Call(link.Ctx, link.Client, request)
		if unsure = err != nil; unsure {
			slog.Debug("cannot deliver orders", "host", link.Name, "error", err)
			notify.Sleep(link.Ctx, retryPause)
			continue
		}
		have, sendAll = want, false
		link.SetRoster(want.Roster)
		r.config.Hosts.Applied(link, want.Version, want.Intents, inventory)
	}
}

// awaitOtherChange waits for a while, or until more than the roster has changed.
func (r *Roster) awaitOtherChange(ctx context.Context, since *intents.Orders, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_ = r.config.Orders.Changed.Until(ctx, func() bool {
		changed := intents.Difference(since, r.config.Orders.Get())
		return changed.Intents || changed.Revocations
	})
}

func (r *Roster) applyRequest(have, orders *intents.Orders, whole bool) hostapi.ApplyRequest {
	changed := intents.Difference(have, orders)
	request := hostapi.ApplyRequest{Version: orders.Version, Revocations: orders.Revocations, Changed: orders.Changed, Commit: r.commit()}
	if changed.Revocations {
		request.Key = r.config.Tickets.ClockKey(orders)
	}
	if changed.Intents {
		request.Intents = orders.Intents.PatchFrom(have.Intents, whole)
	}
	if changed.Roster {
		request.Roster = orders.Roster.PatchFrom(have.Roster, whole)
	}
	return request
}

// CatchUp gives an agent the breakpoints without waiting for their delivery, which may be blocked.
func (r *Roster) CatchUp(ctx context.Context, stamp uint64) (newer *hostapi.Registry[hostapi.Intent], err error) {
	orders := r.config.Orders.Get()
	link, err := r.calling(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.stir(link.ID); err != nil {
		return nil, err
	}
	if hostapi.Stamp(orders.Intents) != stamp {
		newer = &orders.Intents
	}
	return newer, nil
}
