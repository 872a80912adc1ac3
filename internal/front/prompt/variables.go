package prompt

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
)

func (p *prompt) print(ctx context.Context, args string) error {
	request := api.EvalRequest{Scope: p.scope}
	options := regexp.MustCompile(`( +--(start|count|depth)[ =]+\d+)+$`).FindString(args)
	flags := newFlags()
	client.PageFlags(flags, &request.Page)
	if _, err := parse(flags, options, 0); err != nil {
		return err
	}
	if request.Expr = strings.TrimSuffix(args, options); request.Expr == "" {
		return errUsage
	}
	return show(ctx, p, api.Eval, request, func(v api.Variable) { p.out.Value(v, request.Page) })
}

func (p *prompt) whatis(ctx context.Context, expr string) error {
	if expr == "" {
		return errUsage
	}
	return show(ctx, p, api.Eval, api.EvalRequest{Scope: p.scope, Expr: expr}, func(v api.Variable) { p.out.Linef("%s", v.Type) })
}

func (p *prompt) arguments(ctx context.Context, filter string) error {
	return p.variables(ctx, filter, true)
}

func (p *prompt) locals(ctx context.Context, filter string) error {
	return p.variables(ctx, filter, false)
}

func (p *prompt) variables(ctx context.Context, filter string, arguments bool) error {
	if word, rest := cutWord(filter); word == "-v" { // Delve's option, which as a filter would hide them all
		filter = rest
	}
	names, err := regexp.Compile(filter)
	if err != nil {
		return fmt.Errorf("%w: %w", errUsage, err)
	}
	return show(ctx, p, api.GetLocals, api.LocalsRequest{Scope: p.scope}, func(list api.VariableList) {
		p.out.Variables(slices.DeleteFunc(list.Variables, func(v api.Variable) bool { return v.Argument != arguments || !names.MatchString(v.Name) }))
	})
}

func (p *prompt) set(ctx context.Context, args string) error {
	target, value, ok := client.SplitAssignment(args)
	if !ok {
		return errUsage
	}
	scope := p.scope
	if scope.Hit == "" { // even if the user last saw the fleet running
		scope.Stop = p.shown.Stop
	}
	request := api.SetRequest{Scope: scope, Target: target, Value: value}
	if isCopy, err := client.IsSnapshot(ctx, p.rpc, scope.Hit); err != nil {
		return err
	} else if isCopy {
		return p.stepCopy(ctx, request.InCopy(), 1)
	}
	return show(ctx, p, api.Set, request, func(v api.Variable) { p.out.Linef("%s = %s", target, v.Value) })
}

func (p *prompt) each(ctx context.Context, args string) error {
	group, expr := cutWord(args)
	if expr == "" {
		return errUsage
	}
	return show(ctx, p, api.EvalGroup, api.EvalGroupRequest{Hit: p.scope.Hit, Group: group, Expr: expr}, func(values api.GroupValues) { p.out.Variables(values.Values) })
}
