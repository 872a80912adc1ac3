package variables

import (
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/reader/history"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/symbols"
)

// The source does not show what is assigned through a pointer, and a method's call may take one without an &. If the code
// takes the address too, the variable's slot has each value. But once the call is inlined, the optimiser may do without it.

// mayBeAddressed reports whether the source may take the address of some of an optimised variable.
func (f *function) mayBeAddressed(q query) bool {
	return f.isOptimised() && q.history != nil && slices.ContainsFunc(q.history.Paths, func(p history.Path) bool { return f.takesAddress(q.typ, p.Steps()) })
}

func (f *function) takesAddress(typ godwarf.Type, steps []string) bool {
	if len(steps) == 0 {
		return false
	}
	step := steps[0]
	if step == history.AddressStep {
		return true
	}
	switch under := underlying(typ).(type) {
	case *godwarf.PtrType, *godwarf.InterfaceType:
		return false
	case *godwarf.ArrayType:
		if step == history.ElementStep {
			return f.takesAddress(under.Type, steps[1:])
		}
	case *godwarf.StructType:
		if i := slices.IndexFunc(under.Field, func(field *godwarf.StructField) bool { return field.Name == step }); i >= 0 {
			return f.takesAddress(under.Field[i].Type, steps[1:])
		}
		if promotes(under, step, nil) {
			return slices.ContainsFunc(under.Field, func(field *godwarf.StructField) bool {
				return field.Embedded && promotes(field.Type, step, nil) && f.takesAddress(field.Type, steps)
			})
		}
	}
	return step != history.ElementStep && !f.callsByValue(typ, step)
}

// promotes reports whether a type has a field of a name, itself or in what it embeds.
func promotes(typ godwarf.Type, name string, within []*godwarf.StructType) bool {
	structure, ok := underlying(pointee(typ)).(*godwarf.StructType)
	return ok && !slices.Contains(within, structure) && slices.ContainsFunc(structure.Field, func(field *godwarf.StructField) bool {
		return field.Name == name || field.Embedded && promotes(field.Type, name, append(within, structure))
	})
}

var typeArguments = lazy.Regexp(`\[.*\]`)

// callsByValue reports whether the code shows that a type's method takes no pointer.
func (f *function) callsByValue(typ godwarf.Type, method string) bool {
	wanted := typeArguments().ReplaceAllString(typ.Common().Name, "") + "." + method
	is := func(name string) bool {
		return strings.HasSuffix(name, method) && typeArguments().ReplaceAllString(name, "") == wanted
	}
	return slices.ContainsFunc(f.Inlines(), func(inner *symbols.Func) bool { return is(inner.Name) }) ||
		slices.ContainsFunc(f.code, func(in machine.Instruction) bool { return is(in.Callee) })
}

// exposesSlot reports whether the code takes an address within some bytes of the frame.
func (f *function) exposesSlot(own machine.Cell, size int64) bool {
	return slices.ContainsFunc(f.code[min(1, len(f.code)):], func(in machine.Instruction) bool {
		return in.Exposes.Kind == machine.Slot && touches(&in, own, size)
	})
}
