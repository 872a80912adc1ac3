package cond

import "lull.example/lull/internal/api"

// A Fault is why a condition has no value. The stub counts the pass under its
// fault, and may list it as undecided.
type Fault uint8

// The faults.
const (
	BadAddress Fault = iota
	NilPointer
	DivideByZero
	OutOfRange
	NegativeShift
	WrongType
	MapInUse
	TooLong
	// NoOwner ends a pass that meets the rest of its condition, in a goroutine that may be working for any request.
	NoOwner
	// MayBeFreed ends a pass on which the condition was false, but may have read freed memory.
	MayBeFreed

	// Faults is how many there are.
	Faults = iota
)

// FirstUnlisted and the faults after it get no entries in the ring, only counts. Most such passes are other people's, or no hits.
const FirstUnlisted = NoOwner

func (f Fault) Error() string {
	return [Faults]string{
		BadAddress:    "invalid memory address",
		NilPointer:    "nil pointer dereference",
		DivideByZero:  "integer divide by zero",
		OutOfRange:    "index or slice bounds out of range",
		NegativeShift: "negative shift amount",
		WrongType:     "an interface holds another type",
		MapInUse:      "another goroutine was writing the map",
		TooLong:       "it searched too much memory",
		NoOwner:       api.NoKnownOwner,
		MayBeFreed:    api.MayBeFreed,
	}[f%Faults]
}

// Fail ends the whole condition with a fault.
func Fail(f Fault) *Expr { return node(OpFail, uint64(f)) }

// Try is x, or fallback if x fails.
func Try(x, fallback *Expr) *Expr { return node(OpTry, 0, x, fallback) }

// If is then or otherwise, of which only one is evaluated.
func If(test, then, otherwise *Expr) *Expr { return node(OpIf, 0, test, then, otherwise) }

// Require is x if ok is true, and fails if not.
func Require(ok *Expr, f Fault, x *Expr) *Expr { return If(ok, x, Fail(f)) }

// Index is i, which must be below length as an unsigned number.
func Index(i, length *Expr) *Expr {
	return Let(i, func(i *Expr) *Expr { return Require(Less(i, length, false), OutOfRange, i) })
}

// Let evaluates x once, and then body. Its argument means nothing outside it.
func Let(x *Expr, body func(x *Expr) *Expr) *Expr {
	switch x.op {
	case OpConst, OpGlobal, OpReg, OpName, OpText:
		return body(x)
	}
	return bind(OpLet, x, body)
}

// Find is the first body(i) that is not zero, for i from 0 below n, or else zero.
// Each round takes RoundSteps of the condition's MaxSteps.
func Find(n *Expr, body func(i *Expr) *Expr) *Expr { return bind(OpFind, n, body) }

// Follow is the last of x, next(x), next(next(x)) and so on, before a zero. It cannot be stored.
// Each round takes steps as one of Find does, which ends a circle.
func Follow(x *Expr, next func(x *Expr) *Expr) *Expr {
	return bind(opFollow, x, func(x *Expr) *Expr {
		return Find(Const(1), func(*Expr) *Expr { return next(x) })
	})
}

// bind picks a name above all that the body binds, so that none hides it.
func bind(op Op, x *Expr, body func(*Expr) *Expr) *Expr {
	name := node(OpName, 0)
	inside := body(name)
	name.arg = inside.names + 1
	return node(op, name.arg, x, inside)
}
