package expr

import (
	"errors"
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"

	"lull.example/lull/internal/inject/trap/cond"
)

// ErrNotInStub says that an expression is beyond the stub, but may be right.
var ErrNotInStub = errors.New("the stub cannot evaluate this")

func (e *Expr) checkCondition() error {
	if e.Type != nil && !has(e.Type, types.IsBoolean) {
		return fmt.Errorf("%s: it is not true or false: compare it with something", e.root.text)
	}
	return nil
}

// A Condition is one that has been compiled for a place.
type Condition struct {
	// Code is false only if the condition is not met. It is nil if the stub can rule out nothing.
	Code *cond.Expr
	// Rest is what Test must still find true of a pass that Code lets by. It may be empty.
	Rest string
	// Sure, if it is not nil, is true only if Rest is. It spares a reader most comparisons of interfaces.
	Sure *cond.Expr
	// Inferred says that the result rests on assumptions about the optimiser.
	Inferred bool
}

// maxAvoiding leaves room for what a host adds, such as the test of whose request it is. cond.Avoid adds to a condition's size.
const maxAvoiding = cond.MaxBytes * 3 / 4

// Condition compiles as much of a condition as the stub can test. The scope has no Image.
func (s *Scope) Condition(source string) (compiled Condition, err error) {
	whole, err := s.Check(source)
	if err != nil {
		return compiled, err
	}
	if err := whole.checkCondition(); err != nil {
		return compiled, err
	}
	for _, v := range whole.Variables {
		if v.Missing != nil {
			return compiled, v.Missing
		}
	}
	root, _ := Parse(source)
	var rest []string
	var before effects
	for _, term := range terms(root) {
		text := textOf(source, term)
		e, err := s.Check(text)
		if err != nil {
			return compiled, err
		}
		c, code := s.compile(e, true, before)
		if before = c.effects; c.err != nil {
			return compiled, fmt.Errorf("%s: %w", text, c.err)
		}
		if len(rest) > 0 && c.mayFail { // what comes before it may be its guard
			code, c.undecided = cond.Try(code, yes), true
		}
		if code != yes && compiled.Code != nil {
			code = cond.And(compiled.Code, code)
		}
		if bytecode, err := cond.Compile(code, 0); err != nil || c.avoids && len(bytecode) > maxAvoiding {
			c.undecided = true
		} else if code != yes {
			compiled.Code = code
		}
		if c.undecided {
			rest = append(rest, text)
		}
	}
	compiled.Rest = strings.Join(rest, "&&")
	compiled.Sure, compiled.Inferred = s.sure(compiled.Rest), s.isInferred(whole)
	return compiled, nil
}

// compile is test, with a new compiler. A pass that would read what is doubted is taken to be as wanted.
func (s *Scope) compile(e *Expr, wanted bool, before effects) (*compiler, *cond.Expr) {
	c := newCompiler(s.Program)
	c.effects = before
	avoided := s.Doubted
	if len(e.Variables) == 0 { // a doubt that is only a precaution would cost the hits of conditions on a loop's counters
		avoided = s.Stale
	}
	c.avoids = len(avoided) > 0
	code := c.test(e.root, wanted)
	if checked := e.avoiding(code, avoided); checked != code {
		code, c.undecided = cond.Try(checked, truthOf(wanted)), true
	}
	return c, code
}

// avoiding returns an expression's code itself, unless that may read from some spans.
func (e *Expr) avoiding(code *cond.Expr, spans []cond.Span) *cond.Expr {
	if len(spans) == 0 {
		return code
	}
	var private []cond.Span
	for _, v := range e.Variables {
		private = append(private, v.Private...)
	}
	return cond.Avoid(code, spans, private)
}

// isInferred reports whether a condition uses an inferred local, or may read memory that is not known to be as the source has it.
func (s *Scope) isInferred(e *Expr) bool {
	unsure := s.Unsettled
	if len(e.Variables) == 0 {
		unsure = slices.Concat(unsure, s.Doubted)
	}
	c := newCompiler(s.Program)
	code := c.test(e.root, true)
	return e.FirstInferred() != "" || len(unsure) > 0 && (c.undecided || e.avoiding(code, unsure) != code)
}

// sure compiles a condition with all that the stub cannot decide taken against it.
func (s *Scope) sure(source string) *cond.Expr {
	e, err := s.Check(source)
	if err != nil {
		return nil
	}
	c, code := s.compile(e, false, effects{})
	if _, err := cond.Compile(code, 0); err != nil || c.err != nil || c.leftOut {
		return nil
	}
	return code
}

func terms(e ast.Expr) []ast.Expr {
	if and, ok := ast.Unparen(e).(*ast.BinaryExpr); ok && and.Op == token.LAND {
		return append(terms(and.X), terms(and.Y)...)
	}
	return []ast.Expr{e}
}

var no, yes = cond.Const(0), cond.Const(1)

func truthOf(b bool) *cond.Expr { return map[bool]*cond.Expr{true: yes, false: no}[b] }

// test compiles a boolean. What the stub cannot decide is taken to be as wanted, so that the
// pass goes on to a reader.
func (c *compiler) test(n *node, wanted bool) *cond.Expr {
	guess := truthOf(wanted)
	switch {
	case n.kind == unary && n.op == token.NOT:
		return cond.Not(c.test(n.in[0], !wanted))
	case n.kind == operation && (n.op == token.LAND || n.op == token.LOR):
		x := c.test(n.in[0], wanted)
		guarded, y := c.undecided, c.test(n.in[1], wanted)
		if guarded && c.mayFail {
			y = cond.Try(y, guess)
		}
		if n.op == token.LAND {
			return cond.And(x, y)
		}
		return cond.Or(x, y)
	case c.err != nil:
		return guess
	case c.effects.mayChange(n):
		c.undecided, c.leftOut = true, true
		c.effects.add(n)
		return guess
	}
	var code *cond.Expr
	switch {
	case n.kind == operation && n.op == token.EQL:
		code = c.equalNodes(n.in[0], n.in[1], guess)
	case n.kind == operation && n.op == token.NEQ:
		code = cond.Not(c.equalNodes(n.in[0], n.in[1], cond.Not(guess)))
	case n.kind == let && n.name == "errors.Is":
		c.undecided = true
		code = c.both(n.in[0].in[0], n.in[1].in[0], func(err, target operand) *cond.Expr {
			return cond.If(cond.And(err.word(0), target.word(0)), cond.Or(c.equalInterfaces(err, target, no), guess), cond.Equal(err.word(0), target.word(0)))
		})
	default:
		code = c.word(n)
	}
	if errors.Is(c.err, ErrNotInStub) {
		c.err, c.undecided, c.leftOut = nil, true, true
		c.effects.add(n)
		return guess
	}
	return code
}
