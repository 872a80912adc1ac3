package expr

import (
	"encoding/binary"
	"fmt"
	"go/types"
	"reflect"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/target"
)

// The DWARF lists no methods, and does not say which package a field's name is from. The runtime's own types do.

// A methodName has the path of a package if it is not exported.
type methodName struct{ name, pkg string }

// A method is one in a runtime type's list. Its signature and its code are addresses, or zero if the linker has dropped them.
// The code takes an interface's data word as its receiver.
type method struct {
	methodName
	signature, code uint64
}

// constants is the Memory of no process: it has only what never changes.
type constants struct{ build Build }

func (constants) Prefetch([]target.Range)      {}
func (constants) Identity() target.Identity    { return target.Identity{} }
func (constants) ToProcess(addr uint64) uint64 { return addr }
func (constants) ToSymbols(addr uint64) uint64 { return addr }

func (c constants) Read(buf []byte, addr uint64) error {
	if !c.build.ReadConstant(buf, addr) {
		return errNeedsValues
	}
	return nil
}

// static returns an Image in which only the runtime's types can be read.
func (p *Program) static() *Image {
	im := NewImage(p, constants{p.build})
	if code, err := p.build.Code(); err == nil {
		for i := range code.Modules() {
			at := func(name string) uint64 { return code.Landmark(i, name) + p.build.Bias(i) }
			im.modules = append(im.modules, module{at("runtime.types"), at("runtime.etypes"), at("runtime.text")})
		}
	}
	return im
}

// runtimeTypes returns an Image to read those in.
func (c *checker) runtimeTypes() *Image {
	if c.Image != nil {
		return c.Image
	}
	if c.static == nil {
		c.static = c.Program.static()
	}
	return c.static
}

// QualifierOf returns the name of the package of a defined type, which may be nil, or "" if the runtime lacks the type.
func (p *Program) QualifierOf(entry godwarf.Type) string {
	if entry == nil {
		return ""
	}
	r := reading{im: p.static()}
	descriptor := r.im.existingType(p.TypeOf(entry))
	if descriptor == 0 {
		return ""
	}
	_, m, _ := r.im.moduleOf(descriptor)
	name, _, _ := strings.Cut(strings.TrimPrefix(r.name(m.types+r.number(descriptor+goruntime.TypeName, 4)), "*"), ".")
	return name
}

// existingType returns the address of a runtime type, or zero if the build has none.
func (im *Image) existingType(typ types.Type) uint64 {
	if addr, err := im.TypeAddr(typ); err == nil && !IsTemporary(addr) {
		return addr
	}
	return 0
}

// The flags in the first byte of an internal/abi.Name.
const exportedName, foreignName, embeddedName = 1, 1 << 2, 1 << 3

// text reads a length and that many bytes, and returns the address after them.
func (r *reading) text(addr uint64) (string, uint64) {
	length, width := binary.Uvarint(binary.LittleEndian.AppendUint16(nil, uint16(r.number(addr, 2))))
	text, start := make([]byte, length), addr+uint64(max(width, 0))
	if r.err == nil {
		r.err = r.im.Read(text, start)
	}
	return string(text), start + length
}

// name reads an internal/abi.Name.
func (r *reading) name(addr uint64) string {
	text, _ := r.text(addr + 1)
	return text
}

// methodName reads one whose package is that of its type, unless it says otherwise.
func (r *reading) methodName(m module, addr uint64, pkg string) methodName {
	flags := r.number(addr, 1)
	name, end := r.text(addr + 1)
	switch {
	case flags&exportedName != 0:
		pkg = ""
	case flags&foreignName != 0:
		pkg = r.name(m.types + r.number(end, 4))
	}
	return methodName{name, pkg}
}

