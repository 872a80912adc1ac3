package dap

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	protocol "github.com/google/go-dap"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/prompt"
)

// options are the fields of an attach request that lull knows. It ignores the rest.
//
// Snapshot makes breakpoints hold nobody. It is off because an editor's user expects `set` to change the real request, so turn it on for
// a fleet that others use. The two options for libraries show their frames and step through their lines. They are off because
// those bury the program's own, so turn them on to debug a library. See journal/switches.md.
type options struct {
	Group             string                `json:"group"`
	Mine              bool                  `json:"mine"`
	Snapshot          bool                  `json:"snapshot"`
	AlwaysReady       bool                  `json:"alwaysReady"` // see api.BreakpointSpec
	Record            int                   `json:"record"`
	Into              bool                  `json:"into"`
	Hit               string                `json:"hit"` // to open at once
	ShowLibraryFrames bool                  `json:"showLibraryFrames"`
	StepIntoLibraries bool                  `json:"stepIntoLibraries"`
	SubstitutePath    []client.Substitution `json:"substitutePath"`
	Cwd               string                `json:"cwd"`
	Secret            string                `json:"secret"`
}

// editorTraits are the arguments of initialize, whose defaults are not zero.
type editorTraits struct {
	LinesStartAt1   *bool      `json:"linesStartAt1"`
	ColumnsStartAt1 *bool      `json:"columnsStartAt1"`
	PathFormat      pathFormat `json:"pathFormat"`
}

func (a *adapter) initialize(_ context.Context, traits editorTraits) (any, error) {
	if traits.PathFormat != "" && traits.PathFormat != plainPaths && traits.PathFormat != uriPaths {
		return nil, fmt.Errorf("pathFormat is %q; lull knows %q and %q", traits.PathFormat, plainPaths, uriPaths)
	}
	a.pathFormat = traits.PathFormat
	if traits.LinesStartAt1 != nil && !*traits.LinesStartAt1 {
		a.firstLine = 0
	}
	if traits.ColumnsStartAt1 != nil && !*traits.ColumnsStartAt1 {
		a.firstColumn = 0
	}
	return protocol.Capabilities{
		SupportsConfigurationDoneRequest:  true,
		SupportsFunctionBreakpoints:       true,
		SupportsConditionalBreakpoints:    true,
		SupportsHitConditionalBreakpoints: true,
		SupportsLogPoints:                 true,
		SupportsEvaluateForHovers:         true,
		SupportsClipboardContext:          true,
		SupportsExceptionInfoRequest:      true,
		SupportsStepBack:                  true,
		SupportsStepInTargetsRequest:      true,
		SupportsDataBreakpoints:           true,
		SupportsSetVariable:               true,
		ExceptionBreakpointFilters: []protocol.ExceptionBreakpointsFilter{
			{Filter: "panic", Label: "Panics"},
			{Filter: "handler-panic", Label: "Panics that a server recovers"},
			{Filter: "fatal", Label: "Fatal errors"},
		},
	}, nil
}

func (a *adapter) attach(ctx context.Context, o options) (any, error) {
	if a.session != nil {
		return nil, errors.New("this editor is attached already")
	}
	if err := a.admit(o.Secret); err != nil {
		a.done = true
		return nil, err
	}
	c, err := a.connect()
	if err != nil {
		return nil, err
	}
	if a.session, err = client.Open(ctx, c); err != nil {
		return nil, client.Advise(err)
	}
	a.session.FollowStops()
	a.console = prompt.NewConsole(a.session, driver{a})
	o.Group = cmp.Or(o.Group, api.AnyGroup)
	if o.Hit = cmp.Or(o.Hit, client.DefaultHit()); o.Hit != "" {
		a.waiting = []string{o.Hit}
	}
	o.Cwd = a.pathFormat.parse(o.Cwd)
	for i, s := range o.SubstitutePath {
		o.SubstitutePath[i].From = a.pathFormat.parse(s.From)
	}
	a.options, a.paths = o, paths{Paths: client.Paths{Dir: cmp.Or(o.Cwd, "."), Given: o.SubstitutePath}}
	a.sayf("Attached to the fleet at %s as %s.", c.Address(), a.session.User.Name)
	if a.session.User.Role == api.RoleSnapshot && !o.Snapshot && o.Record == 0 {
		a.options.Snapshot = true
		a.sayf("Your role may not stop the fleet, so your breakpoints take snapshots.")
	}
	// Breakpoints come after this event, and need the options.
	a.afterwards(func() { a.event("initialized", nil) })
	return nil, nil
}

func (a *adapter) configurationDone(ctx context.Context, _ anything) (any, error) {
	a.configured = true
	a.afterwards(func() { a.followFleet(ctx) })
	return nil, nil
}

// disconnect never ends a service. By its response, the editor's breakpoints and hold are gone.
func (a *adapter) disconnect(context.Context, anything) (any, error) {
	if a.stepping != nil {
		a.stepping.cancel()
	}
	if a.session != nil {
		a.session.Close()
		a.event("terminated", nil)
	}
	a.session, a.done = nil, true
	return nil, nil
}

// toEditor and fromEditor convert line numbers.
func (a *adapter) toEditor(line int) int { return line - 1 + a.firstLine }

func (a *adapter) fromEditor(line int) int { return line + 1 - a.firstLine }
