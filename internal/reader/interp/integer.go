package interp

import (
	"hash/crc32"
	"math/bits"

	"golang.org/x/arch/x86/x86asm"
)

// integerOperations are those that Go's compiler uses up to GOAMD64=v3, and the common ones of its libraries' assembly.
var integerOperations = map[x86asm.Op]operation{
	x86asm.NOP: nothing, x86asm.PAUSE: nothing, x86asm.LFENCE: nothing, x86asm.MFENCE: nothing, x86asm.SFENCE: nothing,
	x86asm.PREFETCHT0: nothing, x86asm.PREFETCHNTA: nothing,
	x86asm.SYSCALL: systemCall,

	x86asm.JMP:   func(c *cpu, in *instruction) { c.r[pc] = c.get(&in.a) },
	x86asm.CALL:  call,
	x86asm.RET:   func(c *cpu, in *instruction) { c.r[pc] = c.pop(); c.r[sp] += in.a.value },
	x86asm.PUSH:  func(c *cpu, in *instruction) { c.push(c.get(&in.a)) },
	x86asm.POP:   func(c *cpu, in *instruction) { c.set(&in.a, c.pop()) },
	x86asm.LEAVE: func(c *cpu, _ *instruction) { c.r[sp] = c.r[bp]; c.r[bp] = c.pop() },

	x86asm.MOV: move, x86asm.MOVZX: move, x86asm.MOVSX: moveSigned, x86asm.MOVSXD: moveSigned,
	x86asm.LEA:     func(c *cpu, in *instruction) { c.set(&in.a, c.address(&in.b)) },
	x86asm.MOVBE:   func(c *cpu, in *instruction) { c.set(&in.a, bits.ReverseBytes64(c.get(&in.b))>>unused(in.a.size)) },
	x86asm.BSWAP:   func(c *cpu, in *instruction) { c.set(&in.a, bits.ReverseBytes64(c.get(&in.a))>>unused(in.a.size)) },
	x86asm.CDQE:    func(c *cpu, _ *instruction) { c.r[ax] = uint64(signed(c.r[ax], 4)) },
	x86asm.CWD:     spreadSign(2),
	x86asm.CDQ:     spreadSign(4),
	x86asm.CQO:     spreadSign(8),
	x86asm.XCHG:    exchange,
	x86asm.XADD:    exchangeAdd,
	x86asm.CMPXCHG: compareExchange,

	x86asm.ADD: func(c *cpu, in *instruction) { c.set(&in.a, c.add(c.get(&in.a), c.get(&in.b), 0, in.a.size)) },
	x86asm.ADC: func(c *cpu, in *instruction) {
		c.set(&in.a, c.add(c.get(&in.a), c.get(&in.b), bit(c.carry), in.a.size))
	},
	x86asm.SUB: func(c *cpu, in *instruction) { c.set(&in.a, c.subtract(c.get(&in.a), c.get(&in.b), 0, in.a.size)) },
	x86asm.SBB: func(c *cpu, in *instruction) {
		c.set(&in.a, c.subtract(c.get(&in.a), c.get(&in.b), bit(c.carry), in.a.size))
	},
	x86asm.CMP: compare,
	x86asm.NEG: func(c *cpu, in *instruction) { c.set(&in.a, c.subtract(0, c.get(&in.a), 0, in.a.size)) },
	x86asm.INC: increment(1),
	x86asm.DEC: increment(1<<64 - 1),
	x86asm.MUL: multiply, x86asm.IMUL: multiplySigned, x86asm.MULX: multiplyQuietly, x86asm.DIV: divide, x86asm.IDIV: divideSigned,

	x86asm.TEST: func(c *cpu, in *instruction) { c.logical(c.get(&in.a)&c.get(&in.b), in.a.size) },
	x86asm.AND:  func(c *cpu, in *instruction) { c.set(&in.a, c.logical(c.get(&in.a)&c.get(&in.b), in.a.size)) },
	x86asm.OR:   func(c *cpu, in *instruction) { c.set(&in.a, c.logical(c.get(&in.a)|c.get(&in.b), in.a.size)) },
	x86asm.XOR:  func(c *cpu, in *instruction) { c.set(&in.a, c.logical(c.get(&in.a)^c.get(&in.b), in.a.size)) },
	x86asm.ANDN: func(c *cpu, in *instruction) { c.set(&in.a, c.logical(c.get(&in.c)&^c.get(&in.b), in.a.size)) },
	x86asm.NOT:  func(c *cpu, in *instruction) { c.set(&in.a, ^c.get(&in.a)) },

	x86asm.SHL: shift(shiftLeft), x86asm.SHR: shift(shiftRight), x86asm.SAR: shift(shiftRightSigned),
	x86asm.ROL: shift(rotateLeft), x86asm.ROR: shift(rotateRight), x86asm.RCR: shift(rotateRightWithCarry),
	x86asm.SHLX: shiftQuietly(shiftLeft), x86asm.SHRX: shiftQuietly(shiftRight), x86asm.SARX: shiftQuietly(shiftRightSigned), x86asm.RORX: shiftQuietly(rotateRight),
	x86asm.SHLD: shiftPair(true), x86asm.SHRD: shiftPair(false),

	x86asm.BT:     testBit(nil),
	x86asm.BTS:    testBit(func(v, which uint64) uint64 { return v | which }),
	x86asm.BTR:    testBit(func(v, which uint64) uint64 { return v &^ which }),
	x86asm.BTC:    testBit(func(v, which uint64) uint64 { return v ^ which }),
	x86asm.BSF:    scanBits(bits.TrailingZeros64),
	x86asm.BSR:    scanBits(func(v uint64) int { return bits.Len64(v) - 1 }),
	x86asm.POPCNT: countOnes,
	x86asm.TZCNT:  ofBits(func(v uint64, width int) (uint64, bool) { return uint64(min(bits.TrailingZeros64(v), width)), v == 0 }),
	x86asm.LZCNT:  ofBits(func(v uint64, width int) (uint64, bool) { return uint64(width - bits.Len64(v)), v == 0 }),
	x86asm.BLSI:   ofBits(func(v uint64, _ int) (uint64, bool) { return v & -v, v != 0 }),
	x86asm.BLSR:   ofBits(func(v uint64, _ int) (uint64, bool) { return v & (v - 1), v == 0 }),
	x86asm.BLSMSK: ofBits(func(v uint64, _ int) (uint64, bool) { return v ^ (v - 1), v == 0 }),
	x86asm.CRC32:  checksum,

	x86asm.CLD:   func(c *cpu, _ *instruction) { c.backward = false },
	x86asm.STD:   func(c *cpu, _ *instruction) { c.backward = true },
	x86asm.MOVSB: fillString(1, true), x86asm.MOVSD: fillString(4, true), x86asm.MOVSQ: fillString(8, true),
	x86asm.STOSB: fillString(1, false), x86asm.STOSD: fillString(4, false), x86asm.STOSQ: fillString(8, false),
}

