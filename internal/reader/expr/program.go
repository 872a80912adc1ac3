package expr

import (
	"fmt"
	"go/types"
	"go/version"
	"strings"
	"sync"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/logformat"
	"lull.example/lull/internal/reader/interp"
)

// A Build finds things in a program's debug information. Names are spelled as the linker
// spells them, and addresses are those of the symbols. What is not found is nil or false.
type Build interface {
	GoVersion() string
	// Packages returns the name of each package, by its path.
	Packages() map[string]string
	// PackageName is quicker for one, but returns "" unless the build states it.
	PackageName(path string) string
	// IsOwn reports whether a package is the program's, and no library.
	IsOwn(path string) bool
	// Source returns what a package's files declare at their top level.
	Source(path string) []File
	Global(name string) (typ godwarf.Type, addr uint64)
	// GlobalAt finds the one that has an address.
	GlobalAt(addr uint64) (typ godwarf.Type, start uint64)
	// Linked returns the address that the build's file has for a symbol's: see cond.Locate.
	Linked(addr uint64) (uint64, bool)
	// Constant finds an integer constant. The DWARF has no others, and calls untyped ones int.
	Constant(path, name string) (typ godwarf.Type, value int64)
	// Constants returns the constants of a type that its own package declares.
	Constants(typ godwarf.Type) []Constant
	// Function finds one that the source declares, though it may have no code.
	Function(name string) *Function
	// Shaped returns the names of the compiled copies of a generic function, given its name with no type arguments.
	Shaped(name string) []string
	// Methods returns the code of all that have a name, the program's own first.
	Methods(name string) []uint64
	// FunctionAt returns the name of the function that has an address, and Captures what it captures if it is a literal.
	FunctionAt(addr uint64) string
	Captures(addr uint64) []Capture
	// Code returns the interpreter's view of the build.
	Code() (*interp.Program, error)
	// Bias is what a module's symbols add to the addresses in its file.
	Bias(module int) uint64
	// ReadConstant reads data that never changes, such as a runtime type.
	ReadConstant(buf []byte, addr uint64) bool
	Type(name string) godwarf.Type
	// Results says how many of a function type's parameters, the last ones, are results.
	Results(typ *godwarf.FuncType) int
	// Descriptor says where the runtime's record of a type is, and Described is its inverse.
	Descriptor(typ godwarf.Type) (at Descriptor, ok bool)
	Described(at Descriptor) godwarf.Type
}

// A Function is what the DWARF says of one. A method's first parameter is its receiver.
type Function struct {
	// Entry is zero if it is inlined everywhere, or is assembly.
	Entry           uint64
	Params, Results []godwarf.Type
	// MayLackResults says that it has a range-over-func loop. The DWARF leaves out unnamed results that such a loop returns.
	MayLackResults bool
	// ResultNames has one for each result. The compiler calls one with no name ~rN.
	ResultNames []string
}

// A Capture is a variable in a function value. If it is shared, the value has only its address.
type Capture struct {
	Name   string
	Type   godwarf.Type // of what the value has
	Offset uint64
	Shared bool
	Err    error // why it cannot be read
}

// A Descriptor locates a runtime type: Module is 0 for the executable, then counts its plugins.
type Descriptor struct {
	Module int
	Offset uint64
}

// A Constant is a named value of an integer type.
type Constant = logformat.Constant

// Types are one build's, which are converted when they are first needed. They are safe for concurrent use, and the zero value is ready.
type Types struct {
	// mu guards the maps. It is held for the whole of a conversion, so that nobody sees a type that is half made.
	mu      sync.RWMutex
	byEntry map[godwarf.Type]types.Type
	byName  map[string]types.Type
	entries map[types.Type]godwarf.Type
	structs map[*types.Struct]structLayout

	layouts memo.Map[types.Type, *MapLayout]
	members memo.Map[[2]string, uint64]   // see offset
	spelled memo.Map[[2]string, []uint64] // see undescribedType
}

type structLayout struct {
	size    uint64
	offsets []uint64
}

// A Program is a build as one caller sees it.
type Program struct {
	build Build
	types *Types
}

// NewProgram reads nothing. All Programs of one build should share their Types.
func NewProgram(build Build, shared *Types) *Program { return &Program{build, shared} }

const wordSize = 8

var gcSizes = types.SizesFor("gc", "amd64")

// Size is unsafe.Sizeof.
func (p *Program) Size(typ types.Type) uint64 {
	switch typ := typ.Underlying().(type) {
	case *types.Struct:
		return p.layoutOf(typ).size
	case *types.Array:
		return uint64(typ.Len()) * p.Size(typ.Elem())
	case *types.Basic:
		if typ.Info()&types.IsUntyped != 0 {
			return wordSize
		}
	}
	return uint64(gcSizes.Sizeof(typ))
}

// align is unsafe.Alignof.
func (p *Program) align(typ types.Type) uint64 {
	switch under := typ.Underlying().(type) {
	case *types.Struct:
		most := uint64(1)
		for field := range under.Fields() {
			most = max(most, p.align(field.Type()))
		}
		return most
	case *types.Array:
		return p.align(under.Elem())
	}
	return uint64(gcSizes.Alignof(typ))
}

func roundUp(n, to uint64) uint64 { return (n + to - 1) &^ (to - 1) }

// layoutOf works out that of a struct which the DWARF lacks. go/types would take time that doubles with each level of nesting.
func (p *Program) layoutOf(typ *types.Struct) structLayout {
	p.types.mu.RLock()
	layout, known := p.types.structs[typ]
	p.types.mu.RUnlock()
	if known {
		return layout
	}
	most, last := uint64(1), uint64(0)
	for field := range typ.Fields() {
		align := p.align(field.Type())
		most, last = max(most, align), p.Size(field.Type())
		layout.offsets = append(layout.offsets, roundUp(layout.size, align))
		layout.size = roundUp(layout.size, align) + last
	}
	if last == 0 && layout.size > 0 { // so that the last field's address is inside the struct
		layout.size++
	}
	layout.size = roundUp(layout.size, most)
	return layout
}

// Offsets returns those of a struct's fields.
func (p *Program) Offsets(typ *types.Struct) []uint64 { return p.layoutOf(typ).offsets }

// converted returns the DWARF that a type was converted from, or nil.
func (p *Program) converted(typ types.Type) godwarf.Type {
	p.types.mu.RLock()
	defer p.types.mu.RUnlock()
	return p.types.entries[typ]
}

// Entry returns a type's DWARF, or nil if the build has none.
func (p *Program) Entry(typ types.Type) godwarf.Type {
	if entry := p.converted(typ); entry != nil {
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
	const unknown = 1<<64 - 1
	offset := p.types.members.Get([2]string{typeName, field}, func() uint64 {
		if offset, ok := Offset(p.build.Type(typeName), field); ok {
			return offset
		}
		return unknown
	})
	if offset == unknown {
		return 0, fmt.Errorf("this Go version's runtime has no %s.%s", typeName, field)
	}
	return offset, nil
}

// Offset finds a field in a struct, which may be nil. With no field, it returns the struct's size.
func Offset(structure godwarf.Type, field string) (uint64, bool) {
	if structure != nil && field == "" {
		return uint64(structure.Size()), true
	}
	if found := entryField(structure, field); found != nil {
		return uint64(found.ByteOffset), true
	}
	return 0, false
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
