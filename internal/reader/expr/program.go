package expr

import (
	"fmt"
	"go/types"
	"go/version"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
)

// A Build finds things in a program's debug information. Names are spelled as the linker
// spells them, and addresses are those of the symbols. What is not found is nil or false.
type Build interface {
	GoVersion() string
	// Packages returns the name of each package, by its path.
	Packages() map[string]string
	// Source returns what a package's files declare at their top level.
	Source(path string) []File
	Global(name string) (typ godwarf.Type, addr uint64)
	// Linked returns the address that the build's file has for a symbol's: see cond.Locate.
	Linked(addr uint64) (uint64, bool)
	// Constant finds an integer constant. The DWARF has no others, and calls untyped ones int.
	Constant(name string) (typ godwarf.Type, value int64)
	// Constants returns the constants of a type that its own package declares.
	Constants(typ godwarf.Type) []Constant
	Function(name string) (entry uint64, params, results []godwarf.Type)
	Type(name string) godwarf.Type
	// Results says how many of a function type's parameters, the last ones, are results.
	Results(typ *godwarf.FuncType) int
	// Descriptor says where the runtime's record of a type is, and Described is its inverse.
	Descriptor(typ godwarf.Type) (at Descriptor, ok bool)
	Described(at Descriptor) godwarf.Type
}

// A Descriptor locates a runtime type: Module is 0 for the executable, then counts its plugins.
type Descriptor struct {
	Module int
	Offset uint64
}

// A Constant is a named value of an integer type.
type Constant struct {
	Name  string // with no package
	Value int64
}

// A Program is one build's types, which it converts when they are first needed.
type Program struct {
	build   Build
	byEntry map[godwarf.Type]types.Type
	byName  map[string]types.Type
	entries map[types.Type]godwarf.Type
	sizes   map[types.Type]uint64
	offsets map[*types.Struct][]uint64
	layouts map[types.Type]*MapLayout
	members map[string]uint64 // see offset
}

// NewProgram reads nothing.
func NewProgram(build Build) *Program {
	return &Program{
		build: build, byEntry: map[godwarf.Type]types.Type{}, byName: map[string]types.Type{},
		entries: map[types.Type]godwarf.Type{}, sizes: map[types.Type]uint64{}, offsets: map[*types.Struct][]uint64{},
		layouts: map[types.Type]*MapLayout{}, members: map[string]uint64{},
	}
}

const wordSize = 8

var gcSizes = types.SizesFor("gc", "amd64")

// Size is unsafe.Sizeof.
func (p *Program) Size(typ types.Type) uint64 {
	typ = typ.Underlying()
	if size, ok := p.sizes[typ]; ok {
		return size
	}
	switch typ := typ.(type) {
	case *types.Array:
		return uint64(typ.Len()) * p.Size(typ.Elem())
	case *types.Basic:
		if typ.Info()&types.IsUntyped != 0 {
			return wordSize
		}
	}
	return uint64(gcSizes.Sizeof(typ))
}

// Offsets returns those of a struct's fields.
func (p *Program) Offsets(typ *types.Struct) []uint64 {
	if offsets, ok := p.offsets[typ]; ok {
		return offsets
	}
	var fields []*types.Var
	for field := range typ.Fields() {
		fields = append(fields, field)
	}
	var offsets []uint64
	for _, offset := range gcSizes.Offsetsof(fields) {
		offsets = append(offsets, uint64(offset))
	}
	return offsets
}

// Entry returns a type's DWARF, or nil if the build has none.
func (p *Program) Entry(typ types.Type) godwarf.Type {
	if entry := p.entries[typ]; entry != nil {
		return entry
	}
	return p.build.Type(linkName(typ))
}

// Lookup finds a type by the linker's name for it, or returns nil.
func (p *Program) Lookup(name string) types.Type {
	if entry := p.build.Type(name); entry != nil {
		return p.TypeOf(entry)
	}
	return nil
}

// Constants returns the named values of a defined integer type.
func (p *Program) Constants(typ types.Type) []Constant {
	if _, defined := typ.(*types.Named); !defined || p.Entry(typ) == nil {
		return nil
	}
	return p.build.Constants(p.Entry(typ))
}

// offset finds a field in one of the runtime's structs.
func (p *Program) offset(typeName, field string) (uint64, error) {
	key := typeName + "." + field
	if offset, ok := p.members[key]; ok {
		return offset, nil
	}
	found := entryField(p.build.Type(typeName), field)
	if found == nil {
		return 0, fmt.Errorf("this Go version's runtime has no %s", key)
	}
	p.members[key] = uint64(found.ByteOffset)
	return p.members[key], nil
}

// entryField looks through pointers for a struct's field, and returns nil if there is none.
func entryField(typ godwarf.Type, name string) *godwarf.StructField {
	switch typ := godwarf.ResolveTypedef(typ).(type) {
	case *godwarf.PtrType:
		return entryField(typ.Type, name)
	case *godwarf.StructType:
		for _, field := range typ.Field {
			if field.Name == name {
				return field
			}
		}
	}
	return nil
}

func (p *Program) isAtLeast(goVersion string) bool {
	name, _, _ := strings.Cut(p.build.GoVersion(), " ")
	return version.Compare(version.Lang(name), goVersion) >= 0
}
