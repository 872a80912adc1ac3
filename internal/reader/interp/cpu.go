package interp

import "math/bits"

// The general registers, in the order of their encoding, and then what else an address may be based on.
const (
	ax = iota
	cx
	dx
	bx
	sp
	bp
	si
	di
	r8
	r9
	r10
	r11
	r12
	r13
	r14
	r15
	pc // of the next instruction
	// tls is the address of the only thread-local variable that Go has: the current g.
	tls
	noRegister // always zero
)

// A cpu is the state of one thread.
type cpu struct {
	memory
	r [32]uint64 // more than are used, so that masking an index spares its check
	x [16]xmm
	flags
	// work is how many more instructions may run.
	work int
	// kernel stands for a system call. If it is nil, there can be none.
	kernel func()
}

type flags struct {
	carry, zero, sign, overflow bool
	// low is the low byte of the last result, from which the parity flag is worked out when it is needed.
	low      uint8
	backward bool
}

func (f *flags) parity() bool { return bits.OnesCount8(f.low)%2 == 0 }

// holds tests a condition, by its number in the encoding.
func (f *flags) holds(condition uint8) bool {
	var holds bool
	switch condition >> 1 {
	case 0:
		holds = f.overflow
	case 1:
		holds = f.carry
	case 2:
		holds = f.zero
	case 3:
		holds = f.carry || f.zero
	case 4:
		holds = f.sign
	case 5:
		holds = f.parity()
	case 6:
		holds = f.sign != f.overflow
	default:
		holds = f.zero || f.sign != f.overflow
	}
	return holds != (condition&1 != 0)
}

// result sets all the flags from a result, and returns it.
func (f *flags) result(v uint64, size uint8, carry, overflow bool) uint64 {
	v &= mask(size)
	f.carry, f.zero, f.sign, f.overflow, f.low = carry, v == 0, isNegative(v, size), overflow, uint8(v)
	return v
}

func (f *flags) logical(v uint64, size uint8) uint64 { return f.result(v, size, false, false) }

func (f *flags) add(x, y, carry uint64, size uint8) uint64 {
	sum := x + y + carry
	return f.result(sum, size, isNegative(x&y|(x|y)&^sum, size), isNegative((x^sum)&(y^sum), size))
}

func (f *flags) subtract(x, y, borrow uint64, size uint8) uint64 {
	difference := x - y - borrow
	return f.result(difference, size, isNegative(^x&y|^(x^y)&difference, size), isNegative((x^y)&(x^difference), size))
}

// unused counts the high bits of a word that a number of some bytes leaves over.
func unused(size uint8) uint8 { return (64 - 8*size) & 63 }

func mask(size uint8) uint64               { return ^uint64(0) >> unused(size) }
func signed(v uint64, size uint8) int64    { return int64(v<<unused(size)) >> unused(size) }
func isNegative(v uint64, size uint8) bool { return int64(v<<unused(size)) < 0 }

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// spend counts work, in instructions.
func (c *cpu) spend(work int) {
	if c.work -= work; c.work < 0 {
		panic(refusal{errWork})
	}
}

func (c *cpu) address(o *operand) uint64 {
	return c.r[o.register&31] + c.r[o.index&31]*uint64(o.scale) + o.value
}

// get reads up to a word of an operand.
func (c *cpu) get(o *operand) uint64 {
	switch o.kind {
	case general:
		return c.r[o.register&31] & mask(o.size)
	case inMemory:
		return c.load(c.address(o), min(o.size, wordSize))
	case highByte:
		return c.r[o.register&31] >> 8 & 0xff
	case vector:
		return c.x[o.register&15][0]
	case relative:
		return c.r[pc] + o.value
	}
	return o.value
}

// set writes an operand that is not a vector register.
func (c *cpu) set(o *operand, v uint64) {
	switch o.kind {
	case inMemory:
		c.store(c.address(o), min(o.size, wordSize), v)
	case highByte:
		c.r[o.register&31] = c.r[o.register&31]&^0xff00 | v&0xff<<8
	default:
		c.setRegister(o.register, o.size, v)
	}
}

// setRegister clears the high half if it writes four bytes, and keeps the rest if it writes fewer.
func (c *cpu) setRegister(register, size uint8, v uint64) {
	if v &= mask(size); size < 4 {
		v |= c.r[register&31] &^ mask(size)
	}
	c.r[register&31] = v
}

func (c *cpu) push(v uint64) {
	c.setWord(c.r[sp]-wordSize, v)
	c.r[sp] -= wordSize
}

func (c *cpu) pop() uint64 {
	v := c.word(c.r[sp])
	c.r[sp] += wordSize
	return v
}
