package expr

import (
	"bytes"
	"cmp"
	"errors"
	"go/token"
	"go/types"
)

// maxNesting bounds how deep a value is followed through interfaces, pointers or embedded fields.
const maxNesting = 100

var (
	errTooDeep       = errors.New("the value is nested too deeply")
	errDivideByZero  = panics("integer divide by zero")
	errNegativeShift = panics("negative shift amount")
)

func negated(op token.Token, x Value) (Value, error) {
	im := x.Image
	switch {
	case op == token.ADD:
		return x.Copy()
	case has(x.Type, types.IsComplex):
		c, err := x.Complex()
		return im.complex(x.Type, -c), err
	case has(x.Type, types.IsFloat):
		f, err := x.Float()
		return im.float(x.Type, -f), err
	}
	n, err := x.Uint()
	switch op {
	case token.NOT:
		return im.boolean(x.Type, n == 0), err
	case token.XOR:
		return im.Words(x.Type, ^n), err
	}
	return im.Words(x.Type, -n), err
}

func isComparison(op token.Token) bool { return op.Precedence() == token.EQL.Precedence() }

// operate applies any binary operator but && and ||.
func (im *Image) operate(op token.Token, typ types.Type, x, y Value) (Value, error) {
	switch {
	case op == token.EQL || op == token.NEQ:
		same, err := equal(x, y, 0)
		return im.boolean(typ, same == (op == token.EQL)), err
	case isComparison(op):
		holds, err := ordered(op, x, y)
		return im.boolean(typ, holds), err
	case has(typ, types.IsString):
		a, errX := x.text()
		b, errY := y.text()
		return im.sequence(typ, append(a, b...), len(a)+len(b)), firstError(errX, errY)
	case has(typ, types.IsComplex):
		a, errX := x.Complex()
		b, errY := y.Complex()
		if im.Size(typ) == wordSize {
			return im.complex(typ, complex128(calculate(op, complex64(a), complex64(b)))), firstError(errX, errY)
		}
		return im.complex(typ, calculate(op, a, b)), firstError(errX, errY)
	case has(typ, types.IsFloat): // float64 has enough bits that rounding again to float32 changes nothing
		a, errX := x.Float()
		b, errY := y.Float()
		return im.float(typ, calculate(op, a, b)), firstError(errX, errY)
	}
	a, errX := x.Uint()
	b, errY := y.Uint()
	switch err := firstError(errX, errY); {
	case err != nil:
		return Value{}, err
	case b == 0 && (op == token.QUO || op == token.REM):
		return Value{}, errDivideByZero
	case int64(b) < 0 && isSigned(y.Type) && (op == token.SHL || op == token.SHR):
		return Value{}, errNegativeShift
	case isSigned(typ):
		return im.Words(typ, uint64(calculateWhole(op, int64(a), int64(b)))), nil
	}
	return im.Words(typ, calculateWhole(op, a, b)), nil
}

func calculate[T int64 | uint64 | float64 | complex64 | complex128](op token.Token, a, b T) T {
	switch op {
	case token.ADD:
		return a + b
	case token.SUB:
		return a - b
	case token.MUL:
		return a * b
	}
	return a / b
}

func calculateWhole[T int64 | uint64](op token.Token, a, b T) T {
	switch op {
	case token.REM:
		return a % b
	case token.AND:
		return a & b
	case token.OR:
		return a | b
	case token.XOR:
		return a ^ b
	case token.AND_NOT:
		return a &^ b
	case token.SHL:
		return a << uint64(b)
	case token.SHR:
		return a >> uint64(b)
	}
	return calculate(op, a, b)
}

func holds[T cmp.Ordered](op token.Token, a, b T) bool {
	switch op {
	case token.LSS:
		return a < b
	case token.LEQ:
		return a <= b
	case token.GTR:
		return a > b
	}
	return a >= b
}

func ordered(op token.Token, x, y Value) (bool, error) {
	switch {
	case has(x.Type, types.IsString):
		order, err := compareTexts(x, y)
		return holds(op, order, 0), err
	case has(x.Type, types.IsFloat):
		a, errX := x.Float()
		b, errY := y.Float()
		return holds(op, a, b), firstError(errX, errY)
	}
	a, errX := x.Uint()
	b, errY := y.Uint()
	if isSigned(x.Type) {
		return holds(op, int64(a), int64(b)), firstError(errX, errY)
	}
	return holds(op, a, b), firstError(errX, errY)
}

