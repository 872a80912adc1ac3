package access

import (
	"cmp"
	"context"
	"net/http"
	"sync"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/ticket"
)

// UntilRevoked makes a call that may wait for ever end with its ticket.
func UntilRevoked[Request, Reply any](c *Tickets, handle func(context.Context, Request) (Reply, error)) func(context.Context, Request) (Reply, error) {
	return func(ctx context.Context, request Request) (Reply, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			defer cancel()
			_ = c.Orders.Changed.Until(ctx, func() bool { return c.CheckRevoked(ctx) != nil }) // fails once the call has ended
		}()
		reply, err := handle(ctx, request)
		return reply, cmp.Or(c.CheckRevoked(ctx), err)
	}
}

// readerTickets remembers the tickets that may have been given the agents' secrets, with their calls that are under way.
type readerTickets struct {
	mu    sync.Mutex
	calls map[ticket.Claim]map[context.Context]context.CancelFunc
}

// AsReader guards a call that leads to the agents' secrets. It ends with its ticket.
func (c *Tickets) AsReader(guard rpc.Guard) rpc.Guard {
	return func(r *http.Request) (context.Context, error) {
		ctx, err := guard(r)
		if err != nil {
			return nil, err
		}
		ctx = c.Readers.track(ctx)
		return ctx, c.CheckRevoked(ctx) // a revocation may have come before it was tracked
	}
}

func (t *readerTickets) track(ctx context.Context) context.Context {
	claim := CallerOf(ctx).Claim
	ctx, cancel := context.WithCancel(ctx)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.calls == nil {
		t.calls = map[ticket.Claim]map[context.Context]context.CancelFunc{}
	}
	if t.calls[claim] == nil {
		t.calls[claim] = map[context.Context]context.CancelFunc{}
	}
	t.calls[claim][ctx] = cancel
	context.AfterFunc(ctx, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.calls[claim], ctx)
	})
	return ctx
}

// Dismiss ends the calls of some tickets, and reports whether any of those has been a reader's.
func (t *readerTickets) Dismiss(match func(ticket.Claim) bool) (found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for claim, calls := range t.calls {
		if match(claim) {
			for _, cancel := range calls {
				cancel()
			}
			delete(t.calls, claim)
			found = true
		}
	}
	return found
}
