package expr

import (
	"go/token"
	"go/types"
	"reflect"
	"strings"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/inject/trap/cond"
)

// computed returns the code for a node whose value is one word that is worked out, and nil for others.
func (c *compiler) computed(n *node) *cond.Expr {
	switch n.kind {
	case address:
		return c.with(n.in[0], c.address)
	case reinterpret:
		return c.word(n.in[0])
	case unary:
		return c.unary(n)
	case operation:
		return c.operation(n)
	case conversion:
		if isReal(n.typ) && isReal(n.in[0].typ) {
			return c.number(n.typ, n.in[0].typ, c.word(n.in[0]))
		}
	case call:
		return c.call(n)
	}
	return nil
}

func isReal(typ types.Type) bool { return has(typ, types.IsInteger|types.IsFloat) }

func (c *compiler) unary(n *node) *cond.Expr {
	if has(n.typ, types.IsComplex) {
		return c.fail(ErrNotInStub)
	}
	switch x := c.word(n.in[0]); {
	case n.op == token.ADD:
		return x
	case n.op == token.NOT:
		return cond.Not(x)
	case n.op == token.XOR:
		return c.extend(cond.BitXor(x, cond.Const(1<<64-1)), n.typ)
	case has(n.typ, types.IsFloat):
		return cond.FloatNeg(x, int(c.Size(n.typ)))
	default:
		return c.extend(cond.Sub(no, x), n.typ)
	}
}

// number converts as truncate and rounded do.
func (c *compiler) number(to, from types.Type, x *cond.Expr) *cond.Expr {
	toSize, fromSize := int(c.Size(to)), int(c.Size(from))
	switch {
	case has(to, types.IsFloat) && has(from, types.IsFloat):
		return cond.FloatToFloat(x, fromSize, toSize)
	case has(to, types.IsFloat):
		return cond.IntToFloat(x, isSigned(from), toSize)
	case !has(from, types.IsFloat):
		return c.extend(x, to)
	case toSize < 4 || toSize == 4 && isSigned(to):
		return cond.Let(cond.FloatToInt(x, fromSize, true), func(n *cond.Expr) *cond.Expr {
			return c.extend(cond.If(cond.Equal(n, cond.Extend(n, 4, true)), n, cond.Const(1<<31)), to)
		})
	}
	return c.extend(cond.FloatToInt(x, fromSize, isSigned(to) || toSize == 4), to)
}

var (
	wordOperators = map[token.Token]func(x, y *cond.Expr) *cond.Expr{
		token.ADD: cond.Add, token.SUB: cond.Sub, token.MUL: cond.Mul, token.AND: cond.BitAnd, token.OR: cond.BitOr, token.XOR: cond.BitXor,
		token.AND_NOT: func(x, y *cond.Expr) *cond.Expr { return cond.BitAnd(x, cond.BitXor(y, cond.Const(1<<64-1))) },
		token.SHL:     cond.ShiftLeft,
	}
	signedOperators = map[token.Token]func(x, y *cond.Expr, signed bool) *cond.Expr{token.QUO: cond.Quo, token.REM: cond.Rem, token.SHR: cond.ShiftRight}
	floatOperators  = map[token.Token]func(x, y *cond.Expr, size int) *cond.Expr{
		token.ADD: cond.FloatAdd, token.SUB: cond.FloatSub, token.MUL: cond.FloatMul, token.QUO: cond.FloatQuo,
	}
)

func (c *compiler) operation(n *node) *cond.Expr {
	left, right := n.in[0], n.in[1]
	switch {
	case n.op == token.LAND:
		return cond.And(c.word(left), c.word(right))
	case n.op == token.LOR:
		return cond.Or(c.word(left), c.word(right))
	case n.op == token.EQL:
		return c.equalNodes(left, right, nil)
	case n.op == token.NEQ:
		return cond.Not(c.equalNodes(left, right, nil))
	case isComparison(n.op):
		return c.both(left, right, func(x, y operand) *cond.Expr { return c.order(n.op, x, y) })
	case !isReal(n.typ):
		return c.fail(ErrNotInStub)
	}
	x, y := c.word(left), c.word(right)
	if has(n.typ, types.IsFloat) {
		return floatOperators[n.op](x, y, int(c.Size(n.typ)))
	}
	if (n.op == token.SHL || n.op == token.SHR) && right.constant == nil && isSigned(right.typ) {
		y = cond.Let(y, func(y *cond.Expr) *cond.Expr {
			return c.require(cond.Not(cond.Less(y, no, true)), cond.NegativeShift, y)
		})
	}
	if operator := signedOperators[n.op]; operator != nil {
		c.mayFail = c.mayFail || right.constant == nil
		return c.extend(operator(x, y, isSigned(n.typ)), n.typ)
	}
	return c.extend(wordOperators[n.op](x, y), n.typ)
}

