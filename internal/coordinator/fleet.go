package coordinator

import (
	"context"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/coordinator/roster"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/stitch"
)

// The fleet is what all services share. Each part guards its own state. A lock is held across a call to another part only in these orders:
//
//	the roster, orders, and then hosts or the disk
//	floor or fleetClock, and then the pacer
//	floor, and then the disk's queue, which never waits
type fleet struct {
	ctx     context.Context // ends at shutdown
	began   time.Time
	address string
	db      *store.DB

	orders     *intents.Book
	hosts      *hosts.Table
	hits       *hits.Store
	floor      *floor.Floor
	readers    *readers.Pool
	snapshots  *snapshots.Store
	backups    *backups
	keptFrames memo.Cache[[]api.Frame]
	clock      *fleetClock
	tickets    *tickets
	audit      auditLog
	sessions   sessions
	fresh      freshStacks
	recoveries roster.Recoveries
}

// calling returns the session in which an agent makes a call.
func (c *fleet) calling(ctx context.Context) (*hosts.Link, error) {
	return c.hosts.InSession(callerOf(ctx).session)
}

// hostsBehind names the hosts that may have hits which this coordinator has not.
func (c *fleet) hostsBehind() []string { return c.hosts.Behind(c.orders.Get().Roster) }

func (c *fleet) knowsAllProcesses() bool {
	return !slices.ContainsFunc(c.orders.Get().Roster.IDs(), func(id int) bool { return !c.hosts.IsConnected(id) })
}

func (c *fleet) needPause() error {
	state := c.floor.State()
	if state.State == api.Paused {
		return nil
	}
	const advice = "wait for a hit (`lull wait`), stop it (`lull pause`), or read an earlier hit with --hit"
	if state.Notice != "" {
		return rpc.Errorf(rpc.Conflict, "the fleet is running (%s); %s", state.Notice, advice)
	}
	return rpc.Errorf(rpc.Conflict, "the fleet is running; %s", advice)
}

// missing returns the gap that stands for a caller which could not be read.
func (c *fleet) missing(process hosts.Resident, err error) api.Segment {
	gap := api.GapUnreachable
	switch code := rpc.CodeOf(err); {
	case code == rpc.NotFound && process.Lost:
		gap = api.GapUnknown
	case code == rpc.NotFound && process.Name != "":
		gap = api.GapCrashed
	case code == rpc.NotFound && c.knowsAllProcesses(): // it may be another fleet's, or its host's report may be late
		gap = api.GapUnknown
	case code == rpc.Failed:
		gap = unreadable(process.Process)
	}
	return stitch.Missing(gap, process.Name)
}

// unreadable returns the gap for a caller whose reading has failed.
func unreadable(process api.Process) api.Gap {
	if process.Build == "" { // it never can be read, being stripped for one
		return api.GapUntraced
	}
	return api.GapNotRead
}

// ownProcess returns a process of the agent that is calling, which may ask about no other.
func (c *fleet) ownProcess(ctx context.Context, incarnation uint64) (hosts.Resident, error) {
	link, err := c.calling(ctx)
	process := c.hosts.Find(incarnation)
	if err == nil && process.Link != link {
		err = hosts.Exited(process)
	}
	return process, err
}

// withUnstopped adds to the notice of a pause the processes that run on through it.
func (c *fleet) withUnstopped(state api.FleetState) api.FleetState {
	if state.State == api.Paused {
		if running := c.hosts.Residents(func(p api.Process) bool { return p.Unstopped }); len(running) > 0 {
			state.Notice = strings.TrimPrefix(state.Notice+"; "+nameFirst(running)+": "+running[0].Warning, "; ")
		}
	}
	return state
}
