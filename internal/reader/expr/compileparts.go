package expr

import (
	"go/token"
	"go/types"
	"slices"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap/cond"
)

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

// lookup finds a key by its hash.
func (c *compiler) lookup(m, key operand, use body) *cond.Expr {
	hash, guess := c.hashInProcess, (*cond.Expr)(nil)
	if c.forCopy {
		hash, guess = c.hashOnHost, yes // it can hash no interface that needs a guess
	}
	return c.find(m, hash(m.typ, key), func(stored operand) *cond.Expr { return c.equal(key, stored, guess) }, use)
}

func isJoin(n *node) bool {
	return n.kind == operation && n.op == token.ADD && has(n.typ, types.IsString)
}

// lookupJoined is lookup on a host, for a key that is a sum of strings: those that are done, and then the rest.
func (c *compiler) lookupJoined(m operand, rest []*node, done []cond.String, use body) *cond.Expr {
	if len(rest) > 0 && isJoin(rest[0]) {
		return c.lookupJoined(m, slices.Concat(rest[0].in, rest[1:]), done, use)
	}
	if len(rest) > 0 {
		return c.with(rest[0], func(x operand) *cond.Expr { return c.lookupJoined(m, rest[1:], append(done, x.text()), use) })
	}
	c.joins = true
	var words []*cond.Expr
	for _, piece := range done {
		words = append(words, piece.Data, piece.Len)
	}
	hash := func(seed *cond.Expr) *cond.Expr { return cond.Hash(image.StringHasher(), seed, words...) }
	return c.find(m, hash, func(stored operand) *cond.Expr {
		same, length := yes, no
		for _, piece := range done {
			same = cond.And(same, cond.MemoryEqual(cond.Add(stored.word(0), length), piece.Data, piece.Len))
			length = cond.Add(length, piece.Len)
		}
		return cond.And(cond.Equal(stored.word(1), length), same)
	}, use)
}

func (c *compiler) find(m operand, hash hashCode, isKey, use body) *cond.Expr {
	layout, err := c.MapLayout(m.typ)
	if err != nil {
		return c.fail(ErrNotInStub)
	}
	table := cond.Map{
		GroupBytes: layout.GroupSize, KeyAt: layout.Keys, KeyStride: layout.KeyStride, ElemAt: layout.Elems, ElemStride: layout.ElemStride,
		ChecksAfter: c.forMessage,
	}
	c.mayFail = true
	found := table.Lookup(m.word(0), hash, func(addr *cond.Expr) *cond.Expr {
		if layout.IndirectKey {
			addr = cond.Internal(addr, wordSize)
		}
		stored := inMemory(m.typ.Underlying().(*types.Map).Key(), addr)
		stored.read = func(offset, size uint64) *cond.Expr {
			return cond.Internal(cond.Offset(addr, int64(offset)), int(size))
		}
		return isKey(stored)
	})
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
		if typ.Len() > maxUnrolled && !c.forCopy || c.Size(typ) > maxUnrolled*maxUnrolled {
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
