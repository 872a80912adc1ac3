package dap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"

	protocol "github.com/google/go-dap"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/render"
)

const (
	// largestPage limits the elements that one request reads.
	largestPage = 1 << 20
	// longestHover limits a value that is only pointed at.
	longestHover = 4096
)

// A container is what a variables reference stands for: a frame, or a value with children.
type container struct {
	scope api.Scope
	value *api.Variable     // nil for a frame
	start int               // the first element, if it stands for the rest of a long value
	exprs map[string]string // of the children that were listed, by name
}

func (a *adapter) contain(c container) int {
	c.exprs = map[string]string{}
	reference := a.newID()
	a.stop.containers[reference] = &c
	return reference
}

// name gives a child a name that no other has, since an editor sets a child by its name.
// Keys look alike if they are cut short, or are pointers to equal values.
func (c *container) name(wanted, expr string) string {
	name := wanted
	for n := 2; ; n++ {
		if other, taken := c.exprs[name]; !taken || other == expr && expr != "" {
			c.exprs[name] = expr
			return name
		}
		name = fmt.Sprintf("%s #%d", wanted, n)
	}
}

func (a *adapter) containerAt(reference int) (*container, error) {
	if a.stop == nil || a.stop.containers[reference] == nil {
		return nil, errors.New("that variable is from an earlier stop")
	}
	return a.stop.containers[reference], nil
}

func (a *adapter) scopes(_ context.Context, arguments protocol.ScopesArguments) (any, error) {
	if a.stop == nil {
		return nil, errRunning
	}
	a.stop.noteSelected(a.stop.scopes[arguments.FrameId])
	scopes := []protocol.Scope{}
	if scope, ok := a.stop.scopes[arguments.FrameId]; ok {
		scopes = append(scopes, protocol.Scope{Name: "Locals", PresentationHint: "locals", VariablesReference: a.contain(container{scope: scope})})
	}
	return protocol.ScopesResponseBody{Scopes: scopes}, nil
}

func (a *adapter) variables(ctx context.Context, arguments protocol.VariablesArguments) (any, error) {
	c, err := a.containerAt(arguments.VariablesReference)
	if err != nil {
		return nil, err
	}
	views := []protocol.Variable{}
	indexed := c.value != nil && c.value.Indexed
	if arguments.Filter != "" && (arguments.Filter == "indexed") != indexed && c.start == 0 {
		return protocol.VariablesResponseBody{Variables: views}, nil
	}
	page := api.Page{Start: c.start + max(0, arguments.Start), Count: max(0, arguments.Count)}
	if indexed && min(int64(page.Count), c.value.Len-int64(page.Start)) > largestPage {
		return nil, fmt.Errorf("one request reads at most %d elements", largestPage)
	}
	children, err := a.children(ctx, c, page)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(c.exprs, func(_, expr string) bool { return expr == "" }) // so that a second listing has the same names
	for _, child := range children {
		view := a.view(c.scope, child)
		view.Name = c.name(view.Name, child.Expr)
		views = append(views, view)
	}
	// An editor that does not page opens the rest like a child.
	end := page.Start + len(children)
	if c.value != nil && c.value.Expr == "" && c.lacks(end) && (page.Count == 0 || len(children) < page.Count) {
		views = append(views, protocol.Variable{Name: "…", Value: "(unavailable: no expression names this value, so no more of it can be read)"})
	} else if indexed && page.Count == 0 && len(children) > 0 && int64(end) < c.value.Len {
		rest := container{scope: c.scope, value: c.value, start: end}
		views = append(views, protocol.Variable{Name: "…", Value: fmt.Sprintf("%d more", c.value.Len-int64(end)), VariablesReference: a.contain(rest)})
	}
	return protocol.VariablesResponseBody{Variables: views}, nil
}

// lacks reports whether a value has children from some place on, which did not come with it.
func (c *container) lacks(from int) bool {
	return c.value.Indexed && int64(from) < c.value.Len || len(c.value.Children) == 0 && from == 0
}

func (a *adapter) children(ctx context.Context, c *container, page api.Page) ([]api.Variable, error) {
	switch {
	case c.value == nil:
		list, err := readHit(ctx, a, api.GetLocals, api.LocalsRequest{Scope: c.scope})
		return api.PageOf(list.Variables, page), err
	case c.value.Expr == "":
		return childrenOf(*c.value, page), nil
	case !c.value.Indexed:
		v, err := readHit(ctx, a, api.Eval, api.EvalRequest{Scope: c.scope, Expr: c.value.Expr})
		return childrenOf(v, page), err
	}
	var children []api.Variable
	for { // the fleet may answer with less than was asked for
		rest := api.Page{Start: page.Start + len(children), Count: min(page.Count-len(children), api.MaxPage)}
		v, err := readHit(ctx, a, api.Eval, api.EvalRequest{Scope: c.scope, Expr: c.value.Expr, Page: rest})
		children = append(children, childrenOf(v, api.Page{})...)
		if err != nil || len(v.Children) == 0 || len(children) >= page.Count || int64(page.Start+len(children)) >= v.Len {
			return children, err
		}
	}
}

