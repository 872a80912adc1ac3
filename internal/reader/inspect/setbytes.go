package inspect

import (
	"go/types"
	"slices"

	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/values"
	"lull.example/lull/internal/reader/variables"
)

// The compiler makes no copy for []byte(s) if it can prove that the program never writes to the slice. Such a slice has the string's
// own bytes, which may be read-only. The proof fails for a slice that is stored in the heap or in a global, so only a stack can hold one.

// MayBeString implements values.Space. It judges by the variables that the assignment names.
func (x *setter) MayBeString(addr, size uint64) bool {
	search := byteSearch{setter: x, wanted: variables.Span{Start: addr, End: addr + size}, seen: map[typedAddress]bool{}}
	for _, v := range x.located {
		if size > 0 && search.finds(v) {
			return true
		}
	}
	return false
}

// A byteSearch looks on the stack for a slice of some bytes, or a pointer to them.
type byteSearch struct {
	*setter
	wanted variables.Span
	seen   map[typedAddress]bool
}

type typedAddress struct {
	typ  types.Type
	addr uint64
}

func (s byteSearch) finds(v expr.Value) bool {
	if region, _ := s.Region(v.Addr); region != values.Stack && !expr.IsTemporary(v.Addr) || s.seen[typedAddress{v.Type, v.Addr}] {
		return false
	}
	s.seen[typedAddress{v.Type, v.Addr}] = true
	var parts []expr.Value
	switch typ := v.Type.Underlying().(type) {
	case *types.Struct:
		for i := range typ.NumFields() {
			parts = append(parts, v.Field(i))
		}
	case *types.Array:
		if _, isBasic := typ.Elem().Underlying().(*types.Basic); !isBasic && v.Size() > 0 {
			for i := range typ.Len() {
				parts = append(parts, v.As(typ.Elem()).Next(i))
			}
		}
	case *types.Interface:
		inner, err := v.Dynamic()
		return err == nil && inner.Type != nil && s.finds(inner)
	case *types.Pointer:
		return s.findsBehind(v, typ.Elem())
	case *types.Slice:
		length, _ := v.Len()
		capacity, _ := v.Cap() // the code may have dropped it
		return s.findsBehind(v, types.NewArray(typ.Elem(), max(length, capacity, 0)))
	}
	return slices.ContainsFunc(parts, s.finds)
}

// findsBehind follows a value's first word. If that cannot be read, the assignment has not followed it either.
func (s byteSearch) findsBehind(v expr.Value, typ types.Type) bool {
	addr, err := v.Word(0)
	if err != nil || addr == 0 {
		return false
	}
	inner := v.Image.At(typ, addr)
	if array, ok := typ.Underlying().(*types.Array); ok {
		typ = array.Elem()
	}
	if !types.Identical(typ.Underlying(), types.Typ[types.Byte]) {
		return s.finds(inner)
	}
	isVariable := s.IsInBinary(addr) && !s.mem.File.IsConstant(s.mem.ToSymbols(addr))
	return !isVariable && s.wanted.Overlaps(variables.Span{Start: addr, End: addr + inner.Size()})
}
