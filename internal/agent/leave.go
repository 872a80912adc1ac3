package agent

import (
	"context"
	"log/slog"
	"maps"
	"time"

	"lull.example/lull/internal/agent/session"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
)

// handOverPatience is how long a host that leaves waits for passes that do not move.
const handOverPatience = 2 * time.Second

// StoringPatience is how long a host that leaves waits for its snapshots and segments. It must still leave within the 30 s that Kubernetes gives a pod.
const StoringPatience = 20 * time.Second

// awaitSnapshots waits for the snapshots that need this host, since their copies end with the agent, and then hands over its segments.
// A coordinator that is lost takes neither.
func (a *agent) awaitSnapshots() {
	const period = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(a.ctx, StoringPatience)
	defer cancel()
	defer a.handOverSegments(ctx)
	isNeeded := func() bool { return a.uplink.Connected() && (a.keeping.HasCopies() || a.hits.storing.Load() > 0) }
	if !isNeeded() {
		return
	}
	slog.Info("waiting for this host's snapshots to be stored")
	for ; isNeeded(); notify.Sleep(ctx, period) {
		if ctx.Err() != nil {
			slog.Warn("this host leaves before all of its snapshots are stored")
			return
		}
	}
}

// handOverSegments waits until other machines have all that this disk has. A new leader is asked again.
func (a *agent) handOverSegments(ctx context.Context) {
	for a.segments.Room().Used > 0 {
		joining, cancel := context.WithDeadline(ctx, a.uplink.LastHeard().Add(session.LeavePatience))
		err := a.uplink.AwaitSession(joining)
		if cancel(); err == nil {
			if _, err = uplink.Call(ctx, &a.uplink, hostapi.HandOverSegments, api.None{}); err == nil {
				return
			}
			if ctx.Err() == nil && (rpc.CodeOf(err) != rpc.Failed || !a.uplink.Connected()) {
				notify.Sleep(ctx, uplink.RetryPause)
				continue
			}
		}
		slog.Warn("this host leaves before other machines have all of its segments; what has a second copy is copied from there", "error", err)
		return
	}
}

// HandOver has the passes that still wait read and counted, since the host may never return. The rest are listed as undecided.
func (a sessionHost) HandOver(ctx context.Context) {
	for ctx.Err() == nil && !a.hits.hasGivenUp {
		version, waiting := a.outbox.Newest(), a.hits.waitingPasses()
		if a.drain(ctx) || a.outbox.Newest() == version && maps.Equal(a.hits.waitingPasses(), waiting) {
			break
		}
	}
	listing, cancel := context.WithTimeout(context.WithoutCancel(ctx), handOverPatience)
	defer cancel()
	if !a.hits.hasGivenUp {
		a.hits.hasGivenUp = true
		a.giveUpWaiting(listing)
	}
	a.hits.listRuns(true)
	if a.outbox.Flush(listing) == nil && a.uplink.Connected() {
		a.uplink.AwaitReported(listing, 0, a.outbox.Newest())
	}
	a.losses.Flush()
	a.uplink.InventoryChanged()
}

// giveUpWaiting lists the passes that still wait as runs. They stay on the disk, so the next agent takes those runs back.
func (a *agent) giveUpWaiting(ctx context.Context) {
	for !a.hits.unread.Freeze() && ctx.Err() == nil {
		notify.Sleep(ctx, time.Millisecond)
	}
	a.counts.Freeze()
	var runs []hostapi.HitRecord
	for breakpoint, passes := range a.hits.waitingPasses() {
		runs = append(runs, a.hits.recordOf(a.losses.NewRun(breakpoint, passes, api.WaitedOnLeavingHost)))
	}
	if err := a.outbox.AddUntilRestart(ctx, runs); err != nil {
		slog.Warn("could not list the passes that still wait on this host", "error", err)
	}
}

// drain waits a little, and reports whether no pass is left.
func (a *agent) drain(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, handOverPatience)
	defer cancel()
	every := func(int) bool { return true }
	a.hits.flushHits(ctx, every)
	_ = a.outbox.PassesChanged.Until(ctx, func() bool { return len(a.hits.waitingPasses()) == 0 })
	a.hits.flushHits(ctx, every)
	return ctx.Err() == nil
}

// dropRings removes the files of members that have ended. Unless the host has left, a ring stays while it is the second copy of some hit.
func (a *agent) dropRings(hasLeft bool) {
	for _, m := range a.members.All() {
		if hasLeft || m.Ring.IsSettled() {
			a.dir.Drop(m.Incarnation)
		}
	}
}
