// Package cond is the language of conditions that the trap stub tests inside a
// process, so that a false condition costs microseconds and wakes nobody.
//
// A condition is a tree of 64-bit words over the trapped thread's registers and
// memory. Compile turns it into bytecode for the stub, and Eval is the plain Go
// meaning of the tree, against which the stub is tested. Values in this package
// are immutable, and may be shared between goroutines.
package cond

// An Expr is a 64-bit word. As a truth value, zero is false and all else is
// true. Comparisons and logical operators give 0 or 1.
type Expr struct {
	op   Op
	arg  uint64
	text string
	in   []*Expr
}

// A Register is a general-purpose register, by its DWARF number.
type Register uint8

// The registers that have a fixed use in Go code.
const (
	SP Register = 7
	G  Register = 14 // the running goroutine's runtime.g

	// Registers is the number of registers.
	Registers = 16
)

// Const is a constant. Pass a negative number as uint64(n).
func Const(v uint64) *Expr { return &Expr{op: OpConst, arg: v} }

// Reg is a register's value. Go leaves rubbish above a value that is narrower
// than its register: see Extend.
func Reg(r Register) *Expr { return &Expr{op: OpReg, arg: uint64(r)} }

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
// address cannot be read, the whole condition is false.
func Load(addr *Expr, size int) *Expr {
	return &Expr{op: OpLoad, arg: uint64(size), in: []*Expr{addr}}
}

// Extend widens the low size bytes of x to a word.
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

func binary(op Op, x, y *Expr) *Expr { return &Expr{op: op, in: []*Expr{x, y}} }

// Add is x + y. Like Sub and Mul, it wraps at 64 bits.
func Add(x, y *Expr) *Expr { return binary(OpAdd, x, y) }

// Sub is x - y.
func Sub(x, y *Expr) *Expr { return binary(OpSub, x, y) }

// Mul is x * y.
func Mul(x, y *Expr) *Expr { return binary(OpMul, x, y) }

// Rem is x % y. If y is zero, the whole condition is false.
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
	case OpEqual, OpLess, OpLessSigned, OpAnd, OpOr:
		return x
	}
	return Less(Const(0), x, false)
}

// A String is the two words of a Go string.
type String struct{ Data, Len *Expr }

// Literal is a constant string. Its Data may only be compared, as a String.
func Literal(s string) String {
	return String{&Expr{op: OpText, text: s}, Const(uint64(len(s)))}
}

// Compare is -1, 0 or 1, as strings.Compare.
func Compare(x, y String) *Expr {
	return &Expr{op: OpCompare, in: []*Expr{x.Data, x.Len, y.Data, y.Len}}
}

// StringEqual is x == y. It reads no bytes of strings that differ in length.
func StringEqual(x, y String) *Expr { return And(Equal(x.Len, y.Len), Not(Compare(x, y))) }

// StringLess is x < y.
func StringLess(x, y String) *Expr { return Less(Compare(x, y), Const(0), true) }
