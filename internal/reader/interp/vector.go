package interp

import (
	"math/bits"

	"golang.org/x/arch/x86/x86asm"
)

// An xmm is a vector register: the low word, then the high.
type xmm [2]uint64

const xmmBytes = 16

func (x xmm) lane(i, size uint8) uint64 {
	at := i * size
	return x[at/wordSize&1] >> (at % wordSize * 8) & mask(size)
}

func (x *xmm) setLane(i, size uint8, v uint64) {
	at := i * size
	word, shift := &x[at/wordSize&1], at%wordSize*8
	*word = *word&^(mask(size)<<shift) | v&mask(size)<<shift
}

// lanes makes a vector a lane at a time.
func lanes(size uint8, lane func(i uint8) uint64) (x xmm) {
	for i := range xmmBytes / size {
		x.setLane(i, size, lane(i))
	}
	return x
}

// getVector reads all of a vector register or of a vector in memory.
func (c *cpu) getVector(o *operand) xmm {
	switch {
	case o.kind == vector:
		return c.x[o.register&15]
	case o.kind == inMemory && o.size == xmmBytes:
		return xmm{c.word(c.address(o)), c.word(c.address(o) + wordSize)}
	}
	return xmm{c.get(o)}
}

// vectorOperations are those of SSE that the compiler, the maps, the runtime's hashes and the standard library's ciphers use.
// The copy's flags say that there is no AVX, so that libraries take their other paths.
var vectorOperations = map[x86asm.Op]operation{
	x86asm.MOVUPS: moveVector, x86asm.MOVUPD: moveVector, x86asm.MOVAPS: moveVector, x86asm.MOVAPD: moveVector, x86asm.MOVDQU: moveVector, x86asm.MOVDQA: moveVector,
	x86asm.VMOVUPS: moveVector, x86asm.VMOVDQU: moveVector, x86asm.VXORPS: xorInto, x86asm.VPXOR: xorInto,
	x86asm.MOVD: moveLow(4, true), x86asm.MOVQ: moveLow(8, true), x86asm.MOVSS: moveLow(4, false), x86asm.MOVSD_XMM: moveLow(8, false),
	x86asm.PINSRB: insert(1), x86asm.PINSRW: insert(2), x86asm.PINSRD: insert(4), x86asm.PINSRQ: insert(8),
	x86asm.PEXTRB: extract(1), x86asm.PEXTRW: extract(2), x86asm.PEXTRD: extract(4), x86asm.PEXTRQ: extract(8),
	x86asm.PMOVMSKB: gatherSigns,

	x86asm.PAND: bitwiseAnd, x86asm.ANDPS: bitwiseAnd, x86asm.ANDPD: bitwiseAnd,
	x86asm.POR: bitwiseOr, x86asm.ORPS: bitwiseOr, x86asm.ORPD: bitwiseOr,
	x86asm.PXOR: bitwiseXor, x86asm.XORPS: bitwiseXor, x86asm.XORPD: bitwiseXor,
	x86asm.PANDN: bitwiseAndNot, x86asm.ANDNPS: bitwiseAndNot, x86asm.ANDNPD: bitwiseAndNot,
	x86asm.PCMPEQB: eachLane(1, func(x, y uint64) uint64 { return -bit(x == y) }),
	x86asm.PSIGNB:  eachLane(1, func(x, y uint64) uint64 { return x * (bit(int8(y) > 0) - bit(int8(y) < 0)) }),
	x86asm.PADDD:   eachLane(4, func(x, y uint64) uint64 { return x + y }),
	x86asm.PSUBD:   eachLane(4, func(x, y uint64) uint64 { return x - y }),
	x86asm.PCMPEQD: eachLane(4, func(x, y uint64) uint64 { return -bit(x == y) }),
	x86asm.PADDQ:   eachLane(8, func(x, y uint64) uint64 { return x + y }),

	x86asm.PSHUFB: combine(func(x, y xmm, _ uint8) xmm {
		return lanes(1, func(i uint8) uint64 { return x.lane(uint8(y.lane(i, 1))&15, 1) * bit(y.lane(i, 1) < 0x80) })
	}),
	x86asm.PSHUFD:  shuffle(4, 0),
	x86asm.PSHUFLW: shuffle(2, 0),
	x86asm.PSHUFHW: shuffle(2, 4),
	x86asm.PUNPCKLBW: combine(func(x, y xmm, _ uint8) xmm {
		return lanes(1, func(i uint8) uint64 { return [...]xmm{x, y}[i%2].lane(i/2, 1) })
	}),
	x86asm.PUNPCKLQDQ: combine(func(x, y xmm, _ uint8) xmm { return xmm{x[0], y[0]} }),
	x86asm.VPBROADCASTB: combine(func(_, y xmm, _ uint8) xmm {
		return lanes(1, func(uint8) uint64 { return y[0] })
	}),
	x86asm.PSRLQ: combine(func(x, y xmm, _ uint8) xmm { return xmm{x[0] >> y[0], x[1] >> y[0]} }),
	x86asm.PSLLQ: combine(func(x, y xmm, _ uint8) xmm { return xmm{x[0] << y[0], x[1] << y[0]} }),
	x86asm.PSLLD: combine(func(x, y xmm, _ uint8) xmm { return lanes(4, func(i uint8) uint64 { return x.lane(i, 4) << y[0] }) }),
	x86asm.PSRLD: combine(func(x, y xmm, _ uint8) xmm { return lanes(4, func(i uint8) uint64 { return x.lane(i, 4) >> y[0] }) }),
	x86asm.PSRAD: combine(func(x, y xmm, _ uint8) xmm {
		return lanes(4, func(i uint8) uint64 { return uint64(signed(x.lane(i, 4), 4) >> y[0]) })
	}),
	x86asm.PSLLDQ: combine(func(x, y xmm, _ uint8) xmm {
		return lanes(1, func(i uint8) uint64 { return x.lane(i-uint8(y[0]), 1) * bit(uint64(i) >= y[0]) })
	}),
	x86asm.SHUFPS: combine(func(x, y xmm, order uint8) xmm {
		return lanes(4, func(i uint8) uint64 { return [...]xmm{x, y}[i/2].lane(order>>(2*i)&3, 4) })
	}),
	x86asm.PSRLDQ: combine(func(x, y xmm, _ uint8) xmm {
		return lanes(1, func(i uint8) uint64 { return x.lane(i+uint8(y[0]), 1) * bit(uint64(i)+y[0] < xmmBytes) })
	}),
	x86asm.PCLMULQDQ: combine(carrylessProduct),

	x86asm.AESENC:          combine(func(x, key xmm, _ uint8) xmm { return xor(mixColumns(substitute(x, &sbox, 1)), key) }),
	x86asm.AESENCLAST:      combine(func(x, key xmm, _ uint8) xmm { return xor(substitute(x, &sbox, 1), key) }),
	x86asm.AESDEC:          combine(func(x, key xmm, _ uint8) xmm { return xor(unmixColumns(substitute(x, &inverseBox, 3)), key) }),
	x86asm.AESDECLAST:      combine(func(x, key xmm, _ uint8) xmm { return xor(substitute(x, &inverseBox, 3), key) }),
	x86asm.AESIMC:          combine(func(_, y xmm, _ uint8) xmm { return unmixColumns(y) }),
	x86asm.AESKEYGENASSIST: combine(assistKey),
}

