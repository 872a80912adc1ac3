package keep

// A batch is a slice that callers fill, and that one of them then flushes for all. That work is not proven to be the
// flusher's, whichever package has the messages or sends them. These edits tell the runtime which statements do it.

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"regexp"
	"slices"
)

// batchSupport is the part of Support that these edits need.
const batchSupport = `
//go:linkname lullEnterFlusher runtime.lullEnterFlusher
//go:noescape
func lullEnterFlusher(context interface{ Value(interface{}) interface{} }) (request, outer lullUnsafe.Pointer, isOn bool)

//go:linkname lullLeaveFlusher runtime.lullLeaveFlusher
func lullLeaveFlusher(request, outer lullUnsafe.Pointer, isOn bool)

//go:linkname lullFlushes runtime.lullFlushes
func lullFlushes(does bool)
`

// A batchSearch has the signs of a batch. One that is neither global nor limited may well be a single request's.
type batchSearch struct {
	*types.Info
	filled, global, limited map[cell]bool
	emptyUntil              map[cell]token.Pos  // the end of the last block that empties it
	emptiers                map[cell][]ast.Node // the functions that do
	copies                  graph               // to local variables and results
}

// findBatches returns where a function that empties a batch names it, with the local variables and the functions that get items from there.
// A list that is read in one function and emptied in another is more often a table, as of routes or of connections.
func findBatches(shards []*shard) map[cell]bool {
	b := batchSearch{nil, map[cell]bool{}, map[cell]bool{}, map[cell]bool{}, map[cell]token.Pos{}, map[cell][]ast.Node{}, graph{}}
	visit := func(note func(*batchSearch, ast.Node, []ast.Node)) {
		for _, s := range shards {
			b.Info = s.Info
			for _, file := range s.files {
				ast.PreorderStack(file, nil, func(node ast.Node, around []ast.Node) bool { note(&b, node, around); return true })
			}
		}
	}
	visit((*batchSearch).noteSigns)
	batches := map[cell]bool{}
	for c := range b.filled {
		for _, function := range b.emptiers[c] {
			in := shards[slices.IndexFunc(shards, func(s *shard) bool { return s.has(function.Pos()) })]
			for node := range ast.Preorder(function) {
				if name, ok := node.(*ast.Ident); ok && c != token.NoPos && (b.global[c] || b.limited[c]) && cellOf(in.Info, name) == c && name.Pos() != c {
					batches[name.Pos()] = true
				}
			}
		}
	}
	if len(batches) > 0 {
		visit((*batchSearch).noteCopies)
	}
	return spread(batches, b.copies)
}

func (b *batchSearch) noteSigns(node ast.Node, around []ast.Node) {
	switch node := node.(type) {
	case *ast.BinaryExpr:
		length, ok := node.X.(*ast.CallExpr)
		if ok && len(length.Args) == 1 && types.ExprString(length.Fun) == "len" && node.Op.Precedence() == token.EQL.Precedence() {
			if limit := types.ExprString(node.Y); limit != "0" && limit != "1" {
				b.limited[cellOf(b.Info, length.Args[0])] = true
			}
		}
	case *ast.AssignStmt:
		for i, place := range node.Lhs {
			if len(node.Lhs) == len(node.Rhs) && isEmptyList(node.Rhs[i]) && node.Tok == token.ASSIGN && !setsUp(around) {
				c := cellOf(b.Info, place)
				b.emptyUntil[c], b.emptiers[c] = around[len(around)-1].End(), append(b.emptiers[c], innermostFunction(around))
			}
		}
		list := appendedTo(node)
		if list == nil || !extends(b.Info, node) || !holdsItems(b.TypeOf(list)) {
			return
		}
		c := cellOf(b.Info, list)
		until := b.emptyUntil[c]
		isScratch := node.Pos() < until && until <= around[0].End() // it has just been emptied
		if root, ok := b.Uses[rootOf(list)].(*types.Var); ok && !isScratch && outlastsCall(root, list, around) {
			b.filled[c] = true
			b.global[c] = b.global[c] || root.Kind() == types.PackageVar && !is[*ast.IndexExpr](list) // an entry may be one user's
		}
	}
}

var setUpName = regexp.MustCompile(`^(main$|(?i:init|new|setup))`)

// setsUp reports whether the innermost function is one that gives lists their first values.
func setsUp(around []ast.Node) bool {
	function, ok := innermostFunction(around).(*ast.FuncDecl)
	return ok && setUpName.MatchString(function.Name.Name)
}

func innermostFunction(around []ast.Node) ast.Node {
	for _, node := range slices.Backward(around) {
		if is[*ast.FuncLit](node) {
			return node
		}
	}
	return around[1]
}

func isEmptyList(value ast.Expr) bool {
	switch value := value.(type) {
	case *ast.CompositeLit:
		return len(value.Elts) == 0
	case *ast.CallExpr:
		return types.ExprString(value.Fun) == "make"
	case *ast.Ident:
		return value.Name == "nil"
	}
	return isMeasure(value)
}

// holdsItems is false for text, which is sent whole, and for functions, which are often a request's own hooks.
func holdsItems(typ types.Type) bool {
	if !isKnown(typ) {
		return false
	}
	list, ok := typ.Underlying().(*types.Slice)
	return ok && !types.Identical(list.Elem(), types.Typ[types.Byte]) && !holdsFunction(list)
}

