package inspect

import (
	"reflect"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/proc"
)

// Most of what a caller's variables lead to is not the request but the machinery
// that serves it: servers, clients and pools. It is the same in every capture and
// made up four fifths of one, so a recording keeps only its plain fields.

// isMachinery reports whether a type is a function, a channel or a lock, or a
// struct that has one at most the given number of structs down.
func isMachinery(typ godwarf.Type, levels int) bool {
	if name := typeName(typ); strings.HasPrefix(name, "sync.") || strings.HasPrefix(name, "sync/atomic.") {
		return true
	}
	switch typ := godwarf.ResolveTypedef(typ).(type) {
	case *godwarf.FuncType, *godwarf.ChanType:
		return true
	case *godwarf.PtrType:
		_, toStruct := godwarf.ResolveTypedef(typ.Type).(*godwarf.StructType)
		return toStruct && isMachinery(typ.Type, levels)
	case *godwarf.StructType:
		return levels > 0 && slices.ContainsFunc(typ.Field, func(field *godwarf.StructField) bool {
			return !slices.Contains(protobufFields, field.Name) && isMachinery(field.Type, levels-1)
		})
	}
	return false
}

const machineryLevels = 2

// isLeftOut reports whether a field of machinery is itself more than plain data.
func isLeftOut(field godwarf.Type) bool {
	return is[*godwarf.InterfaceType](godwarf.ResolveTypedef(field)) && typeName(field) != "error" || isMachinery(field, machineryLevels)
}

// withoutMachinery returns a struct, or a pointer to one, with only its plain fields, so
// that the others are never read. It also counts them all. Any other type gives nil.
func withoutMachinery(typ godwarf.Type) (plain godwarf.Type, fields int64) {
	switch typ := typ.(type) {
	case *godwarf.TypedefType:
		if plain, fields = withoutMachinery(typ.Type); plain != nil {
			return &godwarf.TypedefType{CommonType: typ.CommonType, Type: plain}, fields
		}
	case *godwarf.PtrType:
		if is[*godwarf.StructType](godwarf.ResolveTypedef(typ.Type)) {
			if plain, fields = withoutMachinery(typ.Type); plain != nil {
				return &godwarf.PtrType{CommonType: typ.CommonType, Type: plain}, fields
			}
		}
	case *godwarf.StructType:
		pruned := *typ
		pruned.Name = typeName(typ)
		pruned.Field = slices.DeleteFunc(slices.Clone(typ.Field[:min(len(typ.Field), localLoad.MaxStructFields)]),
			func(field *godwarf.StructField) bool { return isLeftOut(field.Type) })
		return &pruned, int64(len(typ.Field))
	}
	return nil, 0
}

func behindPointers(v *proc.Variable) *proc.Variable {
	for (v.Kind == reflect.Pointer || v.Kind == reflect.Interface) && len(v.Children) == 1 {
		v = &v.Children[0]
	}
	return v
}

// dropMachinery does the same to a loaded value, whose type may not have been known before.
func dropMachinery(v *proc.Variable) {
	if v.RealType == nil || !isMachinery(v.RealType, machineryLevels) {
		return
	}
	v.Children = slices.DeleteFunc(v.Children, func(field proc.Variable) bool {
		return v.Kind != reflect.Struct || field.DwarfType != nil && isLeftOut(field.DwarfType)
	})
}
