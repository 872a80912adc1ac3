package expr

import (
	"go/ast"
	"slices"
)

// Mentions says which type parameters, by their numbers, each part of a generic function's
// signature names. The binary cannot tell two apart where an instance has one type for both.
type Mentions struct {
	InConstraints [][]int `json:"c"` // one for each type parameter
	InParams      [][]int `json:"p"` // one for each parameter
}

// mentionsOf returns nil unless a function has several type parameters.
func mentionsOf(fn *ast.FuncDecl) *Mentions {
	if fn.Type.TypeParams.NumFields() < 2 {
		return nil
	}
	var names []string
	for _, field := range fn.Type.TypeParams.List {
		for _, name := range field.Names {
			names = append(names, name.Name)
		}
	}
	each := func(fields *ast.FieldList) (all [][]int) {
		for _, field := range fields.List {
			all = append(all, slices.Repeat([][]int{mentionedIn(field.Type, names)}, max(len(field.Names), 1))...)
		}
		return all
	}
	return &Mentions{each(fn.Type.TypeParams), each(fn.Type.Params)}
}

// mentionedIn returns the numbers of the names that a type uses.
func mentionedIn(typ ast.Node, names []string) (found []int) {
	ast.Inspect(typ, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.SelectorExpr: // of another package
			return false
		case *ast.Field: // whose own names are no types
			found = append(found, mentionedIn(node.Type, names)...)
			return false
		case *ast.Ident:
			if i := slices.Index(names, node.Name); i >= 0 {
				found = append(found, i)
			}
		}
		return true
	})
	return found
}

// settles reports whether a parameter's type follows from the first type arguments, which are written, and from the parameters that have typed arguments.
func (m *Mentions) settles(param, written int, typed []int) bool {
	var known []int
	for i := range written {
		known = append(known, i)
	}
	for _, at := range typed {
		known = append(known, m.InParams[at]...)
	}
	for i := 0; i < len(known); i++ {
		for _, other := range m.InConstraints[known[i]] {
			if !slices.Contains(known, other) {
				known = append(known, other)
			}
		}
	}
	return !slices.ContainsFunc(m.InParams[param], func(i int) bool { return !slices.Contains(known, i) })
}

// mentions returns nil unless the build itself has those of a function, and they fit its code.
func (p *Program) mentions(path, name string, typeParams, params int) *Mentions {
	d, scope := p.declaration(path, name)
	if d == nil || d.Mentions == nil || scope.File.Unverified || len(d.Mentions.InConstraints) != typeParams || len(d.Mentions.InParams) != params {
		return nil
	}
	return d.Mentions
}
