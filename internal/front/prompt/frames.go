package prompt

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
)

func (p *prompt) choose(scope api.Scope) { p.scope, p.listed = p.inShownStop(scope), api.Frame{} }

// inShownStop ties a scope to the stop that the user last saw, since the fleet may move to another unseen.
func (p *prompt) inShownStop(scope api.Scope) api.Scope {
	if scope.Hit == "" && p.shown.State == api.Paused {
		scope.Stop = p.shown.Stop
	}
	return scope
}

// selected returns the selected frame, unless it is a gap.
func (p *prompt) selected(ctx context.Context) (api.Frame, error) {
	return client.Frame(ctx, p.rpc, p.scope)
}

// visit selects a frame and shows it.
func (p *prompt) visit(ctx context.Context, scope api.Scope) error {
	scope = p.inShownStop(scope)
	frame, err := client.Select(ctx, p.rpc, &scope)
	if err != nil {
		return err
	}
	moved := scope.Hit != p.scope.Hit
	p.choose(scope)
	p.out.Frame(scope.Frame, frame)
	if err := p.source(ctx, frame); err != nil {
		p.out.Warnf("%v", err)
	}
	if moved && scope.Hit != "" {
		return p.showDisplays(ctx, 0)
	}
	return nil
}

func (p *prompt) source(ctx context.Context, at api.Frame) error {
	source, err := client.Source(ctx, p.rpc, at)
	if err == nil {
		p.out.Source(source, at.Line, at.Line, radius)
	}
	return err
}

func (p *prompt) stack(ctx context.Context, args string) error {
	flags := newFlags()
	full, locals, all := flags.Bool("full", false, ""), flags.Bool("locals", false, ""), flags.Bool("all", false, "")
	words, err := parse(flags, args, 1)
	if err != nil {
		return err
	}
	depth, err := number(strings.Join(words, ""), 0)
	if err != nil {
		return err
	}
	request := client.StackOf(p.scope)
	request.Locals = *full || *locals
	request.Library = request.Locals && *all
	return show(ctx, p, api.GetStack, request, func(stack api.Stack) {
		if depth > 0 {
			stack.Frames = stack.Frames[:min(depth+1, len(stack.Frames))]
		}
		p.out.Stack(stack, render.StackOptions{Unfold: *all, Locals: request.Locals, Selected: p.scope.Frame, Address: stack.Address})
	})
}

func (p *prompt) tree(ctx context.Context, _ string) error {
	return show(ctx, p, api.GetTree, client.StackOf(p.scope), p.out.Tree)
}

func (p *prompt) calls(ctx context.Context, _ string) error {
	return show(ctx, p, api.GetCalls, client.StackOf(p.scope), p.out.Calls)
}

func (p *prompt) frame(ctx context.Context, args string) (err error) {
	word, line := cutWord(args)
	scope := p.scope
	if scope.Frame, err = number(word, scope.Frame); err != nil {
		return err
	}
	scope.Opening = scope.Opening && word == ""
	if line == "" {
		return p.visit(ctx, scope)
	}
	before, stop := p.scope, p.shown.Stop
	p.choose(scope)
	err = p.dispatch(ctx, line)
	if p.repeat = ""; p.scope == scope && p.shown.Stop == stop {
		p.choose(before)
	}
	return err
}

func (p *prompt) up(ctx context.Context, args string) error { return p.move(ctx, args, 1) }

func (p *prompt) down(ctx context.Context, args string) error { return p.move(ctx, args, -1) }

// move selects a frame of the services' own code, further out or in.
func (p *prompt) move(ctx context.Context, args string, direction int) error {
	count, err := number(args, 1)
	if err != nil {
		return err
	}
	stack, err := api.GetStack.Call(ctx, p.rpc, client.StackOf(p.scope))
	if err != nil {
		return err
	}
	scope := p.scope
	if scope.Opening {
		scope.Frame, scope.Opening = stack.Opening, false
	}
	from := scope.Frame
	for i := scope.Frame + direction; count > 0 && i >= 0 && i < len(stack.Frames); i += direction {
		if f := stack.Frames[i]; f.Gap != "" {
			p.out.Frame(i, f)
		} else if f.IsOwn() || i == 0 {
			scope.Frame = i
			count--
		}
	}
	if scope.Frame == from && count > 0 {
		return errors.New("no frame of the services' own code lies that way; `stack -all` and `frame N` reach library frames")
	}
	return p.visit(ctx, scope)
}

