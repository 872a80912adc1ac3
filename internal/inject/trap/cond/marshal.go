package cond

import (
	"encoding/base64"
	endian "encoding/binary"
	"errors"
	"slices"
)

// An expression is written node by node, each before its operands: the
// operation, the argument, and for a literal its text.

const (
	maxMarshalled = 4 * MaxBytes
	maxNesting    = MaxBytes / instructionBytes
)

var errDamaged = errors.New("the compiled condition is damaged")

// MarshalBinary fails only with ErrTooComplex.
func (e *Expr) MarshalBinary() ([]byte, error) {
	data := e.appendTo(nil)
	if len(data) > maxMarshalled {
		return nil, ErrTooComplex
	}
	return data, nil
}

func (e *Expr) appendTo(data []byte) []byte {
	if len(data) > maxMarshalled {
		return data
	}
	data = append(endian.AppendUvarint(append(data, byte(e.op)), e.arg+uint64(len(e.text))), e.text...)
	for _, operand := range e.in {
		data = operand.appendTo(data)
	}
	return data
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (e *Expr) UnmarshalBinary(data []byte) error {
	if len(data) > maxMarshalled {
		return ErrTooComplex
	}
	read, rest := parse(data, 0)
	if read == nil || len(rest) > 0 {
		return errDamaged
	}
	*e = *read
	return nil
}

// IsEvaluable reports whether an expression can be sent to a host for Eval, which takes larger ones than the stub does.
func (e *Expr) IsEvaluable() bool {
	data, err := e.MarshalBinary()
	return err == nil && new(Expr).UnmarshalBinary(data) == nil && e.isSound()
}

func (e *Expr) isSound() bool {
	return e.check() == nil && !slices.ContainsFunc(e.in, func(operand *Expr) bool { return !operand.isSound() })
}

// parse returns nil if data does not begin with an expression.
func parse(data []byte, nesting int) (*Expr, []byte) {
	if len(data) == 0 || Op(data[0]) == OpEnd || Op(data[0]) >= OpJump && !Op(data[0]).notes() || nesting > maxNesting {
		return nil, nil
	}
	op := Op(data[0])
	arg, n := endian.Uvarint(data[1:])
	if n <= 0 {
		return nil, nil
	}
	data = data[1+n:]
	if (op == OpText || op == OpHash) && arg > uint64(len(data)) {
		return nil, nil
	}
	if op == OpText {
		return Literal(string(data[:arg])).Data, data[arg:]
	}
	var in []*Expr
	for range op.operands(arg) {
		var operand *Expr
		if operand, data = parse(data, nesting+1); operand == nil {
			return nil, nil
		}
		in = append(in, operand)
	}
	return node(op, arg, in...), data
}

// MarshalText is MarshalBinary, in base 64.
func (e *Expr) MarshalText() ([]byte, error) {
	data, err := e.MarshalBinary()
	return base64.StdEncoding.AppendEncode(nil, data), err
}

// UnmarshalText reads what MarshalText wrote.
func (e *Expr) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return errDamaged
	}
	return e.UnmarshalBinary(data)
}
