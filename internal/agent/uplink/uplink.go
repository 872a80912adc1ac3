// Package uplink is the agent's session with the coordinator, through which all its calls go.
package uplink

import (
	"cmp"
	"context"
	"sync"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
)

// RetryPause is the time between attempts to reach the coordinator.
const RetryPause = 150 * time.Millisecond

// The Link is the state of the agent's session with the coordinator.
type Link struct {
	changed notify.Signal

	mu sync.Mutex // no other lock is taken under it
	linkState
}

type linkState struct {
	client   *rpc.Client // nil between sessions
	secret   string      // what the coordinator calls back with
	joining  string      // the secret of a session that is being opened
	name     string
	welcomed bool
	tried    bool      // some session has failed or ended
	lost     time.Time // when the last session ended
	leaving  bool      // no other session should
	serial   uint64    // counts changes of the inventory
	// What the coordinator has confirmed.
	reportedSerial uint64
	reportedHits   uint64
	refusedHits    bool // its disk has, in this session
}

// edit changes the state and tells those who wait.
func (u *Link) edit(change func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	change()
	u.changed.Broadcast()
}

// await waits until done, which is called with the state locked, is true.
func (u *Link) await(ctx context.Context, done func() bool) error {
	return u.changed.Until(ctx, func() bool {
		u.mu.Lock()
		defer u.mu.Unlock()
		return done()
	})
}

// state returns a copy of the state.
func (u *Link) state() (s linkState) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.linkState
}

// Connected reports whether there is a session.
func (u *Link) Connected() bool { return u.state().client != nil }

// WasWelcomed reports whether some session has begun since the agent started.
func (u *Link) WasWelcomed() bool { return u.state().welcomed }

// LastHeard returns when there last was a session.
func (u *Link) LastHeard() time.Time {
	if s := u.state(); s.client == nil {
		return s.lost
	}
	return time.Now()
}

// HostName is the name that the host has, or is asking for.
func (u *Link) HostName() string { return u.state().name }

// InventorySerial rises with each change of the inventory.
func (u *Link) InventorySerial() uint64 { return u.state().serial }

// Next returns a channel that the next change closes.
func (u *Link) Next() <-chan struct{} { return u.changed.Next() }

// SetJoining gives the name and the secret of a session that is being opened. No secret means that none is.
func (u *Link) SetJoining(name, secret string) { u.edit(func() { u.name, u.joining = name, secret }) }

// Joined lets the coordinator call back.
func (u *Link) Joined(name, secret string) { u.edit(func() { u.name, u.secret = name, secret }) }

// Begin begins a session, which lasts until end is called.
func (u *Link) Begin(client *rpc.Client) (end func()) {
	u.edit(func() {
		u.client, u.welcomed = client, true
		u.reportedHits, u.refusedHits = 0, false
	})
	return func() { u.edit(func() { u.client, u.lost = nil, time.Now() }) }
}

// Admits reports whether the latest session's secret matches. A call may overtake its session's welcome, and then waits for that.
func (u *Link) Admits(ctx context.Context, matches func(secret string) bool) (admitted bool) {
	err := u.await(ctx, func() bool {
		admitted = matches(u.secret)
		return admitted || !matches(u.joining)
	})
	return err == nil && admitted
}

// SetLeaving keeps another session from beginning.
func (u *Link) SetLeaving(leaving bool) { u.edit(func() { u.leaving = leaving }) }

// IsLeaving reports whether the host has left, or is telling the coordinator so.
func (u *Link) IsLeaving() bool { return u.state().leaving }

// AwaitStaying waits while the host is leaving.
func (u *Link) AwaitStaying(ctx context.Context) error {
	return u.await(ctx, func() bool { return !u.leaving })
}

// AwaitSession waits until there is one.
func (u *Link) AwaitSession(ctx context.Context) error {
	return u.await(ctx, func() bool { return u.client != nil })
}

// Reported notes that the coordinator has an inventory and, unless that is 0, a version of the outbox.
func (u *Link) Reported(serial, hits uint64) {
	u.edit(func() { u.reportedSerial, u.reportedHits = serial, cmp.Or(hits, u.reportedHits) })
}

// InventoryChanged asks for a report, and returns the serial that it will have at least.
func (u *Link) InventoryChanged() (serial uint64) {
	u.edit(func() {
		u.serial++
		serial = u.serial
	})
	return serial
}

// Failed notes that an attempt at a session has failed.
func (u *Link) Failed() { u.edit(func() { u.tried = true }) }

// AwaitAttempt waits for the outcome of the agent's first attempt at a session, and reports whether there is one now.
func (u *Link) AwaitAttempt(ctx context.Context) bool {
	_ = u.await(ctx, func() bool { return u.client != nil || u.tried })
	return u.Connected()
}

// AwaitReported waits until the coordinator has an inventory and a version of the outbox, or is away. It reports which.
func (u *Link) AwaitReported(ctx context.Context, serial, hits uint64) (reported bool) {
	_ = u.await(ctx, func() bool {
		reported = u.client != nil && u.reportedSerial >= serial && u.reportedHits >= hits
		return reported || u.client == nil
	})
	return reported
}

// Refused notes that the coordinator's disk does not take hits.
func (u *Link) Refused() { u.edit(func() { u.refusedHits = true }) }

// AwaitOffered waits until the coordinator has a version of the outbox, cannot store it, or is away.
func (u *Link) AwaitOffered(ctx context.Context, hits uint64) {
	_ = u.await(ctx, func() bool { return u.client == nil || u.refusedHits || u.reportedHits >= hits })
}

// Call makes one call in the current session.
func Call[Request, Reply any](ctx context.Context, u *Link, method rpc.Method[Request, Reply], request Request) (reply Reply, err error) {
	client := u.state().client
	if client == nil {
		return reply, rpc.Errorf(rpc.Unavailable, "the coordinator is away")
	}
	return method.Call(ctx, client, request)
}

// Insist repeats a call, across sessions, until it is answered or ctx ends.
func Insist[Request, Reply any](ctx context.Context, u *Link, method rpc.Method[Request, Reply], request Request) (reply Reply, err error) {
	for {
		if err := u.AwaitSession(ctx); err != nil {
			return reply, err
		}
		reply, err = Call(ctx, u, method, request)
		if code := rpc.CodeOf(err); code != rpc.Unavailable && code != rpc.Conflict {
			return reply, err
		}
		if notify.Sleep(ctx, RetryPause); ctx.Err() != nil {
			return reply, err
		}
	}
}
