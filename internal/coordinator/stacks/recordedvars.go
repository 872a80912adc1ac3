package stacks

import (
	"go/ast"
	"go/parser"
	"go/types"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/suggest"
)

// findRecorded looks an expression up among the variables that format 1 or 2 stored as text.
// Nothing can be computed: it must name one of them, or something inside one.
func findRecorded(locals []api.Variable, expr string, page api.Page) (api.Variable, error) {
	found, ok := findByExpr(locals, expr)
	if !ok {
		tree, err := parser.ParseExpr(expr)
		if err != nil {
			return api.Variable{}, rpc.Errorf(rpc.Invalid, "%q is not a Go expression: %v", expr, err)
		}
		if found, err = followPath(locals, tree); err != nil {
			return api.Variable{}, err
		}
	}
	found.Children = api.PageOf(found.Children, page)
	return found, nil
}

func findByExpr(variables []api.Variable, expr string) (api.Variable, bool) {
	for _, variable := range variables {
		if variable.Expr == expr {
			return variable, true
		}
		if found, ok := findByExpr(variable.Children, expr); ok {
			return found, true
		}
	}
	return api.Variable{}, false
}

func followPath(locals []api.Variable, expr ast.Expr) (api.Variable, error) {
	inside := func(parent ast.Expr, name string) (api.Variable, error) {
		variable, err := followPath(locals, parent)
		if err != nil || variable.Unavailable { // then so is all inside it, for the same reason
			return variable, err
		}
		return pickRecorded(variable.Children, name, expr)
	}
	switch e := expr.(type) {
	case *ast.Ident:
		return pickRecorded(locals, e.Name, expr)
	case *ast.ParenExpr:
		return followPath(locals, e.X)
	case *ast.SelectorExpr:
		return inside(e.X, e.Sel.Name)
	case *ast.IndexExpr:
		return inside(e.X, "["+types.ExprString(e.Index)+"]")
	}
	return api.Variable{}, rpc.Errorf(rpc.Invalid, "this hit is a recording, in which only variables, fields and elements can be read; use a stopping breakpoint or a logpoint to compute %s", types.ExprString(expr))
}

func pickRecorded(variables []api.Variable, name string, whole ast.Expr) (api.Variable, error) {
	var names []string
	for _, variable := range variables {
		if variable.Name == name {
			return variable, nil
		}
		names = append(names, variable.Name)
	}
	return api.Variable{}, rpc.Errorf(rpc.NotFound, "%s was not recorded in this frame%s", types.ExprString(whole), suggest.Hint(name, names))
}
