package cond

import (
	"errors"
	"slices"
)

// A Fault is why a condition has no value. The stub counts the pass under its
// fault, and makes no hit of it.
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

	// Faults is how many there are.
	Faults = iota
)

func (f Fault) Error() string {
	return [Faults]string{
		BadAddress:    "memory that is invalid, or no longer in use and may have been freed",
		NilPointer:    "nil pointer dereference",
		DivideByZero:  "integer divide by zero",
		OutOfRange:    "index or slice bounds out of range",
		NegativeShift: "negative shift amount",
		WrongType:     "an interface holds another type",
		MapInUse:      "another goroutine was writing the map",
		TooLong:       "it searched too much memory",
	}[f%Faults]
}

// Fail ends the whole condition with a fault.
func Fail(f Fault) *Expr { return node(OpFail, uint64(f)) }

// GivenUp is the result of a condition that has met GiveUp.
const GivenUp = 1<<61 | 1

// ErrGivenUp is what Eval makes of GiveUp.
var ErrGivenUp = errors.New("only a reader can test this pass")

// GiveUp ends the whole condition, even inside Try, and leaves the pass to a reader.
func GiveUp() *Expr { return node(OpFail, GivenUp) }

func (e *Expr) givesUp() bool { return e.op == OpFail && e.arg == GivenUp }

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

// Share makes e smaller, by evaluating first, and once, each of some parts that it has in several places.
// A part must not fail, nor use a name from outside it.
func Share(e *Expr, parts []*Expr) *Expr {
	for _, part := range parts {
		var uses int
		shared := bind(OpLet, part, func(name *Expr) (inside *Expr) {
			inside, uses = replace(e, part, name, map[*Expr]replaced{})
			return inside
		})
		if uses > 1 {
			e = shared
		}
	}
	return e
}

type replaced struct {
	e    *Expr
	uses int
}

// replace also counts the places, up to two.
func replace(e, part, by *Expr, done map[*Expr]replaced) (_ *Expr, uses int) {
	if e == part {
		return by, 1
	}
	result, isDone := done[e]
	if !isDone {
		changed := *e
		changed.in = slices.Clone(e.in)
		for i := range e.in {
			changed.in[i], uses = replace(e.in[i], part, by, done)
			result.uses = min(result.uses+uses, 2)
		}
		if result.e = e; result.uses > 0 {
			result.e = &changed
		}
		done[e] = result
	}
	return result.e, result.uses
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
