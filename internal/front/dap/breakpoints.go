package dap

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	protocol "github.com/google/go-dap"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
	"lull.example/lull/internal/reader/source"
)

// A breakpoint is one that the editor asked for.
type breakpoint struct {
	spec    api.BreakpointSpec
	fleetID int    // zero if the fleet does not have it
	file    string // as the build names it
	view    protocol.Breakpoint
	told    client.FaultNews
	astray  bool // the file was edited, and its statement cannot be found there
}

func (a *adapter) setBreakpoints(ctx context.Context, arguments protocol.SetBreakpointsArguments) (any, error) {
	path := a.pathFormat.parse(arguments.Source.Path)
	arguments.Source.Path = path
	file, reference := a.paths.fileOf(arguments.Source)
	fetched := reference != 0
	var specs []api.BreakpointSpec
	for _, b := range arguments.Breakpoints {
		specs = append(specs, api.BreakpointSpec{
			Location: fmt.Sprintf("%s:%d", file, a.fromEditor(b.Line)), Condition: b.Condition, HitCondition: b.HitCondition, Log: b.LogMessage,
		})
	}
	key := fmt.Sprint("file ", reference, " ", file) // each view of a file has its own breakpoints
	if !fetched {
		text, readable := readSource(path)
		if !readable && arguments.SourceModified {
			return a.refuseEdited(ctx, key, arguments.Breakpoints)
		}
		a.followEdit(key, text)
		for i, b := range arguments.Breakpoints {
			if client.Locate(&specs[i]); readable { // which may not be the file that a substitution leads to
				specs[i].OwnCopy = source.StatementIn(text, a.fromEditor(b.Line))
			}
		}
	}
	body, err := a.replace(ctx, key, specs)
	for _, b := range a.breakpoints[key] {
		if !fetched && b.file != "" {
			a.paths.Learn(path, b.file)
		}
	}
	return body, err
}

func (a *adapter) setFunctionBreakpoints(ctx context.Context, arguments protocol.SetFunctionBreakpointsArguments) (any, error) {
	var specs []api.BreakpointSpec
	for _, b := range arguments.Breakpoints {
		specs = append(specs, api.BreakpointSpec{Location: b.Name, Condition: b.Condition, HitCondition: b.HitCondition})
	}
	return a.replace(ctx, "functions", specs)
}

func (a *adapter) setExceptionBreakpoints(ctx context.Context, arguments protocol.SetExceptionBreakpointsArguments) (any, error) {
	var specs []api.BreakpointSpec
	for _, filter := range arguments.Filters {
		specs = append(specs, api.BreakpointSpec{Location: filter})
	}
	return a.replace(ctx, "exceptions", specs)
}

// replace makes specs the breakpoints under a key. Those that keep their places
// stay armed throughout, and keep their counts.
func (a *adapter) replace(ctx context.Context, key string, specs []api.BreakpointSpec) (any, error) {
	if len(a.breakpoints[key]) > 0 && !a.recheckBreakpoints(ctx) { // one that the fleet has cleared must be set anew
		for _, b := range a.breakpoints[key] {
			b.view.Verified, b.view.Message = false, "the coordinator does not answer"
		}
	}
	old := a.breakpoints[key]
	var current []*breakpoint
	views := []protocol.Breakpoint{}
	for _, spec := range specs {
		spec = a.withOptions(spec)
		var b *breakpoint
		if i := slices.IndexFunc(old, func(b *breakpoint) bool { return b.fleetID != 0 && a.same(b, spec) }); i >= 0 {
			b = old[i]
			old = slices.Delete(old, i, i+1)
		} else if i := slices.IndexFunc(old, func(b *breakpoint) bool { return a.canBecome(b, spec, specs) }); i >= 0 && a.change(ctx, old[i], spec) {
			b = old[i]
			old = slices.Delete(old, i, i+1)
		} else {
			b = a.arm(ctx, spec)
		}
		current, views = append(current, b), append(views, b.view)
	}
	for _, b := range old {
		if b.fleetID == 0 {
			continue
		}
		if _, err := a.session.Clear(ctx, api.ClearRequest{ID: b.fleetID}); rpc.CodeOf(err) == rpc.Unavailable {
			a.sayf("Breakpoint %d will be cleared once a coordinator answers: %v", b.fleetID, err)
			a.session.ClearLater(b.fleetID)
		} else if err != nil && rpc.CodeOf(err) != rpc.NotFound {
			a.sayf("Breakpoint %d was not cleared: %v", b.fleetID, err)
			current = append(current, b) // so that the next change tries again
		}
	}
	a.breakpoints[key] = current
	return protocol.SetBreakpointsResponseBody{Breakpoints: views}, nil
}

