package breakpoints

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/counts"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/horizon"
	"lull.example/lull/internal/hostapi"
)

// OpenCounts takes up the counts on a disk.
func OpenCounts(db *store.DB, listed *hits.Store, orders *intents.Book, table *hosts.Table, isAlone func() bool, unheard func(holds bool) []string) *counts.Counts {
	// A new leader knows nothing of a host's members until that host calls, so each earlier host may have some.
	earlier, lastEarlierBreakpoint := orders.Get().Roster, orders.Get().Intents.LastID
	uncalled := func() (names []string) {
		roster := orders.Get().Roster
		for id, host := range earlier.ByID {
			if roster.ByID[id].Name == host.Name && table.Link(id) == nil {
				names = append(names, host.Name)
			}
		}
		return names
	}
	mayPass := func(breakpoint int) []string {
		intent, hosts := orders.Get().Intents.ByID[breakpoint], map[string]bool{}
		for _, name := range uncalled() { // first, since one may call meanwhile
			if breakpoint <= lastEarlierBreakpoint { // it was never sent a later one
				hosts[name] = true
			}
		}
		for _, member := range table.Residents(func(p api.Process) bool { return intent.Covers(p.Group) }) {
			hosts[member.Link.Name] = true
		}
		return slices.Collect(maps.Keys(hosts))
	}
	lasting := func(measure func(*hosts.Link) time.Duration) func(time.Duration) []string {
		return func(least time.Duration) (names []string) {
			for _, link := range table.Latest() {
				if measure(link) >= least {
					names = append(names, link.Name)
				}
			}
			return names
		}
	}
	return counts.New(db, listed, counts.Fleet{
		IsAlone: isAlone,
		Unheard: unheard,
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
		Memories: func() map[string]hitcount.Memory {
			memories, links := map[string]hitcount.Memory{}, table.Latest()
			roster := orders.Get().Roster // second, since a host's boot is there before its session begins
			for _, link := range links {
				memories[link.Name] = hitcount.Memory{Boot: roster.ByID[link.ID].Boot.ID, Inode: link.Memory}
			}
			return memories
		},
		AskWaiting: func(ctx context.Context, host string, breakpoint int) (word hostapi.Waiting, _ error) {
			err := table.Until(ctx, func() bool {
				links := table.Connected()
				i := slices.IndexFunc(links, func(link *hosts.Link) bool { return link.Name == host })
				if i < 0 {
					return false
				}
				var err error
				word, err = hostapi.AskWaiting.Call(ctx, links[i].Client, breakpoint)
				return err == nil
			})
			return word, err
		},
		AbsentFor: func(least time.Duration) []string {
			return append(uncalled(), lasting((*hosts.Link).Absence)(least)...)
		},
		PresentFor: lasting((*hosts.Link).Presence),
		MayPass:    mayPass,
		Sharers:    func(breakpoint int) int { return len(mayPass(breakpoint)) },
	})
}

// Count answers hostapi.Count.
func (c *Service) Count(ctx context.Context, request hostapi.CountRequest) (hostapi.CountReply, error) {
	link, err := c.Reach.Calling(ctx)
	if err != nil {
		return hostapi.CountReply{}, err
	}
	return c.Counts.Report(ctx, link.Name, request, arrivalOf(request, c.Clock.Status()))
}

// arrivalOf returns the fleet time of a report. A new leader must take the host's word, since it does not know the lag yet.
// A time in the future would make every host's passes seem complete until then.
func arrivalOf(request hostapi.CountRequest, clock horizon.Status) time.Time {
	if clock.Phase == horizon.Recovering {
		return time.Unix(0, request.Sent)
	}
	return time.Now().Add(-clock.Lag)
}

// PastCount answers hostapi.PastCount.
func (c *Service) PastCount(ctx context.Context, request hostapi.CountRequest) (hitcount.Past, error) {
	link, err := c.Reach.Calling(ctx)
	if err != nil {
		return hitcount.Past{}, err
	}
	return c.Counts.Past(link.Name, request)
}

