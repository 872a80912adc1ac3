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

// dropMachinery leaves out the fields of a loaded value that are machinery, if it is such itself.
func dropMachinery(v *proc.Variable) {
	for (v.Kind == reflect.Pointer || v.Kind == reflect.Interface) && len(v.Children) == 1 {
		v = &v.Children[0]
	}
	if v.RealType == nil || !isMachinery(v.RealType, machineryLevels) {
		return
	}
	v.Children = slices.DeleteFunc(v.Children, func(field proc.Variable) bool {
		return v.Kind != reflect.Struct || field.Kind == reflect.Interface && field.TypeString() != "error" ||
			field.DwarfType != nil && isMachinery(field.DwarfType, machineryLevels)
	})
}