func (c *compiler) order(op token.Token, x, y operand) *cond.Expr {
	if op == token.GTR || op == token.GEQ {
		x, y = y, x
	}
	less := func(x, y operand) *cond.Expr {
		if has(x.typ, types.IsString) {
			return cond.StringLess(x.text(), y.text())
		}
		return cond.Less(c.scalar(x), c.scalar(y), isSigned(x.typ))
	}
	switch strict := op == token.LSS || op == token.GTR; {
	case has(x.typ, types.IsFloat) && strict:
		return cond.FloatLess(c.scalar(x), c.scalar(y), int(c.Size(x.typ)))
	case has(x.typ, types.IsFloat):
		return cond.FloatLessEqual(c.scalar(x), c.scalar(y), int(c.Size(x.typ)))
	case strict:
		return less(x, y)
	}
	return cond.Not(less(y, x))
}

// equalNodes is x == y. The guess stands for what only a reader can decide, and is nil if nothing may.
func (c *compiler) equalNodes(x, y *node, guess *cond.Expr) *cond.Expr {
	isBoxed := func(n *node) bool {
		return n.kind == conversion && n.typ.Underlying() == emptyInterface && types.Comparable(n.in[0].typ) && !types.IsInterface(n.in[0].typ)
	}
	if types.IsInterface(x.typ) && isBoxed(y) && !isBoxed(x) {
		y = y.in[0]
	} else if types.IsInterface(y.typ) && isBoxed(x) && !isBoxed(y) {
		x = x.in[0]
	}
	return c.both(x, y, func(x, y operand) *cond.Expr { return c.equal(x, y, guess) })
}

func (c *compiler) equal(x, y operand, guess *cond.Expr) *cond.Expr {
	if isNil(x.typ) || types.IsInterface(y.typ) && !types.IsInterface(x.typ) {
		x, y = y, x
	}
	size := c.Size(x.typ)
	switch typ := x.typ.Underlying(); {
	case isNil(y.typ):
		return cond.Not(x.word(0))
	case types.IsInterface(y.typ):
		return c.equalInterfaces(x, y, guess)
	case types.IsInterface(typ):
		return cond.And(c.holds(x, y.typ), c.equal(c.inside(x, y.typ), y, guess))
	case has(typ, types.IsString):
		return cond.StringEqual(x.text(), y.text())
	case has(typ, types.IsFloat):
		return cond.FloatEqual(c.scalar(x), c.scalar(y), int(size))
	case has(typ, types.IsComplex):
		half := c.half(typ) // a reader reads both, so a copy must have both
		return cond.BitAnd(c.equal(x.part(half, 0), y.part(half, 0), nil), c.equal(x.part(half, size/2), y.part(half, size/2), nil))
	case size > wordSize && c.isPlain(typ) && x.addr != nil && y.addr != nil && x.addr() != nil && y.addr() != nil:
		return cond.MemoryEqual(x.addr(), y.addr(), cond.Const(size))
	}
	all := cond.Const(1)
	if c.eachPart(x, func(part operand, offset uint64) { all = cond.And(all, c.equal(part, y.part(part.typ, offset), guess)) }) {
		return all
	}
	size = min(size, wordSize) // a slice is compared only with nil
	return cond.Equal(cond.Extend(x.read(0, size), int(size), false), cond.Extend(y.read(0, size), int(size), false))
}

