package keep

// Code that has one message may turn to another, as it does to flush a batch. From there on it works for neither.

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"
)

// doubt puts a check ahead of each statement of a function that uses some message other than its one own. It reports whether there was any.
func (m *messageEditor) doubt(body *ast.BlockStmt) (edited bool) {
	type use struct {
		stmt      ast.Stmt
		variables []types.Object
		unnamed   bool
	}
	var uses []use
	all, isAssigned := map[types.Object]bool{}, m.mayReplaceMessage(body)
	ast.Inspect(body, func(node ast.Node) bool {
		for _, stmt := range statementsOf(node) {
			if !is[*ast.CaseClause](stmt) && !is[*ast.CommClause](stmt) {
				variables, unnamed := m.messagesIn(stmt)
				uses = append(uses, use{stmt, variables, unnamed})
				for _, v := range variables {
					all[v] = true
				}
			}
		}
		return !is[*ast.FuncLit](node)
	})
	for _, u := range uses {
		var checks []string
		for _, v := range u.variables {
			// One that the statement itself declares has no value yet.
			if isOnlyOwn := len(all) == 1 && m.taken[v] && !isAssigned; !isOnlyOwn && (v.Pos() < u.stmt.Pos() || v.Pos() > u.stmt.End()) {
				checks = append(checks, callOn(v, "Doubt"))
			}
		}
		if u.unnamed {
			checks = []string{"lullDrop()"}
		}
		if checks != nil {
			m.late, edited = append(m.late, Edit{At: u.stmt.Pos(), Text: strings.Join(checks, "; ") + "; "}), true
		}
	}
	return edited
}

// mayReplaceMessage reports whether a function, a literal in it or a callee may put another message in a variable.
func (m *messageEditor) mayReplaceMessage(body *ast.BlockStmt) bool {
	var places []ast.Expr
	for node := range ast.Preorder(body) {
		switch node := node.(type) {
		case *ast.AssignStmt:
			places = append(places, node.Lhs...)
		case *ast.RangeStmt:
			places = append(places, node.Key, node.Value)
		case *ast.UnaryExpr:
			places = append(places, withoutAddress(node))
		}
	}
	return slices.ContainsFunc(places, func(e ast.Expr) bool { return m.messageNamed(e) != nil })
}

// beginsTurn reports whether the head of an if, a switch or a for declares a message
// to work on. It may instead be an old one: it has been looked up, or the code already has another.
func (m *messageEditor) beginsTurn(head *ast.AssignStmt) bool {
	for v := range m.taken {
		if v != nil && v.Pos() < head.Pos() && v.Parent() != nil && v.Parent().Contains(head.Pos()) {
			return false
		}
	}
	receive, isUnary := head.Rhs[0].(*ast.UnaryExpr)
	return is[*ast.CallExpr](head.Rhs[0]) || isUnary && receive.Op == token.ARROW
}

// messageNamed returns the variable that an expression names, if that is a message which was declared elsewhere.
func (m *messageEditor) messageNamed(e ast.Expr) types.Object {
	name, _ := e.(*ast.Ident)
	if v, ok := m.Uses[name].(*types.Var); ok && !v.IsField() && v.Pkg().Path() == m.Path && isMessage(v.Type()) {
		return v
	}
	return nil
}

// messagesIn returns the message variables that a statement reads outside its blocks, and whether it reads a message from elsewhere.
func (m *messageEditor) messagesIn(stmt ast.Stmt) (variables []types.Object, unnamed bool) {
	var visit func(ast.Node) bool
	visit = func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.Ident:
			if v := m.messageNamed(node); v != nil && !slices.Contains(variables, v) {
				variables = append(variables, v)
			}
		case *ast.UnaryExpr:
			unnamed = unnamed || node.Op == token.ARROW && isMessage(firstType(m.TypeOf(node)))
		case *ast.IndexExpr, *ast.SelectorExpr:
			value := m.Types[node.(ast.Expr)]
			unnamed = unnamed || value.IsValue() && isMessage(firstType(value.Type))
		}
		return inHead(node, visit)
	}
	ast.Inspect(stmt, visit)
	return variables, unnamed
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

// firstType leaves out the second value of "v, ok".
func firstType(typ types.Type) types.Type {
	if pair, ok := typ.(*types.Tuple); ok && pair.Len() > 0 {
		return pair.At(0).Type()
	}
	return typ
}
