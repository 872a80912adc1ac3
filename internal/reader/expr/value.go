package expr

import (
	"fmt"
	"go/types"
	"math"
)

// A Value is a type and an address. Nothing is read until it is asked for. Each method
// is for the kinds of type that it names.
type Value struct {
	Image *Image
	Type  types.Type
	Addr  uint64
	// Absent marks the zero value that a map gives for a key that it lacks, and its parts.
	Absent bool
}

// Size is unsafe.Sizeof.
func (v Value) Size() uint64 { return v.Image.Size(v.Type) }

// As is the same bytes as another type.
func (v Value) As(typ types.Type) Value { return v.part(typ, 0) }

func (v Value) part(typ types.Type, offset uint64) Value {
	v.Type, v.Addr = typ, v.Addr+offset
	return v
}

// Word reads one of the value's words: the first is a pointer, map, channel or function.
func (v Value) Word(i uint64) (uint64, error) { return v.Image.Word(v.Addr + i*wordSize) }

// Uint reads a boolean, an integer or a pointer. A signed integer is extended by its sign.
func (v Value) Uint() (uint64, error) {
	n, err := v.Image.number(v.Addr, v.Size())
	return v.Image.wrap(n, v.Type), err
}

// wrap extends the bytes of n that a type has.
func (p *Program) wrap(n uint64, typ types.Type) uint64 {
	unused := 64 - 8*p.Size(typ)
	if isSigned(typ) {
		return uint64(int64(n<<unused) >> unused)
	}
	return n << unused >> unused
}

func isSigned(typ types.Type) bool { return has(typ, types.IsInteger) && !has(typ, types.IsUnsigned) }

// Int reads an integer.
func (v Value) Int() (int64, error) {
	n, err := v.Uint()
	return int64(n), err
}

// Bool reads a boolean.
func (v Value) Bool() (bool, error) {
	n, err := v.Uint()
	return n != 0, err
}

// Float reads a float of either size.
func (v Value) Float() (float64, error) {
	bits, err := v.Image.number(v.Addr, v.Size())
	if v.Size() == 4 {
		return float64(math.Float32frombits(uint32(bits))), err
	}
	return math.Float64frombits(bits), err
}

// Complex reads a complex number of either size.
func (v Value) Complex() (complex128, error) {
	re, err := v.half(0).Float()
	if err != nil {
		return 0, err
	}
	im, err := v.half(1).Float()
	return complex(re, im), err
}

// half is the real or the imaginary part.
func (v Value) half(i uint64) Value {
	return v.part(v.Image.half(v.Type), i*v.Size()/2)
}

// IsNil tests a pointer, slice, map, channel, function or interface.
func (v Value) IsNil() (bool, error) {
	word, err := v.Word(0)
	return word == 0 && err == nil, err
}

// Field is a struct's field, by its number.
func (v Value) Field(i int) Value {
	typ := v.Type.Underlying().(*types.Struct)
	return v.part(typ.Field(i).Type(), v.Image.Offsets(typ)[i])
}

// Member is a field by its name, through pointers. It takes any kind of type.
func (v Value) Member(name string) (_ Value, err error) {
	for is[*types.Pointer](v.Type.Underlying()) && err == nil {
		v, err = v.Deref()
	}
	if err != nil {
		return Value{}, err
	}
	if typ, ok := v.Type.Underlying().(*types.Struct); ok {
		for i := range typ.NumFields() {
			if typ.Field(i).Name() == name {
				return v.Field(i), nil
			}
		}
	}
	return Value{}, fmt.Errorf("%s has no field %s", TypeName(v.Type), name)
}

// Deref is what a pointer points to.
func (v Value) Deref() (Value, error) {
	addr, err := v.Word(0)
	if err == nil && addr == 0 {
		err = ErrNilPointer
	}
	return v.Image.At(elem(v.Type), addr), err
}

// Len is len of a string, array, slice, map or channel.
func (v Value) Len() (int64, error) {
	switch typ := v.Type.Underlying().(type) {
	case *types.Array:
		return typ.Len(), nil
	case *types.Map:
		return v.count(mapHeader, "used")
	case *types.Chan:
		return v.count(chanHeader, "qcount")
	}
	return v.length(1)
}

