package keep

// A fetcher is a function that comes by a message of its own, and may hand that one's data to its caller.
// If it has stopped working on the caller's message by then, so has the caller.

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
)

// findFetchers returns the bodies of the functions that come by a message or call a fetcher, and for each whether it is a fetcher.
func (f *flows) findFetchers(shards []*shard, data map[cell]bool) map[*ast.BlockStmt]bool {
	leads, bodies := graph{}, map[*ast.BlockStmt]bool{}
	written := map[cell]bool{}
	for _, w := range f.writes {
		written[w.place] = w.place != token.NoPos
	}
	for _, s := range shards {
		r := flowReader{f, s.Info}
		note := func(function cell, body *ast.BlockStmt) {
			leads.add(r.suppliersOf(body, written), body.Pos())
			if bodies[body] = r.handsOut(body, data); bodies[body] {
				leads.add([]cell{body.Pos()}, function)
			}
		}
		for _, file := range s.files {
			for node := range ast.Preorder(file) {
				if declared, ok := node.(*ast.FuncDecl); ok && declared.Body != nil {
					note(declared.Name.Pos(), declared.Body)
				} else if literal, ok := node.(*ast.FuncLit); ok {
					note(literal.Pos(), literal.Body)
				}
			}
		}
	}
	reached := spread(map[cell]bool{anyMessage: true}, leads, f.held)
	for body := range bodies {
		if !reached[body.Pos()] {
			delete(bodies, body)
		}
	}
	return bodies
}

// suppliersOf returns what a function calls, with anyMessage if it comes by a message itself.
func (r flowReader) suppliersOf(body *ast.BlockStmt, written map[cell]bool) (cells []cell) {
	ast.Inspect(body, func(node ast.Node) bool {
		isNew := false
		switch node := node.(type) {
		case *ast.Ident:
			isNew = r.Defs[node] != nil || written[cellOf(r.Info, node)] // a field that is never assigned only wraps the caller's
		case *ast.UnaryExpr:
			isNew = node.Op == token.ARROW
		case *ast.IndexExpr:
			isNew = true
		case *ast.CallExpr:
			isNew, cells = true, append(cells, r.functionsIn(node.Fun)...)
		}
		if isNew && isMessage(firstType(r.TypeOf(node.(ast.Expr)))) {
			cells = append(cells, anyMessage)
		}
		return !is[*ast.FuncLit](node) && !is[*ast.GoStmt](node)
	})
	return cells
}

// handsOut reports whether a function may return a message's data, or put it where its caller can see it.
func (r flowReader) handsOut(body *ast.BlockStmt, data map[cell]bool) (found bool) {
	hasData := func(e ast.Expr) bool { return hasAny(data, r.sources(e)) }
	isOutside := func(e ast.Expr) bool {
		v, ok := r.Uses[rootOf(withoutAddress(e))].(*types.Var)
		return ok && (v.Pos() < body.Pos() || v.Pos() > body.End())
	}
	mayBeFilled := func(e ast.Expr) bool {
		typ := r.TypeOf(e)
		return isOutside(e) && carriesData(typ) && !isMessage(typ) && (is[*types.Pointer](typ) || types.IsInterface(typ))
	}
	ast.Inspect(body, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.ReturnStmt:
			found = found || slices.ContainsFunc(node.Results, hasData)
		case *ast.AssignStmt:
			found = found || slices.ContainsFunc(node.Lhs, isOutside) && slices.ContainsFunc(node.Rhs, hasData)
		case *ast.CallExpr:
			copies := types.ExprString(node.Fun) == "copy" && len(node.Args) > 0 && isOutside(node.Args[0])
			found = found || (copies || slices.ContainsFunc(node.Args, mayBeFilled)) && slices.ContainsFunc(node.Args, hasData)
		}
		return !found && !is[*ast.FuncLit](node)
	})
	return found
}
