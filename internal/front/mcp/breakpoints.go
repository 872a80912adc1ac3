package mcp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
)

const usualWait, longestWait = 30, 600 // seconds

// longestStopping bounds the wait for a stop that is listed, since it may also be over already.
const longestStopping = 10 * time.Second

type breakInput struct {
	Group     string `json:"group" jsonschema:"a group that status lists, or * for each that has the location"`
	Location  string `json:"location" jsonschema:"file.go:LINE, a function, panic, or error for wherever a handler answers with one"`
	Kind      string `json:"kind,omitempty" jsonschema:"snapshot (the default) copies the request's processes whole; capture copies only its stack and variables; log lists a message; stop holds the whole fleet, if the user has allowed that"`
	Message   string `json:"message,omitempty" jsonschema:"for the kind log: text with {expressions}"`
	Condition string `json:"condition,omitempty" jsonschema:"a Go expression that must be true"`
	Times     int    `json:"times,omitempty" jsonschema:"how many hits it lasts for; by default 1, or 100 for the kind log"`
	Mine      bool   `json:"mine,omitempty" jsonschema:"fire only for requests sent with the user's Lull-Tag header"`
	Trace     string `json:"trace,omitempty" jsonschema:"fire only for the request with this W3C trace id"`
	Header    string `json:"header,omitempty" jsonschema:"fire only for requests that entered the fleet with this header, as NAME=VALUE"`
	Query     string `json:"query,omitempty" jsonschema:"likewise, for a query parameter, as NAME=VALUE"`
	Baggage   string `json:"baggage,omitempty" jsonschema:"likewise, for W3C baggage, as NAME=VALUE"`
}

type takeInput struct {
	Request string `json:"request,omitempty" jsonschema:"an id from list_requests"`
	Group   string `json:"group,omitempty" jsonschema:"or else a group"`
}

type breakpointInput struct {
	Breakpoint int `json:"breakpoint" jsonschema:"the number that set_breakpoint gave"`
}

type waitInput struct {
	breakpointInput
	Seconds int `json:"seconds,omitempty" jsonschema:"how long to wait; 30 by default, and at most 600"`
}

type stepInput struct {
	Kind string `json:"kind" jsonschema:"next, step, stepout, or remote for the request's next handler in another service"`
}

func (a *agent) addBreakpointTools() {
	addTool(a, "take_snapshot", changes, "Copy the processes of a request in flight, or of a group, now. The answer is a hit to read.", func(u use, in takeInput) error {
		return show(u, api.TakeSnapshot, api.TakeRequest{Request: in.Request, Group: in.Group}, func(taken api.Taken) { u.out.Hits([]api.Hit{taken.Hit}) })
	})
	addTool(a, "set_breakpoint", changes, "Set a breakpoint in every process of a group. By default it takes one snapshot, and the fleet goes on.", a.setBreakpoint)
	addTool(a, "wait_for_hit", reads, "Wait for a breakpoint's hits, and list those that this tool has not listed yet.", a.waitForHit)
	addTool(a, "list_breakpoints", reads, "List everyone's breakpoints, with any reason why one does not fire.", func(u use, _ struct{}) error {
		return show(u, api.GetBreakpoints, api.None{}, func(list api.BreakpointList) { u.out.Breakpoints(list.Breakpoints) })
	})
	addTool(a, "clear_breakpoint", changes, "Remove a breakpoint that set_breakpoint has set.", func(u use, in breakpointInput) error {
		_, err := a.cursorOf(in.Breakpoint)
		if err != nil {
			return err
		}
		return show(u, api.Clear, api.ClearRequest{ID: in.Breakpoint}, func(list api.BreakpointList) { u.out.Cleared(list.Breakpoints) })
	})
}