// Cap is cap of an array, slice or channel, and the length of a string.
func (v Value) Cap() (int64, error) {
	switch v.Type.Underlying().(type) {
	case *types.Chan:
		return v.count(chanHeader, "dataqsiz")
	case *types.Slice:
		return v.length(2)
	}
	return v.Len()
}

const mapHeader, chanHeader = "internal/runtime/maps.Map", "runtime.hchan"

func (v Value) length(word uint64) (int64, error) {
	n, err := v.Word(word)
	if err == nil && n>>48 != 0 {
		err = fmt.Errorf("the length %d makes no sense", int64(n))
	}
	return int64(n), err
}

func (v Value) count(header, field string) (int64, error) {
	addr, err := v.Word(0)
	if err != nil || addr == 0 {
		return 0, err
	}
	if header == chanHeader { // a timer's has a buffer, but Go hides that
		if timer, err := v.Image.member(addr, header, "timer"); timer != 0 || err != nil {
			return 0, err
		}
	}
	n, err := v.Image.member(addr, header, field)
	return int64(n), err
}

// Elements returns where the elements of a string, array or slice start, and their number.
func (v Value) Elements() (first Value, count int64, err error) {
	typ := types.Type(byteType)
	if !has(v.Type, types.IsString) {
		typ = elem(v.Type)
	}
	if count, err = v.Len(); err != nil || is[*types.Array](v.Type.Underlying()) {
		return v.As(typ), count, err
	}
	addr, err := v.Word(0)
	if count == 0 && has(v.Type, types.IsString) { // an empty one may have no pointer in its frame
		err = nil
	}
	if v.Image.OnString != nil && has(v.Type, types.IsString) {
		v.Image.OnString(addr, uint64(count))
	}
	return v.Image.At(typ, addr), count, err
}

// Next is the value that lies n places after v in an array.
func (v Value) Next(n int64) Value { return v.part(v.Type, uint64(n)*v.Size()) }

// Index is an element of a string, array or slice.
func (v Value) Index(i int64) (Value, error) {
	first, count, err := v.Elements()
	if err == nil && (i < 0 || i >= count) {
		err = panics("index out of bounds [%d] with length %d", i, count)
	}
	return first.Next(i), err
}

// Bytes reads the start of a string, or of an array or slice of bytes.
func (v Value) Bytes(limit int64) ([]byte, error) {
	first, count, err := v.Elements()
	if err != nil {
		return nil, err
	}
	data := make([]byte, min(count, limit))
	return data, v.Image.Read(data, first.Addr)
}

// text reads all of a string or slice of bytes, which counts as a temporary.
func (v Value) text() ([]byte, error) {
	first, count, err := v.Elements()
	if err != nil {
		return nil, err
	}
	data, err := v.Image.allocate(uint64(count))
	if err != nil {
		return nil, err
	}
	return data, v.Image.Read(data, first.Addr)
}

// Copy returns a temporary with the same bytes and the same holes.
func (v Value) Copy() (Value, error) {
	copied, err := v.Image.zero(v.Type)
	if err != nil {
		return Value{}, err
	}
	return copied, v.Image.store(copied.Addr, v)
}

func (im *Image) boolean(typ types.Type, b bool) Value {
	if b {
		return im.Words(typ, 1)
	}
	return im.Words(typ, 0)
}

func (im *Image) float(typ types.Type, f float64) Value {
	if im.Size(typ) == 4 {
		return im.Words(typ, uint64(math.Float32bits(float32(f))))
	}
	return im.Words(typ, math.Float64bits(f))
}

func (im *Image) complex(typ types.Type, c complex128) Value {
	if im.Size(typ) == wordSize {
		return im.Words(typ, uint64(math.Float32bits(float32(real(c))))|uint64(math.Float32bits(float32(imag(c))))<<32)
	}
	return im.Words(typ, math.Float64bits(real(c)), math.Float64bits(imag(c)))
}

// sequence makes a string or slice of count elements that has data to itself.
func (im *Image) sequence(typ types.Type, data []byte, count int) Value {
	if has(typ, types.IsString) && count == 0 {
		return im.Words(typ, 0, 0)
	}
	return im.Words(typ, im.Temporary(byteType, data).Addr, uint64(count), uint64(count))
}
