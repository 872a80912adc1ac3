package breakpoints

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hostapi"
)

// A request cannot wait at its breakpoint while the horizon engages. So whether a snapshot needs the fleet's pause is decided
// when its breakpoint is set, and again after each snapshot that was not whole.

const (
	// mostRetakes is how many partial snapshots do not use up a breakpoint. It bounds them while some fault lasts.
	mostRetakes = 2
	// smallFleet is the most hosts on which a pause is cheap enough to spend on the mere chance of a far caller.
	smallFleet = 8
	// preparePatience is how long a breakpoint waits for large heaps to be made ready for their first forks.
	preparePatience = 10 * time.Second
)

// snapshotHistory has what earlier snapshots have shown. Its zero value is ready.
type snapshotHistory struct {
	mu      sync.Mutex
	routes  map[string][]string // the groups that each group's snapshots have had
	retakes map[int]int         // by breakpoint
}

func (h *snapshotHistory) routeOf(group string) []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.routes[group]
}

func (h *snapshotHistory) noteRoute(group string, route []string) {
	const mostRoutes = 4096
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.routes == nil || len(h.routes) > mostRoutes {
		h.routes = map[string][]string{}
	}
	h.routes[group] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(h.routes[group], route))))
}

// countRetake returns how many a breakpoint has had, with this one.
func (h *snapshotHistory) countRetake(breakpoint int, standing map[int]hostapi.Intent) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.retakes == nil {
		h.retakes = map[int]int{}
	}
	maps.DeleteFunc(h.retakes, func(id, _ int) bool {
		_, stands := standing[id]
		return !stands
	})
	h.retakes[breakpoint]++
	return h.retakes[breakpoint]
}

// forgetRetakes gives a breakpoint's next snapshot all its attempts.
func (h *snapshotHistory) forgetRetakes(breakpoint int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.retakes, breakpoint)
}

// chooseWay says how an intent's snapshots are taken, if it has any, and waits for its turn unless its user has asked for a pause.
// It returns the reason if it has added the pause.
func (c *Service) chooseWay(ctx context.Context, intent *hostapi.Intent) (whyPause string) {
	intent.Wait = c.SnapshotWait // which also bounds what captures may add to a request
	if !intent.Snapshot {
		return ""
	}
	if !intent.Stops() {
		c.Admission.Await(ctx, intent.Owner) // first, or a host that is behind would turn every breakpoint into a pause, with no queue
		whyPause = c.whyPause(ctx, *intent)
		intent.Pause, intent.AddedPause = whyPause != "", whyPause != ""
	}
	return whyPause
}

// whyPause says why an intent's snapshots might not be whole while the fleet runs, or is empty. It first waits for their heaps to be ready.
// Until a group has had a snapshot, its callers are not known. One that cannot be forked is found by trying, and still gives its frames.
// A far one would give nothing, so on a small fleet any far service from `lull build` counts.
func (c *Service) whyPause(ctx context.Context, intent hostapi.Intent) (why string) {
	const period = 100 * time.Millisecond
	groups := c.groupsWith(ctx, intent)
	if len(groups) == 0 {
		return "no member runs yet, so there is no telling how large they are"
	}
	var route []string
	for _, group := range groups {
		route = append(route, c.history.routeOf(group)...)
	}
	suspectsAll := route == nil && len(c.Hosts.Connected()) <= smallFleet
	isOnRoute := func(group string) bool { return slices.Contains(groups, group) || slices.Contains(route, group) }
	links := map[*hosts.Link]bool{}
	for _, member := range c.Hosts.Residents(func(p api.Process) bool { return !p.NotGo && (suspectsAll || isOnRoute(p.Group)) }) {
		if !member.Link.IsSilent() {
			links[member.Link] = true
		}
	}
	patient, cancel := context.WithTimeout(ctx, preparePatience)
	defer cancel()
	for mustBeFresh := route == nil; ; mustBeFresh = true {
		isPreparing := false
		for _, member := range c.forkChecks.of(ctx, slices.Collect(maps.Keys(links)), intent.ParkLimit(), mustBeFresh) {
			isOwn := slices.Contains(groups, member.Group)
			switch {
			case !isOwn && (!member.HasLinks || !suspectsAll && !isOnRoute(member.Group)):
			case member.Problem == "":
				isPreparing = isPreparing || member.IsPreparing
			case isOwn:
				return member.Problem
			case member.IsFar || isOnRoute(member.Group):
				why = "its requests may pass through " + member.Group + ", and " + member.Problem
			}
		}
		if !isPreparing || why != "" || patient.Err() != nil {
			return why
		}
		notify.Sleep(patient, period)
	}
}

// groupsWith returns the groups in which an intent has a running Go member. For all groups, it leaves out the builds that lack its location.
func (c *Service) groupsWith(ctx context.Context, intent hostapi.Intent) (groups []string) {
	lacks := map[string]bool{}
	if intent.Group == api.AnyGroup {
		for _, t := range c.tryBuilds(ctx, intent) {
			lacks[t.process.Build] = t.err == nil && t.Problem != ""
		}
	}
	for _, member := range c.Hosts.Residents(func(p api.Process) bool { return intent.Covers(p.Group) && !lacks[p.Build] }) {
		if isGo(member) && !slices.Contains(groups, member.Group) {
			groups = append(groups, member.Group)
		}
	}
	return groups
}

// ReviewSnapshot learns from a breakpoint's snapshot, which has processes of some groups, with the hit's first. It reports whether the next pass
// should take the place of one that is not whole. If that pass needs a pause, it can have one by the time this returns.
func (c *Service) ReviewSnapshot(ctx context.Context, id int, groups []string, shortfall hostapi.Shortfall) (isRetaken bool) {
	standing := c.Orders.Get().Intents.ByID
	intent, stands := standing[id]
	if !stands {
		return false
	}
	if shortfall == hostapi.Whole || shortfall == hostapi.Unforked { // so all its callers were found
		c.history.noteRoute(groups[0], groups)
	}
	if shortfall == hostapi.Whole {
		return false
	}
	retakes := c.history.countRetake(id, standing)
	if !intent.Pause && (shortfall == hostapi.Unforked || shortfall == hostapi.Late && retakes == mostRetakes) {
		c.addPause(ctx, id, intent)
	}
	return retakes <= mostRetakes
}

func (c *Service) addPause(ctx context.Context, id int, intent hostapi.Intent) {
	intent = intent.WithSpent(false)
	intent.Pause, intent.AddedPause = true, true
	defer c.Windows.Prepare(id, intent)()
	c.Windows.AwaitReady(ctx, intent)
	version := c.revise(id, func(intent *hostapi.Intent) { intent.Pause, intent.AddedPause = intent.Keeps(), true })
	c.Windows.Update()
	c.Hosts.AwaitApplied(ctx, version)
}
