package cond

import (
	endian "encoding/binary"
	"errors"
	"fmt"
)

// An Op is an operation of the stub's stack machine. An instruction is two
// little-endian words: the Op and its argument.
type Op uint64

// The operations. Those from OpAdd on replace the top two words with one.
const (
	OpEnd     Op = iota // the top word is the result
	OpConst             // push the argument
	OpReg               // push the register that the argument names
	OpText              // push the address of the next byte of code, then skip argument bytes
	OpLoad              // replace an address with the argument bytes that it points to
	OpAnd               // if the top word is zero skip argument bytes, else pop it
	OpOr                // if the top word is not zero skip argument bytes, else pop it
	OpCompare           // replace two strings, four words, with their order
	OpAdd
	OpSub
	OpMul
	OpRem
	OpRemSigned
	OpBitAnd
	OpBitOr
	OpBitXor
	OpShl
	OpShr
	OpSar
	OpEqual
	OpLess
	OpLessSigned
)

// Limits on one condition.
const (
	MaxDepth = 32       // words on the machine's stack
	MaxBytes = 16 << 10 // of bytecode, literals included
)

const instructionBytes = 16

// ErrTooComplex says that a condition is past the stub's limits, so the agent
// must test it instead.
var ErrTooComplex = errors.New("the condition is too large to test inside the process")

// Compile returns the bytecode of a condition.
func Compile(e *Expr) ([]byte, error) {
	var c compiler
	if err := c.expr(e, 1); err != nil {
		return nil, err
	}
	c.emit(OpEnd, 0)
	if len(c.code) > MaxBytes {
		return nil, ErrTooComplex
	}
	return c.code, nil
}

type compiler struct{ code []byte }

func (c *compiler) emit(op Op, arg uint64) {
	c.code = endian.LittleEndian.AppendUint64(c.code, uint64(op))
	c.code = endian.LittleEndian.AppendUint64(c.code, arg)
}

// expr emits code that leaves e's value as word number depth of the stack.
func (c *compiler) expr(e *Expr, depth int) error {
	if depth > MaxDepth || len(c.code)+len(e.text) > MaxBytes {
		return ErrTooComplex
	}
	switch e.op {
	case OpAnd, OpOr:
		return c.shortCircuit(e, depth)
	case OpText:
		return errors.New("the address of a string literal can only be compared as a string")
	case OpReg:
		if e.arg >= Registers {
			return fmt.Errorf("register %d is not a general-purpose register", e.arg)
		}
	case OpLoad:
		if e.arg != 1 && e.arg != 2 && e.arg != 4 && e.arg != 8 {
			return fmt.Errorf("cannot load %d bytes at once", e.arg)
		}
	}
	for i, operand := range e.in {
		if e.op == OpCompare && operand.op == OpText && i%2 == 0 {
			c.literal(operand.text) // its length comes next, and checks the limits
		} else if err := c.expr(operand, depth+i); err != nil {
			return err
		}
	}
	c.emit(e.op, e.arg)
	return nil
}

func (c *compiler) literal(s string) {
	padding := -len(s) & (instructionBytes - 1)
	c.emit(OpText, uint64(len(s)+padding))
	c.code = append(append(c.code, s...), make([]byte, padding)...)
}

func (c *compiler) shortCircuit(e *Expr, depth int) error {
	if err := c.expr(e.in[0], depth); err != nil {
		return err
	}
	c.emit(e.op, 0)
	right := len(c.code)
	if err := c.expr(e.in[1], depth); err != nil {
		return err
	}
	endian.LittleEndian.PutUint64(c.code[right-8:], uint64(len(c.code)-right))
	return nil
}
