package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/hostapi"
)

// change edits a breakpoint, which keeps its number, its count and its expiry. A change that is refused changes nothing.
func (c *breakpointService) change(ctx context.Context, request api.ChangeRequest) (api.Breakpoint, error) {
	who := callerOf(ctx)
	intent, err := c.ownIntent(ctx, request.ID)
	if err != nil {
		return api.Breakpoint{}, err
	}
	if request.Apply(&intent.BreakpointSpec); intent.CanStop() {
		defer c.clock.wantStops()()
	}
	if request.Condition != nil {
		trial := intent
		if err := checkSpec(trial.BreakpointSpec); err != nil {
			return api.Breakpoint{}, err
		}
		if err := c.resolve(ctx, &trial); err != nil {
			return api.Breakpoint{}, err
		}
	}
	if intent.CanStop() {
		_ = c.clock.awaitEngaged(ctx) // if it cannot be, the reply warns of that
	}
	version := c.orders.Change(func(orders *hostapi.Orders) {
		intent, err = c.ownIntent(ctx, request.ID) // as it is by now
		if err = cmp.Or(err, ctx.Err(), c.tickets.checkRevoked(ctx)); err == nil {
			request.Apply(&intent.BreakpointSpec)
			intent.Revision = max(intent.Revision+1, time.Now().UnixMilli())
			orders.Intents = orders.Intents.With(request.ID, intent)
		}
	})
	if err != nil {
		return api.Breakpoint{}, err
	}
	c.audit.post(who.Name, "change", describeChange(request))
	if intent.Disabled {
		c.fresh.await(c.ctx)
		c.floor.Tell(floor.Dequeue{Breakpoints: []int{request.ID}})
	}
	c.clock.updateDemand(0)
	c.hosts.AwaitApplied(ctx, version)
	return c.describe(request.ID, intent)
}

// recount replaces a breakpoint, since the hosts share out its count by its test. The new one
// means the same statement, and lasts as long.
func (c *breakpointService) recount(ctx context.Context, request api.RecountRequest) (api.Breakpoint, error) {
	intent, err := c.ownIntent(ctx, request.ID)
	if err != nil {
		return api.Breakpoint{}, err
	}
	intent.HitCondition = request.HitCondition
	if err := checkSpec(intent.BreakpointSpec); err != nil {
		return api.Breakpoint{}, err
	}
	id, _, err := c.addIntent(ctx, intent)
	if err != nil {
		return api.Breakpoint{}, err
	}
	_, version := c.removeBreakpoints(func(old int, _ hostapi.Intent) bool { return old == request.ID })
	c.audit.post(callerOf(ctx).Name, "break", fmt.Sprintf("%d: %s %s, in place of %d", id, intent.Group, intent.Location, request.ID))
	c.hosts.AwaitApplied(ctx, version)
	return c.describe(id, intent)
}

func describeChange(request api.ChangeRequest) string {
	words := []string{fmt.Sprintf("%d:", request.ID)}
	if request.Disabled != nil {
		words = append(words, map[bool]string{true: "disabled", false: "enabled"}[*request.Disabled])
	}
	if request.Condition != nil {
		words = append(words, "if", cmp.Or(*request.Condition, "true"))
	}
	return strings.Join(words, " ")
}

// ownIntent returns a breakpoint that the caller may change or clear.
func (c *breakpointService) ownIntent(ctx context.Context, id int) (hostapi.Intent, error) {
	who := callerOf(ctx)
	intent, found := c.orders.Get().Intents.ByID[id]
	switch {
	case !found:
		return intent, rpc.Errorf(rpc.NotFound, "there is no breakpoint %d; `lull breakpoints` lists them", id)
	case intent.Owner != who.Name && !who.Role.Includes(api.RoleAdmin):
		return intent, rpc.Errorf(rpc.Denied, "breakpoint %d belongs to %s; ask them, or an administrator", id, intent.Owner)
	}
	return intent, nil
}
