package history

import (
	"go/ast"
	"go/token"
	"slices"
)

// A Store is the first line of a function, and a line of it that assigns to what may be in memory. There is one for each target.
type Store [2]int

// Stores lists those of a file whose names the parser has resolved.
func Stores(files *token.FileSet, file *ast.File) (all []Store) {
	lineOf := func(at token.Pos) int { return files.PositionFor(at, false).Line }
	shared := sharedIn(file)
	ast.PreorderStack(file, nil, func(node ast.Node, around []ast.Node) bool {
		var targets []ast.Expr
		switch node := node.(type) {
		case *ast.AssignStmt:
			if node.Tok != token.DEFINE {
				targets = node.Lhs
			}
		case *ast.IncDecStmt:
			targets = []ast.Expr{node.X}
		}
		for i := len(around) - 1; i >= 0 && targets != nil; i-- {
			switch function := around[i].(type) {
			case *ast.FuncDecl, *ast.FuncLit:
				if slices.ContainsFunc(targets, func(target ast.Expr) bool { return mayBeInMemory(target, shared) }) {
					all = append(all, slices.Repeat([]Store{{lineOf(function.Pos()), lineOf(node.Pos())}}, len(targets))...)
				}
				targets = nil
			}
		}
		return true
	})
	return all
}

// sharedIn returns the variables that a literal captures, or whose addresses are taken, by what the parser resolves their names to.
func sharedIn(file *ast.File) map[any]bool {
	shared := map[any]bool{}
	ast.PreorderStack(file, nil, func(node ast.Node, around []ast.Node) bool {
		if name, ok := node.(*ast.Ident); ok && name.Obj != nil {
			operation, _ := around[len(around)-1].(*ast.UnaryExpr)
			shared[name.Obj] = shared[name.Obj] || operation != nil && operation.Op == token.AND || slices.ContainsFunc(around, func(outer ast.Node) bool {
				_, isLiteral := outer.(*ast.FuncLit)
				_, isDeclared := outer.(*ast.FuncDecl)
				return (isLiteral || isDeclared) && (name.Obj.Pos() < outer.Pos() || name.Obj.Pos() > outer.End())
			})
		}
		return true
	})
	return shared
}

// mayBeInMemory reports false for a whole variable that only its own function uses.
func mayBeInMemory(target ast.Expr, shared map[any]bool) bool {
	name, isName := target.(*ast.Ident)
	return !isName || name.Name != "_" && (name.Obj == nil || shared[name.Obj])
}
