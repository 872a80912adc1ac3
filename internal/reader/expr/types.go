package expr

import (
	"fmt"
	"go/token"
	"go/types"
	"reflect"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
)

// everyone owns all fields and all expressions, so that no field is unexported.
var everyone = types.NewPackage("lull", "lull")

// The DWARF lists no methods, so to go/types every interface is empty. These two
// underlying types stand for the two layouts. An interface with methods is always Named.
var (
	emptyInterface = types.NewInterfaceType(nil, nil).Complete()
	withMethods    = types.NewInterfaceType(nil, []types.Type{emptyInterface}).Complete()
	errorType      = newNamed("error", withMethods)
)

var (
	boolType    = types.Typ[types.Bool]
	intType     = types.Typ[types.Int]
	byteType    = types.Typ[types.Uint8]
	stringType  = types.Typ[types.String]
	uintptrType = types.Typ[types.Uintptr]
)

// HasMethods reports whether an interface's first word is an itab, and not a type.
func HasMethods(typ types.Type) bool { return typ.Underlying() == withMethods }

// newNamed makes a type whose object has the linker's whole name for it, and no package.
func newNamed(name string, underlying types.Type) *types.Named {
	return types.NewNamed(types.NewTypeName(token.NoPos, nil, name, nil), underlying, nil)
}

func isLiteral(name string) bool {
	starts := []string{"*", "[", "map[", "chan ", "chan<-", "<-chan", "func(", "struct {", "interface {}"}
	return name == "" || slices.ContainsFunc(starts, func(start string) bool { return strings.HasPrefix(name, start) })
}

