package breakpoints

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/hostapi"
)

// Change edits a breakpoint, which keeps its number, its count and its expiry. A change that is refused changes nothing.
func (c *Service) Change(ctx context.Context, request api.ChangeRequest) (api.Breakpoint, error) {
	who := access.CallerOf(ctx)
	intent, err := c.changeable(ctx, request.ID)
	if err != nil {
		return api.Breakpoint{}, err
	}
	request.Apply(&intent.BreakpointSpec)
	defer c.needStops(intent)()
	if request.Condition != nil {
		trial := intent
		if err := CheckSpec(trial.BreakpointSpec); err != nil {
			return api.Breakpoint{}, err
		}
		if err := c.Resolve(ctx, &trial); err != nil {
			return api.Breakpoint{}, err
		}
	}
	c.awaitStops(ctx, intent)
	version := c.Orders.Change(func(orders *hostapi.Orders) {
		intent, err = c.changeable(ctx, request.ID) // as it is by now
		if err = cmp.Or(err, ctx.Err(), c.Tickets.CheckRevoked(ctx)); err == nil {
			request.Apply(&intent.BreakpointSpec)
			intent.Revision = nextRevision(intent)
			orders.Intents = orders.Intents.With(request.ID, intent)
		}
	})
	if err != nil {
		return api.Breakpoint{}, err
	}
	c.Audit.Post(who.Name, "change", describeChange(request))
	if intent.Disabled {
		c.Stacks.Fresh.Await(c.Ctx)
		c.Floor.Tell(floor.Dequeue{Breakpoints: []int{request.ID}})
	}
	c.Clock.UpdateDemand(0)
	c.Hosts.AwaitApplied(ctx, version)
	return c.describe(request.ID, intent)
}

func nextRevision(intent hostapi.Intent) int64 { return max(intent.Revision+1, time.Now().UnixMilli()) }

// Recount replaces a breakpoint, since the hosts share out its count by its test. The new one
// means the same statement, and lasts as long.
func (c *Service) Recount(ctx context.Context, request api.RecountRequest) (api.Breakpoint, error) {
	intent, err := c.changeable(ctx, request.ID)
	if err != nil {
		return api.Breakpoint{}, err
	}
	intent.HitCondition = request.HitCondition
	if err := CheckSpec(intent.BreakpointSpec); err != nil {
		return api.Breakpoint{}, err
	}
	id, _, err := c.addIntent(ctx, intent)
	if err != nil {
		return api.Breakpoint{}, err
	}
	_, version := c.RemoveBreakpoints(func(old int, _ hostapi.Intent) bool { return old == request.ID })
	c.Audit.Post(access.CallerOf(ctx).Name, "break", fmt.Sprintf("%d: %s %s, in place of %d", id, intent.Group, intent.Location, request.ID))
	c.Hosts.AwaitApplied(ctx, version)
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

// changeable is ownIntent, unless the caller could not set such a breakpoint with the ticket that they have now.
func (c *Service) changeable(ctx context.Context, id int) (hostapi.Intent, error) {
	intent, err := c.ownIntent(ctx, id)
	if err == nil && intent.Spent {
		return intent, rpc.Errorf(rpc.NotFound, "breakpoint %d has had all its hits", id)
	}
	if role := access.CallerOf(ctx).Role; err == nil && !role.Includes(intent.Role()) {
		err = denied(role, intent.BreakpointSpec)
	}
	return intent, err
}

// ownIntent returns a breakpoint that the caller may change or clear.
func (c *Service) ownIntent(ctx context.Context, id int) (hostapi.Intent, error) {
	who := access.CallerOf(ctx)
	intent, found := c.Orders.Get().Intents.ByID[id]
	switch {
	case !found:
		return intent, rpc.Errorf(rpc.NotFound, "there is no breakpoint %d; `lull breakpoints` lists them", id)
	case intent.Owner != who.Name && !who.Role.Includes(api.RoleAdmin):
		return intent, rpc.Errorf(rpc.Denied, "breakpoint %d belongs to %s; ask them, or an administrator", id, intent.Owner)
	}
	return intent, nil
}
