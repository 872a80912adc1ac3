package cond

import (
	"bytes"
	"cmp"
	endian "encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
)

// A Machine is what a condition sees of a trapped thread.
type Machine struct {
	Registers [G + 1]uint64 // by Register
	Memory    io.ReaderAt   // by address
	Bias      uint64        // see Compile
	Plugins   []uint64
	// Note is what Eval has added to: see NoteWord.
	Note []byte
	// Hash stands in for the process's hashers. Without it, Eval cannot look in maps.
	// With load it can read a string key, which may be a Literal.
	Hash func(hasher, seed uint64, key []uint64, load func(addr, size uint64) (uint64, error)) (uint64, error)
}

// Eval returns the value of an expression that IsEvaluable, or that Compile accepts. An error that the
// stub would meet too is a Fault.
func (m *Machine) Eval(e *Expr) (uint64, error) {
	return (&evaluation{Machine: m, steps: MaxSteps}).eval(e)
}

type evaluation struct {
	*Machine
	scope    []binding
	literals []byte // as if at literalsAt
	steps    int
}

const (
	literalsAt = 0x7ABC << 48 // no process has memory there
	nilBytes   = 4096
)

func (v *evaluation) eval(e *Expr) (uint64, error) {
	switch e.op {
	case OpAnd, OpOr, OpIf, OpLet, OpFind, opFollow:
		x, err := v.eval(e.in[0])
		if err != nil {
			return 0, err
		}
		return v.control(e, x)
	case OpTry:
		if x, err := v.eval(e.in[0]); !errors.As(err, new(Fault)) {
			return x, err
		}
		return v.eval(e.in[1])
	case OpConst:
		return e.arg, nil
	case OpGlobal:
		return Locate(e.arg, v.Bias, v.Plugins), nil
	case OpReg:
		return v.Registers[e.arg], nil
	case OpName:
		return lookUp(v.scope, e.arg)
	case OpFail:
		return 0, Fault(e.arg)
	case OpText:
		at := bytes.Index(v.literals, []byte(e.text))
		if at < 0 {
			at, v.literals = len(v.literals), append(v.literals, e.text...)
		}
		return literalsAt + uint64(at), nil
	}
	in := make([]uint64, len(e.in))
	for i, operand := range e.in {
		var err error
		if in[i], err = v.eval(operand); err != nil {
			return 0, err
		}
	}
	switch {
	case e.op == OpLoad && in[0] < nilBytes:
		return 0, NilPointer
	case e.op == OpLoad:
		return v.read(in[0], e.arg)
	case e.op.notes():
		return v.note(e, in)
	case e.op == OpCompare:
		return v.compare(in[0], in[1], in[2], in[3])
	case e.op == OpContains:
		return v.contains(in[0], in[1], in[2], in[3])
	case e.op == OpHash && v.Hash == nil:
		return 0, errors.New("a map's hash is known only to its process")
	case e.op == OpHash:
		return v.Hash(in[0], in[1], slices.Clone(in[2:]), v.read)
	case len(in) == 1:
		return convert(e.op, e.arg, in[0]), nil
	case e.op >= OpFloatAdd:
		return applyToFloats(e.op, math.Float64frombits(in[0]), math.Float64frombits(in[1])), nil
	case e.op >= OpQuo && in[1] == 0:
		return 0, DivideByZero
	}
	return apply(e.op, in[0], in[1]), nil
}

// control goes on from the value of the first operand.
func (v *evaluation) control(e *Expr, x uint64) (uint64, error) {
	switch {
	case e.op == OpAnd && x == 0, e.op == OpOr && x != 0:
		return x, nil
	case e.op == OpIf && x == 0:
		return v.eval(e.in[2])
	case e.op == OpLet:
		return v.body(e, x)
	case e.op == opFollow:
		for {
			next, err := v.body(e, x)
			if next == 0 || err != nil {
				return x, err
			}
			x = next
		}
	case e.op != OpFind:
		return v.eval(e.in[1])
	}
	for i := range x {
		if v.steps -= RoundSteps; v.steps < 0 {
			return 0, TooLong
		}
		if found, err := v.body(e, i); found != 0 || err != nil {
			return found, err
		}
	}
	return 0, nil
}

