package interp

import (
	"math"
	"math/big"

	"golang.org/x/arch/x86/x86asm"
)

// A precision is the size of a float. Floats are kept as bits, so that a NaN keeps its payload.
type precision uint8

const single, double precision = 4, 8

var floatOperations = map[x86asm.Op]operation{
	x86asm.ADDSS: single.arithmetic(sum), x86asm.ADDSD: double.arithmetic(sum), x86asm.VADDSD: double.arithmetic(sum),
	x86asm.SUBSS: single.arithmetic(difference), x86asm.SUBSD: double.arithmetic(difference),
	x86asm.MULSS: single.arithmetic(times), x86asm.MULSD: double.arithmetic(times),
	x86asm.DIVSS: single.arithmetic(ratio), x86asm.DIVSD: double.arithmetic(ratio),
	x86asm.MINSS: single.choose(isLess), x86asm.MINSD: double.choose(isLess),
	x86asm.MAXSS: single.choose(isGreater), x86asm.MAXSD: double.choose(isGreater),
	x86asm.SQRTSS: single.root, x86asm.SQRTSD: double.root,
	x86asm.ROUNDSS: single.round, x86asm.ROUNDSD: double.round,

	x86asm.VFMADD231SS: single.fused(false, 1, 1), x86asm.VFMADD231SD: double.fused(false, 1, 1), x86asm.VFMADD213SD: double.fused(true, 1, 1),
	x86asm.VFMSUB231SS: single.fused(false, 1, -1), x86asm.VFMSUB231SD: double.fused(false, 1, -1),
	x86asm.VFNMADD231SS: single.fused(false, -1, 1), x86asm.VFNMADD231SD: double.fused(false, -1, 1),

	x86asm.UCOMISS: single.compare, x86asm.UCOMISD: double.compare, x86asm.COMISS: single.compare, x86asm.COMISD: double.compare,
	x86asm.CMPSS: single.compareToMask, x86asm.CMPSD_XMM: double.compareToMask,

	x86asm.CVTSI2SS: single.fromInteger, x86asm.CVTSI2SD: double.fromInteger,
	x86asm.CVTTSS2SI: single.toInteger(math.Trunc), x86asm.CVTTSD2SI: double.toInteger(math.Trunc),
	x86asm.CVTSS2SI: single.toInteger(math.RoundToEven), x86asm.CVTSD2SI: double.toInteger(math.RoundToEven),
	x86asm.CVTSS2SD: widen, x86asm.CVTSD2SS: narrow,
}

func sum(x, y float64) float64        { return x + y }
func difference(x, y float64) float64 { return x - y }
func times(x, y float64) float64      { return x * y }
func ratio(x, y float64) float64      { return x / y }
func isLess(x, y float64) bool        { return x < y }
func isGreater(x, y float64) bool     { return x > y }

func (p precision) value(bits uint64) float64 {
	if p == single {
		return float64(math.Float32frombits(uint32(bits)))
	}
	return math.Float64frombits(bits)
}

// quiet is the bit that marks a NaN as quiet.
func (p precision) quiet() uint64 {
	if p == single {
		return 1 << 22
	}
	return 1 << 51
}

// bits rounds a result. If that is not a number, it is the first operand that was none, or else the processor's own NaN.
// A float64 has enough bits that rounding twice changes no sum, product, quotient or root of float32s.
func (p precision) bits(result float64, operands ...uint64) uint64 {
	switch {
	case math.IsNaN(result):
		for _, operand := range operands {
			if math.IsNaN(p.value(operand)) {
				return operand | p.quiet()
			}
		}
		return -p.quiet()
	case p == single:
		return uint64(math.Float32bits(float32(result)))
	}
	return math.Float64bits(result)
}

// set writes the low lane of the first operand.
func (p precision) set(c *cpu, in *instruction, bits uint64) {
	c.x[in.a.register&15].setLane(0, uint8(p), bits)
}