func compareTexts(x, y Value) (int, error) {
	a, countX, errX := x.Elements()
	b, countY, errY := y.Elements()
	if err := firstError(errX, errY); err != nil {
		return 0, err
	}
	order, err := x.Image.compareMemory(a.Addr, b.Addr, uint64(min(countX, countY)))
	return cmp.Or(order, cmp.Compare(countX, countY)), err
}

// compareMemory reads a piece at a time, so that any size can be compared.
func (im *Image) compareMemory(x, y, size uint64) (int, error) {
	const piece = 64 << 10
	a, b := make([]byte, min(size, piece)), make([]byte, min(size, piece))
	for done := uint64(0); done < size; done += piece {
		n := min(size-done, piece)
		err := firstError(im.Read(a[:n], x+done), im.Read(b[:n], y+done))
		for i := uint64(0); errors.Is(err, ErrNotCaptured) && i < n; i++ { // a copy may end at the first difference
			if err := firstError(im.Read(a[:1], x+done+i), im.Read(b[:1], y+done+i)); err != nil || a[0] != b[0] {
				return cmp.Compare(a[0], b[0]), err
			}
		}
		if err != nil {
			return 0, err
		}
		if order := bytes.Compare(a[:n], b[:n]); order != 0 {
			return order, nil
		}
	}
	return 0, nil
}

// equal is x == y, where one may be nil, or an interface while the other is not.
func equal(x, y Value, depth int) (bool, error) {
	if isNil(x.Type) || types.IsInterface(y.Type) && !types.IsInterface(x.Type) {
		x, y = y, x
	}
	if err := x.Image.descend(depth); err != nil {
		return false, err
	}
	switch typ := x.Type.Underlying(); {
	case isNil(y.Type):
		return x.IsNil()
	case types.IsInterface(typ):
		return equalInside(x, y, depth)
	case x.Image.isPlain(typ):
		order, err := x.Image.compareMemory(x.Addr, y.Addr, x.Size())
		return order == 0 && err == nil, err
	case has(typ, types.IsString):
		countX, errX := x.Len()
		countY, errY := y.Len()
		if err := firstError(errX, errY); err != nil || countX != countY {
			return false, err
		}
		order, err := compareTexts(x, y)
		return order == 0 && err == nil, err
	case has(typ, types.IsFloat):
		a, errX := x.Float()
		b, errY := y.Float()
		return a == b, firstError(errX, errY)
	case has(typ, types.IsComplex):
		a, errX := x.Complex()
		b, errY := y.Complex()
		return a == b, firstError(errX, errY)
	case !is[*types.Struct](typ) && !is[*types.Array](typ): // one is nil, converted
		a, errX := x.IsNil()
		b, errY := y.IsNil()
		return a == b, firstError(errX, errY)
	}
	for part := range x.parts {
		if same, err := equal(part, y.part(part.Type, part.Addr-x.Addr), depth+1); !same || err != nil {
			return false, err
		}
	}
	return true, nil
}

// equalInside is equal for an x that is an interface.
func equalInside(x, y Value, depth int) (bool, error) {
	if types.IsInterface(y.Type) {
		a, errX := x.typeWord()
		b, errY := y.typeWord()
		if err := firstError(errX, errY); err != nil || a == 0 || b == 0 || a != b && !IsTemporary(a) && !IsTemporary(b) {
			return a == b && err == nil, err
		}
		var err error
		if y, err = y.Dynamic(); err != nil {
			return false, err
		}
	}
	inner, same, err := x.holds(y.Type)
	if !same {
		return false, err
	}
	if !types.Comparable(y.Type) {
		return false, panics("comparing uncomparable type %s", TypeName(y.Type))
	}
	return equal(inner, y, depth+1)
}

// extreme is max or min.
func (im *Image) extreme(greatest bool, in []Value) (Value, error) {
	best := in[0]
	for _, next := range in[1:] {
		if has(best.Type, types.IsFloat) {
			a, errA := best.Float()
			b, errB := next.Float()
			if err := firstError(errA, errB); err != nil {
				return Value{}, err
			}
			best = im.float(best.Type, map[bool]float64{true: max(a, b), false: min(a, b)}[greatest])
			continue
		}
		less, err := ordered(token.LSS, best, next)
		if err != nil {
			return Value{}, err
		}
		if less == greatest {
			best = next
		}
	}
	return best.Copy()
}