var (
	bitwiseAnd    = combine(func(x, y xmm, _ uint8) xmm { return xmm{x[0] & y[0], x[1] & y[1]} })
	bitwiseOr     = combine(func(x, y xmm, _ uint8) xmm { return xmm{x[0] | y[0], x[1] | y[1]} })
	bitwiseXor    = combine(func(x, y xmm, _ uint8) xmm { return xor(x, y) })
	bitwiseAndNot = combine(func(x, y xmm, _ uint8) xmm { return xmm{y[0] &^ x[0], y[1] &^ x[1]} })
)

func xor(x, y xmm) xmm { return xmm{x[0] ^ y[0], x[1] ^ y[1]} }

// combine replaces the first operand with a function of it, the second and a constant.
func combine(f func(x, y xmm, constant uint8) xmm) operation {
	return func(c *cpu, in *instruction) {
		x := &c.x[in.a.register&15]
		*x = f(*x, c.getVector(&in.b), uint8(in.c.value))
	}
}

func eachLane(size uint8, f func(x, y uint64) uint64) operation {
	return combine(func(x, y xmm, _ uint8) xmm {
		return lanes(size, func(i uint8) uint64 { return f(x.lane(i, size), y.lane(i, size)) })
	})
}

// shuffle reorders the four lanes that start at first.
func shuffle(size, first uint8) operation {
	return combine(func(_, y xmm, order uint8) xmm {
		out := y
		for i := range uint8(4) {
			out.setLane(first+i, size, y.lane(first+order>>(2*i)&3, size))
		}
		return out
	})
}

// xorInto has AVX's three operands.
func xorInto(c *cpu, in *instruction) {
	x, y := c.getVector(&in.b), c.getVector(&in.c)
	c.x[in.a.register&15] = xmm{x[0] ^ y[0], x[1] ^ y[1]}
}

func moveVector(c *cpu, in *instruction) {
	if x := c.getVector(&in.b); in.a.kind == vector {
		c.x[in.a.register&15] = x
	} else {
		c.setWord(c.address(&in.a), x[0])
		c.setWord(c.address(&in.a)+wordSize, x[1])
	}
}

// moveLow moves the lowest lane. A load always clears the others.
func moveLow(size uint8, clears bool) operation {
	return func(c *cpu, in *instruction) {
		switch v := c.get(&in.b) & mask(size); {
		case in.a.kind != vector:
			c.set(&in.a, v)
		case clears || in.b.kind == inMemory:
			c.x[in.a.register&15] = xmm{v}
		default:
			c.x[in.a.register&15].setLane(0, size, v)
		}
	}
}

func insert(size uint8) operation {
	return func(c *cpu, in *instruction) {
		c.x[in.a.register&15].setLane(uint8(in.c.value)%(xmmBytes/size), size, c.get(&in.b))
	}
}

func extract(size uint8) operation {
	return func(c *cpu, in *instruction) {
		c.set(&in.a, c.getVector(&in.b).lane(uint8(in.c.value)%(xmmBytes/size), size))
	}
}

func gatherSigns(c *cpu, in *instruction) {
	var signs uint64
	for i, x := uint8(0), c.getVector(&in.b); i < xmmBytes; i++ {
		signs |= x.lane(i, 1) >> 7 << i
	}
	c.set(&in.a, signs)
}

func carrylessProduct(x, y xmm, halves uint8) (product xmm) {
	a, b := x[halves&1], y[halves>>4&1]
	for ; b != 0; b &= b - 1 {
		i := bits.TrailingZeros64(b)
		product[0], product[1] = product[0]^a<<i, product[1]^a>>(64-i)
	}
	return product
}