func (a *agent) addHoldingTools() {
	addTool(a, "step", changes, "Run the stopped request to its next line, into a call, or out of one. The fleet stops again there.", func(u use, in stepInput) error {
		return show(u, api.Step, api.StepRequest{Kind: api.StepKind(in.Kind)}, u.writeState)
	})
	addTool(a, "continue", changes, "End the stop. Do this as soon as you can, since the whole fleet waits.", func(u use, _ struct{}) error {
		return show(u, api.Continue, api.ContinueRequest{}, u.writeState)
	})
}

func (u use) writeState(state api.FleetState) {
	u.out.State(state)
	if state.Hit != nil {
		u.out.Linef("Read this stop as hit %s.", state.Hit.ID)
	}
}

func (a *agent) setBreakpoint(u use, in breakInput) error {
	spec := api.BreakpointSpec{Group: in.Group, Location: in.Location, Condition: in.Condition, Times: cmp.Or(in.Times, 1), Mine: in.Mine, Trace: in.Trace}
	spec.Header, spec.Query, spec.Baggage = api.Pairs(in.Header), api.Pairs(in.Query), api.Pairs(in.Baggage)
	if (in.Kind == "log") != (in.Message != "") {
		return errors.New("the kind log and a message go together")
	}
	switch in.Kind {
	case "", "snapshot":
		spec.Snapshot = true
	case "capture":
		spec.Capture = true
	case "log":
		spec.Log, spec.Times = in.Message, cmp.Or(in.Times, 100)
	case "stop":
	default:
		return fmt.Errorf("the kind is snapshot, capture, log or stop, and not %.40q", in.Kind)
	}
	if spec.Role() == api.RoleDebug && !a.AllowHolds {
		return errors.New("the user has not allowed you to hold the fleet; take a snapshot, which reads like a stop")
	}
	client.Locate(&spec)
	return show(u, api.Break, spec, func(set api.Breakpoint) {
		a.cursors.Store(set.ID, api.Cursor{})
		u.out.Breakpoint(set)
	})
}

// cursorOf fails for a breakpoint that is not the agent's, which an administrator's ticket would otherwise let it clear.
func (a *agent) cursorOf(breakpoint int) (api.Cursor, error) {
	cursor, isOwn := a.cursors.Load(breakpoint)
	if !isOwn {
		return api.Cursor{}, fmt.Errorf("you have not set a breakpoint %d", breakpoint)
	}
	return cursor.(api.Cursor), nil
}

func (a *agent) waitForHit(u use, in waitInput) error {
	if in.Seconds < 0 || in.Seconds > longestWait {
		return fmt.Errorf("seconds is from 1 to %d", longestWait)
	}
	seconds := cmp.Or(in.Seconds, usualWait)
	ctx, cancel := context.WithTimeout(u.ctx, time.Duration(seconds)*time.Second)
	defer cancel()
	cursor, err := a.cursorOf(in.Breakpoint)
	list := api.HitList{Next: cursor}
	for err == nil && len(list.Hits) == 0 {
		list, err = api.GetHits.Call(ctx, u.fleet, api.HitsRequest{After: list.Next, Breakpoint: in.Breakpoint, Undecided: true, Wait: true})
	}
	switch {
	case err == nil:
		a.cursors.Store(in.Breakpoint, list.Next)
		u.writeHits(list)
		u.awaitStop(list.Hits)
	case ctx.Err() != nil:
		u.out.Linef("No new hit in %d s. Send a request that reaches it, or see whether list_breakpoints still has it.", seconds)
		return nil
	}
	return err
}

// awaitStop waits until a stop can be stepped. It is listed sooner, before every host has stopped.
func (u use) awaitStop(hits []api.Hit) {
	if !slices.ContainsFunc(hits, func(hit api.Hit) bool { return hit.Kind == api.HitStop && !hit.LetGo }) {
		return
	}
	ctx, cancel := context.WithTimeout(u.ctx, longestStopping)
	defer cancel()
	state, err := api.Wait.Call(ctx, u.fleet, api.None{})
	if err != nil {
		u.out.Linef("The fleet is not stopped now.")
		return
	}
	u.writeState(state)
}
