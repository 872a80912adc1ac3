// Package breakpoints sets, resolves, counts and clears breakpoints.
package breakpoints

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/backlog"
	"lull.example/lull/internal/coordinator/clock"
	"lull.example/lull/internal/coordinator/counts"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/plans"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/roster"
	"lull.example/lull/internal/coordinator/stacks"
	"lull.example/lull/internal/coordinator/windows"
	"lull.example/lull/internal/hostapi"
)

const (
	defaultBreakpointLife = 4 * time.Hour
	// wrapperPatience is how long a wrapper script gets to start its program.
	wrapperPatience = 2 * time.Second
	// expectTimeout is how long a host may take to arm an old breakpoint again.
	expectTimeout = 2 * time.Second
)

func denied(have api.Role, spec api.BreakpointSpec) error {
	if have == api.RoleSnapshot {
		return rpc.Errorf(rpc.Denied, "your ticket has the role %q, and a breakpoint that holds the fleet needs %q; use --snapshot, --capture or --log", have, spec.Role())
	}
	return access.Denied(have, spec.Role())
}

func (c *Service) SetBreakpoint(ctx context.Context, spec api.BreakpointSpec) (api.Breakpoint, error) {
	who := access.CallerOf(ctx)
	if spec.Idle = false; !who.Role.Includes(spec.Role()) {
		return api.Breakpoint{}, denied(who.Role, spec)
	}
	if spec.Keeps() {
		spec.Times = cmp.Or(spec.Times, 1)
	}
	spec.Rationed = spec.Role() == api.RoleSnapshot && (spec.Rationed || !who.Role.Includes(api.RoleDebug))
	if err := cmp.Or(stacks.TidyTrace(&spec.Trace), CheckSpec(spec), c.checkGroup(spec), checkQuota(c.Orders.Get().Intents.ByID, who.Name, spec)); err != nil {
		return api.Breakpoint{}, err
	}
	intent := hostapi.Intent{BreakpointSpec: spec, Owner: who.Name, Session: who.Session}
	defer c.Windows.Prepare(0, intent)() // the horizon engages while symbols load
	c.awaitProgram(ctx, spec.Group)
	if err := c.Resolve(ctx, &intent); err != nil {
		return api.Breakpoint{}, err
	}
	whyPause := c.chooseWay(ctx, &intent)
	if whyPause != "" {
		defer c.Windows.Prepare(0, intent)()
	}
	c.Windows.AwaitReady(ctx, intent)
	if ctx.Err() != nil {
		return api.Breakpoint{}, ctx.Err()
	}
	intent.Expires = time.Now().Add(cmp.Or(spec.For, defaultBreakpointLife)).UTC().Truncate(time.Millisecond)
	id, version, err := c.addIntent(ctx, intent)
	if err != nil {
		return api.Breakpoint{}, err
	}
	c.Audit.Post(who.Name, "break", fmt.Sprintf("%d: %s %s", id, spec.Group, spec.Location))
	c.Hosts.AwaitApplied(c.Ctx, version)
	breakpoint, err := c.describe(id, intent)
	warnOfPause(&breakpoint, whyPause)
	breakpoint.Window = c.Windows.Promise(id, intent)
	if now, stands := c.Orders.Get().Intents.ByID[id]; !stands || now.Spent { // it has had all its hits already, and the hosts no longer speak of it
		breakpoint.Unarmed, breakpoint.Pending = nil, false
	}
	if err == nil && breakpoint.Armed == 0 && len(breakpoint.Unarmed) > 0 && !breakpoint.Pending && c.Reach.KnowsAllProcesses() {
		c.RemoveBreakpoints(func(other int, _ hostapi.Intent) bool { return other == id })
		err = rpc.Errorf(rpc.Invalid, "%s: %s", breakpoint.Unarmed[0].Process, breakpoint.Unarmed[0].Reason)
	}
	return breakpoint, err
}

// A Service is safe for concurrent use. Its exported fields do not change once it serves.
type Service struct {
	Ctx          context.Context // ends at shutdown
	Began        time.Time
	SnapshotWait time.Duration
	DB           *store.DB
	Orders       *intents.Book
	Hosts        *hosts.Table
	Hits         *hits.Store
	Counts       *counts.Counts
	Recoveries   *roster.Recoveries
	Skips        *Skips
	Tickets      *access.Tickets
	Audit        *access.Audit
	Clock        *clock.Clock
	Floor        *floor.Floor
	Windows      *windows.Service
	Reach        *reach.Service
	Stacks       *stacks.Service
	Admission    *backlog.Admission

	plans      plans.Cache
	history    snapshotHistory
	forkChecks forkChecks
	finishing  sync.Mutex // held through ClearFinished, and while a user's change is stored
	retesting  sync.Mutex // held through retest, and taken before finishing
}