// AwaitCertain answers hostapi.AwaitCertain.
func (c *Service) AwaitCertain(ctx context.Context, request hostapi.CertainRequest) (hostapi.Certainty, error) {
	return c.Counts.AwaitCertain(ctx, request)
}

// AwaitRecall answers hostapi.AwaitRecall.
func (c *Service) AwaitRecall(ctx context.Context, request hostapi.CountRequest) (api.None, error) {
	return api.None{}, c.Counts.AwaitRecall(ctx, request)
}

// describeCount adds a breakpoint's count, and returns warnings if that waits for a host that is away, or is not whole.
func (c *Service) describeCount(breakpoint *api.Breakpoint, intent hostapi.Intent) (warnings []string, _ error) {
	status, err := c.Counts.Describe(breakpoint.ID)
	if !intent.Numbered { // hits under a share are listed sooner than they are reported
		status.Passes = max(status.Passes, breakpoint.Hits)
	}
	breakpoint.Passes, warnings = max(0, status.Passes-int(intent.Uncounted)), slices.Clone(status.Notes)
	away := status.Awaited
	if !status.Stalled { // a host that is there may be about to answer
		away = slices.DeleteFunc(c.Reach.HostsBehind(), func(host string) bool { return !slices.Contains(status.Awaited, host) })
	}
	if len(away) > 0 {
		warnings = append(warnings, fmt.Sprintf("new passes wait to be counted until host %s is back; if it is gone, run `lull forget %[1]s`", slices.Min(away)))
	}
	return warnings, err
}

// progressOf reports whether a breakpoint has had all its hits, and whether some of their snapshots may yet be lost.
func (c *Service) progressOf(id int, intent hostapi.Intent) (isSpent, isStoring bool) {
	tally, err := c.Hits.TallyOf(id)
	if err != nil {
		return intent.IsAside(), true
	}
	if tally.Kept() < intent.Times || c.Floor.Queues(id) { // a queued hit may yet be let go
		return false, false
	}
	tally, err = c.Hits.TallyOf(id) // which sees one that has just been
	return err == nil && tally.Kept() >= intent.Times, tally.Storing > 0
}

// FollowRoster closes the counters of hosts that have left. It is for one goroutine.
func (c *Service) FollowRoster() {
	intents := c.Orders.Get().Intents
	c.Counts.FollowRoster(slices.DeleteFunc(intents.IDs(), func(id int) bool { return !intents.ByID[id].Counts() }))
}

// ClearFinished removes the breakpoints that have had all their hits. One that Stays, or whose snapshot is still being stored, is only put aside.
func (c *Service) ClearFinished() {
	c.finishing.Lock()
	defer c.finishing.Unlock()
	var finished []int
	intents, spent := c.Orders.Get().Intents.ByID, map[int]bool{}
	for id, intent := range intents {
		if intent.Times == 0 {
			continue
		}
		switch isSpent, isStoring := c.progressOf(id, intent); {
		case isSpent && !isStoring && !intent.Stays:
			finished = append(finished, id)
		case isSpent != intent.IsAside():
			spent[id] = isSpent
		}
	}
	if len(finished)+len(spent) == 0 {
		return
	}
	c.Orders.Change(func(orders *hostapi.Orders) {
		orders.Intents = orders.Intents.Without(finished...)
		for id, isSpent := range spent {
			if intent, stands := orders.Intents.ByID[id]; stands {
				intent.Revision = nextRevision(intent)
				orders.Intents = orders.Intents.With(id, intent.WithSpent(isSpent))
			}
		}
	})
	for _, id := range finished {
		c.Audit.Post(intents[id].Owner, "breakpoint finished", fmt.Sprint(id))
	}
	c.Windows.Update()
}

// AwaitGivenBack waits until the breakpoints whose snapshots have been lost are armed again.
func (c *Service) AwaitGivenBack(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, expectTimeout)
	defer cancel()
	c.ClearFinished()
	c.Hosts.AwaitAppliedByHeard(ctx, c.Orders.Get().Version)
}
