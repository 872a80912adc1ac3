package expr

import (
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
	typ := p.byEntry[entry]
	if typ == nil {
		typ = p.convert(entry)
		p.byEntry[entry] = typ
	}
	return typ
}

func (p *Program) convert(entry godwarf.Type) types.Type {
	name := entry.Common().Name
	switch entry := entry.(type) {
	case *godwarf.ParametricType:
		return p.TypeOf(entry.Type)
	case *godwarf.QualType:
		return p.TypeOf(entry.Type)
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
func (p *Program) underlying(entry godwarf.Type) types.Type {
	switch entry := godwarf.ResolveTypedef(entry).(type) {
	case *godwarf.StringType:
		return stringType
	case *godwarf.PtrType:
		if _, void := entry.Type.(*godwarf.VoidType); void {
			return types.Typ[types.UnsafePointer]
		}
		return types.NewPointer(p.TypeOf(entry.Type))
	case *godwarf.SliceType:
		return types.NewSlice(p.TypeOf(entry.ElemType))
	case *godwarf.ArrayType:
		return types.NewArray(p.TypeOf(entry.Type), max(entry.Count, 0))
	case *godwarf.MapType:
		typ := types.NewMap(p.TypeOf(entry.KeyType), p.TypeOf(entry.ElemType))
		p.entries[typ] = entry
		return typ
	case *godwarf.ChanType:
		return types.NewChan(direction(entry.Name), p.TypeOf(entry.ElemType))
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

func (p *Program) signature(params, results []godwarf.Type, variadic bool) *types.Signature {
	convert := func(entries []godwarf.Type) (list []types.Type) {
		for _, entry := range entries {
			list = append(list, p.TypeOf(entry))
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

func (p *Program) structure(entry *godwarf.StructType) types.Type {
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
		fields = append(fields, types.NewField(token.NoPos, everyone, name, p.TypeOf(field.Type), field.Embedded))
		offsets = append(offsets, uint64(field.ByteOffset))
	}
	typ := types.NewStruct(fields, nil)
	p.sizes[typ], p.offsets[typ] = uint64(max(entry.ByteSize, 0)), offsets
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