// equalInterfaces decides all but two values of one type that is neither a pointer, a string nor plain memory.
func (c *compiler) equalInterfaces(x, y operand, guess *cond.Expr) *cond.Expr {
	if guess == nil {
		return c.fail(ErrNotInStub)
	}
	c.undecided = true
	return cond.Let(typeWordCode(x), func(typ *cond.Expr) *cond.Expr {
		a, b := x.word(1), y.word(1)
		plain := cond.If(hasFlagCode(typ, directFlag), cond.Equal(a, b), cond.MemoryEqual(a, b, cond.Load(typ, wordSize)))
		texts := cond.StringEqual(inMemory(stringType, a).text(), inMemory(stringType, b).text())
		same := cond.If(hasFlagCode(typ, regularMemory), plain, cond.If(isKindCode(typ, reflect.String), texts, guess))
		return cond.And(cond.Equal(typ, typeWordCode(y)), cond.Or(cond.Not(typ), same))
	})
}

// regularMemory is the flag of a runtime type that is plain.
const regularMemory = 1 << 3

func hasFlagCode(typ *cond.Expr, flag uint64) *cond.Expr {
	return cond.BitAnd(cond.Load(cond.Offset(typ, goruntime.TypeFlags), 4), cond.Const(flag))
}

func isKindCode(typ *cond.Expr, kind reflect.Kind) *cond.Expr {
	return cond.Equal(cond.BitAnd(cond.Load(cond.Offset(typ, goruntime.TypeKind), 1), cond.Const(goruntime.KindMask)), cond.Const(uint64(kind)))
}

var textTests = map[string]func(x, y cond.String) *cond.Expr{
	"HasPrefix": cond.HasPrefix, "HasSuffix": cond.HasSuffix, "Contains": cond.Contains, "Equal": cond.StringEqual,
}

func (c *compiler) call(n *node) *cond.Expr {
	_, member, _ := strings.Cut(n.name, ".")
	switch {
	case n.name == "real", n.name == "imag":
		return nil
	case n.name == "len", n.name == "cap":
		return c.with(n.in[0], func(x operand) *cond.Expr { return c.count(n.name, x) })
	case (n.name == "min" || n.name == "max") && has(n.typ, types.IsInteger):
		best := c.word(n.in[0])
		for _, next := range n.in[1:] {
			best = cond.Let(best, func(a *cond.Expr) *cond.Expr {
				return cond.Let(c.word(next), func(b *cond.Expr) *cond.Expr {
					if n.name == "min" {
						return cond.If(cond.Less(a, b, isSigned(n.typ)), a, b)
					}
					return cond.If(cond.Less(a, b, isSigned(n.typ)), b, a)
				})
			})
		}
		return best
	case n.name == "math.Abs":
		return cond.BitAnd(c.word(n.in[0]), cond.Const(1<<63-1))
	case n.name == "math.IsNaN":
		return cond.Let(c.word(n.in[0]), func(x *cond.Expr) *cond.Expr { return cond.Not(cond.FloatEqual(x, x, wordSize)) })
	case textTests[member] != nil:
		return c.both(n.in[0], n.in[1], func(x, y operand) *cond.Expr { return textTests[member](x.text(), y.text()) })
	}
	return c.fail(ErrNotInStub)
}

// count is len or cap.
func (c *compiler) count(name string, x operand) *cond.Expr {
	header, field := mapHeader, "used"
	switch typ := x.typ.Underlying().(type) {
	case *types.Pointer:
		return c.count(name, inWords(typ.Elem()))
	case *types.Array:
		return cond.Const(uint64(typ.Len()))
	case *types.Chan:
		header, field = chanHeader, map[string]string{"len": "qcount", "cap": "dataqsiz"}[name]
	case *types.Map:
	default:
		return x.word(map[string]uint64{"len": 1, "cap": 2}[name])
	}
	offset, err := c.offset(header, field)
	timer, errTimer := c.offset(chanHeader, "timer")
	if err := firstError(err, errTimer); err != nil {
		return c.fail(err)
	}
	return cond.Let(x.word(0), func(p *cond.Expr) *cond.Expr {
		counts := p
		if header == chanHeader { // see Value.count
			counts = cond.And(p, cond.Not(cond.Load(cond.Offset(p, int64(timer)), wordSize)))
		}

		return cond.If(counts, cond.Load(cond.Offset(p, int64(offset)), wordSize), no)
	})
}
