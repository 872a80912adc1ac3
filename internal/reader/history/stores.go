package history

import (
	"go/ast"
	"go/token"
	"slices"
)

// A Store is the first line of a function, a line of it that assigns to what may be in memory, and a mark. There is one for each target.
type Store [3]int

// NeedsLoopBody reports whether its target is in memory only if a range statement is over a function, whose body captures it.
func (s Store) NeedsLoopBody() bool { return s[2] != 0 }

// Stores lists those of a file whose names the parser has resolved. The body of a range statement may be compiled as a function.
// It lists them again by name, if their target may be a global or a part of one.
func Stores(files *token.FileSet, file *ast.File) (all []Store, globals map[string][]Store) {
	globals = map[string][]Store{}
	lineOf := func(at token.Pos) int { return files.PositionFor(at, false).Line }
	shared, ranged := sharedIn(file)
	ast.PreorderStack(file, nil, func(node ast.Node, around []ast.Node) bool {
		targets := targetsOf(node)
		store := Store{1: lineOf(node.Pos())}
		if !slices.ContainsFunc(targets, func(target ast.Expr) bool { return mayBeInMemory(target, shared) }) {
			if store[2] = 1; !slices.ContainsFunc(targets, func(target ast.Expr) bool { return mayBeInMemory(target, ranged) }) {
				return true
			}
		}
		for _, owner := range slices.Backward(around) {
			_, isRange := owner.(*ast.RangeStmt)
			if isRange || isFunction(owner) {
				store[0] = lineOf(owner.Pos())
				all = append(all, slices.Repeat([]Store{store}, len(targets))...)
				for _, target := range targets {
					for _, name := range globalsIn(target, file) {
						globals[name] = append(globals[name], store)
					}
				}
			}
			if isFunction(owner) {
				break
			}
		}
		return true
	})
	return all, globals
}

// globalsIn returns the name at the root of a target, unless that is a local's, and the next, in case the first is a package's.
func globalsIn(target ast.Expr, file *ast.File) []string {
	switch target := ast.Unparen(target).(type) {
	case *ast.Ident:
		if target.Name != "_" && (target.Obj == nil || target.Obj == file.Scope.Lookup(target.Name)) {
			return []string{target.Name}
		}
	case *ast.IndexExpr:
		return globalsIn(target.X, file)
	case *ast.SelectorExpr:
		if root, ok := target.X.(*ast.Ident); ok && root.Obj == nil {
			return []string{root.Name, target.Sel.Name}
		}
		return globalsIn(target.X, file)
	}
	return nil
}

func targetsOf(node ast.Node) []ast.Expr {
	switch node := node.(type) {
	case *ast.AssignStmt:
		return node.Lhs
	case *ast.IncDecStmt:
		return []ast.Expr{node.X}
	case *ast.ExprStmt: // a literal that is called by its name may be inlined, and leave no trace of what it assigns
		if call, ok := node.X.(*ast.CallExpr); ok && isNamedLiteral(call.Fun) {
			return []ast.Expr{call}
		}
	case *ast.ValueSpec:
		if node.Values != nil {
			return expressions(node.Names)
		}
	}
	return nil
}

func isNamedLiteral(callee ast.Expr) bool {
	name, ok := callee.(*ast.Ident)
	if !ok || name.Obj == nil {
		return false
	}
	declaration, ok := name.Obj.Decl.(*ast.AssignStmt)
	return ok && slices.ContainsFunc(declaration.Rhs, func(value ast.Expr) bool { return isFunction(value) })
}

func isFunction(node ast.Node) bool {
	switch node.(type) {
	case *ast.FuncDecl, *ast.FuncLit:
		return true
	}
	return false
}

// sharedIn returns the variables that a literal captures, or whose addresses are taken, and those that the
// body of a range statement would capture. They are given by what the parser resolves their names to.
func sharedIn(file *ast.File) (shared, ranged map[any]bool) {
	shared, ranged = map[any]bool{}, map[any]bool{}
	ast.PreorderStack(file, nil, func(node ast.Node, around []ast.Node) bool {
		name, ok := node.(*ast.Ident)
		if !ok || name.Obj == nil {
			return true
		}
		if operation, _ := around[len(around)-1].(*ast.UnaryExpr); operation != nil && operation.Op == token.AND {
			shared[name.Obj] = true
		}
		for _, outer := range around {
			if name.Obj.Pos() >= outer.Pos() && name.Obj.Pos() <= outer.End() {
				continue
			}
			if _, isRange := outer.(*ast.RangeStmt); isRange {
				ranged[name.Obj] = true
			} else if isFunction(outer) {
				shared[name.Obj] = true
			}
		}
		return true
	})
	return shared, ranged
}

// mayBeInMemory reports false for a whole variable that only its own function uses.
func mayBeInMemory(target ast.Expr, shared map[any]bool) bool {
	name, isName := target.(*ast.Ident)
	return !isName || name.Name != "_" && (name.Obj == nil || shared[name.Obj])
}
