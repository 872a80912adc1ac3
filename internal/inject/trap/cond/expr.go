// Package cond is the language of conditions that the trap stub tests inside a
// process, so that a false condition costs microseconds and wakes nobody.
//
// A condition is a tree of 64-bit words over the trapped thread's registers and
// memory. Compile turns it into bytecode for the stub, and Eval is the plain Go
// meaning of the tree, against which the stub is tested. Values in this package
// are immutable, and may be shared between goroutines. An *Expr marshals itself,
// as text and as binary.
package cond

// An Expr is a 64-bit word. As a truth value, zero is false and all else is
// true. Comparisons and logical operators give 0 or 1.
type Expr struct {
	op   Op
	arg  uint64
	text string
	in   []*Expr
	// names is the highest name that is bound inside. See bind.
	names uint64
	// isInternal is for Avoid, and is not stored.
	isInternal bool
	// notes says that it adds to the note, and so must be evaluated just once.
	notes bool
}

func node(op Op, arg uint64, in ...*Expr) *Expr {
	e := &Expr{op: op, arg: arg, in: in, notes: op.notes()}
	if op == OpLet || op == OpFind || op == opFollow {
		e.names = arg
	}
	for _, operand := range in {
		e.names, e.notes = max(e.names, operand.names), e.notes || operand.notes
	}
	return e
}

// A Register is a register, by its DWARF number.
type Register uint8

// The registers.
const (
	SP Register = 7
	// Flags is the processor's flags.
	Flags Register = 16
	// X0 is the first of 16 registers for floats. Reg gives the low half of one.
	X0 Register = 17
	// G is the running goroutine's runtime.g. It comes from the thread's own
	// storage, since assembly may use R14 for something else.
	G Register = X0 + 16

	// Registers is the number of general-purpose registers.
	Registers = 16
)

// Const is a constant. Pass a negative number as uint64(n).
func Const(v uint64) *Expr { return node(OpConst, v) }

// Global is an address in the program's file, moved to where a process has it.
func Global(addr uint64) *Expr { return node(OpGlobal, addr) }

// IsGlobal reports whether an address is one that Global has made.
func (e *Expr) IsGlobal() bool { return e.op == OpGlobal }

// PluginStride separates Go plugins in the addresses of a program's file: plugin n, from 1, lies at n times this.
const PluginStride = 1 << 40

// Locate returns where a process has an address of its program's file.
func Locate(addr, bias uint64, plugins []uint64) uint64 {
	if n := addr / PluginStride; n-1 < uint64(len(plugins)) {
		return addr%PluginStride + plugins[n-1]
	}
	return addr + bias
}

// Reg is a register's value. Go leaves rubbish above a value that is narrower
// than its register: see Extend.
func Reg(r Register) *Expr { return node(OpReg, uint64(r)) }

// Frame is the address that lies offset bytes above the stack pointer.
func Frame(offset int64) *Expr { return Offset(Reg(SP), offset) }

// Offset adds a constant to an address.
func Offset(addr *Expr, offset int64) *Expr {
	if offset == 0 {
		return addr
	}
	return Add(addr, Const(uint64(offset)))
}

// Load reads size bytes (1, 2, 4 or 8) and extends them with zeros. If the
// address cannot be read, the condition fails with NilPointer or BadAddress.
func Load(addr *Expr, size int) *Expr { return node(OpLoad, uint64(size), addr) }

// Internal is Load for memory that no statement assigns, such as a map's tables or a type's descriptor. Avoid does not check it.
func Internal(addr *Expr, size int) *Expr {
	e := Load(addr, size)
	e.isInternal = true
	return e
}

// Extend widens the low size bytes of x to a word. Applied to the result of an
// operation on extended words, it gives the arithmetic of a narrower integer.
func Extend(x *Expr, size int, signed bool) *Expr {
	if size >= 8 {
		return x
	}
	unused := Const(uint64(64 - 8*size))
	if signed {
		return Sar(Shl(x, unused), unused)
	}
	return Shr(Shl(x, unused), unused)
}

func binary(op Op, x, y *Expr) *Expr { return node(op, 0, x, y) }

// Add is x + y. Like Sub and Mul, it wraps at 64 bits.
func Add(x, y *Expr) *Expr { return binary(OpAdd, x, y) }

// Sub is x - y.
func Sub(x, y *Expr) *Expr { return binary(OpSub, x, y) }

// Mul is x * y.
func Mul(x, y *Expr) *Expr { return binary(OpMul, x, y) }

// Quo is x / y. Like Rem, it fails with DivideByZero.
func Quo(x, y *Expr, signed bool) *Expr {
	if signed {
		return binary(OpQuoSigned, x, y)
	}
	return binary(OpQuo, x, y)
}

// Rem is x % y.
func Rem(x, y *Expr, signed bool) *Expr {
	if signed {
		return binary(OpRemSigned, x, y)
	}
	return binary(OpRem, x, y)
}

// BitAnd is x & y.
func BitAnd(x, y *Expr) *Expr { return binary(OpBitAnd, x, y) }

// BitOr is x | y.
func BitOr(x, y *Expr) *Expr { return binary(OpBitOr, x, y) }

// BitXor is x ^ y.
func BitXor(x, y *Expr) *Expr { return binary(OpBitXor, x, y) }

// Shl is x << (y % 64).
func Shl(x, y *Expr) *Expr { return binary(OpShl, x, y) }

// Shr is x >> (y % 64), for unsigned x.
func Shr(x, y *Expr) *Expr { return binary(OpShr, x, y) }

// Sar is x >> (y % 64), for signed x.
func Sar(x, y *Expr) *Expr { return binary(OpSar, x, y) }

// ShiftLeft is Go's x << y, for an unsigned y of any size.
func ShiftLeft(x, y *Expr) *Expr { return shift(OpShl, x, y) }

// ShiftRight is Go's x >> y, for an unsigned y of any size.
func ShiftRight(x, y *Expr, signed bool) *Expr {
	if signed {
		return Sar(x, Let(y, func(y *Expr) *Expr { return If(Less(y, Const(64), false), y, Const(63)) }))
	}
	return shift(OpShr, x, y)
}

func shift(op Op, x, y *Expr) *Expr {
	return Let(x, func(x *Expr) *Expr {
		return Let(y, func(y *Expr) *Expr { return Mul(binary(op, x, y), Less(y, Const(64), false)) })
	})
}

// Equal is x == y.
func Equal(x, y *Expr) *Expr { return binary(OpEqual, x, y) }

// Less is x < y. The other comparisons follow by swapping operands and by Not.
func Less(x, y *Expr, signed bool) *Expr {
	if signed {
		return binary(OpLessSigned, x, y)
	}
	return binary(OpLess, x, y)
}

// Not is !x.
func Not(x *Expr) *Expr { return Equal(x, Const(0)) }

// And is x && y: y is evaluated only if x is true.
func And(x, y *Expr) *Expr { return binary(OpAnd, x, truth(y)) }

// Or is x || y: y is evaluated only if x is false.
func Or(x, y *Expr) *Expr { return binary(OpOr, truth(x), truth(y)) }

// truth narrows x to 0 or 1.
func truth(x *Expr) *Expr {
	switch x.op {
	case OpEqual, OpLess, OpLessSigned, OpAnd, OpOr, OpFloatEqual, OpFloatLess, OpContains:
		return x
	}
	return Less(Const(0), x, false)
}
