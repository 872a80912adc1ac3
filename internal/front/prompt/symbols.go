package prompt

import (
	"context"
	"fmt"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
)

func (p *prompt) symbols(ctx context.Context, kind api.SymbolKind, filter string) (api.SymbolList, error) {
	process, err := p.process(ctx)
	if err != nil {
		return api.SymbolList{}, fmt.Errorf("%w; `goroutine PROCESS` selects one", err)
	}
	return api.GetSymbols.Call(ctx, p.rpc, api.SymbolsRequest{Hit: p.scope.Hit, Process: process, Kind: kind, Filter: filter})
}

func listing(kind api.SymbolKind) func(*prompt, context.Context, string) error {
	return func(p *prompt, ctx context.Context, args string) (err error) {
		request := api.SymbolsRequest{Hit: p.scope.Hit, Kind: kind, Filter: args}
		request.Process, err = p.process(ctx)
		// As in Delve, a lone word is a pattern wherever there is a selected process to match it in.
		if group, filter := cutWord(args); (err != nil || filter != "") && p.isGroup(ctx, group) {
			request = api.SymbolsRequest{Kind: kind, Filter: filter, Own: true}
			request.Process, err = p.memberToRead(ctx, group)
		} else if p.hasNoStop(err) {
			err = fmt.Errorf("there is no stop to read, so name a group: `%s GROUP [REGEXP]`; `status` lists the groups", kind)
		}
		if err != nil {
			return err
		}
		return show(ctx, p, api.GetSymbols, request, p.showNames)
	}
}

func (p *prompt) showNames(list api.SymbolList) {
	for _, name := range list.Names {
		p.out.Linef("%s", name)
	}
	if len(list.Names) == 0 {
		p.out.Linef("Nothing matches.")
	} else if list.More > 0 {
		p.out.Warnf("%d more match; narrow the pattern.", list.More)
	}
}

func (p *prompt) globals(ctx context.Context, filter string) error {
	if word, rest := cutWord(filter); word == "-v" {
		filter = rest
	}
	list, err := p.symbols(ctx, api.Globals, filter)
	if err != nil {
		return err
	}
	if len(list.Names) == 0 || len(list.Names) > client.MaxGlobals {
		if p.showNames(list); len(list.Names) > 0 {
			p.out.Warnf("Values are shown when at most %d match.", client.MaxGlobals)
		}
		return nil
	}
	var all []api.Variable
	for _, name := range list.Names {
		v, err := p.evaluate(ctx, name, client.GlobalExpr(name))
		if err != nil {
			return err
		}
		all = append(all, v)
	}
	p.out.Variables(all)
	return nil
}

// evaluate gives an expression that has no value its reason instead. It fails only if no other would have one.
func (p *prompt) evaluate(ctx context.Context, name, source string) (api.Variable, error) {
	v, err := api.Eval.Call(ctx, p.rpc, api.EvalRequest{Scope: p.scope, Expr: source})
	if code := rpc.CodeOf(err); err != nil && code != rpc.Conflict && code != rpc.Unavailable && ctx.Err() == nil {
		v, err = api.Variable{Value: "<" + err.Error() + ">"}, nil
	}
	v.Name = name
	return v, err
}

func (p *prompt) display(ctx context.Context, args string) error {
	switch option, rest := cutWord(args); {
	case args == "":
		return p.showDisplays(ctx, 0)
	case option == "-a" && rest != "":
		p.displays = append(p.displays, rest)
		_ = p.showDisplays(ctx, len(p.displays)-1) // while the fleet runs, it waits for the next stop
		return nil
	case option == "-d":
		i, err := number(rest, required)
		if err == nil && (i >= len(p.displays) || p.displays[i] == "") {
			return fmt.Errorf("there is no display %d", i)
		} else if err == nil {
			p.displays[i] = ""
		}
		return err
	}
	return errUsage
}

// showDisplays shows those from a number on.
func (p *prompt) showDisplays(ctx context.Context, first int) error {
	for i, source := range p.displays[first:] {
		if source == "" {
			continue
		}
		v, err := p.evaluate(ctx, source, source)
		if err != nil {
			return err
		}
		p.out.Linef("%d: %s = %s", first+i, source, render.Marked(v))
	}
	return nil
}
