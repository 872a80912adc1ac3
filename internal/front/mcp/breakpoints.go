package mcp

import (
	"cmp"
	"errors"
	"fmt"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
)

type breakInput struct {
	Group     string `json:"group" jsonschema:"a group that status lists, or * for each that has the location"`
	Location  string `json:"location" jsonschema:"file.go:LINE, a function, panic, or error for wherever a handler answers with one"`
	Kind      string `json:"kind,omitempty" jsonschema:"snapshot (the default) copies the request's processes whole; capture copies only its stack and variables; log lists a message; stop holds the whole fleet, if the user has allowed that"`
	Message   string `json:"message,omitempty" jsonschema:"for the kind log: text with {expressions}"`
	Condition string `json:"condition,omitempty" jsonschema:"a Go expression that must be true"`
	Times     int    `json:"times,omitempty" jsonschema:"how many hits it lasts for; by default 1, or 100 for the kind log"`
	Mine      bool   `json:"mine,omitempty" jsonschema:"fire only for requests sent with the user's Lull-Tag header"`
	Always    bool   `json:"always_ready,omitempty" jsonschema:"for the kind stop: keep the fleet ready for a request that comes over 10 s later, which may slow everyone; without it such a hit is a snapshot"`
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
		_, err := a.followerOf(in.Breakpoint)
		if err != nil {
			return err
		}
		list, err := u.session.Clear(u.ctx, api.ClearRequest{ID: in.Breakpoint})
		if err == nil {
			u.out.Cleared(list.Breakpoints)
		}
		return err
	})
}

func (a *agent) setBreakpoint(u use, in breakInput) error {
	spec := api.BreakpointSpec{Group: in.Group, Location: in.Location, Condition: in.Condition, Times: cmp.Or(in.Times, 1), Mine: in.Mine, Trace: in.Trace}
	spec.Header, spec.Query, spec.Baggage = api.Pairs(in.Header), api.Pairs(in.Query), api.Pairs(in.Baggage)
	spec.Rationed, spec.AlwaysReady = !a.AllowHolds, in.Always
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
		return errors.New("the user has not allowed you to hold the fleet; take a snapshot, which reads and steps like a stop")
	}
	client.Locate(&spec)
	set, err := u.session.Break(u.ctx, client.WithCheckpoints(spec))
	if err == nil {
		a.followers.Store(set.ID, &follower{seen: map[string]bool{}})
		u.out.Breakpoint(set)
	}
	return err
}
