package keep

// An encoder or a buffered writer puts what it is given in the buffer that it was made with.

import (
	"go/ast"
	"go/token"
	"go/types"
	"strings"
)

// writers has what tells which buffers a call may add to.
type writers struct {
	wraps   graph         // from a writer to those that it writes to
	buffers map[cell]cell // with the root of each
	poured  []write       // into what may be a writer
}

// wrap notes the writers that a value was made with.
func (r flowReader) wrap(writer cell, value ast.Expr) {
	call, ok := value.(*ast.CallExpr)
	if !ok {
		if typ := r.TypeOf(value); is[*types.Pointer](typ) && isWriter(typ) && isContainer(typ, r.path) { // a second name for a buffer
			r.wraps.add([]cell{cellOf(r.Info, withoutAddress(value))}, writer)
			r.buffers[writer] = writer
		}
		return
	}
	for _, inner := range r.writersGiven(call) {
		place := withoutAddress(inner)
		r.wraps.add([]cell{writer}, cellOf(r.Info, place))
		if is[*ast.CallExpr](inner) {
			r.wrap(writer, inner)
		} else if place != inner || isContainer(r.TypeOf(inner), r.path) {
			r.buffers[cellOf(r.Info, place)] = cellOf(r.Info, rootOf(place))
		}
	}
}

// writersGiven returns the arguments that a call takes as an io.Writer.
func (r flowReader) writersGiven(call *ast.CallExpr) (given []ast.Expr) {
	signature, ok := r.TypeOf(call.Fun).(*types.Signature)
	for i := 0; ok && i < min(len(call.Args), signature.Params().Len()); i++ {
		if typ := signature.Params().At(i).Type(); types.IsInterface(typ) && isWriter(typ) {
			given = append(given, call.Args[i])
		}
	}
	return given
}

func isWriter(typ types.Type) bool {
	method, _, _ := types.LookupFieldOrMethod(typ, false, nil, "Write")
	return method != nil
}

func (r flowReader) pour(call *ast.CallExpr) {
	into := r.writersGiven(call)
	if method, ok := call.Fun.(*ast.SelectorExpr); ok && r.Selections[method] != nil {
		into = append(into, method.X)
	}
	for _, writer := range into {
		for _, argument := range call.Args {
			r.poured = append(r.poured, write{from: r.sources(argument), place: cellOf(r.Info, writer), root: cellOf(r.Info, rootOf(writer))})
		}
	}
}

// emptiedBy returns x for the statements x.Reset() and x.Truncate(0), and otherwise nil.
func emptiedBy(stmt ast.Stmt) ast.Expr {
	if alone, ok := stmt.(*ast.ExprStmt); ok {
		if call, ok := alone.X.(*ast.CallExpr); ok {
			if method, ok := call.Fun.(*ast.SelectorExpr); ok && (method.Sel.Name == "Reset" || strings.HasSuffix(types.ExprString(call), ".Truncate(0)")) {
				return method.X
			}
		}
	}
	return nil
}

// writeToBuffers adds the writes that go through writers.
func (f *flows) writeToBuffers() {
	inner := map[cell]map[cell]bool{}
	for _, w := range f.poured {
		if inner[w.place] == nil {
			inner[w.place] = f.writersWithin(w.place)
		}
		for c := range inner[w.place] {
			if root, ok := f.buffers[c]; ok {
				f.writes = append(f.writes, write{from: w.from, place: c, root: root}, write{from: w.from, place: c, root: w.root})
			}
		}
	}
}

func (f *flows) writersWithin(writer cell) map[cell]bool {
	inner := map[cell]bool{}
	for name := range spread(map[cell]bool{writer: true}, f.aliased) {
		for _, c := range f.wraps[name] {
			inner[c] = true
		}
	}
	return spread(inner, f.wraps)
}

// withoutAddress returns x for &x, and any other expression as it is.
func withoutAddress(e ast.Expr) ast.Expr {
	if address, ok := e.(*ast.UnaryExpr); ok && address.Op == token.AND {
		return address.X
	}
	return e
}
