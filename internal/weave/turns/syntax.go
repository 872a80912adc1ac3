package turns

import "go/ast"

func is[T any](v any) bool {
	_, ok := v.(T)
	return ok
}

func namesIn(fields *ast.FieldList) (names []ast.Expr) {
	for _, field := range fields.List {
		for _, name := range field.Names {
			names = append(names, name)
		}
	}
	return names
}

func statementsOf(node ast.Node) []ast.Stmt {
	switch node := node.(type) {
	case *ast.BlockStmt:
		return node.List
	case *ast.CaseClause:
		return node.Body
	case *ast.CommClause:
		return node.Body
	}
	return nil
}

// eachStatement visits those that can be given a neighbour, outside function literals.
func eachStatement(root ast.Node, visit func(ast.Stmt)) {
	ast.Inspect(root, func(node ast.Node) bool {
		if labelled, ok := node.(*ast.LabeledStmt); ok {
			visit(labelled.Stmt)
		}
		for _, stmt := range statementsOf(node) {
			visit(stmt)
		}
		return !is[*ast.FuncLit](node)
	})
}

// inHead ends a function for ast.Inspect that is to visit only what a statement reads outside its blocks.
func inHead(node ast.Node, visit func(ast.Node) bool) bool {
	switch node := node.(type) {
	case *ast.FuncLit:
		return false
	case *ast.BlockStmt:
		return len(node.List) > 0 && (is[*ast.CaseClause](node.List[0]) || is[*ast.CommClause](node.List[0]))
	case *ast.CaseClause:
		eachNode(node.List, visit)
		return false
	case *ast.CommClause:
		if node.Comm != nil {
			ast.Inspect(node.Comm, visit)
		}
		return false
	case *ast.AssignStmt:
		eachNode(node.Rhs, visit)
		return false
	}
	return true
}

func eachNode(list []ast.Expr, visit func(ast.Node) bool) {
	for _, e := range list {
		ast.Inspect(e, visit)
	}
}