// childrenOf gives each the basis of the value, which was judged with them. An editor shows them apart from it.
func childrenOf(v api.Variable, page api.Page) []api.Variable {
	children := api.PageOf(v.Children, page)
	for i := range children {
		children[i].Basis = v.Basis
	}
	return children
}

func (a *adapter) view(scope api.Scope, v api.Variable) protocol.Variable {
	view := protocol.Variable{Name: render.Escape(v.Name), Value: render.Escape(render.Marked(v)), Type: render.Escape(v.Type), EvaluateName: v.Expr}
	if v.Inferred {
		view.PresentationHint = &protocol.VariablePresentationHint{Attributes: []string{"readOnly"}}
	}
	if v.Nested {
		view.VariablesReference = a.contain(container{scope: scope, value: &v})
		if v.Indexed {
			view.IndexedVariables = int(v.Len)
		}
	}
	return view
}

// frameScope returns the scope of an editor's frame, or for none that of the first thread. It is zero while the fleet runs.
func (a *adapter) frameScope(ctx context.Context, id int) (api.Scope, error) {
	if a.stop == nil {
		return api.Scope{}, nil
	}
	if id == 0 {
		scope, err := a.scopeOf(ctx, thread)
		scope.Opening = true
		return scope, err
	}
	scope, isFunction := a.stop.scopes[id]
	if !isFunction {
		return scope, errors.New("select a function's frame to evaluate in")
	}
	return scope, nil
}

func (a *adapter) evaluate(ctx context.Context, arguments protocol.EvaluateArguments) (any, error) {
	words := strings.Fields(arguments.Expression)
	if arguments.Context == "repl" && len(words) == 1 && strings.HasPrefix(words[0], ":") {
		return a.runConsoleCommand(ctx, words[0])
	}
	scope, err := a.frameScope(ctx, arguments.FrameId)
	if err != nil {
		return nil, err
	}
	if arguments.Context == "repl" && a.stop != nil {
		scope = a.stop.consoleScope(scope)
	} else if arguments.FrameId != 0 && a.stop != nil {
		a.stop.noteSelected(scope)
	}
	if arguments.Context == "repl" && a.isCommand(ctx, arguments.Expression, scope) {
		return a.runCommand(ctx, arguments.Expression, scope)
	}
	if a.stop == nil {
		return nil, errRunning
	}
	v, err := readHit(ctx, a, api.Eval, api.EvalRequest{Scope: scope, Expr: arguments.Expression, Page: api.Page{OneLine: arguments.Context == "clipboard"}})
	if err != nil {
		return nil, err
	}
	v.Expr = cmp.Or(v.Expr, arguments.Expression)
	switch arguments.Context {
	case "hover":
		v.Value = shorten(v.Value, longestHover)
	case "clipboard": // it was shown with its mark, and is copied to be used
		v.Inferred, v.Basis = false, ""
	}
	view := a.view(scope, v)
	return protocol.EvaluateResponseBody{Result: view.Value, Type: view.Type, VariablesReference: view.VariablesReference, IndexedVariables: view.IndexedVariables}, nil
}

func (a *adapter) setVariable(ctx context.Context, arguments protocol.SetVariableArguments) (any, error) {
	c, err := a.containerAt(arguments.VariablesReference)
	if err != nil {
		return nil, err
	}
	target := c.exprs[arguments.Name]
	if target == "" {
		return nil, fmt.Errorf("%s cannot be set", arguments.Name)
	}
	request := api.SetRequest{Scope: c.scope, Target: target, Value: arguments.Value}
	if a.inSnapshot() {
		return a.setInCopy(ctx, request)
	}
	v, err := api.Set.Call(ctx, a.session.Client, request)
	if err != nil {
		return nil, err
	}
	view := a.view(c.scope, v)
	return protocol.SetVariableResponseBody{Value: view.Value, Type: view.Type, VariablesReference: view.VariablesReference, IndexedVariables: view.IndexedVariables}, nil
}

func shorten(text string, longest int) string {
	if len(text) > longest {
		return fmt.Sprintf("%.*s…", longest, text)
	}
	return text
}
