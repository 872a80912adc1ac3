package dlv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
)

const readsAtOnce = 8

type loadConfig struct {
	FollowPointers                                                    bool
	MaxVariableRecurse, MaxStringLen, MaxArrayValues, MaxStructFields int
	EvalTimeout                                                       int // only handed back, since clients compare whole configurations
}

// usualLoad is Delve's own default.
var usualLoad = loadConfig{FollowPointers: true, MaxVariableRecurse: 1, MaxStringLen: 64, MaxArrayValues: 64, MaxStructFields: -1}

func (s *session) read(ctx context.Context, scope api.Scope, expr string, first int, config loadConfig) (api.Variable, error) {
	limits := api.RawLimits{
		Pointers: config.FollowPointers, Levels: config.MaxVariableRecurse, Bytes: config.MaxStringLen, Elements: config.MaxArrayValues, Fields: config.MaxStructFields,
	}
	return readHit(ctx, s, api.Eval, api.EvalRequest{Scope: scope, Expr: expr, Page: api.Page{Start: first, Raw: &limits}})
}

// restOf matches `m[64:]`, by which Delve's clients ask for the later entries of a map. Go cannot slice one.
var restOf = regexp.MustCompile(`^(.+)\[(\d+):\]$`)

func (s *session) readOrPage(ctx context.Context, scope api.Scope, expr string, config loadConfig) (api.Variable, error) {
	v, err := s.read(ctx, scope, expr, 0, config)
	parts := restOf.FindStringSubmatch(strings.TrimSpace(expr))
	if err == nil || parts == nil {
		return v, err
	}
	first, errNumber := strconv.Atoi(parts[2])
	rest, errRest := s.read(ctx, scope, parts[1], first, config)
	switch {
	case errNumber != nil || errRest != nil || rest.Raw == nil || rest.Raw.Kind != reflect.Map:
		return v, err
	case int64(first) >= rest.Raw.Len && rest.Raw.Problem == "":
		return v, errors.New("map index out of bounds")
	}
	rest.Name = expr
	return rest, nil
}

// readAll reads listed variables by their expressions. One that cannot be read says why.
func (s *session) readAll(ctx context.Context, scope api.Scope, listed []api.Variable, config loadConfig) []variable {
	views := make([]variable, len(listed))
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	for i, v := range listed {
		reads.Go(func() error {
			if v.Expr != "" && !v.Unavailable {
				whole, err := s.read(ctx, scope, v.Expr, 0, config)
				if err != nil {
					whole = api.Variable{Unavailable: true, Value: err.Error()}
				}
				whole.Name, whole.Argument, whole.Expr = v.Name, v.Argument, v.Expr
				v = whole
			}
			views[i] = s.withBasis(ctx, scope, v.Expr, v)
			return nil
		})
	}
	_ = reads.Wait() // none fails
	return views
}

type listRequest struct {
	Scope evalScope
	Cfg   loadConfig
}

func (s *session) variables(ctx context.Context, in listRequest, arguments bool) ([]variable, error) {
	scope, _, err := s.frameAt(ctx, in.Scope)
	if errors.Is(err, errLabel) {
		return []variable{}, nil
	} else if err != nil {
		return nil, err
	}
	list, err := readHit(ctx, s, api.GetLocals, api.LocalsRequest{Scope: scope})
	return s.readAll(ctx, scope, slices.DeleteFunc(list.Variables, func(v api.Variable) bool { return v.Argument != arguments }), in.Cfg), err
}

func (s *session) listLocalVars(ctx context.Context, in listRequest) (any, error) {
	list, err := s.variables(ctx, in, false)
	return object{"Variables": list}, err
}

func (s *session) listFunctionArgs(ctx context.Context, in listRequest) (any, error) {
	list, err := s.variables(ctx, in, true)
	return object{"Args": list}, err
}

type evalRequest struct {
	Scope evalScope
	Expr  string
	Cfg   *loadConfig
}

func (s *session) eval(ctx context.Context, in evalRequest) (any, error) {
	scope, _, err := s.frameAt(ctx, in.Scope)
	if err != nil {
		return nil, err
	}
	v, err := s.readOrPage(ctx, scope, in.Expr, *cmp.Or(in.Cfg, &usualLoad))
	if v.Inferred { // `print` does not show the name, which has the mark of any value but a number
		s.Log.Warnf("Note: %s is inferred from optimised code, so in rare cases it is wrong.", in.Expr)
	}
	return object{"Variable": s.withBasis(ctx, scope, in.Expr, v)}, err
}

type setRequest struct {
	Scope         evalScope
	Symbol, Value string
}

func (s *session) set(ctx context.Context, in setRequest) (any, error) {
	scope, _, err := s.frameAt(ctx, in.Scope)
	if err != nil {
		return nil, err
	}
	request := api.SetRequest{Scope: scope, Target: in.Symbol, Value: in.Value}
	if !s.inSnapshot() {
		_, err = api.Set.Call(ctx, s.rpc, request)
		return object{}, err
	}
	step, err := client.Outlast(ctx, s.rpc, api.StepCopy, request.InCopy())
	if selected := s.stop.selected; err == nil {
		s.arriveInCopy(ctx, api.StepSet, step)
		s.stop.selected = selected
	}
	return object{}, err
}

type symbolsRequest struct {
	Filter string
	Cfg    loadConfig
}

// symbols lists the names in the stopped process's build, or else in that of the group's first member.
func (s *session) symbols(ctx context.Context, kind api.SymbolKind, filter string) ([]string, error) {
	request := api.SymbolsRequest{Kind: kind, Filter: filter}
	if s.stop != nil {
		request.Hit, request.Process = s.stop.hit, s.stop.process
	} else {
		members, err := client.GoMembers(ctx, s.rpc, s.Group)
		if err != nil {
			return nil, err
		}
		request.Process = members[0].Name
	}
	list, err := api.GetSymbols.Call(ctx, s.rpc, request)
	if list.More > 0 {
		s.Log.Warnf("Note: %d more %s match than were listed; narrow the pattern.", list.More, kind)
	}
	return list.Names, err
}

func (s *session) listing(field string, kind api.SymbolKind) method {
	return takes(func(ctx context.Context, in symbolsRequest) (any, error) {
		names, err := s.symbols(ctx, kind, in.Filter)
		for i := 0; kind == api.Files && i < len(names); i++ {
			names[i] = s.localPath(names[i])
		}
		return object{field: names}, err
	})
}

func (s *session) listPackageVars(ctx context.Context, in symbolsRequest) (any, error) {
	if s.stop == nil {
		return nil, errRunning
	}
	names, err := s.symbols(ctx, api.Globals, in.Filter)
	if len(names) > client.MaxGlobals {
		return nil, fmt.Errorf("%d globals match, and at most %d are read at once; narrow the pattern", len(names), client.MaxGlobals)
	}
	var globals []api.Variable
	for _, name := range names {
		globals = append(globals, api.Variable{Name: name, Expr: client.GlobalExpr(name)})
	}
	return object{"Variables": s.readAll(ctx, api.Scope{Stop: s.stop.number, Hit: s.stop.hit, Process: s.stop.process}, globals, in.Cfg)}, err
}
