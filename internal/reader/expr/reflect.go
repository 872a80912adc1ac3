package expr

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"go/token"
	"go/types"
	"reflect"
	"strings"

	"lull.example/lull/internal/base/goruntime"
)

// The DWARF lacks a type that only a global's initial value has, or that package reflect
// made. Those are read from the runtime's own record, whose layout is internal/abi's.

// Two of a type's flags.
const uncommonFlag, namedFlag = 1, 1 << 2

var reflectKinds = map[reflect.Kind]types.BasicKind{
	reflect.Bool: types.Bool, reflect.Int: types.Int, reflect.Int8: types.Int8, reflect.Int16: types.Int16, reflect.Int32: types.Int32,
	reflect.Int64: types.Int64, reflect.Uint: types.Uint, reflect.Uint8: types.Uint8, reflect.Uint16: types.Uint16, reflect.Uint32: types.Uint32,
	reflect.Uint64: types.Uint64, reflect.Uintptr: types.Uintptr, reflect.Float32: types.Float32, reflect.Float64: types.Float64,
	reflect.Complex64: types.Complex64, reflect.Complex128: types.Complex128, reflect.String: types.String, reflect.UnsafePointer: types.UnsafePointer,
}

// TypeAt returns the type that a runtime type describes.
func (im *Image) TypeAt(addr uint64) (types.Type, error) {
	r := typeReader{reading: reading{im: im}, found: map[uint64]types.Type{}}
	typ := r.at(addr, 0)
	for addr, typ := range r.found {
		if r.err == nil && r.word(addr) != im.Size(typ) { // so it is no descriptor, as when a dead variable is read
			r.err = firstError(r.err, errUnknownType)
		}
	}
	if r.err != nil {
		return nil, r.err
	}
	for addr, typ := range r.found {
		im.invented[addr] = typ
	}
	return typ, nil
}

type typeReader struct {
	reading
	found map[uint64]types.Type
}

func (r *typeReader) at(addr uint64, depth int) types.Type {
	if typ := r.im.invented[addr]; typ != nil {
		return typ
	}
	if typ := r.found[addr]; typ != nil {
		return typ
	}
	i, m, err := r.im.moduleOf(addr)
	switch {
	case err == nil:
		if entry := r.im.build.Described(Descriptor{i, addr - m.types}); entry != nil {
			return r.im.TypeOf(entry)
		}
	case !errors.Is(err, errUnknownType):
		r.err = firstError(r.err, err)
	}
	const maxTypes, typeAlign = 1000, 21
	if align := r.number(addr+typeAlign, 1); align == 0 || wordSize%align != 0 || addr%wordSize != 0 {
		r.err = firstError(r.err, errUnknownType)
	}
	if depth > maxNesting || len(r.found) > maxTypes {
		r.err = firstError(r.err, errTooDeep)
	}
	if r.number(addr+goruntime.TypeFlags, 1)&namedFlag == 0 || r.err != nil {
		typ := r.literal(addr, depth)
		if r.err = firstError(r.err, checkWeight(typ)); r.err != nil {
			typ = intType
		}
		r.found[addr] = typ
		return typ
	}
	r.err = err // a type with a name is in a module
	_, name, _ := strings.Cut(r.name(m.types+r.number(addr+goruntime.TypeName, 4)), ".")
	if name == "" {
		return r.literal(addr, depth)
	}
	named := newNamed(Symbol(r.name(m.types+r.number(r.uncommon(addr), 4)), name), nil)
	r.found[addr] = named
	under := r.literal(addr, depth).Underlying()
	if r.err = firstError(r.err, checkWeight(under)); r.err != nil {
		under = intType
	}
	named.SetUnderlying(under)
	return named
}

