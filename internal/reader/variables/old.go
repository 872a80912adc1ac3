package variables

import (
	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/token/abi"
)

// Stored hits and snapshots may be of programs that an earlier release built. It wrote each slot's place
// in a name, and copied only variables that never change. Nothing stopped the compiler from dropping a store.

// findOld is findKept for such a program.
func (x *lister) findOld(v *Variable, k keeper) bool {
	if v.entry == nil {
		return false
	}
	isCopy, selected := abi.IsOldCopy(k.name)
	if isCopy {
		switch underlying(v.Declared).(type) {
		case *godwarf.PtrType, *godwarf.InterfaceType:
		case *godwarf.ArrayType:
			return false
		default:
			if selected { // a method may change it
				return false
			}
		}
		_, line := declaredAs(k.entry)
		if typeOf(x.Compiled, k.entry) != v.Declared || line >= x.Line {
			return false
		}
		k = x.keepers[abi.Variable{Name: k.name, Line: line}]
	}
	size := v.Declared.Size()
	own, ok := oldSlot(k, v.Declared)
	if !ok || v.Argument && x.Line <= v.Line || !own.IsHome() && !x.isFilled(v, own, v.Declared) || !x.isStored(v, wholeIn(own, size)[0]) {
		return false
	}
	v.home, v.Pieces, v.Inferred = inSlot, x.settled(v, own, size, false), true
	if isCopy {
		v.home, v.Pieces = copied, x.withEquals(v.Pieces, v, v.Declared)
	}
	return true
}

func oldSlot(k keeper, typ godwarf.Type) (machine.Cell, bool) {
	at, ok := abi.OldSlot(k.name, typ.Size(), alignmentOf(typ))
	return machine.Cell{Kind: machine.Slot, At: at}, ok
}

func alignmentOf(typ godwarf.Type) (align int64) {
	switch typ := underlying(typ).(type) {
	case *godwarf.StructType:
		for _, field := range typ.Field {
			align = max(align, alignmentOf(field.Type))
		}
		return max(align, 1)
	case *godwarf.ArrayType:
		return alignmentOf(typ.Type)
	case *godwarf.ComplexType:
		return typ.Size() / 2
	}
	return min(max(typ.Size(), 1), wordSize)
}
