package expr

import (
	"go/types"
	"reflect"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap/cond"
)

// A hashCode returns the code for a hash, given that for its seed, which it uses once.
type hashCode func(seed *cond.Expr) *cond.Expr

// hashInProcess has the map's own hasher do the work.
func (c *compiler) hashInProcess(m types.Type, key operand) hashCode {
	const hasherAt = 72 // in internal/abi.MapType
	size := c.Size(key.typ)
	// The compiler writes the hasher of any other key, and has that call the sanitizers, which need a goroutine.
	runtimeHashes := has(key.typ, types.IsString) || c.isPlain(key.typ)
	if c.avoids && c.viewsBytes || size == 0 || size > cond.MaxDepth*wordSize || !runtimeHashes && (!isPlainOrText(key.typ) || hasherStack(key.typ) > maxHasherStack || c.isSanitized()) {
		c.fail(ErrNotInStub)
		return func(seed *cond.Expr) *cond.Expr { return seed }
	}
	hasher, words := cond.Internal(cond.Offset(c.descriptorCode(m), hasherAt), wordSize), c.packed(key, 0, size)
	return func(seed *cond.Expr) *cond.Expr { return cond.Hash(hasher, seed, words...) }
}

// maxHasherStack is what the stub allows a hasher (hasherStackBytes), less room for the runtime's part.
// Beyond that, it would take a fault for the service's own.
const maxHasherStack = 768

// hasherStack bounds the frames of the hashers that the compiler writes for a key, one for each level of nesting.
func hasherStack(typ types.Type) int {
	const frame, perField = 64, 16 // without optimization
	switch typ := typ.Underlying().(type) {
	case *types.Array:
		return frame + hasherStack(typ.Elem())
	case *types.Struct:
		deepest := 0
		for field := range typ.Fields() {
			deepest = max(deepest, hasherStack(field.Type()))
		}
		return frame + perField*typ.NumFields() + deepest
	}
	return 0
}

// isPlainOrText reports whether a key's type has no floats or interfaces.
func isPlainOrText(typ types.Type) bool {
	switch typ := typ.Underlying().(type) {
	case *types.Array:
		return isPlainOrText(typ.Elem())
	case *types.Struct:
		for field := range typ.Fields() {
			if !isPlainOrText(field.Type()) {
				return false
			}
		}
	}
	return !types.IsInterface(typ) && !has(typ, types.IsFloat|types.IsComplex)
}

// isSanitized reports whether the build has -race, -asan or -msan.
func (p *Program) isSanitized() bool {
	return p.build.Function("runtime.racefuncenter") != nil || p.build.Function("runtime.asanread") != nil || p.build.Function("runtime.msanread") != nil
}

// packed returns some bytes of a value as words. Padding is zero.
func (c *compiler) packed(x operand, start, size uint64) []*cond.Expr {
	words := make([]*cond.Expr, (size+wordSize-1)/wordSize)
	for i := range words {
		words[i] = no
	}
	var pack func(x operand, at uint64)
	pack = func(x operand, at uint64) {
		length := c.Size(x.typ)
		switch {
		case at+length <= start || at >= start+size || length == 0:
		case has(x.typ, types.IsString):
			pack(x.part(types.Typ[types.Uintptr], 0), at)
			pack(x.part(types.Typ[types.Int], wordSize), at+wordSize)
		case !c.eachPart(x, func(part operand, offset uint64) { pack(part, at+offset) }):
			i, shift := (at-start)/wordSize, (at-start)%wordSize
			bits := cond.Extend(x.read(0, length), int(length), false)
			if shift+length > wordSize { // a run may start at any byte
				words[i+1] = cond.Shr(bits, cond.Const((wordSize-shift)*8))
			}
			if words[i] != no || shift != 0 {
				bits = cond.BitOr(words[i], cond.Shl(bits, cond.Const(shift*8)))
			}
			words[i] = bits
		}
	}
	pack(x, 0)
	return words
}

// hashOnHost is for a Need. The key of a map of interfaces may be what the interface would hold.
func (c *compiler) hashOnHost(m types.Type, key operand) hashCode {
	if types.IsInterface(m.Underlying().(*types.Map).Key()) && !types.IsInterface(key.typ) {
		return c.hashBoxed(c.descriptorCode(key.typ), c.hashPieces(key, (*hasher).value))
	}
	return c.hashPieces(key, (*hasher).key)
}

