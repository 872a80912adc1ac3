package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/counts"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

func (c *breakpointService) openCounts() *counts.Counts {
	return counts.New(c.db, counts.Fleet{
		Stands: c.orders.Stands,
		Hosts: func() (names []string) {
			for _, host := range c.orders.Get().Roster.ByID {
				names = append(names, host.Name)
			}
			return names
		},
		Sharers: func(breakpoint int) int {
			intent, hosts := c.orders.Get().Intents.ByID[breakpoint], map[string]bool{}
			for _, member := range c.hosts.Residents(func(p api.Process) bool { return intent.Covers(p.Group) }) {
				hosts[member.Link.Name] = true
			}
			return len(hosts)
		},
	})
}

func (c *breakpointService) count(ctx context.Context, request hostapi.CountRequest) (hitcount.Grant, error) {
	link, err := c.calling(ctx)
	if err == nil {
		err = c.recoveries.Await(ctx)
	}
	if err == nil { // the count goes on from the passes and hits of hosts that have left
		err = cmp.Or(c.backups.AwaitRead(ctx, c.backups.ofNotes), c.backups.AwaitReadable(ctx, c.backups.ofHits))
	}
	if err != nil {
		return hitcount.Grant{}, err
	}
	request.Departed = request.Departed.Merge(c.backups.notebook.departed(request.Breakpoint))
	return c.counts.Report(ctx, link.Name, request)
}

func (c *breakpointService) pastCount(ctx context.Context, request hostapi.CountRequest) (hitcount.Past, error) {
	if _, err := c.calling(ctx); err != nil {
		return hitcount.Past{}, err
	}
	return c.counts.Past(request)
}

func (c *breakpointService) awaitRecall(ctx context.Context, request hostapi.CountRequest) (api.None, error) {
	return api.None{}, c.counts.AwaitRecall(ctx, request)
}

// describeCount adds a breakpoint's count, and warns if that waits for a host that is away.
func (c *breakpointService) describeCount(breakpoint *api.Breakpoint) (err error) {
	var awaited []string
	breakpoint.Passes, awaited, err = c.counts.Describe(breakpoint.ID)
	away := awaited
	if !c.counts.IsStalled(breakpoint.ID) { // a host that is there may be about to answer
		away = slices.DeleteFunc(c.hostsBehind(), func(host string) bool { return !slices.Contains(awaited, host) })
	}
	if len(away) > 0 {
		breakpoint.Warning = fmt.Sprintf("new passes wait to be counted until host %s is back; if it is gone, run `lull forget %[1]s`", slices.Min(away))
	}
	return err
}

// clearFinished removes the breakpoints that have had all their hits. Those keep their turns to stop the fleet.
func (c *breakpointService) clearFinished() {
	var finished []int
	intents := c.orders.Get().Intents.ByID
	for id, intent := range intents {
		if intent.Times == 0 {
			continue
		}
		if tally, err := c.hits.TallyOf(id); err == nil && tally.Hits >= intent.Times {
			finished = append(finished, id)
		}
	}
	if len(finished) == 0 {
		return
	}
	c.orders.Change(func(orders *hostapi.Orders) { orders.Intents = orders.Intents.Without(finished...) })
	for _, id := range finished {
		c.audit.post(intents[id].Owner, "breakpoint finished", fmt.Sprint(id))
	}
	c.clock.updateDemand(0)
}