// outlastsCall reports whether the next call of the innermost function may find a list again. A literal that has a name is its function's helper.
func outlastsCall(root *types.Var, list ast.Expr, around []ast.Node) bool {
	if root.Kind() == types.PackageVar || !is[*ast.Ident](list) && (root.Kind() == types.RecvVar || root.Kind() == types.ParamVar) {
		return true
	}
	for i, node := range around {
		if is[*ast.FuncLit](node) && root.Pos() < node.Pos() && !is[*ast.AssignStmt](around[i-1]) {
			return true
		}
	}
	return false
}

func (b *batchSearch) noteCopies(node ast.Node, around []ast.Node) {
	copyTo := func(value ast.Expr, places ...ast.Expr) {
		for _, place := range places {
			if v, ok := b.ObjectOf(rootOf(place)).(*types.Var); ok && (v.Kind() == types.LocalVar || v.Kind() == types.ResultVar) && carriesData(v.Type()) && !b.filled[v.Pos()] {
				b.copies.add(cellsIn(b.Info, value), v.Pos())
			}
		}
	}
	switch node := node.(type) {
	case *ast.AssignStmt:
		for i, place := range node.Lhs {
			if is[*ast.Ident](place) || isMessage(b.TypeOf(rootOf(place))) {
				copyTo(node.Rhs[min(i, len(node.Rhs)-1)], place)
			}
		}
	case *ast.ValueSpec:
		for i := 0; i < len(node.Names) && node.Values != nil; i++ {
			copyTo(node.Values[min(i, len(node.Values)-1)], node.Names[i])
		}
	case *ast.RangeStmt:
		copyTo(node.X, node.Value)
	case *ast.ReturnStmt:
		for _, value := range node.Results {
			b.copies.add(cellsIn(b.Info, value), functionAround(around))
		}
	}
}

// cellsIn returns the variables, fields and functions from which a value may have data, and where it names them.
func cellsIn(info *types.Info, value ast.Expr) (cells []cell) {
	ast.Inspect(value, func(node ast.Node) bool {
		e, isExpr := node.(ast.Expr)
		if !isExpr || is[*ast.KeyValueExpr](e) {
			return isExpr
		}
		if is[*ast.FuncLit](e) || isMeasure(e) || !carriesData(info.TypeOf(e)) {
			return false
		}
		if name, ok := e.(*ast.Ident); ok {
			cells = append(cells, cellOf(info, name), name.Pos())
		}
		return true
	})
	return cells
}

// flusher edits a function that gives a batch's items to a call, and reports whether it does.
func (m *messageEditor) flusher(head ast.Node, signature *ast.FuncType, body *ast.BlockStmt) bool {
	if len(m.batches) == 0 {
		return false
	}
	var loopEnd token.Pos // that of the last loop over a batch
	edits := len(m.late)
	ast.PreorderStack(body, nil, func(node ast.Node, around []ast.Node) bool {
		stmt, ok := node.(ast.Stmt)
		if !ok || node == body || is[*ast.CaseClause](stmt) || is[*ast.CommClause](stmt) || !slices.Contains(statementsOf(around[len(around)-1]), stmt) {
			return !is[*ast.FuncLit](node)
		}
		calls, flushes := m.callsIn(stmt, false)
		if loop, ok := stmt.(*ast.RangeStmt); ok && hasAny(m.batches, cellsIn(m.Info, loop.X)) {
			if flushes, _ = m.callsIn(loop, true); flushes {
				loopEnd = max(loopEnd, loop.End())
			}
		} else if stmt.Pos() < loopEnd {
			return true
		}
		if flushes || calls && len(m.late) > edits {
			m.late = append(m.late, Edit{At: stmt.Pos(), Text: fmt.Sprintf("lullFlushes(%t); ", flushes)})
		}
		return true
	})
	if len(m.late) == edits {
		return false
	}
	context := "nil"
	if contexts := m.contextsOf(signature); len(contexts) == 1 {
		context = contexts[0]
	}
	m.early = append(m.early, Edit{At: body.Lbrace + 1, Text: m.onLineOf(head, body.Lbrace+1, "defer lullLeaveFlusher(lullEnterFlusher("+context+")); ")})
	return true
}

// callsIn reports whether a statement calls any function, and whether it gives one some item of a batch.
func (m *messageEditor) callsIn(stmt ast.Stmt, withBlocks bool) (calls, flushes bool) {
	var visit func(ast.Node) bool
	visit = func(node ast.Node) bool {
		if call, ok := node.(*ast.CallExpr); ok && m.Types[call.Fun].IsValue() && !m.Types[call.Fun].IsBuiltin() {
			given := call.Args
			if method, ok := call.Fun.(*ast.SelectorExpr); ok {
				given = append(slices.Clip(given), method.X)
			}
			calls, flushes = true, flushes || slices.ContainsFunc(given, func(e ast.Expr) bool { return hasAny(m.batches, cellsIn(m.Info, e)) })
		}
		return withBlocks || inHead(node, visit)
	}
	ast.Inspect(stmt, visit)
	return calls, flushes
}
