// Package pauses brings users' commands and hosts' stops to the floor, and ends the holds of sessions that have gone.
package pauses

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/breakpoints"
	"lull.example/lull/internal/coordinator/clock"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/stacks"
	"lull.example/lull/internal/coordinator/steps"
	"lull.example/lull/internal/coordinator/windows"
	"lull.example/lull/internal/hostapi"
)

// A Service is safe for concurrent use.
type Service struct {
	Ctx         context.Context // ends at shutdown
	Orders      *intents.Book
	Hosts       *hosts.Table
	Hits        *hits.Store
	Tickets     *access.Tickets
	Audit       *access.Audit
	Clock       *clock.Clock
	Floor       *floor.Floor
	Windows     *windows.Service
	Reach       *reach.Service
	Stacks      *stacks.Service
	Breakpoints *breakpoints.Service
	Steps       *steps.Service
	// KeepPause stores a snapshot of a fleet that was paused by hand.
	KeepPause func(ctx context.Context, stop uint64) (api.Hit, error)

	// IdleLimit is how long a user who does nothing may keep others waiting.
	IdleLimit time.Duration
	// MaxLag, if it is not zero, is the lag at which a pause ends.
	MaxLag time.Duration

	Sessions Sessions

	legacy    *legacyFile // from Inherit
	peerHosts sync.Map    // by a host's id, the hosts that had the peers of its full connections
}

// withUnstopped adds to the notice of a pause the processes that run on through it.
func (c *Service) withUnstopped(state api.FleetState) api.FleetState {
	if state.State == api.Paused {
		if running := c.Hosts.Residents(func(p api.Process) bool { return p.Unstopped }); len(running) > 0 {
			state.Notice = strings.TrimPrefix(state.Notice+"; "+hosts.NameFirst(running)+": "+running[0].Warning, "; ")
		}
	}
	return state
}

const (
	// maxReason limits the text that everyone is shown with a hold.
	maxReason = 200
)

func (c *Service) Watch(ctx context.Context, request api.WatchRequest) (api.FleetState, error) {
	waiting, cancel := context.WithTimeout(ctx, api.WatchPeriod)
	defer cancel()
	state := c.awaitState(waiting, func(state api.FleetState) bool { return state.Version != request.After })
	return state, c.Tickets.CheckRevoked(ctx)
}

func (c *Service) Wait(ctx context.Context, _ api.None) (api.FleetState, error) {
	var state api.FleetState
	for state.State != api.Paused && ctx.Err() == nil {
		c.Floor.AwaitState(ctx, func(state api.FleetState) bool { return state.State == api.Paused })
		state = c.Floor.AwaitStill(ctx)
	}
	return c.shown(state), cmp.Or(ctx.Err(), c.Tickets.CheckRevoked(ctx))
}

// awaitState returns the first state that is wanted, or the last one if ctx ends.
func (c *Service) awaitState(ctx context.Context, wanted func(api.FleetState) bool) api.FleetState {
	return c.shown(c.Floor.AwaitState(ctx, wanted))
}

// shown returns a state as a user is told it.
func (c *Service) shown(state api.FleetState) api.FleetState {
	state.Hit = c.Stacks.Fresh.Show(c.Ctx, state.Hit)
	return c.withUnstopped(state)
}

