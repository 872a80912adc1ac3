package keep

// These edits end the work on a message where code reads from a store. See stores.go.

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
)

// recall edits the statements under a node, and reports whether it changed any. The fresh stores have been overwritten in this turn.
func (m *messageEditor) recall(root ast.Node, fresh []cell) (edited bool) {
	ast.Inspect(root, func(node ast.Node) bool {
		list := statementsOf(node)
		if len(m.stores.places) == 0 || is[*ast.FuncLit](node) {
			return false
		}
		if loop := loopBodyOf(node); loop != nil { // its later turns may read what its earlier ones wrote
			edited = m.recall(loop, nil) || edited
			return false
		}
		fresh := slices.Clone(fresh)
		for _, stmt := range list {
			edited = m.recallBefore(stmt, fresh) || edited
			fresh = append(fresh, m.decoded(stmt)...)
			edited = m.recall(stmt, fresh) || edited
			fresh = append(fresh, m.overwritten(stmt, fresh)...)
		}
		return list == nil
	})
	return edited
}

func loopBodyOf(node ast.Node) *ast.BlockStmt {
	switch loop := node.(type) {
	case *ast.ForStmt:
		return loop.Body
	case *ast.RangeStmt:
		return loop.Body
	}
	return nil
}

func (m *messageEditor) recallBefore(stmt ast.Stmt, fresh []cell) bool {
	if is[*ast.CaseClause](stmt) || is[*ast.CommClause](stmt) || !m.readsStore(stmt, fresh) {
		return false
	}
	m.late = append(m.late, Edit{At: stmt.Pos(), Text: "lullDrop(); "})
	return true
}

// overwritten returns the stores that have nothing of an earlier turn's after a statement.
func (m *messageEditor) overwritten(stmt ast.Stmt, fresh []cell) (cells []cell) {
	switch stmt := stmt.(type) {
	case *ast.AssignStmt:
		for _, place := range stmt.Lhs {
			if stmt.Tok == token.ASSIGN && !is[*ast.IndexExpr](place) && !m.extends(stmt) && !m.readsStore(stmt, fresh) {
				cells = append(cells, cellOf(m.Info, place))
			}
		}
	case *ast.ExprStmt:
		if call, ok := stmt.X.(*ast.CallExpr); ok {
			if method, ok := call.Fun.(*ast.SelectorExpr); ok && method.Sel.Name == "Reset" {
				cells = append(cells, cellOf(m.Info, method.X))
			}
		}
	}
	return cells
}

// decoded returns the variables that a statement's calls overwrite, outside its blocks.
func (m *messageEditor) decoded(stmt ast.Stmt) (cells []cell) {
	ast.Inspect(stmt, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.CallExpr:
			for _, f := range fillsOf(m.Info, node, m.Path) {
				if f.replaces {
					cells = append(cells, cellOf(m.Info, f.place))
				}
			}
		case *ast.IfStmt:
			return node == stmt // one behind an else may not run
		case *ast.BlockStmt, *ast.CaseClause, *ast.CommClause:
			return false
		}
		return true
	})
	return cells
}

// keysTested returns the keys of a look-up that keeps only its flag, as "_, ok := seen[key]" does. It is nil for other statements.
func (m *messageEditor) keysTested(stmt *ast.AssignStmt) []ast.Expr {
	if len(stmt.Lhs) != 2 || len(stmt.Rhs) != 1 || types.ExprString(stmt.Lhs[0]) != "_" {
		return nil
	}
	switch lookup := stmt.Rhs[0].(type) {
	case *ast.IndexExpr:
		return []ast.Expr{lookup.Index}
	case *ast.CallExpr:
		method, ok := lookup.Fun.(*ast.SelectorExpr)
		if ok && isContainer(m.TypeOf(method.X), m.Path) && m.TypeOf(stmt.Lhs[1]) == types.Typ[types.Bool] {
			return lookup.Args
		}
	}
	return nil
}

// extends reports whether a statement is x = append(x, ...).
func (m *messageEditor) extends(stmt *ast.AssignStmt) bool {
	slice := appendedTo(stmt)
	return slice != nil && len(stmt.Rhs[0].(*ast.CallExpr).Args) > 0 && cellOf(m.Info, stmt.Rhs[0].(*ast.CallExpr).Args[0]) == cellOf(m.Info, slice)
}

// readsStore reports whether a statement, outside its blocks, may use what an earlier message left.
func (m *messageEditor) readsStore(stmt ast.Stmt, fresh []cell) (reads bool) {
	var visit func(ast.Node) bool
	onlyWritten := map[ast.Node]bool{}
	visit = func(node ast.Node) bool {
		if onlyWritten[node] {
			return false
		}
		switch node := node.(type) {
		case *ast.AssignStmt:
			if keys := m.keysTested(node); keys != nil {
				eachNode(keys, visit)
				return false
			}
			if m.extends(node) {
				eachNode(node.Rhs[0].(*ast.CallExpr).Args[1:], visit)
				return false
			}
		case *ast.IncDecStmt:
			return false
		case *ast.BinaryExpr: // to compare a value is not to work on it
			for _, side := range []ast.Expr{node.X, node.Y} {
				if carriesData(m.TypeOf(node)) || cellOf(m.Info, side) == token.NoPos {
					ast.Inspect(side, visit)
				}
			}
			return false
		case *ast.IndexExpr:
			if entry := firstType(m.TypeOf(node)); !carriesData(entry) || !isPayload(entry) && m.isCurrent(node.Index) {
				return false // it is a flag, or the state of something that the current message names
			}
		case *ast.CallExpr:
			for _, f := range fillsOf(m.Info, node, m.Path) {
				onlyWritten[f.argument] = f.replaces || f.adds
			}
			if method, ok := node.Fun.(*ast.SelectorExpr); ok && isContainer(m.TypeOf(method.X), m.Path) && !m.takesOut(node, stmt) {
				eachNode(node.Args, visit)
				return false
			}
		case *ast.Ident:
			c := cellOf(m.Info, node)
			reads = reads || m.Uses[node] != nil && m.stores.places[c] && !slices.Contains(fresh, c)
		}
		e, isExpr := node.(ast.Expr)
		return (!isExpr || !isMeasure(e)) && inHead(node, visit)
	}
	ast.Inspect(stmt, visit)
	return reads
}

// takesOut reports whether a call of a container's method may give the program any of its contents.
func (m *messageEditor) takesOut(call *ast.CallExpr, stmt ast.Stmt) bool {
	if test, ok := stmt.(*ast.IfStmt); ok {
		stmt = test.Init
	}
	alone, isAlone := stmt.(*ast.ExprStmt)
	isUsed := (!isAlone || alone.X != call) && carriesData(m.TypeOf(call)) && call.Fun.(*ast.SelectorExpr).Sel.Name != "Len"
	return isUsed || slices.ContainsFunc(call.Args, func(e ast.Expr) bool { return is[*types.Signature](m.TypeOf(e)) })
}

// isPayload reports whether a type may be the text of messages, or a list of them.
func isPayload(typ types.Type) bool {
	return is[*types.Slice](typ.Underlying()) || is[*types.Basic](typ.Underlying()) && !isNumber(typ)
}

// isCurrent reports whether a value comes from the message in hand.
func (m *messageEditor) isCurrent(value ast.Expr) bool {
	return slices.ContainsFunc(flowReader{Info: m.Info}.sources(value), func(c cell) bool { return m.stores.current[c] })
}