// addIntent stores a breakpoint, unless its owner was revoked or reached the quota while it was resolved.
func (c *Service) addIntent(ctx context.Context, intent hostapi.Intent) (id int, version uint64, err error) {
	nextMayBeTaken := c.Recoveries.MayLack(c.Orders.Get(), c.Hosts)
	intent.Ticket = cmp.Or(intent.Ticket, access.CallerOf(ctx).Serial+1)
	version = c.Orders.Change(func(orders *hostapi.Orders) {
		if err = cmp.Or(c.Tickets.CheckRevoked(ctx), checkQuota(orders.Intents.ByID, intent.Owner, intent.BreakpointSpec)); err == nil {
			if id = orders.Intents.LastID + 1; nextMayBeTaken {
				orders.Intents, id = orders.Intents.Reserve(c.Began)
			}
			intent.Pick, err = hostapi.PickFor(id, intent.BreakpointSpec, orders.Intents.ByID)
			if err != nil {
				return
			}
			orders.Intents = orders.Intents.With(id, intent)
			if intent.Counts() {
				c.Counts.Begin(id)
			}
		}
	})
	return id, version, err
}

func isGo(member hosts.Resident) bool { return !member.NotGo && !member.MayExec }

// awaitProgram waits a little if no member of a group is a Go program, since a
// wrapper script is a member before its program is.
func (c *Service) awaitProgram(ctx context.Context, group string) {
	ctx, cancel := context.WithTimeout(ctx, wrapperPatience)
	defer cancel()
	for ; ctx.Err() == nil; notify.Sleep(ctx, 20*time.Millisecond) {
		if members, err := c.Hosts.Members(group); err != nil || slices.ContainsFunc(members, isGo) {
			return
		}
	}
}

// awaitsLauncher reports whether a group's only Go programs are stripped ones that may yet exec the service.
func (c *Service) awaitsLauncher(group string) bool {
	members, _ := c.Hosts.Members(group) // a group with none has no launcher
	return !slices.ContainsFunc(members, isGo) && slices.ContainsFunc(members, func(m hosts.Resident) bool { return m.MayExec })
}

func (c *Service) describe(id int, intent hostapi.Intent) (api.Breakpoint, error) {
	arming := c.Hosts.Arming(id, intent)
	counts, err := c.Hits.TallyOf(id)
	breakpoint := api.Breakpoint{
		ID: id, BreakpointSpec: intent.BreakpointSpec, Owner: intent.Owner, Expires: intent.Expires,
		File: intent.File, Line: intent.Line, Function: intent.Function,
		Armed: arming.Armed, Unarmed: arming.Unarmed, Pending: !intent.Disabled && arming.Armed == 0 && len(arming.Unarmed) == 0,
		Hits: counts.Hits, Skipped: counts.AllSkipped(), Undecided: counts.Undecided, Faults: counts.Faults(intent.Condition),
	}
	c.Skips.addTo(&breakpoint)
	if known := c.Hosts.KnownGroups(); intent.Group != api.AnyGroup && !slices.Contains(known, intent.Group) {
		breakpoint.Warning = fmt.Sprintf("no process has joined group %q yet%s", intent.Group, suggest.Hint(intent.Group, known))
	} else if members, _ := c.Hosts.Members(intent.Group); breakpoint.Pending && len(members) > 0 && members[0].NotGo {
		breakpoint.Warning = fmt.Sprintf("breakpoints need a Go program, and no member of %q has started one yet", intent.Group)
	}
	if !intent.Disabled && arming.Armed == 0 && c.awaitsLauncher(intent.Group) {
		breakpoint.Pending = true
	}
	breakpoint.Warning = cmp.Or(c.Windows.Warning(id, intent), breakpoint.Warning)
	if intent.CanStop() && !intent.AlwaysReady {
		breakpoint.OnlyInWindows = c.Windows.Readiness().OnlyInWindows
	}
	var ofCount []string
	if intent.Counts() {
		var countErr error
		ofCount, countErr = c.describeCount(&breakpoint, intent)
		err = cmp.Or(err, countErr)
	}
	if trouble := c.DB.Trouble(); trouble != nil {
		breakpoint.Warning = "hits wait on their hosts, because the coordinator " + trouble.Error()
	}
	orders := c.Orders.Get()
	if _, stands := orders.Intents.ByID[id]; stands { // no host has one that has cleared itself
		breakpoint.Unreached = c.Hosts.Lacking(orders.Roster, id, intent)
	}
	breakpoint.WhySlow = arming.WhySlow
	warnings := append(ofCount, breakpoint.Warning, arming.Warning, warnOfHosts(breakpoint.Unreached))
	if intent.Disabled {
		warnings = append(warnings, c.warnOfStillArmed(id))
	}
	breakpoint.Warning = strings.Join(slices.DeleteFunc(warnings, func(w string) bool { return w == "" }), "; ")
	return breakpoint, err
}

