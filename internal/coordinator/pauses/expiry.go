package pauses

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hostapi"
)

// ExpireHolds ends the holds whose time has run out, and one whose user is idle while others wait.
func (c *Service) ExpireHolds(ctx context.Context) {
	now := time.Now()
	why := "its time ran out" + c.clearStopsOf(c.Floor.Absent(now)) + "; `lull pause` extends a hold"
	c.Clock.AwaitRunning(ctx, c.Floor.Tell(floor.Expire{Before: now, Why: why}).Resumed)
	if c.Floor.State().State != api.Paused {
		return
	}
	user, waiting := c.Floor.Idle(now, c.IdleLimit, c.expectingHits())
	if user == "" {
		return
	}
	why = fmt.Sprintf("%s did nothing for %v while %s waited%s; a `lull pause --for` would have stayed", user, c.IdleLimit, hosts.NameSome(waiting), c.clearStopsOf([]string{user}))
	c.Clock.AwaitRunning(ctx, c.Floor.Tell(floor.Yield{User: user, Why: why}).Resumed)
}

// expectingHits names the owner of each breakpoint that is enabled. None can have a hit until the fleet runs.
func (c *Service) expectingHits() (users []string) {
	for _, intent := range c.Orders.Get().Intents.ByID {
		if !intent.Disabled {
			users = append(users, intent.Owner)
		}
	}
	return users
}

// clearStopsOf clears the stopping breakpoints of users who are away, since the next hit
// of each would stop the fleet for as long again. It returns the part of a notice that says so.
func (c *Service) clearStopsOf(users []string) string {
	if len(users) == 0 {
		return ""
	}
	removed, _ := c.Breakpoints.RemoveBreakpoints(func(_ int, intent hostapi.Intent) bool {
		return intent.Stops() && !intent.Keeps() && slices.Contains(users, intent.Owner)
	})
	ids := strings.ReplaceAll(strings.Trim(fmt.Sprint(removed.IDs()), "[]"), " ", ", ")
	switch len(removed.ByID) {
	case 0:
		return ""
	case 1:
		return ", so breakpoint " + ids + " was cleared"
	}
	return ", so breakpoints " + ids + " were cleared"
}
