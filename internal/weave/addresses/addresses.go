// Package addresses finds, from checked types, where a program may use an address as a number.
// The objects that a private step makes have made-up addresses, so nothing that follows from such a number is certain.
package addresses

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"

	"golang.org/x/tools/go/types/typeutil"
)

// Uses are those of one file.
type Uses struct {
	// Lines have a value of type unsafe.Pointer, under any name. Go has no other way from a pointer to a number.
	Lines []int `json:"lines,omitempty"`
	// Escapes says that the file may keep a pointer of the wrong type. Any line of the program may then read an address through that pointer.
	Escapes bool `json:"escapes,omitempty"`
}

// Find returns the uses in a file that has no type errors.
func Find(positions *token.FileSet, file *ast.File, info *types.Info) (uses Uses) {
	isUnsafe := func(e ast.Expr) bool { return info.Types[e].IsValue() && mayBeUnsafePointer(info.TypeOf(e)) }
	ast.PreorderStack(file, nil, func(n ast.Node, outer []ast.Node) bool {
		if e, ok := n.(ast.Expr); ok && isUnsafe(e) {
			for line := positions.Position(e.Pos()).Line; line <= positions.Position(e.End()).Line; line++ {
				uses.Lines = append(uses.Lines, line)
			}
		}
		if call, ok := n.(*ast.CallExpr); ok && slices.ContainsFunc(call.Args, isUnsafe) {
			uses.Escapes = uses.Escapes || escapes(call, outer, info)
		}
		return true
	})
	slices.Sort(uses.Lines)
	uses.Lines = slices.Compact(uses.Lines)
	return uses
}

// mayBeUnsafePointer is also true of a type parameter whose constraint names such a type.
func mayBeUnsafePointer(typ types.Type) bool {
	switch typ := typ.Underlying().(type) {
	case *types.Interface:
		return slices.ContainsFunc(slices.Collect(typ.EmbeddedTypes()), mayBeUnsafePointer)
	case *types.Union:
		return slices.ContainsFunc(slices.Collect(typ.Terms()), func(term *types.Term) bool { return mayBeUnsafePointer(term.Type()) })
	case *types.Basic:
		return typ.Kind() == types.UnsafePointer
	}
	return false
}

// escapes reports whether a call or a conversion of an unsafe.Pointer may leave something behind that reads pointers as numbers.
func escapes(call *ast.CallExpr, outer []ast.Node, info *types.Info) bool {
	if !info.Types[call.Fun].IsType() {
		callee := typeutil.StaticCallee(info, call)
		return callee != nil && callee.Pkg() != nil && callee.Pkg().Path() == "reflect" // as NewAt does
	}
	if _, isBasic := info.TypeOf(call).Underlying().(*types.Basic); isBasic {
		return false
	}
	from := pointedTo(call.Args[0], info)
	if !isCopiedAtOnce(outer) {
		return from == nil || hasPointers(from)
	}
	if to, ok := info.TypeOf(call).Underlying().(*types.Pointer); ok && !hasPointers(to.Elem()) {
		return false // only this line reads a number
	}
	switch from := from.(type) { // the usual casts between a string and bytes
	case *types.Slice:
		return hasPointers(from.Elem())
	case *types.Basic:
		return from.Kind() != types.String
	}
	return true
}

// pointedTo returns the underlying type of *p for unsafe.Pointer(p), and nil for any other expression.
func pointedTo(e ast.Expr, info *types.Info) types.Type {
	if call, ok := ast.Unparen(e).(*ast.CallExpr); ok && info.Types[call.Fun].IsType() {
		if pointer, ok := info.TypeOf(call.Args[0]).Underlying().(*types.Pointer); ok {
			return pointer.Elem().Underlying()
		}
	}
	return nil
}

// isCopiedAtOnce reports whether the nodes around a pointer only read or write what it points to, and take no address in that.
func isCopiedAtOnce(outer []ast.Node) bool {
	outer = slices.DeleteFunc(slices.Clone(outer), func(n ast.Node) bool { _, is := n.(*ast.ParenExpr); return is })
	if _, isStar := outer[len(outer)-1].(*ast.StarExpr); !isStar {
		return false
	}
	switch around := outer[len(outer)-2].(type) {
	case *ast.UnaryExpr:
		return around.Op != token.AND
	case *ast.SelectorExpr, *ast.IndexExpr, *ast.SliceExpr:
		return false
	}
	return true
}

// hasPointers is true when in doubt, as of a type parameter.
func hasPointers(typ types.Type) bool {
	switch typ := typ.Underlying().(type) {
	case *types.Basic:
		return typ.Info()&(types.IsNumeric|types.IsBoolean) == 0
	case *types.Array:
		return hasPointers(typ.Elem())
	case *types.Struct:
		return slices.ContainsFunc(slices.Collect(typ.Fields()), func(field *types.Var) bool { return hasPointers(field.Type()) })
	}
	return true
}
