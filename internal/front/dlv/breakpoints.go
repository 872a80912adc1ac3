package dlv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
	"lull.example/lull/internal/hitcount"
)

// A breakpoint keeps its number for the client, though the fleet's may be replaced.
type breakpoint struct {
	breakpointView
	place           api.BreakpointSpec // with no options
	fleetIDs        []int              // the last is the present one
	isEnding        bool               // it has had its one hit, though the fleet may still list it
	isForOneHit     bool               // the present one takes a snapshot, or counts only up to the next hit
	hasHeardHit     bool               // a hit of the present one that was not let go has come through Hits
	wasSteppedPast  bool               // a step may have made passes of the present one, or used up its hit
	earlierPasses   uint64             // before the present one
	lastPasses      map[int]uint64     // by each replaced one: the number of its last pass
	falsePasses     int                // of the present one, which the fleet has counted though a later condition ruled them out
	hasNewCondition bool               // the fleet has not run since that was set, so its stops were tested with the old one
	// These are the last of fleetIDs to have had an older condition, and an older hit count.
	lastWithOldCondition, lastWithOldCount int
	lastTraces                             client.Traces
}

// A breakpointView is Delve's Breakpoint. It has no address, since each build has its own.
type breakpointView struct {
	ID             int      `json:"id"`
	Name           string   `json:"name"`
	File           string   `json:"file"`
	Line           int      `json:"line"`
	FunctionName   string   `json:"functionName,omitempty"`
	Tracepoint     bool     `json:"continue"`
	Goroutine      bool     `json:"goroutine"`
	Stacktrace     int      `json:"stacktrace"`
	Variables      []string `json:"variables,omitempty"`
	CustomCommands []string `json:"customCommands,omitempty"`
	TotalHitCount  uint64   `json:"totalHitCount"`
	Disabled       bool     `json:"disabled"`

	Cond, HitCond        string
	HitCondPerG          bool
	LoadArgs, LoadLocals *loadConfig
}

func (b *breakpoint) fleetID() int { return b.fleetIDs[len(b.fleetIDs)-1] }

func (s *session) breakpointOf(hit api.Hit) *breakpoint {
	for _, b := range s.breakpoints {
		if slices.Contains(b.fleetIDs, hit.Breakpoint) {
			return b
		}
	}
	return nil
}

// A reference names a breakpoint by its name, or else its number.
type reference struct {
	ID   int
	Name string
}

func (s *session) find(wanted reference) (*breakpoint, error) {
	for _, b := range s.breakpoints {
		if wanted.Name == "" && b.ID == wanted.ID || wanted.Name != "" && b.Name == wanted.Name {
			return b, nil
		}
	}
	return nil, fmt.Errorf("there is no breakpoint %s", cmp.Or(wanted.Name, strconv.Itoa(wanted.ID)))
}

func (s *session) placeOf(location string) api.BreakpointSpec {
	place := api.BreakpointSpec{Group: s.Group, Location: location, Mine: s.Mine}
	client.Locate(&place)
	return place
}

func (s *session) findLocation(ctx context.Context, in struct {
	Scope evalScope
	Loc   string
},
) (any, error) {
	if strings.Contains(" "+in.Loc, " if ") { // the client looks for a condition only once the whole text has failed
		return nil, errors.New("a location has no condition")
	}
	line, err := strconv.Atoi(in.Loc)
	if err == nil { // in the selected frame's file
		_, frame, err := s.frameAt(ctx, in.Scope)
		if err != nil {
			return nil, err
		}
		if strings.ContainsAny(in.Loc, "+-") {
			line += frame.Line
		}
		in.Loc = fmt.Sprintf("%s:%d", frame.File, line)
	}
	found, err := api.Locate.Call(ctx, s.rpc, s.placeOf(in.Loc))
	s.learnPath(found)
	return object{"Locations": []location{s.locationOf(api.Frame{File: found.File, Line: found.Line, Function: found.Function})}, "SubstituteLocExpr": in.Loc}, err
}

func (s *session) learnPath(found api.Breakpoint) {
	path := found.Location[:max(0, strings.LastIndexByte(found.Location, ':'))]
	if found.File != "" && found.OwnCopy != "" {
		s.paths.Learn(path, found.File)
		clear(s.localPaths)
	}
}