// process returns the name of the process that is being looked at.
func (p *prompt) process(ctx context.Context) (string, error) {
	if p.scope.Process != "" && p.scope.Goroutine == 0 {
		return p.scope.Process, nil
	}
	frame, err := p.selected(ctx)
	if err != nil {
		return "", fmt.Errorf("name a process, since no frame is selected: %w", err)
	}
	return frame.Process, nil
}

func (p *prompt) requests(ctx context.Context, args string) error {
	var request api.RequestsRequest
	flags := newFlags()
	all := client.RequestFlags(flags, &request)
	_, err := parse(flags, args, 0)
	if err != nil {
		return err
	}
	return show(ctx, p, api.GetRequests, request, func(list api.RequestList) { p.out.Requests(list, *all) })
}

func (p *prompt) goroutines(ctx context.Context, args string) error {
	flags := newFlags()
	all := flags.Bool("all", false, "")
	var filter client.GoroutineFilter
	filter.Flags(flags)
	words, err := parse(flags, args, 1)
	if err != nil {
		return err
	}
	request := api.GoroutinesRequest{Hit: p.scope.Hit, Process: strings.Join(words, "")}
	if request.Process == "" {
		if request.Process, err = p.process(ctx); err != nil {
			return err
		}
	} else if groups, _ := p.members(ctx); request.Process == api.AnyGroup || slices.Contains(groups, request.Process) {
		request = api.GoroutinesRequest{Hit: p.scope.Hit, Group: request.Process}
	}
	return show(ctx, p, api.GetGoroutines, request, func(list api.GoroutineList) { p.out.Goroutines(filter.Apply(list), *all) })
}

func (p *prompt) goroutine(ctx context.Context, args string) (err error) {
	if args == "" {
		return p.visit(ctx, api.Scope{Hit: p.scope.Hit, Opening: true})
	}
	process, id := cutWord(args)
	if _, notNumber := strconv.Atoi(args); notNumber == nil {
		id = args
		if process, err = p.process(ctx); err != nil {
			return err
		}
	}
	if id == "" {
		if p.scope.Hit == "" {
			if process, err = p.oneProcess(ctx, process); err != nil {
				return err
			}
		} else if _, err := api.Eval.Call(ctx, p.session.Client, api.EvalRequest{Scope: api.Scope{Hit: p.scope.Hit, Process: process}, Expr: "0"}); err != nil {
			return err // only the coordinator knows which processes can be read at a hit
		}
		p.choose(api.Scope{Hit: p.scope.Hit, Process: process})
		p.out.Linef("`print` now reads the globals of %s.", process)
		return nil
	}
	n, err := number(id, required)
	if err != nil {
		return err
	}
	return p.visit(ctx, api.Scope{Hit: p.scope.Hit, Process: process, Goroutine: int64(n), Opening: true})
}

// oneProcess returns the process of a name, or the only member of the group of that name.
func (p *prompt) oneProcess(ctx context.Context, name string) (string, error) {
	groups, processes := p.members(ctx)
	switch first := slices.Index(groups, name); {
	case slices.Contains(processes, name):
		return name, nil
	case first < 0:
		return "", fmt.Errorf("there is no process %q; `status` lists them", name)
	case slices.Contains(groups[first+1:], name):
		return "", fmt.Errorf("the group %s has several processes; name one, such as %s", name, processes[first])
	default:
		return processes[first], nil
	}
}

func (p *prompt) hit(ctx context.Context, id string) error {
	p.unopened = slices.DeleteFunc(p.unopened, func(other string) bool { return other == id })
	return p.visit(ctx, api.Scope{Hit: id, Opening: true})
}