func (r *typeReader) literal(addr uint64, depth int) types.Type {
	word := func(i uint64) uint64 { return r.word(addr + goruntime.TypeSize + i*wordSize) }
	part := func(addr uint64) types.Type {
		if r.err != nil {
			return intType
		}
		return r.at(addr, depth+1)
	}
	contained := func(addr uint64) types.Type {
		if typ := part(addr); typ.Underlying() != nil {
			return typ
		}
		r.err = firstError(r.err, errUnknownType) // it would contain itself
		return intType
	}
	kind := reflect.Kind(r.number(addr+goruntime.TypeKind, 1) & goruntime.KindMask)
	switch kind {
	case reflect.Pointer:
		return types.NewPointer(part(word(0)))
	case reflect.Slice:
		return types.NewSlice(part(word(0)))
	case reflect.Array:
		return types.NewArray(contained(word(0)), int64(word(2)%(1<<48)))
	case reflect.Map:
		return types.NewMap(part(word(0)), part(word(1)))
	case reflect.Chan:
		directions := map[reflect.ChanDir]types.ChanDir{reflect.RecvDir: types.RecvOnly, reflect.SendDir: types.SendOnly}
		return types.NewChan(directions[reflect.ChanDir(word(1))], part(word(0)))
	case reflect.Interface:
		if word(2) == 0 {
			return emptyInterface
		}
		return newNamed("interface { ... }", withMethods)
	case reflect.Func:
		const variadic, uncommonBytes = 1 << 15, 16
		in, out := r.number(addr+goruntime.TypeSize, 2), r.number(addr+goruntime.TypeSize+2, 2)
		at := addr + goruntime.TypeSize + wordSize + r.number(addr+goruntime.TypeFlags, 1)&uncommonFlag*uncommonBytes
		if in+out%variadic > maxWeight {
			break
		}
		var list []types.Type
		for i := range in + out%variadic {
			list = append(list, part(r.word(at+i*wordSize)))
		}
		return newSignature(list[:in], list[in:], out >= variadic)
	case reflect.Struct:
		return r.structure(word(1), word(2), contained)
	}
	if basic, ok := reflectKinds[kind]; ok {
		return types.Typ[basic]
	}
	r.err = firstError(r.err, errUnknownType)
	return intType
}

func (r *typeReader) structure(first, count uint64, part func(uint64) types.Type) types.Type {
	const fieldBytes, maxFields = goruntime.FieldSize, maxWeight
	var fields []*types.Var
	seen := map[string]bool{}
	for at := first; at < first+min(count, maxFields)*fieldBytes && r.err == nil; at += fieldBytes {
		name := r.name(r.word(at))
		if seen[name] {
			name = "_"
		}
		seen[name] = true
		fields = append(fields, types.NewField(token.NoPos, everyone, name, part(r.word(at+wordSize)), r.number(r.word(at), 1)&embeddedName != 0))
	}
	return types.NewStruct(fields, nil)
}

// seen finds a type that TypeAt has read, by the linker's name. The image may be nil.
func (im *Image) seen(name string) types.Type {
	if im != nil {
		for _, typ := range im.invented {
			if linkName(typ) == name {
				return typ
			}
		}
	}
	return nil
}

// undescribedType finds a defined type that the DWARF lacks. The runtime spells it with
// the name of its package, and gives no number to one in a function, so the name must be its package's only one.
func (c *checker) undescribedType(path, name string) (meaning, error) {
	if c.work += searchWork; c.work > maxWork {
		return meaning{}, errTooManyDeclarations
	}
	offsets := c.Program.types.spelled.Get([2]string{path, name}, func() []uint64 {
		return c.Program.static().typesSpelled("*" + c.Program.build.Packages()[path] + "." + name)
	})
	im := c.runtimeTypes()
	_, executable, err := im.module(func(i int, _ module) bool { return i == 0 })
	var found []types.Type
	for i := 0; i < len(offsets) && err == nil; i++ {
		typ, failure := im.TypeAt(executable.types + offsets[i])
		if failure == nil && linkName(typ) == Symbol(path, name) {
			found = append(found, typ)
		} else if errors.Is(failure, ErrNotCaptured) {
			err = failure
		}
	}
	if errors.Is(err, ErrNotCaptured) {
		return meaning{}, err
	}
	if len(found) != 1 {
		return meaning{}, fmt.Errorf("the type %s is %w", name, errUndescribed)
	}
	return meaning{typ: found[0]}, nil
}

// typesSpelled searches the executable's runtime types, of which there is no index, for the offsets
// of what may be those with a name. A defined type shares its spelling with its pointer.
func (im *Image) typesSpelled(spelling string) (offsets []uint64) {
	const page, maxTypeBytes = 4096, 1 << 28
	if len(im.modules) == 0 || im.modules[0].end-im.modules[0].types > maxTypeBytes {
		return nil
	}
	start := im.modules[0].types
	data := make([]byte, im.modules[0].end-start)
	for at := uint64(0); at < uint64(len(data)); at += page - (start+at)%page { // there may be a gap between segments
		im.build.ReadConstant(data[at:min(at+page-(start+at)%page, uint64(len(data)))], start+at)
	}
	encoded := append(binary.AppendUvarint(nil, uint64(len(spelling))), spelling...)
	for from := 1; from < len(data); from++ {
		i := bytes.Index(data[from:], encoded)
		if i < 0 {
			break
		}
		from += i
		for at := int(-start % wordSize); at+goruntime.TypeSize <= len(data); at += wordSize {
			if int(binary.LittleEndian.Uint32(data[at+goruntime.TypeName:])) == from-1 && data[at+goruntime.TypeFlags]&namedFlag != 0 {
				offsets = append(offsets, uint64(at))
			}
		}
	}
	return offsets
}
