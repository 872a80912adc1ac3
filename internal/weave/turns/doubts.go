package turns

// Code that handles one message may take up a second: it names that in a variable, or receives it. From there on it handles neither.
// Only the running program knows whether a variable has another message. What the code does with a message's data never counts.

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"

	"lull.example/lull/internal/weave/keep"
)

// doubt puts a check ahead of each statement of a function that uses some message other than its one own. It reports whether there was any.
func (e *editor) doubt(body *ast.BlockStmt) (edited bool) {
	type use struct {
		stmt      ast.Stmt
		variables []types.Object
		receives  bool
	}
	var uses []use
	all, isAssigned := map[types.Object]bool{}, e.mayReplaceMessage(body)
	ast.Inspect(body, func(node ast.Node) bool {
		for _, stmt := range statementsOf(node) {
			if !is[*ast.CaseClause](stmt) && !is[*ast.CommClause](stmt) {
				variables, receives := e.messagesIn(stmt)
				uses = append(uses, use{stmt, variables, receives})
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
			if isOnlyOwn := len(all) == 1 && e.taken[v] && !isAssigned; !isOnlyOwn && (v.Pos() < u.stmt.Pos() || v.Pos() > u.stmt.End()) {
				checks = append(checks, callOn(v, "Doubt"))
			}
		}
		if u.receives {
			checks = []string{"lullDrop()"}
		}
		if checks != nil {
			e.late, edited = append(e.late, keep.Edit{At: u.stmt.Pos(), Text: strings.Join(checks, "; ") + "; "}), true
		}
	}
	return edited
}

// mayReplaceMessage reports whether a function, a literal in it or a callee may put another message in a variable.
func (e *editor) mayReplaceMessage(body *ast.BlockStmt) bool {
	var places []ast.Expr
	for node := range ast.Preorder(body) {
		switch node := node.(type) {
		case *ast.AssignStmt:
			places = append(places, node.Lhs...)
		case *ast.RangeStmt:
			places = append(places, node.Key, node.Value)
		case *ast.UnaryExpr:
			if node.Op == token.AND {
				places = append(places, node.X)
			}
		}
	}
	return slices.ContainsFunc(places, func(place ast.Expr) bool { return e.messageNamed(place) != nil })
}

// beginsTurn reports whether the head of an if, a switch or a for declares a message
// to work on. It may instead be an old one: it has been looked up, or the code already has another.
func (e *editor) beginsTurn(head *ast.AssignStmt) bool {
	for v := range e.taken {
		if v != nil && v.Pos() < head.Pos() && v.Parent() != nil && v.Parent().Contains(head.Pos()) {
			return false
		}
	}
	receive, isUnary := head.Rhs[0].(*ast.UnaryExpr)
	return is[*ast.CallExpr](head.Rhs[0]) || isUnary && receive.Op == token.ARROW
}

// messageNamed returns the variable that an expression names, if that is a message which was declared elsewhere.
func (e *editor) messageNamed(value ast.Expr) types.Object {
	name, _ := value.(*ast.Ident)
	if v, ok := e.Uses[name].(*types.Var); ok && !v.IsField() && v.Pkg().Path() == e.Path && isMessage(v.Type()) {
		return v
	}
	return nil
}

// messagesIn returns the message variables that a statement reads outside its blocks, and whether it receives a message from a channel.
func (e *editor) messagesIn(stmt ast.Stmt) (variables []types.Object, receives bool) {
	var visit func(ast.Node) bool
	visit = func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.Ident:
			if v := e.messageNamed(node); v != nil && !slices.Contains(variables, v) {
				variables = append(variables, v)
			}
		case *ast.UnaryExpr:
			receives = receives || node.Op == token.ARROW && isMessage(firstType(e.TypeOf(node)))
		}
		return inHead(node, visit)
	}
	ast.Inspect(stmt, visit)
	return variables, receives
}

// firstType leaves out the second value of "v, ok".
func firstType(typ types.Type) types.Type {
	if pair, ok := typ.(*types.Tuple); ok && pair.Len() > 0 {
		return pair.At(0).Type()
	}
	return typ
}