func (v *evaluation) body(e *Expr, value uint64) (uint64, error) {
	v.scope = append(v.scope, binding{e.arg, value})
	defer func() { v.scope = v.scope[:len(v.scope)-1] }()
	return v.eval(e.in[1])
}

func convert(op Op, size, x uint64) uint64 {
	switch f := math.Float64frombits(x); {
	case op == OpWiden:
		return math.Float64bits(float64(math.Float32frombits(uint32(x))))
	case op == OpNarrow:
		return uint64(math.Float32bits(float32(f)))
	case op == OpToInt && math.Abs(f) < 1<<63:
		return uint64(int64(f))
	case op == OpToInt:
		return 1 << 63
	case size == 4:
		return uint64(math.Float32bits(float32(int64(x))))
	}
	return math.Float64bits(float64(int64(x)))
}

func applyToFloats(op Op, x, y float64) uint64 {
	switch op {
	case OpFloatAdd:
		return math.Float64bits(x + y)
	case OpFloatSub:
		return math.Float64bits(x - y)
	case OpFloatMul:
		return math.Float64bits(x * y)
	case OpFloatQuo:
		return math.Float64bits(x / y)
	case OpFloatEqual:
		return word(x == y)
	}
	return word(x < y)
}

func apply(op Op, x, y uint64) uint64 {
	switch op {
	case OpAdd:
		return x + y
	case OpSub:
		return x - y
	case OpMul:
		return x * y
	case OpQuo:
		return x / y
	case OpQuoSigned:
		return uint64(int64(x) / int64(y))
	case OpRem:
		return x % y
	case OpRemSigned:
		return uint64(int64(x) % int64(y))
	case OpBitAnd:
		return x & y
	case OpBitOr:
		return x | y
	case OpBitXor:
		return x ^ y
	case OpShl:
		return x << (y % 64)
	case OpShr:
		return x >> (y % 64)
	case OpSar:
		return uint64(int64(x) >> (y % 64))
	case OpEqual:
		return word(x == y)
	case OpLess:
		return word(x < y)
	}
	return word(int64(x) < int64(y))
}

func word(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

func (v *evaluation) read(addr, size uint64) (uint64, error) {
	var buf [8]byte
	if at := addr - literalsAt; at < uint64(len(v.literals)) {
		copy(buf[:size], v.literals[at:])
	} else if addr > math.MaxInt64 {
		return 0, BadAddress
	} else if n, _ := v.Memory.ReadAt(buf[:size], int64(addr)); n < int(size) {
		return 0, BadAddress
	}
	return endian.LittleEndian.Uint64(buf[:]), nil
}

// order compares the bytes at two addresses.
func (v *evaluation) order(x, y uint64) (int, error) {
	a, errX := v.read(x, 1)
	b, errY := v.read(y, 1)
	return cmp.Compare(a, b), cmp.Or(errX, errY)
}

func (v *evaluation) compare(x, xLen, y, yLen uint64) (uint64, error) {
	for i := range min(xLen, yLen) {
		if order, err := v.order(x+i, y+i); order != 0 || err != nil {
			return uint64(order), err
		}
	}
	return uint64(cmp.Compare(xLen, yLen)), nil
}

func (v *evaluation) contains(s, sLen, part, partLen uint64) (uint64, error) {
	steps := MaxSteps + StepsPerByte
	for matched := uint64(0); sLen >= partLen; {
		if matched == partLen {
			return 1, nil
		}
		if steps--; steps < 0 {
			return 0, TooLong
		}
		order, err := v.order(s+matched, part+matched)
		if err != nil {
			return 0, err
		}
		if matched++; order != 0 {
			s, sLen, matched, steps = s+1, sLen-1, 0, steps+StepsPerByte
		}
	}
	return 0, nil
}
