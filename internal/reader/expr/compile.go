package expr

import (
	"go/constant"
	"go/types"
	"math"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/inject/trap/cond"
)

// An operand is a value whose checks have been passed, so it can be read any number of times.
type operand struct {
	typ types.Type
	// read returns the code for size bytes of the value. Higher bytes are rubbish.
	read func(offset, size uint64) *cond.Expr
	// addr is nil, or returns nil, unless the value is in memory.
	addr func() *cond.Expr
}

// A body is the code that uses an operand. It is made once.
type body func(operand) *cond.Expr

func inMemory(typ types.Type, addr *cond.Expr) operand {
	return operand{typ, func(offset, size uint64) *cond.Expr {
		return cond.Load(cond.Offset(addr, int64(offset)), int(size))
	}, func() *cond.Expr { return addr }}
}

func inWords(typ types.Type, words ...*cond.Expr) operand {
	return operand{typ: typ, read: func(offset, _ uint64) *cond.Expr {
		if offset/wordSize >= uint64(len(words)) {
			return no
		}
		if offset%wordSize != 0 {
			return cond.Shr(words[offset/wordSize], cond.Const(offset%wordSize*8))
		}
		return words[offset/wordSize]
	}}
}

func (x operand) part(typ types.Type, at uint64) operand {
	return operand{typ, func(offset, size uint64) *cond.Expr { return x.read(at+offset, size) }, func() *cond.Expr {
		if x.addr == nil || x.addr() == nil {
			return nil
		}
		return cond.Offset(x.addr(), int64(at))
	}}
}

func (x operand) word(i uint64) *cond.Expr { return x.read(i*wordSize, wordSize) }

func (x operand) text() cond.String { return cond.String{Data: x.word(0), Len: x.word(1)} }

// A compiler turns a typed tree into the stub's language. After a failure its code is nonsense.
type compiler struct {
	*Program
	err        error
	undecided  bool // some passes are let by for a reader to test
	leftOut    bool // some term is not compiled at all
	mayFail    bool
	effects    effects // of the terms that are left out
	parameters map[*node]operand
	work       int
	forCopy    bool // the code is for image.Needs, not for the stub
	joins      bool // some key is a sum of strings
	avoids     bool // the code is for cond.Avoid
	viewsBytes bool // some string is a slice's bytes, which may be among those to avoid
	// forMessage says that the code is for a value in a logpoint's message.
	forMessage bool
}

func newCompiler(p *Program) *compiler { return &compiler{Program: p, parameters: map[*node]operand{}} }

func (c *compiler) fail(err error) *cond.Expr {
	c.err = firstError(c.err, err)
	return no
}

func (c *compiler) require(ok *cond.Expr, fault cond.Fault, then *cond.Expr) *cond.Expr {
	c.mayFail = true
	return cond.Require(ok, fault, then)
}

func (c *compiler) address(x operand) *cond.Expr {
	if x.addr == nil || x.addr() == nil {
		return c.fail(ErrNotInStub)
	}
	return x.addr()
}

// scalar reads a value of up to a word, extended if it is an integer.
func (c *compiler) scalar(x operand) *cond.Expr { return c.extend(x.read(0, c.Size(x.typ)), x.typ) }

func (c *compiler) extend(word *cond.Expr, typ types.Type) *cond.Expr {
	if has(typ, types.IsFloat) {
		return word
	}
	return cond.Extend(word, int(c.Size(typ)), isSigned(typ))
}

// word compiles a node of a scalar type.
func (c *compiler) word(n *node) *cond.Expr {
	if n.kind == literal && n.constant != nil && has(n.typ, types.IsInteger|types.IsBoolean) {
		return cond.Const(wordOf(n.constant))
	}
	if code := c.computed(n); code != nil {
		return code
	}
	return c.with(n, c.scalar)
}

func (c *compiler) both(x, y *node, use func(x, y operand) *cond.Expr) *cond.Expr {
	return c.with(x, func(x operand) *cond.Expr { return c.with(y, func(y operand) *cond.Expr { return use(x, y) }) })
}

// with returns code that evaluates a node, and then has the value of what uses it.
func (c *compiler) with(n *node, use body) *cond.Expr {
	const maxNodes = 20_000
	if c.work++; c.work > maxNodes {
		return c.fail(ErrNotInStub)
	}
	if code := c.computed(n); code != nil {
		return cond.Let(code, func(word *cond.Expr) *cond.Expr { return use(inWords(n.typ, word)) })
	}
	first := func(use body) *cond.Expr { return c.with(n.in[0], use) }
	switch n.kind {
	case literal:
		return use(c.literal(n))
	case local:
		return use(c.local(n.variable))
	case global:
		return use(inMemory(n.typ, c.global(n.addr)))
	case field:
		return first(func(x operand) *cond.Expr {
			return use(x.part(n.typ, c.Offsets(x.typ.Underlying().(*types.Struct))[n.index]))
		})
	case deref:
		return cond.Let(c.word(n.in[0]), func(p *cond.Expr) *cond.Expr { return c.require(p, cond.NilPointer, use(inMemory(n.typ, p))) })
	case index:
		key := n.in[1]
		if c.forCopy && key.kind == conversion && types.IsInterface(key.typ) && !types.IsInterface(key.in[0].typ) && types.Comparable(key.in[0].typ) && !isNil(key.in[0].typ) {
			key = key.in[0] // see hashOnHost
		}
		if c.forCopy && isJoin(n.in[1]) {
			return first(func(m operand) *cond.Expr { return c.lookupJoined(m, []*node{key}, nil, use) })
		}
		return c.both(n.in[0], key, func(x, i operand) *cond.Expr { return c.index(n, x, i, use) })
	case slice:
		return first(func(x operand) *cond.Expr { return c.slice(n, x, use) })
	case conversion:
		return first(func(x operand) *cond.Expr { return use(c.relabel(n.typ, x)) })
	case assertion:
		return first(func(x operand) *cond.Expr {
			return c.require(c.holds(x, n.typ), cond.WrongType, use(c.inside(x, n.typ)))
		})
	case call:
		if n.name == "real" || n.name == "imag" {
			return first(func(x operand) *cond.Expr {
				return use(x.part(n.typ, map[string]uint64{"imag": c.Size(n.typ)}[n.name]))
			})
		}
	case composite:
		return c.composite(n, nil, use)
	case let:
		return c.let(n.in, use)
	case either:
		if model, err := n.model(); err == nil {
			return c.with(model, use)
		}
	case parameter:
		if x, ok := c.parameters[n]; ok {
			return use(x)
		}
		return first(use)
	case choice:
		return cond.Let(c.word(n.in[0]), func(chosen *cond.Expr) *cond.Expr { return c.choose(n, chosen, nil, use) })
	}
	return c.fail(ErrNotInStub)
}

