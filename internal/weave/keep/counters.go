package keep

// A map that counts keeps its keys. That makes it a store only if the package can get them back.

import (
	"go/ast"
	"go/types"
	"slices"

	"golang.org/x/tools/go/types/typeutil"
)

// counters has maps by their underlying type, which all names of one map share.
type counters struct {
	counts   map[string][]write
	isListed map[string]bool // some code may take the keys out
	isGiven  map[cell]bool   // fields that another package may read
}

func mapOf(typ types.Type) *types.Map {
	if !isKnown(typ) {
		return nil
	}
	m, _ := typ.Underlying().(*types.Map)
	return m
}

// kindOf is the same for an alias of a key's or a count's type.
func kindOf(m *types.Map) string {
	return m.Key().Underlying().String() + " " + m.Elem().Underlying().String()
}

// count notes a place that is added to, as in counts[key]++ or totals[key] += n.
func (r flowReader) count(place ast.Expr) {
	entry, ok := place.(*ast.IndexExpr)
	if !ok {
		return
	}
	if m := mapOf(r.TypeOf(entry.X)); m != nil {
		w := write{from: r.sources(entry.Index), place: cellOf(r.Info, entry), root: cellOf(r.Info, rootOf(entry))}
		r.counts[kindOf(m)] = append(r.counts[kindOf(m)], w)
		if is[*types.TypeParam](m.Key()) || is[*types.TypeParam](m.Elem()) { // its users know it by other types
			r.isListed[kindOf(m)] = true
		}
	}
}

// noteListing notes each use of a map that is not known to leave its keys inside.
func (r flowReader) noteListing(e ast.Expr, parent ast.Node) {
	m := mapOf(r.TypeOf(e))
	if m == nil || !r.Types[e].IsValue() {
		return
	}
	hides := false
	switch parent := parent.(type) {
	case *ast.IndexExpr:
		hides = true
	case *ast.AssignStmt:
		hides = slices.Contains(parent.Lhs, e)
	case *ast.SelectorExpr:
		hides = r.isOwn(r.Uses[parent.Sel])
	case *ast.CallExpr:
		hides = isMeasure(parent)
		if callee, i := typeutil.StaticCallee(r.Info, parent), slices.Index(parent.Args, e); callee != nil && r.isOwn(callee) {
			parameters := callee.Origin().Signature().Params()
			hides = i >= 0 && i < parameters.Len() && types.Identical(parameters.At(i).Type().Underlying(), m)
		}
	}
	call, isCall := e.(*ast.CallExpr)
	if isNew := is[*ast.CompositeLit](e) || isCall && types.ExprString(call.Fun) == "make"; !hides && !isNew {
		r.isListed[kindOf(m)] = true
	}
}

// listWithin notes the fields of the structs that a call gives to another package.
func (r flowReader) listWithin(call *ast.CallExpr) {
	for _, whole := range wholesGiven(r.Info, call, r.path) {
		eachField(r.TypeOf(whole), "", func(field *types.Var, _ string) bool {
			r.isGiven[field.Pos()] = true
			return true
		})
	}
}

func (f *flows) isOwn(v types.Object) bool {
	return v != nil && v.Pkg() != nil && v.Pkg().Path() == f.path
}

func (f *flows) writeListedCounts() {
	for typ, writes := range f.counts {
		for _, w := range writes {
			if f.isListed[typ] || f.isGiven[w.place] {
				f.writes = append(f.writes, w)
			}
		}
	}
}