// same reports whether spec asks for b. An editor may name the line that b was moved to.
func (a *adapter) same(b *breakpoint, spec api.BreakpointSpec) bool {
	spec.OwnCopy = b.spec.OwnCopy // which changes whenever the file does: see followEdit
	moved := b.spec
	if colon := strings.LastIndexByte(moved.Location, ':'); colon >= 0 {
		moved.Location = fmt.Sprintf("%s:%d", moved.Location[:colon], a.fromEditor(b.view.Line))
	}
	return !b.astray && (spec == b.spec || spec == moved)
}

// canBecome reports whether a change can make b into spec, and the editor wants b no more as it is.
func (a *adapter) canBecome(b *breakpoint, spec api.BreakpointSpec, all []api.BreakpointSpec) bool {
	isWanted := slices.ContainsFunc(all, func(other api.BreakpointSpec) bool { return a.same(b, a.withOptions(other)) })
	isSameKind := (spec.Log == "") == (b.spec.Log == "")
	spec.Condition, spec.HitCondition, spec.Log = b.spec.Condition, b.spec.HitCondition, b.spec.Log
	return b.fleetID != 0 && isSameKind && a.same(b, spec) && !isWanted
}

// withOptions adds those that the editor attached with.
func (a *adapter) withOptions(spec api.BreakpointSpec) api.BreakpointSpec {
	spec.Group, spec.Mine = a.options.Group, a.options.Mine
	if spec.Log == "" {
		spec.Snapshot, spec.Record, spec.Into = a.options.Snapshot, a.options.Record, a.options.Into
		spec.AlwaysReady = a.options.AlwaysReady
	}
	return spec
}

// change reports whether the fleet took a breakpoint's new terms. If not, setting the breakpoint anew says why.
func (a *adapter) change(ctx context.Context, b *breakpoint, spec api.BreakpointSpec) bool {
	request := api.ChangeRequest{ID: b.fleetID, Condition: &spec.Condition, HitCondition: &spec.HitCondition, Log: &spec.Log, Seen: &api.Seen{Stop: a.heldStop}}
	set, err := a.session.Change(ctx, request)
	if err != nil {
		return false
	}
	b.spec.Condition, b.spec.HitCondition, b.spec.Log, b.told = spec.Condition, spec.HitCondition, spec.Log, client.FaultNews{}
	a.watchClosely(b.spec)
	a.describe(b, set)
	for _, hit := range set.RuledOut {
		a.sayf("%s", render.RuledOut(hit))
	}
	return true
}

// watchClosely is for a breakpoint whose condition may fail, or which ends with its hit.
func (a *adapter) watchClosely(spec api.BreakpointSpec) {
	if (spec.Condition != "" || spec.Keeps()) && a.conditions == nil {
		a.conditions = time.Tick(client.FaultPeriod)
	}
}

func (a *adapter) arm(ctx context.Context, spec api.BreakpointSpec) *breakpoint {
	b := &breakpoint{spec: spec, told: client.FaultNews{}, view: protocol.Breakpoint{Id: a.newID()}}
	if line, err := strconv.Atoi(spec.Location[strings.LastIndexByte(spec.Location, ':')+1:]); err == nil {
		b.view.Line = a.toEditor(line) // nvim-dap takes an answer with no line to be about the whole file
	}
	if a.watchClosely(spec); spec.Stops() {
		a.warnOfPause(ctx)
	}
	set, err := a.session.Break(ctx, client.WithCheckpoints(spec))
	if err != nil {
		b.view.Message = render.Escape(err.Error())
	} else {
		a.describe(b, set)
		if window := render.Window(set); window != "" {
			a.sayf("%s", window)
		}
		// Line is the first build's. It is the editor's too only now, and if the reader says that it chose another.
		if strings.Contains(set.Warning, fmt.Sprintf("is on line %d,", set.Line)) && !strings.Contains(set.Warning, api.OtherCopy) {
			b.view.Line = a.toEditor(set.Line)
		}
	}
	if b.view.Message != "" { // not every editor shows it by the line
		a.sayf("Breakpoint at %s: %s", spec.Location, b.view.Message)
	}
	return b
}