// let evaluates the parameters that are not yet done, and then the last node.
func (c *compiler) let(in []*node, use body) *cond.Expr {
	if len(in) == 1 {
		return c.with(in[0], use)
	}
	return c.with(in[0].in[0], func(x operand) *cond.Expr {
		c.parameters[in[0]] = x
		return c.let(in[1:], use)
	})
}

func (c *compiler) global(addr uint64) *cond.Expr {
	if linked, ok := c.build.Linked(addr); ok {
		return cond.Global(linked)
	}
	return c.fail(ErrNotInStub)
}

func (c *compiler) literal(n *node) operand {
	bits := func(typ types.Type, value constant.Value) uint64 {
		if c.Size(typ) == 4 {
			return uint64(math.Float32bits(float32(floatOf(typ, value))))
		}
		return math.Float64bits(floatOf(typ, value))
	}
	switch {
	case n.constant == nil:
		return inWords(n.typ)
	case has(n.typ, types.IsString):
		text := cond.Literal(constant.StringVal(n.constant))
		return inWords(n.typ, text.Data, text.Len)
	case has(n.typ, types.IsComplex):
		half := c.half(n.typ)
		re, im := bits(half, constant.Real(n.constant)), bits(half, constant.Imag(n.constant))
		if c.Size(half) == 4 {
			return inWords(n.typ, cond.Const(re|im<<32))
		}
		return inWords(n.typ, cond.Const(re), cond.Const(im))
	case has(n.typ, types.IsFloat):
		return inWords(n.typ, cond.Const(bits(n.typ, n.constant)))
	}
	return inWords(n.typ, cond.Const(wordOf(n.constant)))
}

// half is the type of a complex number's parts.
func (p *Program) half(typ types.Type) types.Type {
	if p.Size(typ) == wordSize {
		return types.Typ[types.Float32]
	}
	return types.Typ[types.Float64]
}

func (c *compiler) local(v *Variable) operand {
	return operand{v.Type, func(offset, size uint64) *cond.Expr {
		code, err := v.Code(int64(offset), int64(size))
		if err != nil {
			return c.fail(err)
		}
		return code
	}, func() *cond.Expr {
		addr, _ := v.Addr() // nil if it fails
		return addr
	}}
}

// relabel is a conversion that changes no bytes.
func (c *compiler) relabel(typ types.Type, x operand) operand {
	to, from := typ.Underlying(), x.typ.Underlying()
	isBytes := func(typ types.Type) bool { return is[*types.Slice](typ) && c.Size(elem(typ)) == 1 }
	switch {
	case isBytes(to) && has(from, types.IsString):
		return inWords(typ, x.word(0), x.word(1), x.word(1))
	case has(to, types.IsString) && isBytes(from):
		c.viewsBytes = true
	case types.IdenticalIgnoreTags(to, from) && HasMethods(to) == HasMethods(from) && !HasMethods(to):
	default:
		c.fail(ErrNotInStub)
	}
	return x.part(typ, 0)
}

// descriptorCode is the address of a runtime type.
func (c *compiler) descriptorCode(typ types.Type) *cond.Expr {
	at, described := c.descriptor(typ)
	record, addr := c.build.Global("runtime.firstmoduledata")
	base := entryField(record, "types")
	if !described || at.Module != 0 || base == nil || IsShape(typ) {
		return c.fail(ErrNotInStub)
	}
	return cond.Offset(cond.Internal(c.global(addr+uint64(base.ByteOffset)), wordSize), int64(at.Offset))
}

func typeWordCode(x operand) *cond.Expr {
	if !HasMethods(x.typ) {
		return x.word(0)
	}
	return cond.Let(x.word(0), func(itab *cond.Expr) *cond.Expr {
		return cond.If(itab, cond.Load(cond.Offset(itab, goruntime.ItabType), wordSize), no)
	})
}

// holds says whether an interface holds a type.
func (c *compiler) holds(x operand, typ types.Type) *cond.Expr {
	if types.IsInterface(typ) {
		return c.fail(ErrNotInStub)
	}
	return cond.Equal(typeWordCode(x), c.descriptorCode(typ))
}

func (c *compiler) inside(x operand, typ types.Type) operand {
	if c.IsDirect(typ) {
		return x.part(typ, wordSize)
	}
	return inMemory(typ, x.word(1))
}
