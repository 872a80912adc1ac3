package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/hostapi"
)

const (
	// maxReason limits the text that everyone is shown with a hold.
	maxReason     = 200
	resumeTimeout = 10 * time.Second
)

// The pauseService brings users' commands and hosts' hits to the floor, and is its crew.
type pauseService struct {
	*fleet
	breakpoints *breakpointService
	reading     *readService
}

func (c *pauseService) watch(ctx context.Context, request api.WatchRequest) (api.FleetState, error) {
	waiting, cancel := context.WithTimeout(ctx, api.WatchPeriod)
	defer cancel()
	state := c.awaitState(waiting, func(state api.FleetState) bool { return state.Version != request.After })
	return state, c.tickets.checkRevoked(ctx)
}

func (c *pauseService) wait(ctx context.Context, _ api.None) (api.FleetState, error) {
	var state api.FleetState
	for state.State != api.Paused && ctx.Err() == nil {
		c.floor.AwaitState(ctx, func(state api.FleetState) bool { return state.State == api.Paused })
		state = c.floor.AwaitStill(ctx)
	}
	return c.shown(state), cmp.Or(ctx.Err(), c.tickets.checkRevoked(ctx))
}

// awaitState returns the first state that is wanted, or the last one if ctx ends.
func (c *pauseService) awaitState(ctx context.Context, wanted func(api.FleetState) bool) api.FleetState {
	return c.shown(c.floor.AwaitState(ctx, wanted))
}

// shown returns a state as a user is told it.
func (c *pauseService) shown(state api.FleetState) api.FleetState {
	state.Hit = c.fresh.show(c.ctx, state.Hit)
	return c.withUnstopped(state)
}

func (c *pauseService) pause(ctx context.Context, request api.PauseRequest) (api.FleetState, error) {
	if request.For < 0 || request.For > hostapi.MaxHold {
		return api.FleetState{}, rpc.Errorf(rpc.Invalid, "a hold lasts at most %v at a time; extend it with another `lull pause`", hostapi.MaxHold)
	}
	if len(request.Reason) > maxReason {
		return api.FleetState{}, rpc.Errorf(rpc.Invalid, "a reason has at most %d bytes", maxReason)
	}
	defer c.clock.wantStops()()
	if err := c.clock.awaitEngaged(ctx); err != nil {
		return api.FleetState{}, err
	}
	hold := floor.Hold{Holder: callerOf(ctx).holder(), Reason: request.Reason, For: request.For}
	granted, err := c.floor.Ask(hold, func() error { return c.tickets.checkRevoked(ctx) })
	if errors.Is(err, floor.ErrStopsOff) {
		err = rpc.Errorf(rpc.Conflict, "the fleet cannot be stopped safely: %s", c.clock.stopsOff(c.clock.Status()))
	}
	if err != nil {
		return api.FleetState{}, err
	}
	if !c.floor.AwaitStop(ctx, granted.Pause) {
		return api.FleetState{}, rpc.Errorf(rpc.Conflict, "the fleet did not stay stopped: %s", cmp.Or(c.floor.State().Notice, "someone resumed it"))
	}
	return c.shown(c.floor.AwaitStill(ctx)), ctx.Err()
}

func (c *pauseService) resume(ctx context.Context, request api.ContinueRequest) (api.FleetState, error) {
	who := callerOf(ctx)
	if request.Force && !who.Role.Includes(api.RoleAdmin) {
		return api.FleetState{}, denied(who.Role, api.RoleAdmin)
	}
	before := c.floor.State()
	if before.State == api.Running && !request.Force && !request.Keep {
		return before, nil // a hit that comes meanwhile must not be skipped
	}
	stop := cmp.Or(request.Stop, before.Stop)
	if !request.Force { // with no number, that ends whichever stop there is by then
		request.Stop = stop
	}
	c.fresh.await(ctx)
	var kept *api.Hit
	if request.Keep {
		hit, err := c.keepStop(ctx, stop)
		if kept = &hit; err != nil {
			return api.FleetState{}, err
		}
	}
	outcome, err := c.floor.Ask(floor.Continue{User: who.User, ContinueRequest: request}, nil)
	c.clock.awaitRunning(ctx, outcome.Resumed)
	outcome.State.Kept, outcome.State.Hit = kept, c.fresh.show(ctx, outcome.State.Hit)
	return outcome.State, err
}

// keepStop leaves the stop as it is, so that one which cannot be kept is not lost.
func (c *pauseService) keepStop(ctx context.Context, stop uint64) (api.Hit, error) {
	who := callerOf(ctx)
	begun, err := c.floor.Ask(floor.Keep{User: who.User, Session: who.session, Stop: stop}, func() error { return c.tickets.checkRevoked(ctx) })
	if err != nil {
		return api.Hit{}, err
	}
	kept, err := begun.Job.Await(ctx)
	if err != nil {
		err = rpc.Errorf(rpc.Failed, "the stop could not be kept, so the fleet was not resumed: %v", err)
	}
	return kept, err
}

// expireHolds also clears the breakpoint of a hit that was left on show. Its
// owner is away, and its next hit would stop the fleet for as long again.
func (c *pauseService) expireHolds(ctx context.Context) {
	now, state := time.Now(), c.floor.State()
	why := "its time ran out; `lull pause` extends a hold"
	if hit := state.Hit; hit != nil && now.After(state.Holds[0].Expires) {
		if removed, _ := c.breakpoints.removeBreakpoints(func(id int, _ hostapi.Intent) bool { return id == hit.Breakpoint }); len(removed.ByID) > 0 {
			why = fmt.Sprintf("its time ran out, so breakpoint %d was cleared; `lull pause` extends a hold", hit.Breakpoint)
		}
	}
	c.clock.awaitRunning(ctx, c.floor.Tell(floor.Expire{Before: now, Why: why}).Resumed)
}

// resumeForShutdown spares the fleet the seconds that it would take to resume by itself.
func (c *pauseService) resumeForShutdown() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	c.clock.awaitRunning(ctx, c.floor.Tell(floor.Evict{Match: func(floor.Holder) bool { return true }, Why: "the coordinator was shut down"}).Resumed)
}
