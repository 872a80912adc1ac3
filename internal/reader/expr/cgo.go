package expr

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/types"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
)

// In Go code, C.name means what cgo has declared for it in the package, such as _Ctype_int. The C compiler's own
// type or variable of that name serves only if the package has none.

// cgoTypeNames has cgo's names for C's own types, and for the standard typedefs, which the DWARF of the C code may lack.
var cgoTypeNames = map[string]string{
	"signed char": "schar", "unsigned char": "uchar", "short int": "short", "short unsigned int": "ushort", "unsigned int": "uint",
	"long int": "long", "long unsigned int": "ulong", "long long int": "longlong", "long long unsigned int": "ulonglong",
	"int8_t": "schar", "int16_t": "short", "int32_t": "int", "int64_t": "long", "intptr_t": "long", "ssize_t": "long", "ptrdiff_t": "long",
	"uint8_t": "uchar", "uint16_t": "ushort", "uint32_t": "uint", "uint64_t": "ulong", "uintptr_t": "ulong", "size_t": "ulong", "bool": "_Bool",
}

// cgoMember finds C.name among cgo's declarations.
func (c *checker) cgoMember(name string) (meaning, error) {
	if typ := c.cgoType(name); typ != nil {
		return meaning{typ: typ}, nil
	}
	if measured, ok := strings.CutPrefix(name, "sizeof_"); ok {
		typ, size := c.cgoType(measured), c.cgoType("size_t")
		if typ != nil && size != nil {
			return meaning{value: integerNode(size, int64(c.Program.Size(typ)))}, nil
		}
	}
	pointer, err := c.member(c.Package, "_Cvar_"+name, "")
	if err == nil && pointer.value != nil {
		return meaning{value: &node{kind: deref, typ: elem(pointer.value.typ), in: []*node{pointer.value}}}, nil
	}
	constant, err := c.member(c.Package, "_Ciconst_"+name, "")
	if constant.value != nil {
		constant.value.doubtful = false // cgo declares it with no type
	}
	return constant, err
}

// cgoType returns nil if the package's code has no such type. cgo makes a typedef an alias, of which Go's DWARF has no trace.
func (c *checker) cgoType(name string) types.Type {
	build := c.Program.build
	const maxTypedefs = 16
	for range maxTypedefs {
		if typ := build.Type(Symbol(c.Package, "_Ctype_"+name)); typ != nil {
			return c.Program.TypeOf(typ)
		}
		if plain, ok := cgoTypeNames[name]; ok {
			name = plain
			continue
		}
		typedef, ok := build.Type("C." + name).(*godwarf.TypedefType)
		if !ok {
			return nil
		}
		switch target := typedef.Type.(type) {
		case *godwarf.StructType:
			name = target.Kind + "_" + target.StructName
		case *godwarf.EnumType:
			return types.Typ[map[bool]types.BasicKind{true: types.Int32, false: types.Uint32}[hasNegative(target)]]
		default:
			name = target.Common().Name
		}
	}
	return nil
}

func hasNegative(enum *godwarf.EnumType) bool {
	for _, value := range enum.Val {
		if value.Val < 0 {
			return true
		}
	}
	return false
}

// cgoCopies has the results of the functions by which cgo copies C's memory.
var cgoCopies = map[string]types.Type{"GoString": stringType, "GoStringN": stringType, "GoBytes": types.NewSlice(byteType)}

// cgoCopy checks a call of one of them. A binary has code only for those that its program uses.
func (c *checker) cgoCopy(e *ast.CallExpr, name string) (*node, error) {
	params := []types.Type{types.Typ[types.UnsafePointer]}
	if name != "GoBytes" {
		char := c.cgoType("char")
		if char == nil {
			return nil, fmt.Errorf("%s: the code of this package has no C.char", c.text(e))
		}
		params[0] = types.NewPointer(char)
	}
	if name != "GoString" {
		length := c.cgoType("int")
		if length == nil {
			length = types.Typ[types.Int32]
		}
		params = append(params, length)
	}
	return c.callOf(callee{
		signature: signature{Signature: newSignature(params, []types.Type{cgoCopies[name]}, false)},
		model: func(in []*node) (*node, error) {
			return &node{kind: call, name: "C." + name, typ: cgoCopies[name], in: in}, nil
		},
	}, c.written(e))
}

// copyFromC runs a call of one of cgoCopies.
func (im *Image) copyFromC(result types.Type, in []Value) (Value, error) {
	if len(in) == 1 {
		text, isWhole, err := in[0].CString(maxCString)
		if err == nil && !isWhole {
			err = errTooLarge
		}
		return im.sequence(result, text, len(text)), err
	}
	addr, errAddr := in[0].Word(0)
	length, errLength := in[1].Int()
	if err := firstError(errAddr, errLength); err != nil {
		return Value{}, err
	}
	if length < 0 {
		return Value{}, panics("length out of range")
	}
	return im.Words(result, addr, uint64(length), uint64(length)), nil
}

const maxCString = 4 << 20

// IsCString reports whether a type is *C.char.
func IsCString(typ types.Type) bool {
	pointer, ok := typ.(*types.Pointer)
	return ok && strings.HasSuffix(linkName(pointer.Elem()), "._Ctype_char")
}

// CString reads the bytes that a pointer leads to, up to the first zero or a limit. A nil pointer has none.
func (v Value) CString(limit int) (text []byte, isWhole bool, _ error) {
	addr, err := v.Word(0)
	const step = 64 // so that no read runs into a page that may not be there
	for err == nil && addr != 0 && len(text) < limit {
		chunk := make([]byte, step-addr%step)
		if v.Image.Read(chunk, addr) != nil { // a copy may end just after the string
			chunk = chunk[:1]
			err = v.Image.Read(chunk, addr)
		}
		before, _, ends := bytes.Cut(chunk, []byte{0})
		text, addr = append(text, before...), addr+uint64(len(chunk))
		if ends {
			return text, true, err
		}
	}
	return text, addr == 0, err
}
