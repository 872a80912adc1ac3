package coordinator

import (
	"context"
	"fmt"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/counts"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

func (c *coordinator) openCounts() *counts.Counts {
	return counts.New(c.db, counts.Fleet{
		Stands: c.stands,
		Hosts: func() (names []string) {
			for _, host := range c.orders.get().Roster.ByID {
				names = append(names, host.Name)
			}
			return names
		},
		Sharers: func(breakpoint int) int {
			intent, hosts := c.orders.get().Intents.ByID[breakpoint], map[string]bool{}
			for _, member := range c.hosts.residents(func(p api.Process) bool { return intent.Covers(p.Group) }) {
				hosts[member.link.name] = true
			}
			return len(hosts)
		},
	})
}

func (c *coordinator) count(ctx context.Context, request hostapi.CountRequest) (hitcount.Grant, error) {
	link, err := c.hosts.calling(ctx)
	if err == nil {
		err = c.recoveries.await(ctx)
	}
	if err != nil {
		return hitcount.Grant{}, err
	}
	return c.counts.Report(ctx, link.name, request)
}

func (c *coordinator) awaitRecall(ctx context.Context, request hostapi.CountRequest) (api.None, error) {
	return api.None{}, c.counts.AwaitRecall(ctx, request)
}

// describeCount adds a breakpoint's count, and warns if that waits for a host that is away.
func (c *coordinator) describeCount(breakpoint *api.Breakpoint) (err error) {
	var awaited []string
	breakpoint.Passes, awaited, err = c.counts.Describe(breakpoint.ID)
	away := slices.DeleteFunc(c.hostsBehind(), func(host string) bool { return !slices.Contains(awaited, host) })
	if len(away) > 0 {
		breakpoint.Warning = fmt.Sprintf("new passes wait to be counted until host %s is back; if it is gone, run `lull forget %[1]s`", slices.Min(away))
	}
	return err
}

// clearFinished removes the breakpoints that have had all their hits. Those keep their turns to stop the fleet.
func (c *coordinator) clearFinished() {
	var finished []int
	intents := c.orders.get().Intents.ByID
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
	c.orders.change(func(orders *hostapi.Orders) { orders.Intents = orders.Intents.Without(finished...) })
	for _, id := range finished {
		c.auditAnyway(intents[id].Owner, "breakpoint finished", fmt.Sprint(id))
	}
	c.updateDemand(0)
}
