package agent

import (
	"context"
	"sync"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
)

// retryPause is the time between attempts to reach the coordinator.
const retryPause = 150 * time.Millisecond

// The uplink is the state of the agent's session with the coordinator.
type uplink struct {
	changed notify.Signal

	mu       sync.Mutex
	client   *rpc.Client // nil between sessions
	secret   string      // what the coordinator calls back with
	joining  string      // the secret of a session that is being opened
	name     string
	welcomed bool      // some session has begun since the agent started
	lost     time.Time // when the last session ended
	leaving  bool      // no other session should
	serial   uint64    // counts changes of the inventory
	// What the coordinator has confirmed.
	reportedSerial uint64
	reportedHits   uint64
}

// edit changes the state and tells those who wait.
func (u *uplink) edit(change func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	change()
	u.changed.Broadcast()
}

// await waits until done, which is called with the state locked, is true.
func (u *uplink) await(ctx context.Context, done func() bool) error {
	return u.changed.Until(ctx, func() bool {
		u.mu.Lock()
		defer u.mu.Unlock()
		return done()
	})
}

// peek reads one field of the state.
func peek[V any](u *uplink, field *V) V {
	u.mu.Lock()
	defer u.mu.Unlock()
	return *field
}

// lastHeard returns when there last was a session.
func (u *uplink) lastHeard() time.Time {
	if peek(u, &u.client) != nil {
		return time.Now()
	}
	return peek(u, &u.lost)
}

func (u *uplink) hostName() string { return peek(u, &u.name) }

func (u *uplink) inventorySerial() uint64 { return peek(u, &u.serial) }

// inventoryChanged asks for a report, and returns the serial that it will have at least.
func (u *uplink) inventoryChanged() (serial uint64) {
	u.edit(func() {
		u.serial++
		serial = u.serial
	})
	return serial
}

func (u *uplink) awaitFirstWelcome(ctx context.Context) error {
	return u.await(ctx, func() bool { return u.welcomed })
}

// awaitReported waits until the coordinator has an inventory and a version of the outbox, or is away.
func (u *uplink) awaitReported(ctx context.Context, serial, hits uint64) {
	_ = u.await(ctx, func() bool { return u.client == nil || u.reportedSerial >= serial && u.reportedHits >= hits })
}

// call makes one call in the current session.
func call[Request, Reply any](ctx context.Context, u *uplink, method rpc.Method[Request, Reply], request Request) (reply Reply, err error) {
	client := peek(u, &u.client)
	if client == nil {
		return reply, rpc.Errorf(rpc.Unavailable, "the coordinator is away")
	}
	return method.Call(ctx, client, request)
}

// insist repeats a call, across sessions, until it is answered or ctx ends.
func insist[Request, Reply any](ctx context.Context, u *uplink, method rpc.Method[Request, Reply], request Request) (reply Reply, err error) {
	for {
		if err := u.await(ctx, func() bool { return u.client != nil }); err != nil {
			return reply, err
		}
		reply, err = call(ctx, u, method, request)
		if code := rpc.CodeOf(err); code != rpc.Unavailable && code != rpc.Conflict {
			return reply, err
		}
		if notify.Sleep(ctx, retryPause); ctx.Err() != nil {
			return reply, err
		}
	}
}