// hashPieces takes the steps that a reader's hasher will.
func (c *compiler) hashPieces(key operand, walk func(*hasher, Value, uint64) (uint64, error)) hashCode {
	const maxWalked = 1 << 10
	var steps []hashCode
	h := &hasher{im: &Image{Program: c.Program}}
	h.plan = func(p keyPiece) { steps = append(steps, c.hashPiece(key, p)) }
	if c.Size(key.typ) > maxWalked && !c.isPlain(key.typ) {
		c.fail(ErrNotInStub)
	} else if _, err := walk(h, h.im.At(key.typ, 0), 0); err != nil {
		c.fail(err)
	}
	return func(seed *cond.Expr) *cond.Expr {
		for _, step := range steps {
			seed = step(seed)
		}
		return seed
	}
}

func (c *compiler) hashPiece(key operand, p keyPiece) hashCode {
	hashOf := func(hasher *cond.Expr, words ...*cond.Expr) hashCode {
		return func(seed *cond.Expr) *cond.Expr { return cond.Hash(hasher, seed, words...) }
	}
	x := key.part(p.typ, p.at)
	switch {
	case p.typ == nil && p.size > wordSize && x.addr() != nil:
		return hashOf(image.StringHasher(), x.addr(), cond.Const(p.size))
	case p.typ == nil && p.size > cond.MaxDepth*wordSize:
		return hashOf(c.fail(ErrNotInStub))
	case p.typ == nil && p.sized:
		return hashOf(image.PlainHasher(p.size), c.packed(key, p.at, p.size)...)
	case p.typ == nil:
		return hashOf(image.BytesHasher(p.size), c.packed(key, p.at, p.size)...)
	case has(p.typ, types.IsString):
		return hashOf(image.StringHasher(), x.word(0), x.word(1))
	case has(p.typ, types.IsFloat):
		bits := c.scalar(x)
		return func(seed *cond.Expr) *cond.Expr {
			return cond.Let(seed, func(seed *cond.Expr) *cond.Expr {
				ofZero := cond.Mul(cond.Const(hashC1), cond.BitXor(cond.Const(hashC0), seed))
				return cond.If(cond.FloatEqual(bits, no, int(p.size)), ofZero, cond.Hash(image.BytesHasher(p.size), seed, bits))
			})
		}
	}
	return c.hashInterface(x)
}

// hashInterface serves for one that holds nothing, a string or plain memory.
func (c *compiler) hashInterface(x operand) hashCode {
	return func(seed *cond.Expr) *cond.Expr {
		return cond.Let(seed, func(seed *cond.Expr) *cond.Expr {
			return cond.Let(typeWordCode(x), func(typ *cond.Expr) *cond.Expr {
				data := x.word(1)
				return cond.If(typ, c.hashBoxed(typ, func(seed *cond.Expr) *cond.Expr {
					return cond.Let(seed, func(seed *cond.Expr) *cond.Expr {
						text := inMemory(stringType, data)
						ofText := cond.Require(isKindCode(typ, reflect.String), cond.WrongType, cond.Hash(image.StringHasher(), seed, text.word(0), text.word(1)))
						ofPlain := cond.If(hasFlagCode(typ, directFlag),
							cond.Hash(image.PlainHasher(wordSize), seed, data), cond.Hash(image.PointedHasher(), seed, data, cond.Load(typ, wordSize)))
						return cond.If(hasFlagCode(typ, regularMemory), ofPlain, ofText)
					})
				})(seed), seed)
			})
		})
	}
}

// hashBoxed makes the hash of an interface from that of the value in it.
func (c *compiler) hashBoxed(typ *cond.Expr, inner hashCode) hashCode {
	return func(seed *cond.Expr) *cond.Expr {
		if c.isAtLeast("go1.28") {
			seed = cond.BitXor(seed, cond.Load(cond.Offset(typ, goruntime.TypeHash), 4))
		}
		return cond.Mul(inner(cond.BitXor(seed, cond.Const(hashC0))), cond.Const(hashC1))
	}
}
