package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
)

const (
	// maxHold is the longest hold that one command can take.
	maxHold = 4 * time.Hour
	// maxReason limits the text that everyone is shown with a hold.
	maxReason     = 200
	resumeTimeout = 10 * time.Second
)

func (c *coordinator) watch(ctx context.Context, request api.WatchRequest) (api.FleetState, error) {
	waiting, cancel := context.WithTimeout(ctx, api.WatchPeriod)
	defer cancel()
	state := c.awaitState(waiting, func(state api.FleetState) bool { return state.Version != request.After })
	return state, c.checkRevoked(ctx)
}

func (c *coordinator) wait(ctx context.Context, _ api.None) (api.FleetState, error) {
	state := c.awaitState(ctx, func(state api.FleetState) bool { return state.State == api.Paused })
	return state, cmp.Or(ctx.Err(), c.checkRevoked(ctx))
}

// awaitState returns the first state that is wanted, or the last one if ctx ends.
func (c *coordinator) awaitState(ctx context.Context, wanted func(api.FleetState) bool) (state api.FleetState) {
	_ = c.floor.changed.Until(ctx, func() bool {
		state = c.floor.state()
		return wanted(state)
	})
	return c.withUnstopped(state)
}

func (c *coordinator) pause(ctx context.Context, request api.PauseRequest) (api.FleetState, error) {
	if request.For < 0 || request.For > maxHold {
		return api.FleetState{}, rpc.Errorf(rpc.Invalid, "a hold lasts at most %v at a time; extend it with another `lull pause`", maxHold)
	}
	if len(request.Reason) > maxReason {
		return api.FleetState{}, rpc.Errorf(rpc.Invalid, "a reason has at most %d bytes", maxReason)
	}
	defer c.wantStops()()
	if err := c.awaitEngaged(ctx); err != nil {
		return api.FleetState{}, err
	}
	who := callerOf(ctx)
	pause, err := c.floor.hold(who.holder(), request.Reason, request.For)
	if err != nil {
		return api.FleetState{}, rpc.Errorf(rpc.Conflict, "the fleet cannot be stopped safely: %s", c.stopsOff(c.clock.Status()))
	}
	c.auditAnyway(who.Name, "pause", request.Reason)
	if err := c.checkRevoked(ctx); err != nil { // the revocation may have come too early to end this hold
		c.dropHolds(ctx, revokedNote, func(h hold) bool { return h.user == who.Name })
		return api.FleetState{}, err
	}
	if !c.floor.awaitStop(ctx, pause) {
		return api.FleetState{}, rpc.Errorf(rpc.Conflict, "the fleet did not stay stopped: %s", cmp.Or(c.floor.state().Notice, "someone resumed it"))
	}
	return c.withUnstopped(c.floor.state()), nil
}

func (c *coordinator) resume(ctx context.Context, request api.ContinueRequest) (api.FleetState, error) {
	who := callerOf(ctx)
	isAdmin := who.Role.Includes(api.RoleAdmin)
	if request.Force && !isAdmin {
		return api.FleetState{}, denied(who.Role, api.RoleAdmin)
	}
	before := c.floor.state()
	if before.State == api.Running && !request.Force {
		return before, nil // a hit that nobody has seen yet must not be skipped
	}
	stop := cmp.Or(request.Stop, before.Stop)
	if stop != before.Stop && !request.Force && !holdsFleet(before, who.Name) {
		return before, nil // that stop has ended, and the fleet is someone else's now
	}
	holdsIt := holdsFleet(before, who.Name)
	if !holdsIt && !isAdmin {
		return api.FleetState{}, notYours(before)
	}
	c.awaitRecordings(ctx)
	if request.Force {
		c.floor.dequeue(func(*stoppedHit) bool { return true })
	}
	everyone, notice := request.Force || !holdsIt, ""
	if everyone {
		notice = who.Name + " resumed the fleet as an administrator"
	}
	ended, resumed := c.floor.release(func(h hold) bool {
		return request.Force || (everyone || h.user == who.Name) && h.since <= stop
	}, request.Force, notice)
	after := c.floor.state()
	if len(ended) > 0 || request.Force {
		c.auditAnyway(who.Name, "continue", notice)
	}
	c.awaitRunning(ctx, resumed)
	return after, nil
}

func holdsFleet(state api.FleetState, user string) bool {
	return slices.ContainsFunc(state.Holds, func(h api.Hold) bool { return h.Owner == user })
}

func notYours(state api.FleetState) error {
	var holds []string
	for _, h := range state.Holds {
		holds = append(holds, fmt.Sprintf("%s (%s, for at most %v more)", h.Owner, h.Reason, time.Until(h.Expires).Round(time.Second)))
	}
	return rpc.Errorf(rpc.Denied, "the fleet is held by %s; ask them, or an administrator", strings.Join(holds, " and "))
}

// awaitRunning waits until every host has left a pause. Zero is no pause.
func (c *coordinator) awaitRunning(ctx context.Context, pause uint32) {
	ctx, cancel := context.WithTimeout(ctx, resumeTimeout)
	defer cancel()
	_, _ = c.clock.Until(ctx, func(s pacer.Status) bool {
		return pause == 0 || s.Pause > pause || !s.Paused && (s.Confirmed || len(s.Silent) > 0)
	})
}

// dropHolds ends holds whose owners did not ask for it, and skips their queued hits.
func (c *coordinator) dropHolds(ctx context.Context, why string, match func(hold) bool) {
	ended, resumed := c.floor.release(match, true, "the hold ended: "+why)
	for _, h := range ended {
		c.auditAnyway(h.user, "hold ended", why)
	}
	c.awaitRunning(ctx, resumed)
}

// expireHolds also clears the breakpoint of a hit that was left on show. Its
// owner is away, and its next hit would stop the fleet for as long again.
func (c *coordinator) expireHolds(ctx context.Context) (err error) {
	now := time.Now()
	why := "its time ran out; `lull pause` extends a hold"
	state := c.floor.state()
	if hit := state.Hit; hit != nil && slices.ContainsFunc(state.Holds, func(h api.Hold) bool { return h.Owner == hit.Owner && now.After(h.Expires) }) {
		var removed hostapi.Registry[hostapi.Intent]
		if removed, _, err = c.removeBreakpoints(func(id int, _ hostapi.Intent) bool { return id == hit.Breakpoint }); len(removed.ByID) > 0 && err == nil {
			why = fmt.Sprintf("its time ran out, so breakpoint %d was cleared; `lull pause` extends a hold", hit.Breakpoint)
		}
	}
	c.dropHolds(ctx, why, func(h hold) bool { return now.After(h.expires) })
	return err
}

// resumeForShutdown spares the fleet the seconds that it would take to resume by itself.
func (c *coordinator) resumeForShutdown() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	c.floor.dequeue(func(*stoppedHit) bool { return true })
	c.dropHolds(ctx, "the coordinator was shut down", func(hold) bool { return true })
}
