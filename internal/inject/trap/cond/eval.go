package cond

import (
	"cmp"
	endian "encoding/binary"
	"errors"
	"io"
	"math"
	"strings"
)

// ErrFault says that a condition read a bad address or divided by zero. The
// stub counts such a condition as false.
var ErrFault = errors.New("the condition read a bad address or divided by zero")

// A Machine is what a condition sees of a trapped thread.
type Machine struct {
	Registers [Registers]uint64
	Memory    io.ReaderAt // by address
}

// Eval returns the value of an expression that Compile accepts, or ErrFault.
func (m *Machine) Eval(e *Expr) (uint64, error) {
	switch e.op {
	case OpConst:
		return e.arg, nil
	case OpReg:
		return m.Registers[e.arg], nil
	case OpCompare:
		return m.compare(e.in)
	}
	x, err := m.Eval(e.in[0])
	switch {
	case err != nil:
		return 0, err
	case e.op == OpLoad:
		return read(m.Memory, x, e.arg)
	case e.op == OpAnd && x == 0, e.op == OpOr && x != 0:
		return x, nil
	}
	y, err := m.Eval(e.in[1])
	if err != nil {
		return 0, err
	}
	return apply(e.op, x, y)
}

func apply(op Op, x, y uint64) (uint64, error) {
	if (op == OpRem || op == OpRemSigned) && y == 0 {
		return 0, ErrFault
	}
	switch op {
	case OpAdd:
		return x + y, nil
	case OpSub:
		return x - y, nil
	case OpMul:
		return x * y, nil
	case OpRem:
		return x % y, nil
	case OpRemSigned:
		return uint64(int64(x) % int64(y)), nil
	case OpBitAnd:
		return x & y, nil
	case OpBitOr:
		return x | y, nil
	case OpBitXor:
		return x ^ y, nil
	case OpShl:
		return x << (y % 64), nil
	case OpShr:
		return x >> (y % 64), nil
	case OpSar:
		return uint64(int64(x) >> (y % 64)), nil
	case OpEqual:
		return word(x == y), nil
	case OpLess:
		return word(x < y), nil
	case OpLessSigned:
		return word(int64(x) < int64(y)), nil
	}
	return y, nil // the right side of && or ||
}

func word(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

func read(memory io.ReaderAt, addr, size uint64) (uint64, error) {
	var buf [8]byte
	if addr > math.MaxInt64 {
		return 0, ErrFault
	}
	if n, _ := memory.ReadAt(buf[:size], int64(addr)); n < int(size) {
		return 0, ErrFault
	}
	return endian.LittleEndian.Uint64(buf[:]), nil
}

// A span is a string's bytes, in the process or in a literal.
type span struct {
	memory    io.ReaderAt
	data, len uint64
}

func (m *Machine) span(data, length *Expr) (s span, err error) {
	s.memory = m.Memory
	if data.op == OpText {
		s.memory = strings.NewReader(data.text)
	} else if s.data, err = m.Eval(data); err != nil {
		return s, err
	}
	s.len, err = m.Eval(length)
	return s, err
}

func (m *Machine) compare(in []*Expr) (uint64, error) {
	x, errX := m.span(in[0], in[1])
	y, errY := m.span(in[2], in[3])
	if err := cmp.Or(errX, errY); err != nil {
		return 0, err
	}
	for i := range min(x.len, y.len) {
		a, errX := read(x.memory, x.data+i, 1)
		b, errY := read(y.memory, y.data+i, 1)
		if err := cmp.Or(errX, errY); err != nil {
			return 0, err
		}
		if a != b {
			return uint64(cmp.Compare(a, b)), nil
		}
	}
	return uint64(cmp.Compare(x.len, y.len)), nil
}
