package coordinator

import (
	"cmp"
	"context"
	"net/http"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

// cutOff ends what users hold by tickets that have just turned out to be revoked.
func (c *adminService) cutOff(before, after *intents.Orders) {
	if c.tickets.readers.dismiss(func(claim ticket.Claim) bool { return c.tickets.RefuseRevoked(claim, after) != nil }) {
		c.renewSessions()
	}
	serial := func(user string, orders *intents.Orders) int { return c.tickets.serial(api.User{Name: user}, orders) }
	c.pauses.breakpoints.removeBreakpoints(func(_ int, intent hostapi.Intent) bool {
		return intent.Ticket != 0 && intent.Ticket <= serial(intent.Owner, after)
	})
	c.floor.Tell(floor.Evict{Why: revokedNote, Match: func(who floor.Holder) bool { return serial(who.User, after) > serial(who.User, before) }})
}

// renewSessions has the agents join again, since the secret with which readers call them lasts as long as a session.
func (c *adminService) renewSessions() {
	links := c.hosts.Connected()
	for _, link := range links {
		link.End()
	}
	for _, link := range links {
		c.hosts.Successor(c.ctx, link)
	}
}

// untilRevoked makes a call that may wait for ever end with its ticket.
func untilRevoked[Request, Reply any](c *tickets, handle func(context.Context, Request) (Reply, error)) func(context.Context, Request) (Reply, error) {
	return func(ctx context.Context, request Request) (Reply, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			defer cancel()
			_ = c.orders.Changed.Until(ctx, func() bool { return c.checkRevoked(ctx) != nil }) // fails once the call has ended
		}()
		reply, err := handle(ctx, request)
		return reply, cmp.Or(c.checkRevoked(ctx), err)
	}
}

// readerTickets remembers the tickets that may have been given the agents' secrets, with their calls that are under way.
type readerTickets struct {
	mu    sync.Mutex
	calls map[ticket.Claim]map[context.Context]context.CancelFunc
}

// asReader guards a call that leads to the agents' secrets. It ends with its ticket.
func (c *tickets) asReader(guard rpc.Guard) rpc.Guard {
	return func(r *http.Request) (context.Context, error) {
		ctx, err := guard(r)
		if err != nil {
			return nil, err
		}
		ctx = c.readers.track(ctx)
		return ctx, c.checkRevoked(ctx) // a revocation may have come before it was tracked
	}
}

func (t *readerTickets) track(ctx context.Context) context.Context {
	claim := callerOf(ctx).Claim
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

// dismiss ends the calls of some tickets, and reports whether any of those has been a reader's.
func (t *readerTickets) dismiss(match func(ticket.Claim) bool) (found bool) {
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
