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
)

// A breakpoint is the client's view of one in the fleet. The fleet counts its passes and tests its hits.
type breakpoint struct {
	breakpointView
	place   api.BreakpointSpec // with no options
	fleetID int                // zero once the fleet has lost it, until it is set anew
	// lastNumber is that of the last hit that the client was shown. The fleet's count may lag behind it.
	lastNumber   int
	lastSnapshot string // that the client was shown
	isChanged    bool   // since then
	isDue        bool   // it has had its snapshot, so the next continue asks for another
	ruledOut     map[string]bool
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
	WatchExpr            string
	WatchType            int
	LoadArgs, LoadLocals *loadConfig
}

func (s *session) breakpointOf(hit api.Hit) *breakpoint {
	for _, b := range s.breakpoints {
		if b.fleetID != 0 && b.fleetID == hit.Breakpoint {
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
	view.ID = s.lastID + 1
	b := &breakpoint{place: s.placeOf(location)}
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

var errCountPerGoroutine = errors.New("lull counts hits across the fleet, and not for each goroutine")

// arm sets a breakpoint in the fleet, as a view describes it. Its count starts from zero.
func (s *session) arm(ctx context.Context, b *breakpoint, view breakpointView) error {
	if view.HitCondPerG {
		return errCountPerGoroutine
	}
	spec := b.place
	spec.Condition, spec.HitCondition, spec.Disabled = view.Cond, view.HitCond, view.Disabled
	spec.Log, spec.Snapshot = view.message(), s.Snapshot && !view.Tracepoint
	spec.Numbered, spec.Stays, spec.AlwaysReady = true, s.Snapshot, s.AlwaysReady && !view.Tracepoint
	if spec.Stops() {
		s.Log.Findings(client.PauseWarnings(ctx, s.rpc))
	}
	set, err := s.fleet.Break(ctx, client.WithCheckpoints(spec))
	if err != nil {
		return err
	}
	s.tellOf(set)
	s.learnPath(set)
	view.File, view.Line, view.FunctionName = cmp.Or(view.File, s.localPath(set.File)), cmp.Or(view.Line, set.Line), set.Function
	view.TotalHitCount = 0
	*b = breakpoint{breakpointView: view, place: b.place, fleetID: set.ID, ruledOut: map[string]bool{}}
	return nil
}

func (s *session) tellOf(set api.Breakpoint) {
	if len(render.Problems(set)) > 0 || set.Pending || len(set.RuledOut) > 0 {
		s.Log.Breakpoint(set)
	}
}

// followFleet takes the breakpoints' counts from the fleet, and returns those that it has lost, as with their time or a lost session.
func (s *session) followFleet(ctx context.Context) (lost []*breakpoint, _ error) {
	list, err := api.GetBreakpoints.Call(ctx, s.rpc, api.None{})
	if err != nil {
		return nil, err
	}
	for _, b := range s.breakpoints {
		if i := slices.IndexFunc(list.Breakpoints, func(set api.Breakpoint) bool { return set.ID == b.fleetID }); i >= 0 {
			b.takeCount(list.Breakpoints[i])
		} else if b.fleetID != 0 {
			lost = append(lost, b)
		}
	}
	return lost, nil
}

func (b *breakpoint) takeCount(set api.Breakpoint) {
	b.TotalHitCount = uint64(max(b.lastNumber, set.Passes))
}

// show notes a hit that the client is shown, and returns the breakpoint as it was at that hit.
func (b *breakpoint) show(hit api.Hit) *breakpointView {
	b.lastNumber = max(b.lastNumber, hit.Number)
	b.TotalHitCount = max(b.TotalHitCount, uint64(hit.Number))
	if hit.Kind == api.HitSnapshot {
		b.lastSnapshot, b.isChanged = hit.ID, false
	}
	view := b.breakpointView
	view.TotalHitCount = cmp.Or(uint64(hit.Number), view.TotalHitCount)
	return &view
}

// lose disables a breakpoint whose hit count has gone with it, and returns what to tell the user.
func (s *session) lose(b *breakpoint) error {
	s.cleared, b.fleetID, b.Disabled = append(s.cleared, b.fleetID), 0, true
	return fmt.Errorf("breakpoint %d is now disabled, since the fleet has lost it and its count of passes, as when `lull dlv` is out of touch for 8 s; "+
		"enable it to count from zero", b.ID)
}

// renew sets a lost breakpoint anew, unless the view needs the count that went with it.
func (s *session) renew(ctx context.Context, b *breakpoint, view breakpointView) error {
	if view.HitCond != "" {
		return s.lose(b)
	}
	old := b.fleetID
	if err := s.arm(ctx, b, view); err != nil {
		return err
	}
	s.cleared = append(s.cleared, old)
	s.Log.Warnf("The fleet had lost breakpoint %d. It is set anew, and counts from zero.", b.ID)
	return nil
}

// rearm readies the breakpoints for a wait. It sets the lost ones anew, and asks for another snapshot of those that have had theirs.
func (s *session) rearm(ctx context.Context) error {
	lost, err := s.followFleet(ctx)
	if err != nil {
		return err
	}
	for _, b := range s.breakpoints {
		switch isLost := slices.Contains(lost, b); {
		case b.Disabled: // if it is lost, enabling it says so
		case isLost:
			if err := s.renew(ctx, b, b.breakpointView); b.fleetID == 0 {
				return err
			} else if err != nil { // which must not keep the fleet paused
				s.Log.Warnf("Breakpoint %d has ended, and cannot be set again: %v", b.ID, err)
			}
		case b.isDue && s.Snapshot && !b.Tracepoint:
			if err := s.send(ctx, b, api.ChangeRequest{Another: true}); err != nil {
				return err
			}
			b.isDue = false
		}
	}
	return nil
}

// send changes a breakpoint in the fleet, which also tests again the hits that the client has not been shown.
func (s *session) send(ctx context.Context, b *breakpoint, request api.ChangeRequest) error {
	request.ID, request.Seen = b.fleetID, &api.Seen{Snapshot: b.lastSnapshot}
	if s.stop != nil {
		request.Seen.Stop = s.stop.number
	}
	set, err := s.fleet.Change(ctx, request)
	if err != nil {
		return err
	}
	for _, hit := range set.RuledOut {
		b.ruledOut[hit.ID] = true
	}
	s.tellOf(set)
	b.takeCount(set)
	return nil
}

func (s *session) change(ctx context.Context, b *breakpoint, view breakpointView) error {
	view.File, view.Line, view.FunctionName = b.File, b.Line, b.FunctionName
	if view.HitCondPerG {
		return errCountPerGoroutine
	}
	if b.fleetID == 0 { // the user has been told
		return s.arm(ctx, b, view)
	}
	if b.Tracepoint && !view.Tracepoint && !s.Snapshot {
		s.Log.Findings(client.PauseWarnings(ctx, s.rpc))
	}
	err := s.send(ctx, b, api.ChangeRequest{Condition: &view.Cond, HitCondition: &view.HitCond, Log: new(view.message()), Disabled: &view.Disabled})
	if rpc.CodeOf(err) == rpc.NotFound {
		if lost, _ := s.followFleet(ctx); slices.Contains(lost, b) { // or else it is a name in the condition
			return s.renew(ctx, b, view)
		}
	}
	if err != nil {
		return err
	}
	b.isDue = b.isDue && !b.Tracepoint // a tracepoint that turns to snapshots waits for one already
	view.TotalHitCount = b.TotalHitCount
	b.breakpointView, b.isChanged = view, true
	return nil
}

func (s *session) disarm(ctx context.Context, fleetID int) error {
	if fleetID == 0 {
		return nil
	}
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
	if view := s.watchpoint.view; s.isWatchpoint(in) {
		s.watchpoint = watchpoint{}
		return object{"Breakpoint": view}, nil
	}
	b, err := s.find(in)
	if err == nil {
		err = s.disarm(ctx, b.fleetID)
	}
	if err != nil {
		return nil, err
	}
	s.breakpoints = slices.DeleteFunc(s.breakpoints, func(other *breakpoint) bool { return other == b })
	s.cleared = append(s.cleared, b.fleetID)
	_, _ = s.nextState(ctx) // or else the next continue does that
	return object{"Breakpoint": b.breakpointView}, nil
}

func (s *session) getBreakpoint(ctx context.Context, in reference) (any, error) {
	_, _ = s.followFleet(ctx) // or else the count is the last that was heard
	b, err := s.find(in)
	if err != nil {
		return nil, err
	}
	return object{"Breakpoint": b.breakpointView}, nil
}

func (s *session) listBreakpoints(ctx context.Context, _ any) (any, error) {
	_, _ = s.followFleet(ctx) // likewise
	views := []breakpointView{}
	for _, b := range s.breakpoints {
		views = append(views, b.breakpointView)
	}
	if s.isWatching() {
		views = append(views, s.watchpoint.view)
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
