package keep

// These edits end the work on a message where code reads from a store. See stores.go.

import (
	"cmp"
	"go/ast"
	"go/token"
	"go/types"
	"slices"
)

// A spot is a cell as the source reaches it. To overwrite a field of one value leaves that field of all others.
type spot struct {
	cell  cell
	owner string
}

func (m *messageEditor) spotOf(place ast.Expr) spot {
	switch place := ast.Unparen(place).(type) {
	case *ast.StarExpr:
		return m.spotOf(place.X)
	case *ast.SelectorExpr:
		return spot{cellOf(m.Info, place), types.ExprString(place.X)}
	}
	return spot{cell: cellOf(m.Info, place)}
}

// isFresh reports whether a place has been overwritten, or is the same field of a value of this turn.
func (m *messageEditor) isFresh(place ast.Expr, fresh []spot) bool {
	at, root := m.spotOf(place), rootOf(place)
	isOwn := root != nil && !m.stores.lasting[cellOf(m.Info, root)]
	return slices.ContainsFunc(fresh, func(s spot) bool { return s == at || s.cell == at.cell && (isOwn || s.owner == "") })
}

// recall edits the statements under a node, and reports whether it changed any. The fresh stores have been overwritten in this turn.
func (m *messageEditor) recall(root ast.Node, fresh []spot) (edited bool) {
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

func (m *messageEditor) recallBefore(stmt ast.Stmt, fresh []spot) bool {
	if is[*ast.CaseClause](stmt) || is[*ast.CommClause](stmt) || !m.readsStore(stmt, fresh) {
		return false
	}
	m.late = append(m.late, Edit{At: stmt.Pos(), Text: "lullDrop(); "})
	return true
}

// overwritten returns the stores that have nothing of an earlier turn's after a statement.
func (m *messageEditor) overwritten(stmt ast.Stmt, fresh []spot) (spots []spot) {
	switch stmt := stmt.(type) {
	case *ast.AssignStmt:
		for _, place := range stmt.Lhs {
			if stmt.Tok == token.ASSIGN && !is[*ast.IndexExpr](place) && !extends(m.Info, stmt) && !m.readsStore(stmt, fresh) {
				spots = append(spots, m.spotOf(place))
			}
		}
	case *ast.ExprStmt:
		if buffer := emptiedBy(stmt); buffer != nil {
			spots = append(spots, m.spotOf(buffer))
		}
	}
	return spots
}

// decoded returns the variables that a statement's calls overwrite, outside its blocks.
func (m *messageEditor) decoded(stmt ast.Stmt) (spots []spot) {
	ast.Inspect(stmt, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.CallExpr:
			for _, f := range fillsOf(m.Info, node, m.Path) {
				if f.replaces {
					spots = append(spots, m.spotOf(f.place))
				}
			}
		case *ast.IfStmt:
			return node == stmt // one behind an else may not run
		case *ast.BlockStmt, *ast.CaseClause, *ast.CommClause:
			return false
		}
		return true
	})
	return spots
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
func extends(info *types.Info, stmt *ast.AssignStmt) bool {
	slice := appendedTo(stmt)
	return slice != nil && len(stmt.Rhs[0].(*ast.CallExpr).Args) > 0 && cellOf(info, stmt.Rhs[0].(*ast.CallExpr).Args[0]) == cellOf(info, slice)
}

// readsStore reports whether a statement, outside its blocks, may use what an earlier message left.
func (m *messageEditor) readsStore(stmt ast.Stmt, fresh []spot) (reads bool) {
	var visit func(ast.Node) bool
	onlyWritten := map[ast.Node]bool{}
	fields := map[*ast.Ident]ast.Expr{}
	inPart := map[token.Pos]bool{} // the ends of the lists of which no whole element is read
	notePart := func(e ast.Expr) {
		if element, ok := e.(*ast.IndexExpr); ok {
			inPart[element.X.End()] = true
		}
	}
	visit = func(node ast.Node) bool {
		if onlyWritten[node] {
			return false
		}
		switch node := node.(type) {
		case *ast.AssignStmt:
			if value := withoutAddress(node.Rhs[0]); value != node.Rhs[0] {
				notePart(value)
			}
			if keys := m.keysTested(node); keys != nil {
				eachNode(keys, visit)
				return false
			}
			if extends(m.Info, node) {
				eachNode(node.Rhs[0].(*ast.CallExpr).Args[1:], visit)
				return false
			}
		case *ast.SendStmt:
			onlyWritten[node.Chan] = true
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
			for _, whole := range wholesGiven(m.Info, node, m.Path) {
				reads = reads || !onlyWritten[whole] && m.hasStoreWithin(whole, fresh)
			}
			if method, ok := node.Fun.(*ast.SelectorExpr); ok && isContainer(m.TypeOf(method.X), m.Path) && !m.takesOut(node, stmt) {
				eachNode(node.Args, visit)
				return false
			}
		case *ast.SelectorExpr:
			fields[node.Sel] = node
			notePart(node.X)
		case *ast.Ident:
			c := cellOf(m.Info, node)
			isKept := m.stores.places[c] || m.stores.lists[c] && !inPart[node.End()]
			reads = reads || m.Uses[node] != nil && isKept && !m.isFresh(cmp.Or(fields[node], ast.Expr(node)), fresh)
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
	return hasAny(m.stores.current, flowReader{Info: m.Info}.sources(value))
}