func nothing(*cpu, *instruction) {}

func systemCall(c *cpu, _ *instruction) {
	if c.kernel == nil {
		refuse(ErrOutside, "system call %d", c.r[ax])
	}
	c.kernel()
}

// checkNil stands for a load whose only purpose is to fault. A partial copy need not have the byte.
func checkNil(c *cpu, in *instruction) {
	if addr := c.address(&in.a); addr < nilBytes {
		panic(signal{sigsegv, addr})
	}
}

func call(c *cpu, in *instruction) {
	to := c.get(&in.a)
	c.push(c.r[pc])
	c.r[pc] = to
}

func jumpIf(c *cpu, in *instruction) {
	if c.holds(in.condition) {
		c.r[pc] += in.a.value
	}
}

func setIf(c *cpu, in *instruction) { c.set(&in.a, bit(c.holds(in.condition))) }

func moveIf(c *cpu, in *instruction) {
	v := c.get(&in.b)
	if !c.holds(in.condition) {
		v = c.get(&in.a) // which still clears the high half of a register
	}
	c.set(&in.a, v)
}

func move(c *cpu, in *instruction)       { c.set(&in.a, c.get(&in.b)) }
func moveSigned(c *cpu, in *instruction) { c.set(&in.a, uint64(signed(c.get(&in.b), in.b.size))) }

func spreadSign(size uint8) operation {
	return func(c *cpu, _ *instruction) { c.setRegister(dx, size, -bit(isNegative(c.r[ax], size))) }
}

func exchange(c *cpu, in *instruction) {
	x, y := c.get(&in.a), c.get(&in.b)
	c.set(&in.a, y)
	c.set(&in.b, x)
}

func exchangeAdd(c *cpu, in *instruction) {
	old := c.get(&in.a)
	c.set(&in.a, c.add(old, c.get(&in.b), 0, in.a.size))
	if in.a != in.b {
		c.set(&in.b, old)
	}
}

func compareExchange(c *cpu, in *instruction) {
	if old := c.get(&in.a); c.subtract(c.r[ax], old, 0, in.a.size) == 0 {
		c.set(&in.a, c.get(&in.b))
	} else {
		c.setRegister(ax, in.a.size, old)
	}
}

