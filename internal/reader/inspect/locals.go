package inspect

import (
	"go/types"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/reader/values"
)

// How deep the children of a frame's variables go.
const (
	stackChildren  = 0 // a client asks for those that it wants
	localsChildren = 1
)

// Limits on the one-line form of a value that is not a string.
const (
	maxLine      = 1000
	maxLocalLine = 240
)

// maxGrandchildren is how many are listed in one frame.
const maxGrandchildren = 128

func (s *scope) renderer() *values.Renderer {
	return &values.Renderer{
		Types: &s.tables.shown, Prefetch: s.mem.Prefetch, Budget: maxGrandchildren,
		Function: func(pc uint64) string {
			if fn := s.tables.table.FuncAt(s.mem.ToSymbols(pc)); fn != nil {
				return symbols.DisplayName(fn.Name)
			}
			return ""
		},
	}
}

// locals returns the frame's arguments, then its other variables. It is never nil.
func (s *scope) locals(children int) []api.Variable {
	r, bindings := s.renderer(), slices.Clone(s.bindings())
	rank := map[bool]int{true: 0, false: 1}
	slices.SortStableFunc(bindings, func(a, b *binding) int { return rank[a.Argument] - rank[b.Argument] })
	found := make([]expr.Value, len(bindings))
	for i, b := range bindings {
		if b.Type != nil {
			found[i] = s.valueOf(b)
		}
	}
	r.Warm(found)
	list := make([]api.Variable, 0, len(bindings))
	for i, b := range bindings {
		name, source := b.Name, s.nameOf(b)
		if b.shadowed {
			name = "(" + name + ")"
		}
		described := api.Variable{Value: values.Unavailable(b.why()), Unavailable: true, Expr: source}
		if b.Type != nil {
			s.image().ReadUnsettled = false
			judge := s.judging()
			described = noteShape(r.Describe(found[i], source, s.limitsFor(b, found[i].Type, children)))
			described.Basis = judge(described)
			if b.Inferred || s.image().ReadUnsettled {
				markInferred(&described)
			}
		}
		described.Name, described.Argument = name, b.Argument
		list = append(list, described)
	}
	return list
}

const typeUnknown = " (its true type is optimised away)"

// noteShape keeps a pointer of generic code from passing for an unsafe.Pointer.
func noteShape(v api.Variable) api.Variable {
	if v.Type == "go.shape.*uint8" && !v.Unavailable {
		v.Value += typeUnknown
	}
	return v
}

func (s *scope) limitsFor(b *binding, typ types.Type, children int) values.Limits {
	// A stack or a recording has many callers, so theirs are brief.
	brief := children != localsChildren && b.frame.inCall
	limits := values.Limits{Width: maxLocalLine, Text: values.ShortText, Nest: 2, Depth: children, Page: api.Page{Count: values.ShortPage}, Plain: brief}
	name := typeName(b.Type)
	own, machinery := s.tables.ownsType(name), brief && values.IsMachinery(typ)
	switch {
	case isContext(b) && children != localsChildren, brief && children == stackChildren && !own && (machinery || types.IsInterface(typ)):
		limits.Nest, limits.Depth = 0, 0
	case isContext(b):
	case !own || machinery: // the insides of a library are large, and seldom of interest
		limits.Nest, limits.Depth = 1, min(children, localsChildren)
	}
	return limits
}

// ownsType reports whether a type is made of basic types and the program's own.
func (s *tables) ownsType(name string) bool {
	importPath := symbols.PackageOf(strings.TrimLeft(name, "*[]0123456789"))
	return importPath == "" || s.libraries.OwnsPackage(importPath)
}