func (s *session) createBreakpoint(ctx context.Context, in struct {
	Breakpoint breakpointView
	LocExpr    string
},
) (any, error) {
	view, location := in.Breakpoint, in.LocExpr
	if view.File != "" {
		location = fmt.Sprintf("%s:%d", view.File, view.Line)
	} else if view.FunctionName != "" && view.Line <= 0 {
		location = view.FunctionName
	}
	if location == "" {
		return nil, errors.New("name a file and a line, or a function; lull has no breakpoints by address")
	}
	if view.Name != "" && slices.ContainsFunc(s.breakpoints, func(b *breakpoint) bool { return b.Name == view.Name }) {
		return nil, fmt.Errorf("a breakpoint is named %s already", view.Name)
	}
	view.ID, view.TotalHitCount = s.lastID+1, 0
	b := &breakpoint{place: s.placeOf(location), lastPasses: map[int]uint64{}, lastTraces: client.Traces{}}
	err := s.arm(ctx, b, view)
	if err != nil {
		return nil, err
	}
	s.lastID, s.breakpoints = view.ID, append(s.breakpoints, b)
	return object{"Breakpoint": b.breakpointView}, nil
}

// message returns a tracepoint's, which lull sets as a logpoint.
func (view breakpointView) message() string {
	if !view.Tracepoint {
		return ""
	}
	var parts []string
	for _, expr := range view.Variables {
		parts = append(parts, "{"+expr+"}")
	}
	return cmp.Or(strings.Join(parts, ", "), "reached")
}

// arm sets a breakpoint in the fleet, as a view describes it.
func (s *session) arm(ctx context.Context, b *breakpoint, view breakpointView) error {
	if view.HitCondPerG {
		return errors.New("lull counts hits across the fleet, and not for each goroutine")
	}
	spec := b.place
	spec.Condition, spec.HitCondition, spec.Disabled = view.Cond, view.HitCond, view.Disabled
	spec.Log, spec.Snapshot = view.message(), s.Snapshot && !view.Tracepoint
	test, err := hitcount.Parse(view.HitCond, 0)
	if err != nil {
		return err
	}
	isForOneHit := false
	if _, mayHit := test.After(view.TotalHitCount); !mayHit {
		spec.Disabled = true
	} else if view.TotalHitCount > 0 {
		spec.HitCondition, isForOneHit = test.Rest(view.TotalHitCount)
	}
	next, _ := test.After(view.TotalHitCount)
	if _, hasMore := test.After(next); hasMore && isForOneHit && view.Tracepoint { // it stops nobody, so it would miss passes until it was set again
		return fmt.Errorf("lull cannot go on with this hit count after %d passes; clear the tracepoint, and set it anew", view.TotalHitCount)
	}
	if spec.Stops() {
		s.Log.Findings(client.PauseWarnings(ctx, s.rpc))
	}
	set, err := s.fleet.Break(ctx, spec)
	if err != nil {
		return err
	}
	if len(render.Problems(set)) > 0 || set.Pending {
		s.Log.Breakpoint(set)
	}
	s.learnPath(set)
	view.File, view.Line, view.FunctionName = cmp.Or(view.File, s.localPath(set.File)), cmp.Or(view.Line, set.Line), set.Function
	if len(b.fleetIDs) > 0 {
		b.lastPasses[b.fleetID()] = view.TotalHitCount
	}
	b.breakpointView, b.fleetIDs, b.isEnding = view, append(b.fleetIDs, set.ID), false
	b.earlierPasses, b.isForOneHit = view.TotalHitCount, isForOneHit || spec.Snapshot
	b.hasHeardHit, b.wasSteppedPast, b.falsePasses = false, false, 0
	return nil
}

// rearm sets again the breakpoints that the fleet no longer has. One that takes a snapshot ends with its hit, and any ends with its time or a lost session.
// A count of passes is lost with its breakpoint, so rearm disables such a breakpoint, and fails.
func (s *session) rearm(ctx context.Context) error {
	list, err := api.GetBreakpoints.Call(ctx, s.rpc, api.None{})
	if err != nil {
		return err
	}
	for _, b := range s.breakpoints {
		isListed := slices.ContainsFunc(list.Breakpoints, func(set api.Breakpoint) bool { return set.ID == b.fleetID() })
		if !isListed && !b.isEnding && s.snapshotOf(ctx, b) != "" {
			if !b.hasHeardHit {
				continue // until that has been shown and counted
			}
			b.countHit(api.Hit{Breakpoint: b.fleetID()})
		}
		if _, mayHit := b.test().After(b.TotalHitCount); !mayHit || isListed && !b.isEnding {
			continue
		}
		if !b.isEnding && b.HitCond != "" && !b.Disabled {
			b.Disabled = true
			return fmt.Errorf("breakpoint %d is now disabled, since the fleet has lost it and its count of passes, as when `lull dlv` is out of touch for 8 s; "+
				"set it anew, or enable it to count on from %d", b.ID, b.TotalHitCount)
		}
		if b.isEnding && b.wasSteppedPast {
			if b.TotalHitCount, err = s.passesOf(ctx, b, b.Cond); err != nil {
				return err
			}
		}
		old := b.fleetID()
		err := s.arm(ctx, b, b.breakpointView)
		if err == nil && isListed && !s.Snapshot { // a snapshot's ends by itself
			err = s.disarm(ctx, old)
		}
		if err != nil { // which must not keep the fleet paused
			s.Log.Warnf("Breakpoint %d has ended, and cannot be set again: %v", b.ID, err)
		}
	}
	return nil
}

