package mcp

import (
	"cmp"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
)

const (
	usualHits    = 20
	sourceRadius = 20
)

type requestsInput struct {
	OlderMS int64  `json:"older_ms,omitempty" jsonschema:"only those in flight for longer than so many milliseconds"`
	Group   string `json:"group,omitempty" jsonschema:"only those that this group is serving"`
	Mine    bool   `json:"mine,omitempty" jsonschema:"only those sent with the user's Lull-Tag header"`
}

type hitsInput struct {
	Breakpoint int  `json:"breakpoint,omitempty" jsonschema:"only this breakpoint's"`
	Mine       bool `json:"mine,omitempty" jsonschema:"only the user's own"`
	Last       int  `json:"last,omitempty" jsonschema:"how many of the newest; 20 by default"`
}

type stackInput struct {
	Hit       string `json:"hit" jsonschema:"the id of a hit"`
	Process   string `json:"process,omitempty" jsonschema:"with goroutine, begin at that goroutine of a snapshot, and not at the hit's own"`
	Goroutine int64  `json:"goroutine,omitempty"`
}

func (in stackInput) request() api.StackRequest {
	return api.StackRequest{Hit: in.Hit, Process: in.Process, Goroutine: in.Goroutine}
}

type detailedStackInput struct {
	stackInput
	Locals    bool `json:"locals,omitempty" jsonschema:"add each frame's variables"`
	Libraries bool `json:"libraries,omitempty" jsonschema:"unfold library frames"`
}

type frameInput struct {
	stackInput
	Frame *int `json:"frame,omitempty" jsonschema:"a frame's number in the stack; by default the one that stack marks"`
}

func (in frameInput) scope() api.Scope {
	return api.Scope{Hit: in.Hit, Process: in.Process, Goroutine: in.Goroutine, Frame: *cmp.Or(in.Frame, new(0)), Opening: in.Frame == nil}
}

type evaluateInput struct {
	frameInput
	Expression string `json:"expression" jsonschema:"in Go; it may use globals and call functions, which changes nothing in the service"`
	Start      int    `json:"start,omitempty" jsonschema:"the first element to list, of a long slice or map"`
}

type goroutinesInput struct {
	Hit     string `json:"hit,omitempty" jsonschema:"a snapshot; by default the fleet as it is now"`
	Process string `json:"process,omitempty"`
	Group   string `json:"group,omitempty" jsonschema:"every member of this group, or of all groups for *"`
}

func (a *agent) addReadingTools() {
	addTool(a, "status", reads, "Show the fleet's state, groups and processes.", func(u use, _ struct{}) error {
		return show(u, api.GetStatus, api.None{}, func(status api.Status) { u.out.Status(status, false) })
	})
	addTool(a, "list_requests", reads, "List the requests in flight, oldest first, with the line at which each waits.", func(u use, in requestsInput) error {
		return show(u, api.GetRequests, api.RequestsRequest{OlderMS: in.OlderMS, Group: in.Group, Mine: in.Mine}, func(list api.RequestList) { u.out.Requests(list, false) })
	})
	addTool(a, "list_hits", reads, "List the newest hits, with logpoints' messages.", listHits)
	addTool(a, "stack", reads, "Show a hit's stack across services, innermost frame first.", func(u use, in detailedStackInput) error {
		request := in.request()
		request.Locals, request.Library = in.Locals, in.Locals && in.Libraries
		return show(u, api.GetStack, request, func(stack api.Stack) {
			u.out.Stack(stack, render.StackOptions{Unfold: in.Libraries, Locals: in.Locals, Selected: stack.Opening, Address: stack.Address})
		})
	})
	addTool(a, "tree", reads, "Show every call that a hit's request had in flight.", func(u use, in stackInput) error {
		return show(u, api.GetTree, in.request(), u.out.Tree)
	})
	addTool(a, "calls", reads, "List a hit's calls, finished ones too, with replies. Its breakpoint must have had mine, header, query or baggage.", func(u use, in stackInput) error {
		return show(u, api.GetCalls, in.request(), u.out.Calls)
	})
	addTool(a, "locals", reads, "Show a frame's arguments and local variables.", func(u use, in frameInput) error {
		return show(u, api.GetLocals, api.LocalsRequest{Scope: in.scope()}, func(list api.VariableList) { u.out.Variables(list.Variables) })
	})
	addTool(a, "evaluate", reads, "Evaluate an expression in a frame, or with a process and no goroutine, among that process's globals.", func(u use, in evaluateInput) error {
		page := api.Page{Start: in.Start, Depth: api.Whole}
		return show(u, api.Eval, api.EvalRequest{Scope: in.scope(), Expr: in.Expression, Page: page}, func(v api.Variable) {
			u.out.Value(v, page)
		})
	})
	addTool(a, "source", reads, "Show the source around a frame's line, as it was built.", showSource)
	addTool(a, "goroutines", reads, "List goroutines, merged by equal stacks, the rarest first.", func(u use, in goroutinesInput) error {
		return show(u, api.GetGoroutines, api.GoroutinesRequest{Hit: in.Hit, Process: in.Process, Group: in.Group}, func(list api.GoroutineList) { u.out.Goroutines(list, false) })
	})
}

func showSource(u use, in frameInput) error {
	frame, err := client.Frame(u.ctx, u.fleet, in.scope())
	if err != nil {
		return err
	}
	source, err := client.Source(u.ctx, u.fleet, frame)
	if err == nil {
		u.out.Linef("%s", frame.File)
		u.out.Source(source, frame.Line, frame.Line, sourceRadius)
	}
	return err
}
