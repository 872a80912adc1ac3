package keep

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
)

// outlivesAPointer reports whether a variable is still in use after a call, though some pointer in it is not. The
// compiler tracks the parts of a small variable one by one, unless it is pinned. Then the collector would keep that object.
func (e *editor) outlivesAPointer(v *variable) bool {
	if len(v.uses) == 0 || isOpen(v.Type()) {
		return false
	}
	last := v.uses[len(v.uses)-1].node.Pos()
	return slices.ContainsFunc(pointerParts(v.Type()), func(part string) bool {
		needed := v.Pos()
		if !v.isParameter() && !is[*ast.RangeStmt](v.declared.node) {
			needed = v.declared.node.End()
		}
		for _, use := range v.uses {
			if used := e.partUsed(v, use); used == part || used == wholeVariable {
				needed = max(needed, use.node.End())
			}
		}
		return e.callsBetween(v.owner.body, needed, last)
	})
}

// The parts of a variable, besides a struct's fields, which go by their names.
const (
	wholeVariable = "" // or else the pointer of a slice or a string
	lengthOnly    = "len()"
)

func pointerParts(typ types.Type) (names []string) {
	fields, isStruct := typ.Underlying().(*types.Struct)
	if !isStruct && hasPointers(typ) {
		return []string{wholeVariable}
	}
	for i := 0; isStruct && i < fields.NumFields(); i++ {
		if hasPointers(fields.Field(i).Type()) {
			names = append(names, fields.Field(i).Name())
		}
	}
	return names
}

func (e *editor) partUsed(v *variable, use mention) string {
	part, user := wholeVariable, use.parent()
	if selector, ok := user.(*ast.SelectorExpr); ok {
		fields, isStruct := v.Type().Underlying().(*types.Struct)
		if selection := e.Selections[selector]; isStruct && selection != nil && selection.Kind() == types.FieldVal {
			part, user = fields.Field(selection.Index()[0]).Name(), use.around[len(use.around)-2]
		}
	}
	if call, ok := user.(*ast.CallExpr); ok && (e.isBuiltin(call, "len") || e.isBuiltin(call, "cap")) && hasOwnLength(e.TypeOf(call.Args[0])) {
		return lengthOnly
	}
	return part
}

// hasOwnLength is false of a map or a channel, whose length is behind its pointer.
func hasOwnLength(typ types.Type) bool {
	return isKnown(typ) && (is[*types.Slice](typ.Underlying()) || is[*types.Basic](typ.Underlying()))
}

// callsBetween reports whether a body has a call that lies wholly between two places.
func (e *editor) callsBetween(body *ast.BlockStmt, from, to token.Pos) (found bool) {
	ast.Inspect(body, func(node ast.Node) bool {
		if node == nil || found || node.End() < from || node.Pos() > to {
			return false
		}
		if call, ok := node.(*ast.CallExpr); ok && call.Pos() >= from && call.End() <= to {
			found = e.ofCall(call) >= callCost
		}
		return true
	})
	return found
}