// TypeOf converts a type of the DWARF.
func (p *Program) TypeOf(entry godwarf.Type) types.Type {
	t := p.types
	t.mu.RLock()
	typ := t.byEntry[entry]
	t.mu.RUnlock()
	if typ != nil {
		return typ
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byEntry == nil {
		t.byEntry, t.byName = map[godwarf.Type]types.Type{}, map[string]types.Type{}
		t.entries, t.structs = map[types.Type]godwarf.Type{}, map[*types.Struct]structLayout{}
	}
	return converter{t, p.build}.typeOf(entry)
}

// A converter works while the Types are locked.
type converter struct {
	*Types
	build Build
}

func (p converter) typeOf(entry godwarf.Type) types.Type {
	typ := p.byEntry[entry]
	if typ == nil {
		typ = p.convert(entry)
		p.byEntry[entry] = typ
	}
	return typ
}

func (p converter) convert(entry godwarf.Type) types.Type {
	name := entry.Common().Name
	switch entry := entry.(type) {
	case *godwarf.ParametricType:
		return p.typeOf(entry.Type)
	case *godwarf.QualType:
		return p.typeOf(entry.Type)
	}
	switch {
	case name == "error":
		return errorType
	case name == "unsafe.Pointer":
		return types.Typ[types.UnsafePointer]
	case name == "go.shape.*uint8" && p.byName[name] == nil: // it stands for every pointer
		p.byName[name] = newNamed(name, types.Typ[types.UnsafePointer])
		return p.byName[name]
	case isLiteral(name):
		typ := p.underlying(entry)
		p.entries[typ] = entry
		return typ
	case p.byName[name] != nil:
		return p.byName[name]
	}
	if basic, ok := types.Universe.Lookup(name).(*types.TypeName); ok && entry.Common().ReflectKind != reflect.Invalid {
		return basic.Type()
	}
	named := newNamed(name, nil)
	p.byEntry[entry], p.entries[named] = named, entry
	if strings.ContainsAny(name, ".{") { // C's names may repeat
		p.byName[name] = named
	}
	named.SetUnderlying(p.underlying(godwarf.ResolveTypedef(entry)))
	return named
}

// underlying converts what a type is made of, whatever its name.
func (p converter) underlying(entry godwarf.Type) types.Type {
	switch entry := godwarf.ResolveTypedef(entry).(type) {
	case *godwarf.StringType:
		return stringType
	case *godwarf.PtrType:
		if _, void := entry.Type.(*godwarf.VoidType); void {
			return types.Typ[types.UnsafePointer]
		}
		return types.NewPointer(p.typeOf(entry.Type))
	case *godwarf.SliceType:
		return types.NewSlice(p.typeOf(entry.ElemType))
	case *godwarf.ArrayType:
		return types.NewArray(p.typeOf(entry.Type), max(entry.Count, 0))
	case *godwarf.MapType:
		typ := types.NewMap(p.typeOf(entry.KeyType), p.typeOf(entry.ElemType))
		p.entries[typ] = entry
		return typ
	case *godwarf.ChanType:
		return types.NewChan(direction(entry.Name), p.typeOf(entry.ElemType))
	case *godwarf.InterfaceType:
		if entryField(entry.Type, "tab") != nil {
			return withMethods
		}
		return emptyInterface
	case *godwarf.FuncType:
		list := slices.DeleteFunc(slices.Clone(entry.ParamType), func(t godwarf.Type) bool { return is[*godwarf.DotDotDotType](t) })
		params := max(len(list)-p.build.Results(entry), 0)
		return p.signature(list[:params], list[params:], len(list) < len(entry.ParamType))
	case *godwarf.StructType:
		return p.structure(entry)
	default:
		return basicOf(entry)
	}
}

func is[T any](v any) bool {
	_, ok := v.(T)
	return ok
}

func direction(name string) types.ChanDir {
	switch {
	case strings.HasPrefix(name, "chan<-"):
		return types.SendOnly
	case strings.HasPrefix(name, "<-chan"):
		return types.RecvOnly
	}
	return types.SendRecv
}

func (p converter) signature(params, results []godwarf.Type, variadic bool) *types.Signature {
	convert := func(entries []godwarf.Type) (list []types.Type) {
		for _, entry := range entries {
			list = append(list, p.typeOf(entry))
		}
		return list
	}
	return newSignature(convert(params), convert(results), variadic)
}

func newSignature(params, results []types.Type, variadic bool) *types.Signature {
	tuple := func(list []types.Type) *types.Tuple {
		var vars []*types.Var
		for _, typ := range list {
			vars = append(vars, types.NewParam(token.NoPos, everyone, "", typ))
		}
		return types.NewTuple(vars...)
	}
	variadic = variadic && len(params) > 0 && is[*types.Slice](params[len(params)-1]) // C's have no type
	return types.NewSignatureType(nil, nil, nil, tuple(params), tuple(results), variadic)
}

func (p converter) structure(entry *godwarf.StructType) types.Type {
	var fields []*types.Var
	var offsets []uint64
	seen := map[string]bool{}
	for _, field := range entry.Field {
		name := field.Name
		if field.BitSize != 0 { // C's, which Go cannot name either
			continue
		}
		if seen[name] || name == "" {
			name = "_"
		}
		seen[name] = true
		fields = append(fields, types.NewField(token.NoPos, everyone, name, p.typeOf(field.Type), field.Embedded))
		offsets = append(offsets, uint64(field.ByteOffset))
	}
	typ := types.NewStruct(fields, nil)
	p.structs[typ] = structLayout{uint64(max(entry.ByteSize, 0)), offsets}
	return typ
}

var basicKinds = map[reflect.Kind]types.BasicKind{reflect.Int: types.Int, reflect.Uint: types.Uint, reflect.Uintptr: types.Uintptr}

// basicOf converts a number or a boolean, and takes what Go has no word for as bytes.
func basicOf(entry godwarf.Type) types.Type {
	if kind, ok := basicKinds[entry.Common().ReflectKind]; ok {
		return types.Typ[kind]
	}
	var bySize map[int64]types.BasicKind
	switch entry.(type) {
	case *godwarf.BoolType:
		return boolType
	case *godwarf.IntType, *godwarf.CharType, *godwarf.EnumType:
		bySize = map[int64]types.BasicKind{1: types.Int8, 2: types.Int16, 4: types.Int32, 8: types.Int64}
	case *godwarf.UintType, *godwarf.UcharType, *godwarf.AddrType:
		bySize = map[int64]types.BasicKind{1: types.Uint8, 2: types.Uint16, 4: types.Uint32, 8: types.Uint64}
	case *godwarf.FloatType:
		bySize = map[int64]types.BasicKind{4: types.Float32, 8: types.Float64}
	case *godwarf.ComplexType:
		bySize = map[int64]types.BasicKind{8: types.Complex64, 16: types.Complex128}
	}
	if kind, ok := bySize[entry.Size()]; ok {
		return types.Typ[kind]
	}
	return types.NewArray(byteType, max(entry.Size(), 0))
}

// has reports whether a type is a basic one with any of some properties.
func has(typ types.Type, info types.BasicInfo) bool {
	basic, ok := typ.Underlying().(*types.Basic)
	return ok && basic.Info()&info != 0
}

func isNil(typ types.Type) bool { return typ == types.Typ[types.UntypedNil] }

func isPointer(typ types.Type) bool {
	return is[*types.Pointer](typ.Underlying()) || typ.Underlying() == types.Typ[types.UnsafePointer]
}

// IsShape reports whether a type only stands for those that generic code is used with.
func IsShape(typ types.Type) bool { return strings.Contains(linkName(typ), shapePrefix) }

const shapePrefix = "go.shape."

// elem returns the type of what a pointer, array, slice, map or channel holds.
func elem(typ types.Type) types.Type {
	return typ.Underlying().(interface{ Elem() types.Type }).Elem()
}

// maxWeight bounds a type that an expression spells or that memory describes. With a few
// bytes, either can make one whose name and whose fields would take for ever to go through.
const maxWeight = 2000

var errHeavyType = fmt.Errorf("the type has over %d parts", maxWeight)

// checkWeight counts a type's parts, as far as those that have names.
func checkWeight(typ types.Type) error {
	work := []types.Type{typ}
	for weight := 0; len(work) > 0; weight++ {
		if weight+len(work) > maxWeight {
			return errHeavyType
		}
		work = append(work[:len(work)-1], partsOf(work[len(work)-1])...)
	}
	return nil
}

// partsOf returns the types that a type literal is made of.
func partsOf(typ types.Type) (parts []types.Type) {
	var variables []*types.Var
	switch typ := typ.(type) {
	case *types.Struct:
		variables = slices.Collect(typ.Fields())
	case *types.Signature:
		variables = slices.AppendSeq(slices.Collect(typ.Params().Variables()), typ.Results().Variables())
	case *types.Map:
		return []types.Type{typ.Key(), typ.Elem()}
	case interface{ Elem() types.Type }:
		return []types.Type{typ.Elem()}
	}
	for _, v := range variables {
		parts = append(parts, v.Type())
	}
	return parts
}
