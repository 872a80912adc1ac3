package stacks

import (
	"context"
	"go/ast"
	"go/parser"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/readerapi"
)

// eval evaluates an expression in a process of the scene. A snapshot may have only the request's own memory of a process that was past its pace.
// An expression over globals that needs more is then evaluated, all of it, in the nearest whole copy. So no value mixes two moments.
func (s Scene) eval(ctx context.Context, question readerapi.EvalRequest) (api.Variable, error) {
	id := question.Place.Incarnation
	value, err := ReadIn(ctx, s, readerapi.Eval, id, question)
	if err == nil && !lacksPart(value) || s.Kept == nil || s.path != "" || s.Moment.Member(id).Nearest == "" || !s.usesOnlyGlobals(ctx, question) {
		return value, err
	}
	other, _ := s.sceneOf(ctx, s.Moment.Member(id).Nearest) // it may have been lost or discarded since
	if other.Kept == nil || other.Moment.Member(id).Lacks != "" {
		return value, err
	}
	question.Place = api.Place{Incarnation: id}
	older, failure := ReadIn(ctx, other, readerapi.Eval, id, question)
	isPartlyExact := err == nil && !value.Unavailable // which only a complete value may replace
	if failure != nil || older.Unavailable || isPartlyExact && lacksPart(older) {
		return value, err
	}
	older.Basis = api.AsOf(other.Moment.Hit)
	return older, nil
}

// lacksPart reports whether a value, or any of the children that came with it, could not be read.
func lacksPart(v api.Variable) bool {
	return v.Unavailable || slices.ContainsFunc(v.Children, lacksPart)
}

// usesOnlyGlobals reports whether every name in an expression is known to mean the same with no frame as in the question's.
func (s Scene) usesOnlyGlobals(ctx context.Context, question readerapi.EvalRequest) bool {
	id := question.Place.Incarnation
	noFrame := api.Place{Incarnation: id}
	if question.Place == noFrame {
		return true
	}
	tree, errTree := parser.ParseExpr(question.Expr)
	locals, errLocals := ReadIn(ctx, s, readerapi.Locals, id, question.Place)
	if errTree != nil || errLocals != nil {
		return false
	}
	addressOf := func(name string, in api.Place) string { // empty for a package, a type and the like
		value, _ := ReadIn(ctx, s, readerapi.Eval, id, readerapi.EvalRequest{Place: in, Expr: "uintptr(unsafe.Pointer(&" + name + "))"})
		return value.Value
	}
	isField := map[*ast.Ident]bool{}
	for node := range ast.Preorder(tree) {
		switch node := node.(type) {
		case *ast.SelectorExpr:
			isField[node.Sel] = true
		case *ast.Ident:
			isLocal := slices.ContainsFunc(locals.Variables, func(v api.Variable) bool { return v.Name == node.Name })
			if !isField[node] && (isLocal || addressOf(node.Name, question.Place) != addressOf(node.Name, noFrame)) {
				return false
			}
		}
	}
	return true
}