// methods returns those of a runtime type, which may be an interface.
func (im *Image) methods(descriptor uint64) (list []method, _ error) {
	r := reading{im: im}
	isInterface := reflect.Kind(r.number(descriptor+goruntime.TypeKind, 1)&goruntime.KindMask) == reflect.Interface
	if !isInterface && r.number(descriptor+goruntime.TypeFlags, 1)&uncommonFlag == 0 || r.err != nil {
		return nil, r.err
	}
	_, m, err := im.moduleOf(descriptor)
	if err != nil {
		return nil, err
	}
	offset := func(base, at uint64) uint64 {
		if offset := int32(r.number(at, 4)); offset > 0 {
			return base + uint64(offset)
		}
		return 0
	}
	// Each record starts with the offsets of a name and a type.
	var pkg, first, count, step uint64
	if at := descriptor + goruntime.TypeSize; isInterface {
		pkg, first, count, step = r.word(at), r.word(at+wordSize), r.word(at+2*wordSize), 8
	} else {
		at = r.uncommon(descriptor)
		pkg, first, count, step = offset(m.types, at), at+r.number(at+8, 4), r.number(at+4, 2), 16
	}
	path := ""
	if pkg != 0 {
		path = r.name(pkg)
	}
	for at := first; uint64(len(list)) < count && r.err == nil; at += step {
		found := method{methodName: r.methodName(m, m.types+r.number(at, 4), path), signature: offset(m.types, at+4)}
		if !isInterface {
			found.code = offset(m.text, at+8)
		}
		list = append(list, found)
	}
	return list, r.err
}

// methodsOf reports false if the runtime lacks the type.
func (im *Image) methodsOf(typ types.Type) ([]method, bool) {
	descriptor := im.existingType(typ)
	if descriptor == 0 {
		return nil, false
	}
	list, err := im.methods(descriptor)
	return list, err == nil
}

// signatureOf returns a method's, without its receiver.
func (im *Image) signatureOf(m method) (*types.Signature, error) {
	typ, err := im.TypeAt(m.signature)
	if signature, ok := typ.(*types.Signature); ok || err != nil {
		return signature, err
	}
	return nil, errUnknownType
}

var descriptorNames = map[reflect.Kind]string{
	reflect.Array: "ArrayType", reflect.Chan: "ChanType", reflect.Func: "FuncType", reflect.Interface: "InterfaceType",
	reflect.Map: "MapType", reflect.Pointer: "PtrType", reflect.Slice: "SliceType", reflect.Struct: "StructType",
}

// uncommon returns the address of the record that has a type's package and methods.
func (r *reading) uncommon(descriptor uint64) uint64 {
	name := descriptorNames[reflect.Kind(r.number(descriptor+goruntime.TypeKind, 1)&goruntime.KindMask)]
	if name == "" {
		return descriptor + goruntime.TypeSize
	}
	size, err := r.im.offset("internal/abi."+name, "")
	if err != nil { // Go 1.25's maps
		size, err = r.im.offset("internal/abi.Swiss"+name, "")
	}
	r.err = firstError(r.err, err)
	return descriptor + size
}

// missingMethod names one that an interface has and a type lacks.
func (im *Image) missingMethod(inter, descriptor uint64) (string, error) {
	own, errOwn := im.methods(descriptor)
	all, errAll := im.methods(inter)
	if err := firstError(errOwn, errAll); err != nil {
		return "", err
	}
	for _, wanted := range all {
		i := slices.IndexFunc(own, func(m method) bool { return m.methodName == wanted.methodName })
		switch {
		case i >= 0 && own[i].signature == 0:
			return "", fmt.Errorf("the linker has dropped the method %s, so its type is not known", wanted.name)
		case i < 0 || own[i].signature != wanted.signature:
			return wanted.name, nil
		}
	}
	return "", nil
}

// checkImplements refuses a type that is known to lack a method of an interface. The rest is found out when it is converted.
func (c *checker) checkImplements(typ, iface types.Type) error {
	if isNil(typ) || !HasMethods(iface) || IsShape(typ) || types.Identical(typ, iface) {
		return nil
	}
	mismatch := fmt.Errorf("mismatched types: %s does not implement %s", TypeName(typ), TypeName(iface))
	if !mayHaveMethods(typ) {
		return mismatch
	}
	im := c.runtimeTypes()
	if inter, descriptor := im.existingType(iface), im.existingType(typ); inter != 0 && descriptor != 0 {
		if missing, _ := im.missingMethod(inter, descriptor); missing != "" {
			return fmt.Errorf("%w (missing method %s)", mismatch, missing)
		}
	}
	return nil
}

func mayHaveMethods(typ types.Type) bool {
	if pointer, ok := typ.(*types.Pointer); ok && !types.IsInterface(pointer.Elem()) {
		typ = pointer.Elem()
	}
	return is[*types.Named](typ) || is[*types.Struct](typ)
}
