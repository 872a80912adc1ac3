package breakpoints

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/counts"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

// OpenCounts takes up the counts on a disk.
func OpenCounts(db *store.DB, orders *intents.Book, table *hosts.Table) *counts.Counts {
	return counts.New(db, counts.Fleet{
		Stands: orders.Stands,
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

func (c *Service) Count(ctx context.Context, request hostapi.CountRequest) (hitcount.Grant, error) {
	link, err := c.Reach.Calling(ctx)
	if err == nil {
		err = c.Recoveries.Await(ctx)
	}
	if err == nil { // the count goes on from the passes and hits of hosts that have left
		err = cmp.Or(c.Backups.AwaitRead(ctx, c.Backups.OfNotes), c.Backups.AwaitReadable(ctx, c.Backups.OfHits))
	}
	if err != nil {
		return hitcount.Grant{}, err
	}
	request.Departed = request.Departed.Merge(c.Backups.Notebook.Departed(request.Breakpoint))
	return c.Counts.Report(ctx, link.Name, request)
}

func (c *Service) PastCount(ctx context.Context, request hostapi.CountRequest) (hitcount.Past, error) {
	if _, err := c.Reach.Calling(ctx); err != nil {
		return hitcount.Past{}, err
	}
	return c.Counts.Past(request)
}

func (c *Service) AwaitRecall(ctx context.Context, request hostapi.CountRequest) (api.None, error) {
	return api.None{}, c.Counts.AwaitRecall(ctx, request)
}

// describeCount adds a breakpoint's count, and warns if that waits for a host that is away.
func (c *Service) describeCount(breakpoint *api.Breakpoint) (err error) {
	var awaited []string
	breakpoint.Passes, awaited, err = c.Counts.Describe(breakpoint.ID)
	away := awaited
	if !c.Counts.IsStalled(breakpoint.ID) { // a host that is there may be about to answer
		away = slices.DeleteFunc(c.Reach.HostsBehind(), func(host string) bool { return !slices.Contains(awaited, host) })
	}
	if len(away) > 0 {
		breakpoint.Warning = fmt.Sprintf("new passes wait to be counted until host %s is back; if it is gone, run `lull forget %[1]s`", slices.Min(away))
	}
	return err
}

// hasHadAllHits also has later passes take the places of hits that were let go.
func (c *Service) hasHadAllHits(id int, intent hostapi.Intent) bool {
	tally, err := c.Hits.TallyOf(id)
	if err == nil && intent.HitCondition == "" && tally.LetGo > 0 {
		tally.Hits -= tally.LetGo
		err = c.Counts.Return(id, tally.LetGo)
	}
	return err == nil && tally.Hits >= intent.Times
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