func compareOrder(c *cpu, in *instruction) { c.subtract(c.get(&in.a), c.get(&in.b), 0, in.a.size) }

// compare may be a test of whether two itabs are equal.
func compare(c *cpu, in *instruction) {
	x, y := c.get(&in.a), c.get(&in.b)
	if (isOwnItab(x) || isOwnItab(y)) && x != y && c.areSameItab(x, y) {
		y = x
	}
	c.subtract(x, y, 0, in.a.size)
}

func increment(by uint64) operation {
	return func(c *cpu, in *instruction) {
		carry := c.carry
		c.set(&in.a, c.add(c.get(&in.a), by, 0, in.a.size))
		c.carry = carry
	}
}

// product returns the halves of a product of two numbers of a size, which have been extended to words.
func product(x, y uint64, size uint8, isSigned bool) (high, low uint64) {
	if size < wordSize {
		return x * y >> (8 * size) & mask(size), x * y & mask(size)
	}
	if high, low = bits.Mul64(x, y); isSigned {
		high -= x>>63*y + y>>63*x
	}
	return high, low
}

// setPair writes a number of twice a size where products and quotients go.
func (c *cpu) setPair(high, low uint64, size uint8) {
	if size == 1 {
		c.setRegister(ax, 2, high<<8|low&0xff)
		return
	}
	c.setRegister(dx, size, high)
	c.setRegister(ax, size, low)
}

func (c *cpu) pair(size uint8) (high, low uint64) {
	if size == 1 {
		return c.r[ax] >> 8 & 0xff, c.r[ax] & 0xff
	}
	return c.r[dx] & mask(size), c.r[ax] & mask(size)
}

func multiply(c *cpu, in *instruction) {
	size := in.a.size
	high, low := product(c.get(&in.a), c.r[ax]&mask(size), size, false)
	c.carry, c.overflow = high != 0, high != 0
	c.setPair(high, low, size)
}

func multiplyQuietly(c *cpu, in *instruction) {
	high, low := product(c.get(&in.c), c.r[dx]&mask(in.a.size), in.a.size, false)
	c.set(&in.b, low)
	c.set(&in.a, high)
}

func multiplySigned(c *cpu, in *instruction) {
	var x, y uint64
	switch {
	case in.c.kind != absent:
		x, y = c.get(&in.b), in.c.value
	case in.b.kind != absent:
		x, y = c.get(&in.a), c.get(&in.b)
	default:
		x, y = c.get(&in.a), c.r[ax]
	}
	size := in.a.size
	high, low := product(uint64(signed(x, size)), uint64(signed(y, size)), size, true)
	c.overflow = high != -bit(isNegative(low, size))&mask(size)
	if c.carry = c.overflow; in.b.kind == absent {
		c.setPair(high, low, size)
	} else {
		c.set(&in.a, low)
	}
}

// quotient divides a number of twice a size, and faults if the result would not fit.
func quotient(high, low, by uint64, size uint8) (whole, remainder uint64) {
	if high >= by {
		panic(signal{number: sigfpe})
	}
	if size < wordSize {
		high, low = 0, high<<(8*size)|low
	}
	return bits.Div64(high, low, by)
}

func divide(c *cpu, in *instruction) {
	high, low := c.pair(in.a.size)
	whole, remainder := quotient(high, low, c.get(&in.a), in.a.size)
	c.setPair(remainder, whole, in.a.size)
}

func divideSigned(c *cpu, in *instruction) {
	size, by := in.a.size, c.get(&in.a)
	high, low := c.pair(size)
	negative, negativeBy := isNegative(high, size), isNegative(by, size)
	if negative {
		high, low = (^high+bit(low == 0))&mask(size), -low&mask(size)
	}
	if negativeBy {
		by = -by & mask(size)
	}
	whole, remainder := quotient(high, low, by, size)
	if whole > mask(size)>>1+bit(negative != negativeBy) {
		panic(signal{number: sigfpe})
	}
	if negative != negativeBy {
		whole = -whole
	}
	if negative {
		remainder = -remainder
	}
	c.setPair(remainder, whole, size)
}

// A shifter moves a number of a size by a count that is not zero, and sets the flags.
type shifter func(f *flags, v, count uint64, size uint8) uint64

func shiftCount(count uint64, size uint8) uint64 { return count & (31 | bit(size == wordSize)<<5) }

func shift(by shifter) operation {
	return func(c *cpu, in *instruction) {
		v := c.get(&in.a)
		if count := shiftCount(c.get(&in.b), in.a.size); count != 0 {
			v = by(&c.flags, v, count, in.a.size)
		}
		c.set(&in.a, v)
	}
}

