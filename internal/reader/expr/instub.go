package expr

import (
	"cmp"
	"errors"
	"go/token"
	"go/types"
	"slices"

	"lull.example/lull/internal/inject/trap/cond"
)

// A StubValue is a value as the trap stub reads it, inside the process. Its methods return code.
// One that the stub cannot carry out makes the whole compilation fail.
type StubValue struct {
	*Program
	Type types.Type
	c    *compiler
	x    operand
}

func (c *compiler) stubValue(x operand) StubValue { return StubValue{c.Program, x.typ, c, x} }

// Bits reads a value of up to a word, extended if it is an integer.
func (v StubValue) Bits() *cond.Expr { return v.c.scalar(v.x) }

// Word reads one of the value's words.
func (v StubValue) Word(i uint64) *cond.Expr { return v.x.word(i) }

// WordIfKept is Word for one that the optimiser may have dropped. It then returns nil.
func (v StubValue) WordIfKept(i uint64) *cond.Expr {
	before := v.c.err
	code := v.x.word(i)
	if before == nil && v.c.err != nil && !errors.Is(v.c.err, ErrNotInStub) {
		v.c.err = nil
		return nil
	}
	return code
}

// Field is a struct's field, by its number.
func (v StubValue) Field(i int) StubValue {
	typ := v.Type.Underlying().(*types.Struct)
	return v.c.stubValue(v.x.part(typ.Field(i).Type(), v.Offsets(typ)[i]))
}

// Member is a field by its name, through one pointer.
func (v StubValue) Member(name string) StubValue {
	if is[*types.Pointer](v.Type.Underlying()) {
		v = v.At(elem(v.Type), v.Word(0))
	}
	if typ, ok := v.Type.Underlying().(*types.Struct); ok {
		for i := range typ.NumFields() {
			if typ.Field(i).Name() == name {
				return v.Field(i)
			}
		}
	}
	v.c.fail(ErrNotInStub)
	return v.c.stubValue(inWords(intType))
}

// Element is one of an array's.
func (v StubValue) Element(i uint64) StubValue {
	return v.c.stubValue(v.x.part(elem(v.Type), i*v.Size(elem(v.Type))))
}

// At is the value at an address.
func (v StubValue) At(typ types.Type, addr *cond.Expr) StubValue {
	return v.c.stubValue(inMemory(typ, addr))
}

// IfHolds returns the test of whether an interface holds a type, and the value that it then has. The test is nil if the build has no such type.
func (v StubValue) IfHolds(typ types.Type) (test *cond.Expr, inner StubValue) {
	if typ == nil {
		return nil, inner
	}
	if at, described := v.descriptor(typ); !described || at.Module != 0 {
		return nil, inner
	}
	return v.c.holds(v.x, typ), v.c.stubValue(v.c.inside(v.x, typ))
}

// InStub is an expression that has been compiled for the stub.
type InStub struct {
	// Code has the value of what uses the expression's. It fails wherever a reader might give another answer.
	Code *cond.Expr
	// NilPointers has the pointers that the expression follows first, in order.
	NilPointers []NilPointer
	// Inferred says that it uses a local whose place is inferred.
	Inferred bool
}

// A NilPointer is one way in which an expression may fail.
type NilPointer struct {
	IsNil *cond.Expr // never fails
	Err   error      // what Eval then returns
}

var errGeneric = errors.New("its type is known only at each call of the generic function")

// InStub compiles an expression, and then a use of its value. The scope has no Image.
func (s *Scope) InStub(source string, use func(StubValue) *cond.Expr) (compiled InStub, _ error) {
	e, err := s.Check(source)
	if err != nil {
		return compiled, err
	}
	for _, v := range e.Variables {
		if v.Missing != nil {
			return compiled, v.Missing
		}
		if v.Type != nil && IsShape(v.Type) {
			return compiled, errGeneric
		}
	}
	if e.Type == nil || isNil(e.Type) || e.root.kind == address && e.root.op == token.AND {
		return compiled, ErrNotInStub
	}
	avoided := s.Doubted
	if compiled.Inferred = e.FirstInferred() != ""; !compiled.Inferred {
		avoided = slices.Concat(avoided, s.Unsettled)
	}
	c := newCompiler(s.Program)
	c.avoids, c.forMessage = len(avoided) > 0, true
	for n := e.root; len(n.in) > 0 && slices.Contains([]kind{field, deref, index, slice, conversion, call}, n.kind); n = n.in[0] {
		if n.kind == deref {
			isNil := cond.Try(e.avoiding(cond.Not(c.word(n.in[0])), avoided), no)
			compiled.NilPointers = slices.Insert(compiled.NilPointers, 0, NilPointer{isNil, about(n, ErrNilPointer)})
		}
	}
	compiled.Code = e.avoiding(c.with(e.root, func(x operand) *cond.Expr {
		x.typ = e.Type
		return use(c.stubValue(x))
	}), avoided)
	if c.undecided || c.leftOut {
		c.err = cmp.Or(c.err, ErrNotInStub)
	}
	return compiled, c.err
}
