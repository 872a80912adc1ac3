package interp

import "golang.org/x/arch/x86/x86asm"

// quickForm returns an operation that does just what the usual one would for an instruction, but need not look at its operands' kinds.
// It is nil for all but the few forms that make up most of what compiled Go runs.
func quickForm(op x86asm.Op, in *instruction) operation {
	a, b := &in.a, &in.b
	isWord, isWide := a.kind == general && a.size == wordSize, a.kind == general && a.size >= 4
	switch {
	case op == x86asm.MOV && isWord && b.kind == general:
		return func(c *cpu, in *instruction) { c.r[in.a.register&31] = c.r[in.b.register&31] }
	case (op == x86asm.MOV || op == x86asm.MOVZX) && isWide && b.kind == inMemory:
		return func(c *cpu, in *instruction) { c.r[in.a.register&31] = c.load(c.address(&in.b), in.b.size) }
	case op == x86asm.MOV && a.kind == inMemory && b.kind == general:
		return func(c *cpu, in *instruction) { c.store(c.address(&in.a), in.a.size, c.r[in.b.register&31]) }
	case op == x86asm.MOV && isWide && b.kind == immediate:
		return func(c *cpu, in *instruction) { c.r[in.a.register&31] = in.b.value & mask(in.a.size) }
	case op == x86asm.LEA && isWord:
		return func(c *cpu, in *instruction) { c.r[in.a.register&31] = c.address(&in.b) }
	case op == x86asm.ADD && isWord && b.kind == immediate:
		return func(c *cpu, in *instruction) {
			c.r[in.a.register&31] = c.add(c.r[in.a.register&31], in.b.value, 0, wordSize)
		}
	case op == x86asm.SUB && isWord && b.kind == immediate:
		return func(c *cpu, in *instruction) {
			c.r[in.a.register&31] = c.subtract(c.r[in.a.register&31], in.b.value, 0, wordSize)
		}
	case op == x86asm.TEST && a.kind == general && b.kind == general:
		return func(c *cpu, in *instruction) { c.logical(c.r[in.a.register&31]&c.r[in.b.register&31], in.a.size) }
	case op == x86asm.JMP && a.kind == relative:
		return func(c *cpu, in *instruction) { c.r[pc] += in.a.value }
	}
	return nil
}
