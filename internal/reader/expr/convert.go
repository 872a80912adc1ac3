package expr

import (
	"encoding/binary"
	"go/types"
	"unicode/utf8"
)

// convert is T(x), for a conversion that Go allows.
func (im *Image) convert(typ types.Type, x Value) (Value, error) {
	to, from := typ.Underlying(), x.Type.Underlying()
	switch {
	case types.IsInterface(to) && !types.Identical(typ, x.Type):
		return im.box(typ, x)
	case has(to, types.IsComplex):
		c, err := x.Complex()
		return im.complex(typ, c), err
	case has(to, types.IsNumeric) && has(from, types.IsFloat):
		f, err := x.Float()
		if has(to, types.IsFloat) {
			return im.float(typ, f), err
		}
		return im.Words(typ, truncate(f, to.(*types.Basic).Kind())), err
	case has(to, types.IsNumeric):
		n, err := x.Uint()
		if has(to, types.IsFloat) && isSigned(from) {
			return im.float(typ, rounded(int64(n), im.Size(typ))), err
		} else if has(to, types.IsFloat) {
			return im.float(typ, rounded(n, im.Size(typ))), err
		}
		return im.Words(typ, n), err
	case has(to, types.IsString) && !has(from, types.IsString):
		text, err := encoded(x)
		return im.sequence(typ, text, len(text)), err
	case has(from, types.IsString) && !has(to, types.IsString):
		return im.decoded(typ, x)
	case is[*types.Slice](from) && !is[*types.Slice](to):
		return im.asArray(typ, x)
	}
	return x.As(typ).Copy()
}

func rounded[T int64 | uint64](n T, size uint64) float64 {
	if size == 4 {
		return float64(float32(n))
	}
	return float64(n)
}

// truncate gives what the compiled conversion does, also for a value that is out of range.
func truncate(f float64, kind types.BasicKind) uint64 {
	switch kind {
	case types.Int8, types.Int16, types.Int32, types.Uint8, types.Uint16:
		return uint64(int32(f))
	case types.Uint, types.Uint64, types.Uintptr:
		return uint64(f)
	}
	return uint64(int64(f))
}

// encoded returns the bytes of string(x).
func encoded(x Value) ([]byte, error) {
	if has(x.Type, types.IsInteger) {
		n, err := x.Uint()
		return utf8.AppendRune(nil, rune(min(n, utf8.MaxRune+1))), err
	}
	first, count, err := x.Elements()
	if err != nil || first.Size() == 1 {
		return x.text()
	}
	data, err := x.Image.Words(stringType, first.Addr, uint64(count)*first.Size()).text()
	var text []byte
	for ; len(data) > 0; data = data[4:] {
		text = utf8.AppendRune(text, rune(binary.LittleEndian.Uint32(data)))
	}
	return text, err
}

// decoded turns a string into bytes or runes.
func (im *Image) decoded(typ types.Type, x Value) (Value, error) {
	text, err := x.text()
	if err != nil || im.Size(elem(typ)) == 1 {
		return im.sequence(typ, text, len(text)), err
	}
	count := utf8.RuneCount(text)
	data, err := im.allocate(4 * uint64(count))
	if err != nil {
		return Value{}, err
	}
	data = data[:0]
	for _, r := range string(text) {
		data = binary.LittleEndian.AppendUint32(data, uint32(r))
	}
	return im.sequence(typ, data, count), nil
}

// asArray converts a slice to an array, or to a pointer to one.
func (im *Image) asArray(typ types.Type, x Value) (Value, error) {
	first, count, err := x.Elements()
	array, byValue := typ.Underlying().(*types.Array)
	if !byValue {
		array = elem(typ).Underlying().(*types.Array)
	}
	switch {
	case err != nil:
		return Value{}, err
	case count < array.Len():
		return Value{}, panics("cannot convert a slice with length %d to an array with length %d", count, array.Len())
	case byValue:
		return first.As(typ).Copy()
	}
	return im.Words(typ, first.Addr), nil
}