func (s *session) change(ctx context.Context, b *breakpoint, view breakpointView) error {
	old, oldID := b.breakpointView, b.fleetID()
	if err := s.changeInFleet(ctx, b, view); err != nil {
		return err
	}
	if view.Cond != old.Cond {
		b.hasNewCondition, b.lastWithOldCondition = true, oldID
	}
	if view.HitCond != old.HitCond {
		b.lastWithOldCount = oldID
	}
	_, _ = s.nextState(ctx) // or else the next continue does that
	return nil
}

func (s *session) changeInFleet(ctx context.Context, b *breakpoint, view breakpointView) (err error) {
	view.File, view.Line, view.FunctionName, view.TotalHitCount = b.File, b.Line, b.FunctionName, b.TotalHitCount
	old := b.fleetID()
	// Only a snapshot's breakpoint tells which condition its pass met.
	needsNewID := s.Snapshot && !view.Tracepoint && view.Cond != b.Cond
	if view.HitCond == b.HitCond && !view.HitCondPerG && view.message() == b.message() && !needsNewID {
		_, mayHit := b.test().After(b.TotalHitCount)
		_, err := api.Change.Call(ctx, s.rpc, api.ChangeRequest{ID: old, Condition: &view.Cond, Disabled: new(view.Disabled || !mayHit)})
		if err == nil {
			b.breakpointView = view
		}
		if rpc.CodeOf(err) != rpc.NotFound {
			return err
		}
	}
	if view.TotalHitCount, err = s.passesOf(ctx, b, view.Cond); err == nil {
		err = s.arm(ctx, b, view)
	}
	if err != nil {
		return err
	}
	return s.disarm(ctx, old)
}

func (s *session) disarm(ctx context.Context, fleetID int) error {
	_, err := s.fleet.Clear(ctx, api.ClearRequest{ID: fleetID})
	if rpc.CodeOf(err) == rpc.NotFound {
		return nil
	}
	return err
}

func (s *session) amendBreakpoint(ctx context.Context, in struct{ Breakpoint breakpointView }) (any, error) {
	b, err := s.find(reference{ID: in.Breakpoint.ID})
	if err != nil {
		return nil, err
	}
	return object{}, s.change(ctx, b, in.Breakpoint)
}

func (s *session) toggleBreakpoint(ctx context.Context, in reference) (any, error) {
	b, err := s.find(in)
	if err != nil {
		return nil, err
	}
	view := b.breakpointView
	view.Disabled = !view.Disabled
	return object{"Breakpoint": view}, s.change(ctx, b, view)
}

func (s *session) clearBreakpoint(ctx context.Context, in reference) (any, error) {
	b, err := s.find(in)
	if err == nil {
		err = s.disarm(ctx, b.fleetID())
	}
	if err != nil {
		return nil, err
	}
	s.breakpoints = slices.DeleteFunc(s.breakpoints, func(other *breakpoint) bool { return other == b })
	s.cleared = append(s.cleared, b.fleetIDs...)
	_, _ = s.nextState(ctx) // or else the next continue does that
	return object{"Breakpoint": b.breakpointView}, nil
}

func (s *session) getBreakpoint(_ context.Context, in reference) (any, error) {
	b, err := s.find(in)
	if err != nil {
		return nil, err
	}
	return object{"Breakpoint": b.breakpointView}, nil
}

func (s *session) listBreakpoints(context.Context, any) (any, error) {
	views := []breakpointView{}
	for _, b := range s.breakpoints {
		views = append(views, b.breakpointView)
	}
	return object{"Breakpoints": views}, nil
}

// infoFor reads what the client has asked to see at each of a breakpoint's stops. The stop is shown even if that fails.
func (s *session) infoFor(ctx context.Context, b *breakpoint) object {
	info := object{}
	var errs [3]error
	if b.Goroutine {
		info["goroutine"] = s.stop.selected
	}
	if b.Stacktrace > 0 {
		info["stacktrace"], errs[0] = s.frames(ctx, stackRequest{Depth: b.Stacktrace})
	}
	if b.LoadArgs != nil {
		info["arguments"], errs[1] = s.variables(ctx, listRequest{Cfg: *b.LoadArgs}, true)
	}
	if b.LoadLocals != nil {
		info["locals"], errs[2] = s.variables(ctx, listRequest{Cfg: *b.LoadLocals}, false)
	}
	var named []api.Variable
	for _, expr := range b.Variables {
		named = append(named, api.Variable{Name: expr, Expr: expr})
	}
	info["variables"] = s.readAll(ctx, s.stop.scope(), named, usualLoad)
	err := errors.Join(errs[:]...)
	if err != nil {
		s.Log.Error("lull: ", err)
	}
	return info
}
