package mcp

import (
	"context"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
)

func (a *agent) addHoldingTools() {
	addTool(a, "step", changes, "Run the stopped request to its next line, into a call, or out of one. The fleet stops again there.", a.step)
	addTool(a, "continue", changes, "End the stop. Do this as soon as you can, since the whole fleet waits.", a.resume)
}

// noStop is the number of no stop, for an agent that has yet to be shown one.
const noStop = 1

func (a *agent) step(u use, in stepInput) error {
	request := api.StepRequest{Kind: api.StepKind(in.Kind), Stop: max(a.shownStop.Load(), noStop)}
	before, err := u.session.State(u.ctx)
	if err != nil {
		return err
	}
	mayBegin := before.Hit != nil && before.Stop == request.Stop
	failure := show(u, api.Step, request, func(state api.FleetState) {
		if u.session.Holds(state) { // also if the step has ended at its user's breakpoint
			a.shownStop.Store(state.Stop)
		}
		a.writeState(u, state)
	})
	if failure != nil && mayBegin && !strings.Contains(failure.Error(), ": "+api.PausedBy(u.session.User.Name)) {
		// A step that does not finish leaves a pause at no hit, which the agent must be able to end.
		a.hasFailedStep.Store(true)
		if state, err := u.session.State(u.ctx); err == nil && state.Hit == nil {
			a.shownStop.Store(state.Stop)
		}
	}
	return failure
}

// resume ends only a stop that the agent was shown. An administrator's ticket would otherwise end anyone's.
func (a *agent) resume(u use, _ struct{}) error {
	state, err := u.session.State(u.ctx)
	if err == nil && u.session.Holds(state) {
		state, err = api.Continue.Call(u.ctx, u.fleet, api.ContinueRequest{Stop: max(a.shownStop.Load(), noStop)})
	}
	if err == nil {
		a.writeState(u, state)
	}
	return err
}

// isAtOwnHit is false at a stop of the user's other clients, which have the agent's name.
func (a *agent) isAtOwnHit(u use, state api.FleetState) bool {
	if state.Hit == nil || state.Hit.Owner != u.session.User.Name {
		return false
	}
	_, hasSet := a.followers.Load(state.Hit.Breakpoint)
	return hasSet || state.Stop == a.shownStop.Load()
}

func (a *agent) writeState(u use, state api.FleetState) {
	if state.State == api.Paused && !u.session.Holds(state) {
		u.out.Linef("The fleet is stopped for another user.")
		u.out.Holds(state.Holds)
		return
	}
	isLeftByStep := state.Hit == nil && state.Notice != "" && a.hasFailedStep.Load() // a new pause by hand has no notice
	isOwn := a.isAtOwnHit(u, state) || state.Stop == a.shownStop.Load() || isLeftByStep
	if state.State == api.Paused && !isOwn {
		u.out.Linef("The fleet is stopped for another client, and not at your breakpoint.")
		u.out.Holds(state.Holds)
		return
	}
	a.shownStop.Store(state.Stop)
	a.hasFailedStep.Store(false)
	if u.out.State(state); a.isAtOwnHit(u, state) {
		u.out.Linef("Read this stop as hit %s.", state.Hit.ID)
		a.showing.Lock()
		defer a.showing.Unlock()
		u.session.Shows(state.Hit)
	}
}

// awaitState returns the first state that is wanted.
func (u use) awaitState(ctx context.Context, isWanted func(api.FleetState) bool) (api.FleetState, error) {
	state, err := u.session.State(ctx)
	for err == nil && !isWanted(state) {
		state, err = client.Retry(ctx, u.fleet, api.Watch, api.WatchRequest{After: state.Version})
	}
	return state, err
}