func (c *Service) Pause(ctx context.Context, request api.PauseRequest) (api.FleetState, error) {
	if request.For < 0 || request.For > hostapi.MaxHold {
		return api.FleetState{}, rpc.Errorf(rpc.Invalid, "a hold lasts at most %v at a time; extend it with another `lull pause`", hostapi.MaxHold)
	}
	if len(request.Reason) > maxReason {
		return api.FleetState{}, rpc.Errorf(rpc.Invalid, "a reason has at most %d bytes", maxReason)
	}
	if c.Windows.Readiness().LagIsCapped {
		return api.FleetState{}, rpc.Errorf(rpc.Conflict, "the fleet cannot be paused: %s", windows.CappedNote(c.MaxLag))
	}
	defer c.Clock.NeedStops()()
	if err := c.Clock.AwaitEngaged(ctx); err != nil {
		return api.FleetState{}, err
	}
	hold := floor.Hold{Holder: access.CallerOf(ctx).Holder(), Reason: request.Reason, For: request.For}
	granted, err := c.Floor.Ask(hold, func() error { return c.Tickets.CheckRevoked(ctx) })
	if errors.Is(err, floor.ErrStopsOff) {
		err = rpc.Errorf(rpc.Conflict, "the fleet cannot be stopped safely: %s", c.Clock.StopsOff(c.Clock.Status()))
	}
	if err != nil {
		return api.FleetState{}, err
	}
	if !c.Floor.AwaitStop(ctx, granted.Pause) {
		return api.FleetState{}, rpc.Errorf(rpc.Conflict, "the fleet did not stay stopped: %s", cmp.Or(c.Floor.State().NoticeFor(access.GroupsOf(ctx)), "someone resumed it"))
	}
	c.StoreHolds()
	return c.withLagAhead(c.shown(c.Floor.AwaitStill(ctx)), request.For), ctx.Err()
}

func (c *Service) Resume(ctx context.Context, request api.ContinueRequest) (api.FleetState, error) {
	who := access.CallerOf(ctx)
	if request.Force && !who.Role.Includes(api.RoleAdmin) {
		return api.FleetState{}, access.Denied(who.Role, api.RoleAdmin)
	}
	before := c.Floor.State()
	if before.State == api.Running && !request.Force && !request.Keep {
		// A hit that comes meanwhile must not be skipped.
		after := c.Floor.Tell(floor.QuitStep{User: who.Name, Stop: cmp.Or(request.Stop, before.Stop)}).State
		return c.shown(after), nil
	}
	stop, namesStop := cmp.Or(request.Stop, before.Stop), request.Stop != 0
	if !request.Force { // with no number, that ends whichever stop there is by then
		request.Stop = stop
	}
	c.Stacks.Fresh.Await(ctx)
	var kept *api.Hit
	if request.Keep {
		hit, err := c.keepStop(ctx, stop)
		if kept = &hit; err != nil {
			return api.FleetState{}, err
		}
	}
	outcome, err := c.Floor.Ask(floor.Continue{User: who.User, ContinueRequest: request, NamesStop: namesStop}, nil)
	c.StoreHolds()
	c.Clock.AwaitRunning(ctx, outcome.Resumed)
	outcome.State.Kept, outcome.State.Hit = kept, c.Stacks.Fresh.Show(ctx, outcome.State.Hit)
	return outcome.State, err
}

// keepStop leaves the stop as it is, so that one which cannot be kept is not lost.
func (c *Service) keepStop(ctx context.Context, stop uint64) (api.Hit, error) {
	who := access.CallerOf(ctx)
	if state := c.Floor.State(); state.State == api.Paused && state.Hit == nil && state.Stop == stop {
		if !slices.ContainsFunc(state.Holds, func(h api.Hold) bool { return h.Owner == who.Name }) {
			if _, err := c.Floor.Ask(floor.Change{User: who.User}, nil); err != nil {
				return api.Hit{}, err
			}
		}
		kept, err := c.KeepPause(ctx, stop)
		return kept, notKept(err)
	}
	begun, err := c.Floor.Ask(floor.Keep{User: who.User, Session: who.Session, Stop: stop}, func() error { return c.Tickets.CheckRevoked(ctx) })
	if err != nil {
		return api.Hit{}, err
	}
	kept, err := begun.Job.Await(ctx)
	return kept, notKept(err)
}

func notKept(err error) error {
	if err == nil {
		return nil
	}
	return rpc.Errorf(rpc.Failed, "the stop could not be kept, so the fleet was not resumed: %v", err)
}

// ResumeForShutdown spares the fleet the seconds that it would take to resume by itself.
func (c *Service) ResumeForShutdown() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	c.Clock.AwaitRunning(ctx, c.Floor.Tell(floor.Evict{Match: func(floor.Holder) bool { return true }, Why: "the coordinator was shut down"}).Resumed)
}
