package dap

import (
	"context"
	"errors"
	"fmt"
	"slices"

	protocol "github.com/google/go-dap"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/render"
)

// An editor has no button for a snapshot, so the adapter offers one in words, and takes commands in the debug console.

const consoleCommands = "`:keep`, `:snapshots` and `:stops`"

// colleagues returns the fleet's other users, and how many processes a stop freezes.
func (a *adapter) colleagues(ctx context.Context) (names []string, processes int) {
	status, _ := api.GetStatus.Call(ctx, a.session.Client, api.None{}) // if this fails, so does the stop, and says why
	return slices.DeleteFunc(status.Users, func(name string) bool { return name == a.session.User.Name }), len(status.Processes)
}

// tellCostOfStop says once, on a fleet that others use, what a stop takes from them.
func (a *adapter) tellCostOfStop(ctx context.Context) {
	if a.isShared {
		return
	}
	names, processes := a.colleagues(ctx)
	if len(names) == 0 {
		return
	}
	a.isShared = true
	a.sayf("This fleet is shared with %s. A stop freezes its %s for them until you continue. "+
		"A snapshot reads like a stop and lets them go on: enter `:snapshots` in this console, or attach with \"snapshot\": true.",
		render.Some(names, 3), render.Count(processes, "process"))
}

// runConsoleCommand answers a command from the debug console.
func (a *adapter) runConsoleCommand(ctx context.Context, command string) (any, error) {
	var result string
	var err error
	switch command {
	case ":keep":
		result, err = a.keepStop(ctx)
	case ":snapshots":
		result, err = "Your breakpoints now take snapshots.", a.switchBreakpoints(ctx, true)
	case ":stops":
		result, err = "Your breakpoints now stop the fleet.", a.switchBreakpoints(ctx, false)
	default:
		err = errors.New("this console knows " + consoleCommands + ", and the commands that `help` lists")
	}
	if err != nil {
		return nil, err
	}
	return protocol.EvaluateResponseBody{Result: result}, nil
}

// keepStop lets the fleet go on, and shows the snapshot of its stop in the stop's place. It returns what to tell the user.
func (a *adapter) keepStop(ctx context.Context) (string, error) {
	if a.stop == nil || a.heldStop == 0 {
		return "", errors.New("you do not hold the fleet, so there is no stop to keep")
	}
	state, err := api.Continue.Call(ctx, a.session.Client, api.ContinueRequest{Stop: a.heldStop, Keep: true})
	if err != nil {
		return "", err
	}
	a.stop, a.waiting = nil, slices.Insert(a.waiting, 0, state.Kept.ID)
	a.afterwards(func() {
		a.continued()
		a.followFleet(ctx)
	})
	switch {
	case a.session.Holds(state):
		return "The stop is kept as a snapshot. The fleet is still paused for your next stop, and the snapshot opens after your last.", nil
	case len(state.Holds) > 0:
		return "The stop is kept as a snapshot. The fleet is still paused for " + state.Holds[0].Owner + ".", nil
	}
	return "The stop is kept as a snapshot, and the fleet has gone on.", nil
}

// switchBreakpoints makes the editor's breakpoints, and its later ones, take snapshots or stop. Each keeps its number in the editor.
func (a *adapter) switchBreakpoints(ctx context.Context, snapshot bool) error {
	if !snapshot && !a.session.User.Role.Includes(api.RoleDebug) {
		return fmt.Errorf("the role %s may not stop the fleet", a.session.User.Role)
	}
	if !a.recheckBreakpoints(ctx) { // one that has just taken its snapshot is gone, and must be set anew
		return errors.New("the coordinator does not answer, so your breakpoints are as they were")
	}
	a.options.Snapshot, a.options.Record, a.options.Into = snapshot, 0, false
	for _, set := range a.breakpoints {
		for _, b := range set {
			spec := b.spec
			spec.Snapshot, spec.Record, spec.Into = snapshot, 0, false
			if spec.Log != "" || b.astray || spec == b.spec && b.fleetID != 0 {
				continue
			}
			if b.fleetID != 0 {
				_, err := a.session.Clear(ctx, api.ClearRequest{ID: b.fleetID})
				if err != nil && rpc.CodeOf(err) != rpc.NotFound {
					return fmt.Errorf("breakpoint %d is as it was: %w", b.fleetID, err)
				}
			}
			id := b.view.Id
			*b = *a.arm(ctx, spec)
			b.view.Id = id
			a.event("breakpoint", protocol.BreakpointEventBody{Reason: "changed", Breakpoint: b.view})
		}
	}
	return nil
}