func (a *adapter) describe(b *breakpoint, set api.Breakpoint) {
	problems := render.Problems(set)
	if set.Pending {
		problems = append(problems, "pending until a member starts")
	}
	if set.OnlyInWindows {
		problems = append(problems, "it stops the fleet only in a window, which `lull send` or `lull proxy` opens; other hits are snapshots")
	}
	if set.Disabled {
		problems = append(problems, fmt.Sprintf("disabled; `lull enable %d` turns it on", set.ID))
	}
	b.fleetID, b.file = set.ID, set.File
	b.view.Verified, b.view.Message = set.Armed > 0, render.Escape(strings.Join(problems, "; "))
}

// recheckBreakpoints tells the editor of breakpoints that have changed by themselves, and reports whether it could ask.
func (a *adapter) recheckBreakpoints(ctx context.Context) bool {
	if len(a.armed()) == 0 {
		return true
	}
	list, err := api.GetBreakpoints.Call(ctx, a.session.Client, api.None{})
	if err != nil {
		return false // the next period tries again
	}
	for _, b := range a.armed() {
		before := b.view
		if i := slices.IndexFunc(list.Breakpoints, func(set api.Breakpoint) bool { return set.ID == b.fleetID }); i >= 0 {
			a.describe(b, list.Breakpoints[i])
			for _, fault := range b.told.Take(list.Breakpoints[i]) {
				a.sayf("Breakpoint at %s: %s", b.spec.Location, render.Escape(render.Fault(fault)))
			}
		} else {
			b.fleetID, b.view.Verified, b.view.Message = 0, false, "it expired or was cleared; set it again"
		}
		if b.view != before && !b.astray {
			a.event("breakpoint", protocol.BreakpointEventBody{Reason: "changed", Breakpoint: b.view})
		}
	}
	return true
}

// armed lists the editor's breakpoints that the fleet has.
func (a *adapter) armed() []*breakpoint {
	var all []*breakpoint
	for _, set := range a.breakpoints {
		all = append(all, set...)
	}
	return slices.DeleteFunc(all, func(b *breakpoint) bool { return b.fleetID == 0 })
}

// reportHit shows a hit that did not stop the fleet.
func (a *adapter) reportHit(ctx context.Context, hit api.Hit) {
	if !a.session.Tells(hit) {
		return
	}
	if hit.Kind == api.HitSnapshot && hit.Kept {
		a.sayf("%s %s: snapshot %s. %s", hit.Process, render.Position(hit.File, hit.Line), hit.ID, hit.Note)
		// A hit that could not stop the fleet is shown only if nothing else is. A real stop then takes its place.
		isMissed := hit.Missed && a.stop == nil && a.stepping == nil && slices.ContainsFunc(a.armed(), func(b *breakpoint) bool { return b.fleetID == hit.Breakpoint })
		if isMissed || client.IsAskedFor(hit) && (a.options.Snapshot || a.options.Record > 0) {
			a.waiting = append(a.waiting, hit.ID)
			a.openWaiting(ctx)
		}
		return
	}
	text := hit.Message
	if hit.Inferred {
		text += render.InferredMark
	}
	switch hit.Kind {
	case api.HitCapture:
		text = fmt.Sprintf("captured; see `lull stack --hit %s`.", hit.ID)
	case api.HitUndecided:
		text = fmt.Sprintf("pass %s is undecided:", hit.ID)
	default:
	}
	a.sayf("%s %s: %s", hit.Process, render.Position(hit.File, hit.Line), strings.TrimSpace(strings.TrimSpace(text+" "+render.HitNote(hit))+" "+hit.Warning))
}
