package inspect

import (
	"go/ast"
	"go/token"
)

// findPolls returns the loops of a file that may take work from elsewhere on each turn,
// with nothing to tell the hooks so. Others have their turns counted out beforehand,
// or wait for a value on a channel or a gRPC stream, which the hooks see.
func findPolls(files *token.FileSet, file *ast.File) (polls []lines) {
	add := func(from, to token.Pos) {
		polls = append(polls, lines{files.PositionFor(from, false).Line, files.PositionFor(to, false).Line})
	}
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.ForStmt:
			if (node.Cond == nil || node.Post == nil) && !awaitsValue(node.Body) {
				add(node.Pos(), node.End())
			}
		case *ast.RangeStmt:
			_, isCall := node.X.(*ast.CallExpr)
			_, isNumber := node.X.(*ast.BasicLit)
			if isTimer(node.X) || node.Key == nil && !isNumber && !isCall {
				add(node.Pos(), node.End())
			}
		case *ast.BranchStmt:
			if node.Tok == token.GOTO && node.Label.Obj != nil && node.Label.Obj.Pos() < node.Pos() {
				add(node.Label.Obj.Pos(), node.End())
			}
		}
	}
	return polls
}

// awaitsValue reports whether each turn of a loop waits for a value from a channel
// or a stream, unless it leaves the loop.
func awaitsValue(body *ast.BlockStmt) bool {
	for _, statement := range body.List {
		if receivesValue(statement) {
			return true
		}
		if choice, ok := statement.(*ast.SelectStmt); ok {
			all, some := true, false
			for _, clause := range choice.Body.List {
				clause := clause.(*ast.CommClause)
				some = some || receivesValue(clause.Comm)
				all = all && (receivesValue(clause.Comm) || returns(clause.Body))
			}
			return all && some
		}
	}
	return false
}

func receivesValue(statement ast.Stmt) bool {
	if test, ok := statement.(*ast.IfStmt); ok {
		statement = test.Init
	}
	assign, ok := statement.(*ast.AssignStmt)
	if !ok {
		return false
	}
	if call, ok := assign.Rhs[0].(*ast.CallExpr); ok {
		method, ok := call.Fun.(*ast.SelectorExpr)
		return ok && (method.Sel.Name == "Recv" || method.Sel.Name == "RecvMsg")
	}
	receive, ok := assign.Rhs[0].(*ast.UnaryExpr)
	return ok && receive.Op == token.ARROW && !isTimer(receive.X)
}

func returns(body []ast.Stmt) (ok bool) {
	if len(body) > 0 {
		_, ok = body[len(body)-1].(*ast.ReturnStmt)
	}
	return ok
}

// isTimer recognises t.C, and a call into package time.
func isTimer(channel ast.Expr) bool {
	if call, ok := channel.(*ast.CallExpr); ok {
		function, ok := call.Fun.(*ast.SelectorExpr)
		return ok && isBuiltin(function.X, "time")
	}
	field, ok := channel.(*ast.SelectorExpr)
	return ok && field.Sel.Name == "C"
}