func (p precision) arithmetic(f func(x, y float64) float64) operation {
	return func(c *cpu, in *instruction) {
		x, y := c.get(&in.a), c.get(&in.b)
		if in.c.kind != absent {
			x, y = y, c.get(&in.c)
			c.x[in.a.register&15] = c.x[in.b.register&15]
		}
		p.set(c, in, p.bits(f(p.value(x), p.value(y)), x, y))
	}
}

func (p precision) choose(keepsFirst func(x, y float64) bool) operation {
	return func(c *cpu, in *instruction) {
		if y := c.get(&in.b); !keepsFirst(p.value(c.get(&in.a)), p.value(y)) {
			p.set(c, in, y)
		}
	}
}

func (p precision) root(c *cpu, in *instruction) {
	x := c.get(&in.b)
	p.set(c, in, p.bits(math.Sqrt(p.value(x)), x))
}

func (p precision) round(c *cpu, in *instruction) {
	x, mode := c.get(&in.b), in.c.value&3
	if in.c.value&4 != 0 { // the thread's own mode, which Go never changes
		mode = 0
	}
	p.set(c, in, p.bits([...]func(float64) float64{math.RoundToEven, math.Floor, math.Ceil, math.Trunc}[mode](p.value(x)), x))
}

// fused multiplies the second operand by the third, or by the first if it is swapped, and adds the other with one rounding.
func (p precision) fused(swapped bool, productSign, addendSign float64) operation {
	return func(c *cpu, in *instruction) {
		x, y, z := c.get(&in.b), c.get(&in.c), c.get(&in.a)
		if swapped {
			y, z = z, y
		}
		factor, addend := productSign*p.value(x), addendSign*p.value(z)
		result := math.FMA(factor, p.value(y), addend)
		if p == single && result != 0 && !math.IsNaN(result) && !math.IsInf(result, 0) { // here rounding twice could differ
			const exactBits = 600
			exact := new(big.Float).SetPrec(exactBits).Add(big.NewFloat(factor*p.value(y)), big.NewFloat(addend))
			rounded, _ := exact.Float32()
			result = float64(rounded)
		}
		p.set(c, in, p.bits(result, x, y, z))
	}
}

func (p precision) compare(c *cpu, in *instruction) {
	x, y := p.value(c.get(&in.a)), p.value(c.get(&in.b))
	unordered := math.IsNaN(x) || math.IsNaN(y)
	c.zero, c.carry, c.sign, c.overflow, c.low = unordered || x == y, unordered || x < y, false, false, uint8(bit(!unordered))
}

func (p precision) compareToMask(c *cpu, in *instruction) {
	x, y := p.value(c.get(&in.a)), p.value(c.get(&in.b))
	holds := [...]bool{x == y, x < y, x <= y, math.IsNaN(x) || math.IsNaN(y)}[in.c.value&3]
	p.set(c, in, -bit(holds != (in.c.value&4 != 0)))
}

func (p precision) fromInteger(c *cpu, in *instruction) {
	if n := signed(c.get(&in.b), in.b.size); p == single {
		p.set(c, in, uint64(math.Float32bits(float32(n))))
	} else {
		p.set(c, in, math.Float64bits(float64(n)))
	}
}

func (p precision) toInteger(round func(float64) float64) operation {
	return func(c *cpu, in *instruction) {
		whole, limit := round(p.value(c.get(&in.b))), math.Ldexp(1, 8*int(in.a.size)-1)
		if math.IsNaN(whole) || math.Abs(whole) >= limit {
			whole = -limit
		}
		c.set(&in.a, uint64(int64(whole)))
	}
}

// extraFraction is how many more bits of fraction a double has.
const extraFraction = 52 - 23

func widen(c *cpu, in *instruction) {
	x := c.get(&in.b) & mask(4)
	wide := double.bits(single.value(x))
	if math.IsNaN(single.value(x)) {
		wide = wide&^(1<<63) | x>>31<<63 | x%single.quiet()<<extraFraction
	}
	double.set(c, in, wide)
}

func narrow(c *cpu, in *instruction) {
	x := c.get(&in.b)
	small := single.bits(double.value(x))
	if math.IsNaN(double.value(x)) {
		small = small&^(1<<31) | x>>63<<31 | x%double.quiet()>>extraFraction
	}
	single.set(c, in, small)
}
