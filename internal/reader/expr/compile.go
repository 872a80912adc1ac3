package expr

import (
	"go/constant"
	"go/types"
	"math"

	"lull.example/lull/internal/image"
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
	err       error
	undecided bool // some passes are let by for a reader to test
	leftOut   bool // some term is not compiled at all
	mayFail   bool
	receivers map[*node]operand
	work      int
	forCopy   bool // the code is for image.Needs, not for the stub
}

func newCompiler(p *Program) *compiler { return &compiler{Program: p, receivers: map[*node]operand{}} }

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
		return c.both(n.in[0], n.in[1], func(x, i operand) *cond.Expr { return c.index(n, x, i, use) })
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
	case getter:
		return c.with(n.in[0].in[0], func(x operand) *cond.Expr {
			c.receivers[n.in[0]] = x
			return c.with(n.in[1], use)
		})
	case receiver:
		if x, ok := c.receivers[n]; ok {
			return use(x)
		}
		return first(use)
	case choice:
		return cond.Let(c.word(n.in[0]), func(chosen *cond.Expr) *cond.Expr { return c.choose(n, chosen, nil, use) })
	}
	return c.fail(ErrNotInStub)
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
	case has(to, types.IsString) && isBytes(from), types.IdenticalIgnoreTags(to, from) && HasMethods(to) == HasMethods(from) && !HasMethods(to):
	default:
		c.fail(ErrNotInStub)
	}
	return x.part(typ, 0)
}

// elements returns the address and the length of a string, slice or array.
func (c *compiler) elements(x operand) (data, length *cond.Expr) {
	if array, ok := x.typ.Underlying().(*types.Array); ok {
		return c.address(x), cond.Const(uint64(array.Len()))
	}
	return x.word(0), x.word(1)
}

func (c *compiler) index(n *node, x, i operand, use body) *cond.Expr {
	switch x.typ.Underlying().(type) {
	case *types.Map:
		return c.lookup(x, i, use)
	case *types.Array:
		if at := n.in[1].constant; at != nil {
			return use(x.part(n.typ, wordOf(at)*c.Size(n.typ)))
		}
	}
	data, length := c.elements(x)
	c.mayFail = true
	return cond.Let(cond.Add(data, cond.Mul(cond.Index(c.scalar(i), length), cond.Const(c.Size(n.typ)))), func(addr *cond.Expr) *cond.Expr {
		return use(inMemory(n.typ, addr))
	})
}

func (c *compiler) slice(n *node, x operand, use body) *cond.Expr {
	data, length := c.elements(x)
	capacity, size := length, uint64(1)
	if is[*types.Slice](n.typ.Underlying()) {
		size = c.Size(elem(n.typ))
	}
	if before := c.err; is[*types.Slice](x.typ.Underlying()) {
		if capacity = x.word(2); c.err != nil && before == nil { // a reader can often do without it
			c.err = ErrNotInStub
		}
	}
	bound := func(i int, otherwise *cond.Expr, use func(*cond.Expr) *cond.Expr) *cond.Expr {
		if n.in[i] != nil {
			otherwise = c.word(n.in[i])
		}
		return cond.Let(otherwise, use)
	}
	return bound(1, no, func(low *cond.Expr) *cond.Expr {
		return bound(2, length, func(high *cond.Expr) *cond.Expr {
			return bound(3, capacity, func(most *cond.Expr) *cond.Expr {
				wrong := cond.Or(cond.Less(capacity, most, false), cond.Or(cond.Less(most, high, false), cond.Less(high, low, false)))
				start := cond.Add(data, cond.Mul(low, cond.Const(size)))
				return c.require(cond.Not(wrong), cond.OutOfRange, use(inWords(n.typ, start, cond.Sub(high, low), cond.Sub(most, low))))
			})
		})
	})
}

// lookup has the process hash the key, which it can do for a string or plain memory.
func (c *compiler) lookup(m, key operand, use body) *cond.Expr {
	const hasherAt, maxKeyWords = 72, 4 // in internal/abi.MapType
	layout, err := c.MapLayout(m.typ)
	var words []*cond.Expr
	switch size := c.Size(key.typ); {
	case err != nil:
		return c.fail(ErrNotInStub)
	case has(key.typ, types.IsString):
		words = []*cond.Expr{key.word(0), key.word(1)}
	case c.isPlain(key.typ) && size > 0 && size <= maxKeyWords*wordSize:
		words = make([]*cond.Expr, (size+wordSize-1)/wordSize)
		c.pack(words, key, 0)
	default:
		return c.fail(ErrNotInStub)
	}
	table := cond.Map{
		GroupBytes: layout.GroupSize, KeyAt: layout.Keys, KeyStride: layout.KeyStride, ElemAt: layout.Elems, ElemStride: layout.ElemStride,
	}
	switch {
	case !c.forCopy:
		table.Hasher = cond.Load(cond.Offset(c.descriptorCode(m.typ), hasherAt), wordSize)
	case has(key.typ, types.IsString):
		table.Hasher = image.StringHasher()
	default:
		table.Hasher = image.PlainHasher(c.Size(key.typ))
	}
	c.mayFail = true
	found := table.Lookup(m.word(0), words, func(addr *cond.Expr) *cond.Expr { return c.equal(key, inMemory(key.typ, addr), nil) })
	return cond.Let(found, func(slot *cond.Expr) *cond.Expr {
		addr := slot
		if layout.IndirectElem {
			addr = cond.Load(slot, wordSize)
		}
		element := inMemory(elem(m.typ), addr)
		if c.forCopy {
			return cond.If(slot, use(element), no)
		}
		return use(operand{typ: element.typ, read: func(offset, size uint64) *cond.Expr { return cond.If(slot, element.read(offset, size), no) }})
	})
}