func warnOfPause(breakpoint *api.Breakpoint, why string) {
	if why != "" {
		breakpoint.Warning = strings.TrimSuffix("its snapshots pause the fleet ("+why+"); "+breakpoint.Warning, "; ")
	}
}

func warnOfHosts(unreached []string) string {
	if len(unreached) == 0 {
		return ""
	}
	return "no answer from host " + hosts.NameSome(unreached) + ", where a member may lack its last change, and a new member is armed only if another host can be asked"
}

func (c *Service) warnOfStillArmed(id int) string {
	if members := c.Hosts.StillArmed(id); len(members) > 0 {
		return "still armed in " + hosts.NameSome(members) + ", until lull can reach the agent there"
	}
	return ""
}

// warnOfUncleared also names the hosts whose members this coordinator has never seen.
func (c *Service) warnOfUncleared(id int) string {
	warning := c.warnOfStillArmed(id)
	if unheard := c.Clock.Unjoined(); len(unheard) > 0 {
		warning = strings.TrimPrefix(warning+"; it may still be armed on host "+hosts.NameSome(unheard)+", until the agent there calls", "; ")
	}
	return warning
}

func (c *Service) describeAll(intents hostapi.Registry[hostapi.Intent]) (api.BreakpointList, error) {
	list := api.BreakpointList{Breakpoints: []api.Breakpoint{}}
	for _, id := range intents.IDs() {
		breakpoint, err := c.describe(id, intents.ByID[id])
		if err != nil {
			return list, err
		}
		list.Breakpoints = append(list.Breakpoints, breakpoint)
	}
	return list, nil
}

func (c *Service) GetBreakpoints(ctx context.Context, _ api.None) (api.BreakpointList, error) {
	c.ClearFinished()
	intents := c.Orders.Get().Intents
	spent := slices.DeleteFunc(intents.IDs(), func(id int) bool { return !intents.ByID[id].Spent })
	list, err := c.describeAll(intents.Without(spent...))
	who := access.CallerOf(ctx).Holder()
	for i, b := range list.Breakpoints {
		list.Breakpoints[i].InSession = who.Session != "" && who == access.HolderOf(intents.ByID[b.ID])
	}
	return list, err
}

func (c *Service) Clear(ctx context.Context, request api.ClearRequest) (api.BreakpointList, error) {
	who := access.CallerOf(ctx)
	match := func(_ int, intent hostapi.Intent) bool { return intent.Owner == who.Name }
	if !request.All {
		if _, err := c.ownIntent(ctx, request.ID); err != nil {
			return api.BreakpointList{}, err
		}
		match = func(id int, _ hostapi.Intent) bool { return id == request.ID }
	}
	removed, version := c.RemoveBreakpoints(match)
	if len(removed.ByID) > 0 {
		c.Audit.Post(who.Name, "clear", strings.Trim(fmt.Sprint(removed.IDs()), "[]"))
	}
	c.Hosts.AwaitApplied(ctx, version)
	list, err := c.describeAll(removed)
	for i := range list.Breakpoints {
		list.Breakpoints[i].Unarmed, list.Breakpoints[i].Warning, list.Breakpoints[i].Pending = nil, c.warnOfUncleared(list.Breakpoints[i].ID), false
		list.Breakpoints[i].Unreached = nil
	}
	return list, err
}

// RemoveBreakpoints also takes their hits out of the queue; those stay in the list of hits.
func (c *Service) RemoveBreakpoints(match func(int, hostapi.Intent) bool) (removed hostapi.Registry[hostapi.Intent], version uint64) {
	removed, version = c.Orders.Remove(match)
	if len(removed.ByID) > 0 {
		c.Stacks.Fresh.Await(c.Ctx)
		c.Floor.Tell(floor.Dequeue{Breakpoints: removed.IDs()})
		c.Windows.Update()
	}
	return removed, version
}

func (c *Service) ExpireBreakpoints() {
	now := time.Now()
	removed, _ := c.RemoveBreakpoints(func(_ int, intent hostapi.Intent) bool { return now.After(intent.Expires) })
	for id, intent := range removed.ByID {
		c.Audit.Post(intent.Owner, "breakpoint expired", fmt.Sprint(id))
	}
}