func shiftQuietly(by shifter) operation {
	return func(c *cpu, in *instruction) {
		v, kept := c.get(&in.b), c.flags
		if count := shiftCount(c.get(&in.c), in.a.size); count != 0 {
			v = by(&c.flags, v, count, in.a.size)
		}
		c.flags = kept
		c.set(&in.a, v)
	}
}

func shiftLeft(f *flags, v, count uint64, size uint8) uint64 {
	out := isNegative(v<<(count-1), size)
	return f.result(v<<count, size, out, out != isNegative(v<<count, size))
}

func shiftRight(f *flags, v, count uint64, size uint8) uint64 {
	return f.result(v>>count, size, v>>(count-1)&1 != 0, isNegative(v, size))
}

func shiftRightSigned(f *flags, v, count uint64, size uint8) uint64 {
	return f.result(uint64(signed(v, size)>>count), size, signed(v, size)>>(count-1)&1 != 0, false)
}

func rotateLeft(f *flags, v, count uint64, size uint8) uint64 {
	width := 8 * uint64(size)
	v = v<<(count%width) | v>>(width-count%width)
	f.carry = v&1 != 0
	f.overflow = f.carry != isNegative(v, size)
	return v
}

func rotateRight(f *flags, v, count uint64, size uint8) uint64 {
	width := 8 * uint64(size)
	v = v>>(count%width) | v<<(width-count%width)
	f.carry = isNegative(v, size)
	f.overflow = f.carry != isNegative(v<<1, size)
	return v
}

func rotateRightWithCarry(f *flags, v, count uint64, size uint8) uint64 {
	f.overflow = f.carry != isNegative(v, size)
	for range count {
		v, f.carry = v>>1|bit(f.carry)<<(8*size-1), v&1 != 0
	}
	return v
}

// shiftPair shifts one operand, and fills it from another.
func shiftPair(left bool) operation {
	return func(c *cpu, in *instruction) {
		v, filler, size := c.get(&in.a), c.get(&in.b), in.a.size
		count := shiftCount(c.get(&in.c), size)
		moved, out := v>>count|filler<<(8*uint64(size)-count), v>>(count-1)&1 != 0
		if left {
			moved, out = v<<count|filler>>(8*uint64(size)-count), isNegative(v<<(count-1), size)
		}
		if count != 0 {
			c.result(moved, size, out, isNegative(v^moved, size))
		}
		c.set(&in.a, moved)
	}
}

func testBit(change func(v, which uint64) uint64) operation {
	return func(c *cpu, in *instruction) {
		word, number, width := in.a, c.get(&in.b), 8*uint64(in.a.size)
		if word.kind == inMemory && in.b.kind == general { // then the bit may be in any word of a string
			word.value += uint64(signed(number, in.b.size)>>bits.TrailingZeros64(width)) * uint64(word.size)
		}
		v, which := c.get(&word), uint64(1)<<(number%width)
		if c.carry = v&which != 0; change != nil {
			c.set(&word, change(v, which))
		}
	}
}

func scanBits(find func(uint64) int) operation {
	return func(c *cpu, in *instruction) {
		v := c.get(&in.b)
		if c.zero = v == 0; v != 0 {
			c.set(&in.a, uint64(find(v)))
		}
	}
}

func countOnes(c *cpu, in *instruction) {
	v := c.get(&in.b)
	c.set(&in.a, uint64(bits.OnesCount64(v)))
	c.flags = flags{zero: v == 0, low: 1, backward: c.backward}
}

func ofBits(f func(v uint64, width int) (result uint64, carry bool)) operation {
	return func(c *cpu, in *instruction) {
		v, carry := f(c.get(&in.b), 8*int(in.a.size))
		c.set(&in.a, c.result(v, in.a.size, carry, false))
	}
}

func checksum(c *cpu, in *instruction) {
	sum, data := uint32(c.get(&in.a)), c.get(&in.b)
	for range 8 * in.b.size {
		sum, data = sum>>1^crc32.Castagnoli&-((sum^uint32(data))&1), data>>1
	}
	c.set(&in.a, uint64(sum))
}

// fillString stores at DI, from SI if it copies and else from AX.
func fillString(size uint8, copies bool) operation {
	return func(c *cpu, in *instruction) {
		stride, count := uint64(size), uint64(1)
		if c.backward {
			stride = -stride
		}
		if in.repeats {
			count, c.r[cx] = c.r[cx], 0
		}
		for range count {
			v := c.r[ax]
			if c.spend(1); copies {
				v = c.load(c.r[si], size)
				c.r[si] += stride
			}
			c.store(c.r[di], size, v)
			c.r[di] += stride
		}
	}
}
