package dlv

import (
	"context"
	"errors"
	"reflect"
	"strconv"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
)

// In a snapshot the client's commands take private steps. It takes the target for a recording, and so offers to go backward.

func (s *session) inSnapshot() bool { return s.stop != nil && s.stop.number == 0 }

var errNotInSnapshot = errors.New("that works only in a snapshot; start `lull dlv` with --snapshot, and continue to one")

// readHit makes a call that reads the stop.
func readHit[Request, Reply any](ctx context.Context, s *session, method rpc.Method[Request, Reply], request Request) (Reply, error) {
	return client.Read(ctx, s.rpc, s.inSnapshot(), method, request)
}

// stepCopy takes a private step. If that fails, the client stays where it is.
func (s *session) stepCopy(ctx context.Context, request api.CopyStepRequest) (state, error) {
	var step api.CopyStep
	var err error
	s.unlocked(func() { step, err = client.Outlast(ctx, s.rpc, api.StepCopy, request) })
	if err != nil {
		return state{}, err
	}
	s.arriveInCopy(ctx, request.Kind, step)
	return s.state(), nil
}

func (s *session) arriveInCopy(ctx context.Context, kind api.StepKind, step api.CopyStep) {
	var news strings.Builder
	out := render.New(&news, false)
	out.CopyOutput(step)
	out.CopyChange(kind, step)
	if out.Linef("%s", render.LineBasis(step.Hit)); step.Hit.Note != "" {
		out.Linef("Note: %s.", step.Hit.Note)
	}
	s.stop = &stop{stacks: map[int64]stack{}, basis: step.Hit.Basis, news: strings.TrimSuffix(news.String(), "\n")}
	s.placeAt(ctx, step.Hit)
}

// stepBack undoes a step. With isOut it goes on until it is in a caller, or at the snapshot.
func (s *session) stepBack(ctx context.Context, isOut bool) (state, error) {
	if !s.inSnapshot() {
		return state{}, errNotInSnapshot
	}
	from, err := s.stackOf(ctx, s.stop.thread.GoroutineID)
	for err == nil {
		if _, err = s.stepCopy(ctx, api.CopyStepRequest{Scope: s.stop.scope(), Kind: api.StepBack}); err != nil {
			break
		}
		if _, path := api.CutPath(s.stop.hit); !isOut || path == "" {
			break
		}
		var now stack
		if now, err = s.stackOf(ctx, s.stop.thread.GoroutineID); len(now.frames) < len(from.frames) {
			break
		}
	}
	return s.state(), err
}

// rewind goes back to the last write of the watchpoint, or with none to the snapshot.
func (s *session) rewind(ctx context.Context) (state, error) {
	if !s.inSnapshot() {
		return state{}, errNotInSnapshot
	}
	if s.isWatching() {
		return s.runToWrite(ctx, true)
	}
	snapshot, _ := api.CutPath(s.stop.hit)
	first, err := readHit(ctx, s, api.GetStack, api.StackRequest{Hit: snapshot})
	if err != nil {
		return state{}, err
	}
	first.Hit.Basis = api.Happened
	s.arriveInCopy(ctx, api.StepBack, api.CopyStep{Hit: *first.Hit})
	return s.state(), nil
}

// A watchpoint is the session's only one. It is no breakpoint of the fleet's.
type watchpoint struct {
	client.Watchpoint
	view breakpointView
}

// isWatching is false once the client has left the watchpoint's snapshot.
func (s *session) isWatching() bool { return s.inSnapshot() && s.watchpoint.IsIn(s.stop.hit) }

// isWatchpoint reports whether a reference is to it.
func (s *session) isWatchpoint(wanted reference) bool {
	return s.isWatching() && (wanted.Name == "" && wanted.ID == s.watchpoint.view.ID || wanted.Name == s.watchpoint.view.Name)
}

// watchWrites is Delve's WatchWrite.
const watchWrites = 2

func (s *session) createWatchpoint(ctx context.Context, in struct {
	Scope evalScope
	Expr  string
	Type  int
},
) (any, error) {
	switch {
	case !s.inSnapshot():
		return nil, errNotInSnapshot
	case in.Type != watchWrites:
		return nil, errors.New("only writes can be watched: use `watch -w`")
	case s.isWatching():
		return nil, errors.New("only one value can be watched at a time; clear the watchpoint on " + s.watchpoint.Expr)
	}
	scope, _, err := s.frameAt(ctx, in.Scope)
	if err != nil {
		return nil, err
	}
	watched, err := client.NewWatchpoint(ctx, s.rpc, scope, in.Expr)
	if err != nil {
		return nil, err
	}
	s.lastID++
	s.watchpoint = watchpoint{watched, breakpointView{ID: s.lastID, Name: in.Expr, WatchExpr: in.Expr, WatchType: watchWrites}}
	return s.watchpoint.view, nil
}

func (s *session) runToWrite(ctx context.Context, back bool) (state, error) {
	request, err := s.watchpoint.Request(ctx, s.rpc, s.stop.hit, back)
	if err == nil {
		_, err = s.stepCopy(ctx, request)
	}
	if err != nil {
		return state{}, err
	}
	s.watchpoint.view.TotalHitCount++
	s.stop.thread.Breakpoint = new(s.watchpoint.view)
	return s.state(), nil
}

// markBasis marks each number and string of a value that did not happen. Clients format a value by its kind,
// and print neither its name nor any field that could say so. Types stay as they are, since editors make expressions of them.
func markBasis(view *variable, mark string) {
	switch {
	case view.Unreadable != "" || view.OnlyAddr:
	case view.Kind == reflect.String:
		text := strconv.Quote(view.Value)
		if more := view.Len - int64(len(view.Value)); more > 0 {
			text += "...+" + strconv.FormatInt(more, 10) + " more"
		}
		view.Kind, view.Value, view.StringValueBytes = reflect.Int, text+mark, nil
	case view.Kind != reflect.Invalid && view.Kind <= reflect.Float64:
		view.Value += mark
	default:
		for i := range view.Children {
			if view.Kind != reflect.Map || i%2 == 1 { // editors make expressions of keys too
				markBasis(&view.Children[i], mark)
			}
		}
	}
}

// hasMark reports whether markBasis has found a place for it. A nil pointer and an empty slice have none.
func hasMark(view variable, mark string) bool {
	for _, child := range view.Children {
		if hasMark(child, mark) {
			return true
		}
	}
	return strings.HasSuffix(view.Value, mark)
}

// withBasis returns a value with its mark. One that has no place for that is read again as a line of text.
func (s *session) withBasis(ctx context.Context, scope api.Scope, expr string, v api.Variable) variable {
	view, mark := convert(v), render.BasisMark(v.Basis)
	if mark == "" || v.Raw == nil {
		return view
	}
	if markBasis(&view, mark); hasMark(view, mark) || view.Unreadable != "" {
		return view
	}
	line, err := readHit(ctx, s, api.Eval, api.EvalRequest{Scope: scope, Expr: expr})
	if err != nil {
		line = api.Variable{Unavailable: true, Value: err.Error()}
	}
	if line.Name, line.Argument = v.Name, v.Argument; line.Basis == api.Happened {
		line.Basis = v.Basis
	}
	return convert(line)
}
