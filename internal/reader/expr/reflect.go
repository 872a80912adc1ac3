package expr

import (
	"errors"
	"go/token"
	"go/types"
	"reflect"
	"strings"
)

// The DWARF lacks a type that only a global's initial value has, or that package reflect
// made. Those are read from the runtime's own record, whose layout is internal/abi's.

const (
	descriptorBytes = 48 // of a Type, after which come the fields of its kind
	typeString      = 40
	kindMask        = 31
	uncommonFlag    = 1
	namedFlag       = 1 << 2
)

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
	if r.number(addr+typeFlags, 1)&namedFlag == 0 || r.err != nil {
		r.found[addr] = r.literal(addr, depth)
		return r.found[addr]
	}
	r.err = err // a type with a name is in a module
	_, name, _ := strings.Cut(r.name(m.types+r.number(addr+typeString, 4)), ".")
	if name == "" {
		return r.literal(addr, depth)
	}
	named := newNamed(Symbol(r.name(m.types+r.number(r.uncommon(addr), 4)), name), nil)
	r.found[addr] = named
	named.SetUnderlying(r.literal(addr, depth).Underlying())
	return named
}

func (r *typeReader) literal(addr uint64, depth int) types.Type {
	word := func(i uint64) uint64 { return r.word(addr + descriptorBytes + i*wordSize) }
	part := func(addr uint64) types.Type {
		if r.err != nil {
			return intType
		}
		return r.at(addr, depth+1)
	}
	kind := reflect.Kind(r.number(addr+typeKind, 1) & kindMask)
	switch kind {
	case reflect.Pointer:
		return types.NewPointer(part(word(0)))
	case reflect.Slice:
		return types.NewSlice(part(word(0)))
	case reflect.Array:
		return types.NewArray(part(word(0)), int64(word(2)%(1<<48)))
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
		in, out := r.number(addr+descriptorBytes, 2), r.number(addr+descriptorBytes+2, 2)
		at := addr + descriptorBytes + wordSize + r.number(addr+typeFlags, 1)&uncommonFlag*uncommonBytes
		var list []types.Type
		for i := range in + out%variadic {
			list = append(list, part(r.word(at+i*wordSize)))
		}
		return newSignature(list[:in], list[in:], out >= variadic)
	case reflect.Struct:
		return r.structure(word(1), word(2), part)
	}
	if basic, ok := reflectKinds[kind]; ok {
		return types.Typ[basic]
	}
	r.err = firstError(r.err, errUnknownType)
	return intType
}

func (r *typeReader) structure(first, count uint64, part func(uint64) types.Type) types.Type {
	const fieldBytes, embeddedFlag, maxFields = 3 * wordSize, 1 << 3, 1 << 12
	var fields []*types.Var
	seen := map[string]bool{}
	for at := first; at < first+min(count, maxFields)*fieldBytes && r.err == nil; at += fieldBytes {
		name := r.name(r.word(at))
		if seen[name] {
			name = "_"
		}
		seen[name] = true
		fields = append(fields, types.NewField(token.NoPos, everyone, name, part(r.word(at+wordSize)), r.number(r.word(at), 1)&embeddedFlag != 0))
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
