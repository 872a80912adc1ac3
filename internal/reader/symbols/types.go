package symbols

import (
	"debug/dwarf"
	"maps"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/reader/debuginfo"
)

// A typeRef is where a type's entry is.
type typeRef struct {
	module int32
	offset dwarf.Offset
}

// indexTypes prefers the first type of a name. The linker puts all of Go's in a unit of the runtime's.
func indexTypes(units []*Unit) map[string]typeRef {
	count := 0
	for _, unit := range indexed(units) {
		count += len(unit.index().types)
	}
	byName := make(map[string]typeRef, count)
	for _, unit := range slices.Backward(units) {
		for _, entry := range slices.Backward(unit.index().types) {
			byName[entry.name] = typeRef{int32(unit.Module.Index), entry.offset}
		}
	}
	return byName
}

// Type finds one by the linker's name for it, or returns nil.
func (t *Table) Type(name string) godwarf.Type {
	ref, ok := t.types()[name]
	if !ok && strings.HasPrefix(name, "C.") {
		ref, ok = t.cTypes()[name]
	}
	if !ok {
		return nil
	}
	typ, _ := t.Modules[ref.module].TypeAt(ref.offset)
	return typ
}

// TypeNames returns the names of all types, in no order.
func (t *Table) TypeNames() []string {
	return slices.AppendSeq(slices.Collect(maps.Keys(t.types())), maps.Keys(t.cTypes()))
}

// TypeAt decodes a type and all that it refers to. Each has one value, so they can be
// compared. Common().Index is that of the module.
func (m *Module) TypeAt(offset dwarf.Offset) (godwarf.Type, error) {
	if typ, ok := m.readTypes.Load(offset); ok {
		return typ.(godwarf.Type), nil
	}
	typ, err := m.decodeType(offset)
	if err != nil {
		return nil, err
	}
	m.readTypes.Store(offset, typ)
	return typ, nil
}

func (m *Module) decodeType(offset dwarf.Offset) (typ godwarf.Type, err error) {
	defer debuginfo.Catch(&err)
	m.decoding.Lock()
	defer m.decoding.Unlock()
	if typ, ok := m.decoded[offset]; ok { // ReadType would write to it, while others read
		return typ, nil
	}
	typ, err = godwarf.ReadType(m.data, m.Index, offset, m.decoded)
	if m.Index > 0 { // ReadType numbers only the type that it returns
		for _, other := range m.decoded {
			if other.Common().Index == 0 {
				other.Common().Index = m.Index
			}
		}
	}
	return typ, err
}

// Descriptor returns the offset of the runtime's record of a type among those of its module, or zero.
func (t *Table) Descriptor(typ godwarf.Type) uint64 {
	offset, _ := t.Modules[typ.Common().Index].Entry(typ.Common().Offset).Val(godwarf.AttrGoRuntimeType).(uint64)
	return offset
}

// Described is the inverse of Descriptor. It returns nil if there is no such type.
func (m *Module) Described(descriptor uint64) godwarf.Type {
	offset, ok := m.described()[descriptor]
	if !ok {
		return nil
	}
	typ, _ := m.TypeAt(offset)
	return typ
}

// indexDescriptors prefers the first entry for each.
func (m *Module) indexDescriptors() map[uint64]dwarf.Offset {
	offsets := map[uint64]dwarf.Offset{}
	for _, unit := range slices.Backward(m.table.byPackage["runtime"]) {
		for _, entry := range slices.Backward(unit.index().types) {
			if entry.descriptor != 0 && unit.Module == m {
				offsets[uint64(entry.descriptor)] = entry.offset
			}
		}
	}
	return offsets
}
