package breakpoints

import (
	"context"
	"fmt"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/counts"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

// OpenCounts takes up the counts on a disk.
func OpenCounts(db *store.DB, listed *hits.Store, orders *intents.Book, table *hosts.Table, isAlone func() bool) *counts.Counts {
	return counts.New(db, listed, counts.Fleet{
		IsAlone: isAlone,
		Intent: func(breakpoint int) (hostapi.Intent, bool) {
			intent, stands := orders.Get().Intents.ByID[breakpoint]
			return intent, stands
		},
		Hosts: func() (names []string) {
			for _, host := range orders.Get().Roster.ByID {
				names = append(names, host.Name)
			}
			return names
		},
		Sharers: func(breakpoint int) int {
			intent, hosts := orders.Get().Intents.ByID[breakpoint], map[string]bool{}
			for _, member := range table.Residents(func(p api.Process) bool { return intent.Covers(p.Group) }) {
				hosts[member.Link.Name] = true
			}
			return len(hosts)
		},
	})
}

// Count answers hostapi.Count.
func (c *Service) Count(ctx context.Context, request hostapi.CountRequest) (hostapi.CountReply, error) {
	link, err := c.Reach.Calling(ctx)
	if err != nil {
		return hostapi.CountReply{}, err
	}
	return c.Counts.Report(ctx, link.Name, request)
}

// PastCount answers hostapi.PastCount.
func (c *Service) PastCount(ctx context.Context, request hostapi.CountRequest) (hitcount.Past, error) {
	if _, err := c.Reach.Calling(ctx); err != nil {
		return hitcount.Past{}, err
	}
	return c.Counts.Past(request)
}

// AwaitRecall answers hostapi.AwaitRecall.
func (c *Service) AwaitRecall(ctx context.Context, request hostapi.CountRequest) (api.None, error) {
	return api.None{}, c.Counts.AwaitRecall(ctx, request)
}

// describeCount adds a breakpoint's count, and returns warnings if that waits for a host that is away, or is not whole.
func (c *Service) describeCount(breakpoint *api.Breakpoint) (warnings []string, _ error) {
	status, err := c.Counts.Describe(breakpoint.ID)
	breakpoint.Passes, warnings = status.Passes, slices.Clone(status.Notes)
	away := status.Awaited
	if !status.Stalled { // a host that is there may be about to answer
		away = slices.DeleteFunc(c.Reach.HostsBehind(), func(host string) bool { return !slices.Contains(status.Awaited, host) })
	}
	if len(away) > 0 {
		warnings = append(warnings, fmt.Sprintf("new passes wait to be counted until host %s is back; if it is gone, run `lull forget %[1]s`", slices.Min(away)))
	}
	return warnings, err
}

func (c *Service) hasHadAllHits(id int, intent hostapi.Intent) bool {
	tally, err := c.Hits.TallyOf(id)
	return err == nil && tally.Kept() >= intent.Times
}

// FollowRoster closes the counters of hosts that have left. It is for one goroutine.
func (c *Service) FollowRoster() {
	intents := c.Orders.Get().Intents
	c.Counts.FollowRoster(slices.DeleteFunc(intents.IDs(), func(id int) bool { return !intents.ByID[id].Counts() }))
}

// ClearFinished removes the breakpoints that have had all their hits.
func (c *Service) ClearFinished() {
	var finished []int
	intents := c.Orders.Get().Intents.ByID
	for id, intent := range intents {
		// A queued hit may yet be let go, and the second look sees one that has just been.
		if intent.Times > 0 && c.hasHadAllHits(id, intent) && !c.Floor.Queues(id) && c.hasHadAllHits(id, intent) {
			finished = append(finished, id)
		}
	}
	if len(finished) == 0 {
		return
	}
	c.Orders.Change(func(orders *hostapi.Orders) { orders.Intents = orders.Intents.Without(finished...) })
	for _, id := range finished {
		c.Audit.Post(intents[id].Owner, "breakpoint finished", fmt.Sprint(id))
	}
	c.Clock.UpdateDemand(0)
}