// pack puts the bytes of a plain value into words.
func (c *compiler) pack(words []*cond.Expr, x operand, at uint64) {
	if c.eachPart(x, func(part operand, offset uint64) { c.pack(words, part, at+offset) }) {
		return
	}
	size := c.Size(x.typ)
	bits := cond.Extend(x.read(0, size), int(size), false)
	if word := words[at/wordSize]; word != nil {
		bits = cond.BitOr(word, cond.Shl(bits, cond.Const(at%wordSize*8)))
	}
	words[at/wordSize] = bits
}

// eachPart visits a struct's named fields or an array's elements. It reports false for other types.
func (c *compiler) eachPart(x operand, visit func(part operand, offset uint64)) bool {
	const maxUnrolled = 32
	switch typ := x.typ.Underlying().(type) {
	case *types.Struct:
		for i, offset := range c.Offsets(typ) {
			if typ.Field(i).Name() != "_" {
				visit(x.part(typ.Field(i).Type(), offset), offset)
			}
		}
	case *types.Array:
		if typ.Len() > maxUnrolled || c.Size(typ) > maxUnrolled*maxUnrolled {
			c.fail(ErrNotInStub)
			break
		}
		for i := range uint64(typ.Len()) {
			visit(x.part(typ.Elem(), i*c.Size(typ.Elem())), i*c.Size(typ.Elem()))
		}
	default:
		return false
	}
	return true
}

// composite evaluates the parts of a literal that are not yet done.
func (c *compiler) composite(n *node, done []operand, use body) *cond.Expr {
	if is[*types.Slice](n.typ.Underlying()) {
		return c.fail(ErrNotInStub)
	}
	if len(done) < len(n.in) {
		return c.with(n.in[len(done)], func(x operand) *cond.Expr { return c.composite(n, append(done, x), use) })
	}
	return use(operand{typ: n.typ, read: func(offset, size uint64) *cond.Expr {
		for i, part := range done {
			start := uint64(n.parts[i]) * c.Size(part.typ)
			if structure, ok := n.typ.Underlying().(*types.Struct); ok {
				start = c.Offsets(structure)[n.parts[i]]
			}
			if start <= offset && offset < start+c.Size(part.typ) {
				return part.read(offset-start, size)
			}
		}
		return no
	}})
}

// choose evaluates the words of a getter's result that are not yet done.
func (c *compiler) choose(n *node, chosen *cond.Expr, done []*cond.Expr, use body) *cond.Expr {
	size, at := c.Size(n.typ), uint64(len(done))*wordSize
	switch {
	case is[*types.Struct](n.typ.Underlying()) || is[*types.Array](n.typ.Underlying()) || has(n.typ, types.IsComplex):
		return c.fail(ErrNotInStub)
	case at >= size:
		return use(inWords(n.typ, done...))
	}
	read := func(x operand) *cond.Expr { return x.read(at, min(size, wordSize)) }
	return cond.Let(cond.If(chosen, c.with(n.in[1], read), c.with(n.in[2], read)), func(word *cond.Expr) *cond.Expr {
		return c.choose(n, chosen, append(done, word), use)
	})
}

// descriptorCode is the address of a runtime type.
func (c *compiler) descriptorCode(typ types.Type) *cond.Expr {
	at, described := c.descriptor(typ)
	record, addr := c.build.Global("runtime.firstmoduledata")
	base := entryField(record, "types")
	if !described || at.Module != 0 || base == nil || IsShape(typ) {
		return c.fail(ErrNotInStub)
	}
	return cond.Offset(cond.Load(c.global(addr+uint64(base.ByteOffset)), wordSize), int64(at.Offset))
}

func typeWordCode(x operand) *cond.Expr {
	if !HasMethods(x.typ) {
		return x.word(0)
	}
	return cond.Let(x.word(0), func(itab *cond.Expr) *cond.Expr {
		return cond.If(itab, cond.Load(cond.Offset(itab, itabType), wordSize), no)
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
