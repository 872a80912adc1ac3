package keep

import (
	"go/types"
	"slices"
)

const wordSize = 8

var sizes = types.SizesFor("gc", "amd64")

// isKnown reports false for a type that the checker could not work out.
func isKnown(typ types.Type) bool { return typ != nil && typ.Underlying() != types.Typ[types.Invalid] }

// parts returns the types of the values that lie within one of a type, or else the type itself.
func parts(typ types.Type) (list []types.Type) {
	switch under := typ.Underlying().(type) {
	case *types.Struct:
		for field := range under.Fields() {
			list = append(list, parts(field.Type())...)
		}
		return list
	case *types.Array:
		if under.Len() == 0 {
			return nil
		}
		return parts(under.Elem())
	}
	return []types.Type{typ}
}

// isOpen reports whether a type's layout depends on a type argument, or is not known.
func isOpen(typ types.Type) bool {
	switch under := typ.Underlying().(type) {
	case *types.Struct:
		return slices.ContainsFunc(slices.Collect(under.Fields()), func(field *types.Var) bool { return isOpen(field.Type()) })
	case *types.Array:
		return under.Len() < 0 || isOpen(under.Elem())
	}
	return !isKnown(typ) || is[*types.TypeParam](types.Unalias(typ))
}

// namesTypeParameter reports whether compiled code may know a type only by its shape.
func namesTypeParameter(typ types.Type) bool {
	switch typ := types.Unalias(typ).(type) {
	case *types.TypeParam:
		return true
	case *types.Named:
		return slices.ContainsFunc(slices.Collect(typ.TypeArgs().Types()), namesTypeParameter)
	case *types.Struct:
		return slices.ContainsFunc(slices.Collect(typ.Fields()), func(field *types.Var) bool { return namesTypeParameter(field.Type()) })
	case *types.Map:
		return namesTypeParameter(typ.Key()) || namesTypeParameter(typ.Elem())
	case interface{ Elem() types.Type }:
		return namesTypeParameter(typ.Elem())
	}
	return false
}

// sizeOf takes an open type for a word, which most type arguments are.
func sizeOf(typ types.Type) int64 {
	if isOpen(typ) {
		return wordSize
	}
	return sizes.Sizeof(typ)
}

// hasPointers reports whether every value of a type is sure to have one.
func hasPointers(typ types.Type) bool {
	return slices.ContainsFunc(parts(typ), func(part types.Type) bool {
		basic, isBasic := part.Underlying().(*types.Basic)
		return !isOpen(part) && (!isBasic || basic.Kind() == types.String || basic.Kind() == types.UnsafePointer)
	})
}

// fitsRegisters reports whether the optimiser may keep a variable of a type out of memory.
func fitsRegisters(typ types.Type) bool {
	array, isArray := typ.Underlying().(*types.Array)
	return sizeOf(typ) <= 4*wordSize && (!isArray || array.Len() <= 1)
}
