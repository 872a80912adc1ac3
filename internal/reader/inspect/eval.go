package inspect

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/values"
)

// Limits on the result of Eval.
const (
	DefaultPage = 100
	MaxPage     = api.MaxPage
	// MaxString is the most bytes of one string. A longer one says how much is
	// missing, and can be read in parts as s[from:].
	MaxString = 4 << 20
)

// Locals returns the arguments and variables of a frame.
func (p *Process) Locals(place api.Place) (list []api.Variable, err error) {
	err = p.inScope(place, func(s *scope) error {
		list = s.locals(localsChildren)
		return nil
	})
	return list, err
}

// Eval evaluates a Go expression in a frame, or among the globals for a place
// with no goroutine. It never changes the process.
func (p *Process) Eval(place api.Place, source string, page api.Page) (result api.Variable, err error) {
	if page.Start < 0 || page.Count < 0 || page.Count > MaxPage {
		return result, fmt.Errorf("a page starts at 0 or later and has at most %d children", MaxPage)
	}
	if page.Depth < api.Whole || page.Depth > api.MaxDepth {
		return result, fmt.Errorf("the depth is at most %d", api.MaxDepth)
	}
	verb, source, err := cutVerb(source)
	if err != nil {
		return result, err
	}
	if _, err := expr.Parse(source); err != nil {
		return result, err
	}
	page.Count = cmp.Or(page.Count, DefaultPage)
	limits := values.Limits{Width: maxLine, Text: MaxString, Nest: 2, Depth: 1, Page: page, Verb: verb}
	if page.OneLine {
		limits.Width, limits.Depth, limits.Page.Depth = MaxString, 0, api.Whole
	}
	err = p.inScope(place, func(s *scope) error {
		result, err = s.show(source, limits)
		return err
	})
	return result, err
}

// cutVerb takes a format such as %x off the start of an expression.
func cutVerb(source string) (verb, rest string, err error) {
	if source = strings.TrimSpace(source); !strings.HasPrefix(source, "%") {
		return "", source, nil
	}
	verb, rest, _ = strings.Cut(source, " ")
	if !slices.Contains([]string{"%x", "%X", "%#x", "%o", "%#o", "%b", "%d"}, verb) {
		return "", "", fmt.Errorf("there is no format %.10q: put %%x, %%X, %%#x, %%o, %%b or %%d before the expression", verb)
	}
	return verb, rest, nil
}

func (s *scope) show(source string, limits values.Limits) (api.Variable, error) {
	source = strings.TrimSpace(source)
	if len(s.frames) > 0 {
		if b := s.local(source); b != nil && b.Type == nil {
			return api.Variable{Name: source, Value: values.Unavailable(b.why()), Unavailable: true, Expr: source}, nil
		}
	}
	s.image().ReadUnsettled = false
	judge := s.judging()
	e, v, err := s.evaluate(source, nil)
	if err != nil {
		return api.Variable{}, err
	}
	if isAddressOf(source) {
		limits.Nest, limits.Depth, limits.Page.Depth = 0, 0, 0
	}
	describe := s.renderer().Describe
	if limits.Page.Depth != 0 {
		describe = s.renderer().Unfold
	}
	var result api.Variable
	if limits.Page.Raw != nil {
		result.Raw = new(s.renderer().Raw(v, *limits.Page.Raw, limits.Page.Start))
	} else {
		result = noteShape(describe(v, expr.Operand(source), limits))
	}
	result.Name = source
	result.Basis = judge(result)
	if e.FirstInferred() != "" || s.image().ReadUnsettled {
		markInferred(&result)
	}
	return result, nil
}

// evaluate works out an expression, and converts it to a type unless that is nil.
func (s *scope) evaluate(source string, typ types.Type) (*expr.Expr, expr.Value, error) {
	e, err := s.typed().CheckAs(source, typ)
	if err != nil {
		return nil, expr.Value{}, err
	}
	v, err := e.Eval()
	return e, v, s.explained(err)
}

// isAddressOf reports whether an expression asks where something is, and not what is there.
func isAddressOf(source string) bool {
	if !strings.HasPrefix(source, "&") {
		return false
	}
	root, _ := expr.Parse(source)
	operation, ok := root.(*ast.UnaryExpr)
	return ok && operation.Op == token.AND
}
