package interp

import (
	"bytes"
	"slices"

	"golang.org/x/arch/x86/x86asm"
)

// An operation carries out one kind of instruction. By then the PC is that of the next.
type operation func(c *cpu, in *instruction)

// An instruction does not depend on where its program is loaded. Its operands are in Intel's order.
type instruction struct {
	run       operation
	a, b, c   operand
	length    uint8
	condition uint8
	repeats   bool
	// locks says that it is an atomic change of memory, or a system call. MayAcquire says that it moves four or eight bytes from memory, as an atomic load does.
	locks, mayAcquire bool
	flow              flow
}

// A flow says where the thread goes after an instruction.
type flow uint8

const (
	goesOn flow = iota
	branches
	calls
	leaves // and never comes to the next
)

type operandKind uint8

const (
	absent operandKind = iota
	general
	highByte
	vector
	inMemory
	immediate
	relative // to the next instruction
)

type operand struct {
	kind     operandKind
	size     uint8
	register uint8 // or the base of an address
	index    uint8
	scale    uint8
	value    uint64 // or the displacement
}

const (
	maxInstruction = 15 // bytes
	maxBlock       = 64 // instructions
)

// decodeBlock decodes as far as the first jump. An instruction that cannot be run refuses the call when it is reached.
// It appends them to code, which is empty.
func decodeBlock(text []byte, code []instruction) []instruction {
	const ifZero = 2 // see flags.holds
	var previous x86asm.Op
	for ends := false; !ends && len(code) < maxBlock && (len(code) == 0 || len(text) >= maxInstruction); {
		in, op := decode(text)
		switch {
		case in.run == nil:
			name := op.String()
			in.run, in.flow = func(*cpu, *instruction) { refuse(ErrUnsupported, "it uses the instruction %s", name) }, leaves
		case op == x86asm.JMP || op == x86asm.RET:
			in.flow = leaves
		case op == x86asm.CALL:
			in.flow = calls
		case in.a.kind == relative:
			in.flow = branches
		}
		if kinds[op].tests && previous == x86asm.CMP && in.condition>>1 != ifZero {
			code[len(code)-1].run = compareOrder
		}
		ends, previous = in.flow != goesOn, op
		code, text = append(code, in), text[in.length:]
	}
	return slices.Clip(code)
}

// The three families that test the flags.
const jumps, moves, sets = 0, 1, 2

// conditionalOps has each family by condition, which is the low bits of an opcode.
var conditionalOps = func() (all [3][16]x86asm.Op) {
	for family, first := range [...]byte{jumps: 0x80, moves: 0x40, sets: 0x90} {
		for condition := range uint8(16) {
			sample, _ := x86asm.Decode([]byte{0x0f, first | condition, 0xc0, 0, 0, 0}, 64)
			all[family][condition] = sample.Op
		}
	}
	return all
}()

// A kind says how to run one x86asm.Op: with general registers, or with a vector one.
type kind struct {
	run, onVectors operation
	tests          bool
	condition      uint8
}

// kinds is a table by x86asm.Op.
var kinds [1 << 12]kind

func init() { //nolint:gochecknoinits // the operations lead back to the decoder
	for op, run := range integerOperations {
		kinds[op].run = run
	}
	for _, operations := range []map[x86asm.Op]operation{vectorOperations, floatOperations} {
		for op, run := range operations {
			kinds[op].onVectors = run
		}
	}
	for family, run := range [...]operation{jumps: jumpIf, moves: moveIf, sets: setIf} {
		for condition, op := range conditionalOps[family] {
			kinds[op] = kind{run: run, tests: true, condition: uint8(condition)}
		}
	}
}

// decode leaves run nil if it does not know the instruction, in that form.
func decode(text []byte) (in instruction, op x86asm.Op) {
	if len(text) >= maxInstruction {
		op = decodeCommon(text, &in)
	}
	if op == 0 {
		in = instruction{}
		if op = decodeAny(text, &in); in.flow == leaves {
			return in, op
		}
	}
	in.locks = in.locks || op == x86asm.SYSCALL || op == x86asm.XCHG && (in.a.kind == inMemory || in.b.kind == inMemory)
	in.mayAcquire = op == x86asm.MOV && in.b.kind == inMemory && in.b.size >= 4
	switch known, quick := &kinds[op], quickForm(op, &in); {
	case op == x86asm.VZEROUPPER:
		in.run = nothing
	case isNilCheck(text):
		in.run = checkNil
	case quick != nil:
		in.run = quick
	case known.run != nil:
		in.run, in.condition = known.run, known.condition
	case in.a.kind == vector || in.b.kind == vector:
		in.run = known.onVectors
	}
	return in, op
}

// zeroUpper is VZEROUPPER, which the decoder takes to be longer than it is.
var zeroUpper = []byte{0xc5, 0xf8, 0x77}

// decodeAny fills in the operands, the prefixes and the length. It gives an instruction that it cannot describe the flow leaves.
func decodeAny(text []byte, in *instruction) x86asm.Op {
	if bytes.HasPrefix(text, zeroUpper) {
		in.length = uint8(len(zeroUpper))
		return x86asm.VZEROUPPER
	}
	in.flow = leaves
	raw, err := x86asm.Decode(text[:min(len(text), maxInstruction)], 64)
	if err != nil || raw.Op == 0 || int(raw.Op) >= len(kinds) {
		return 0
	}
	in.length = uint8(raw.Len)
	for _, prefix := range raw.Prefix {
		switch prefix & 0xff {
		case x86asm.PrefixREP:
			in.repeats = true
		case x86asm.PrefixLOCK:
			in.locks = true
		case x86asm.PrefixAddrSize, x86asm.PrefixGS:
			return raw.Op
		}
		if prefix.IsVEX() || prefix.IsEVEX() { // what follows is its payload
			break
		}
	}
	if raw.Op != x86asm.NOP {
		for i, o := range []*operand{&in.a, &in.b, &in.c} {
			var known bool
			if *o, known = operandOf(&raw, raw.Args[i]); !known || raw.Args[3] != nil || raw.Prefix[0].IsEVEX() {
				return raw.Op
			}
		}
	}
	in.flow = goesOn
	return raw.Op
}

// isNilCheck recognises the compiler's TESTB AL, (register), which it uses for nothing else.
// A byte of data is tested against a constant, or loaded first.
func isNilCheck(text []byte) bool {
	if text[0] == 0x41 && len(text) > 1 { // the register is R8 or later
		text = text[1:]
	}
	if len(text) < 3 || text[0] != 0x84 {
		return false
	}
	const needsIndex, needsDisplacement = 4, 5 // so that SP, BP, R12 and R13 take a byte more
	switch form := text[1]; form {
	case needsIndex:
		return text[2] == 0x24
	case 0x40 | needsDisplacement:
		return text[2] == 0
	default:
		return form < 8 && form != needsDisplacement
	}
}

func operandOf(raw *x86asm.Inst, arg x86asm.Arg) (o operand, known bool) {
	switch arg := arg.(type) {
	case x86asm.Reg:
		o = registerOf(arg)
		return o, o.kind != absent
	case x86asm.Imm:
		return operand{kind: immediate, size: wordSize, value: uint64(arg)}, true
	case x86asm.Rel:
		return operand{kind: relative, size: wordSize, value: uint64(arg)}, true
	case x86asm.Mem:
		return addressOf(raw, arg)
	}
	return o, true
}

func addressOf(raw *x86asm.Inst, arg x86asm.Mem) (o operand, known bool) {
	// The decoder does not extend the sign of a displacement of four bytes.
	o = operand{kind: inMemory, size: uint8(raw.MemBytes), register: noRegister, index: noRegister, scale: arg.Scale, value: uint64(int32(arg.Disp))}
	switch {
	case arg.Segment == x86asm.FS: // where in that segment the g is depends on how the program was linked
		return operand{kind: inMemory, size: o.size, register: tls, index: noRegister}, o.size == wordSize
	case arg.Base == x86asm.RIP, raw.Prefix[0].IsVEX() && arg.Base == 0 && arg.Scale == 0: // it loses RIP after a VEX prefix
		o.register = pc
	case arg.Base != 0:
		o.register = registerOf(arg.Base).register
	case arg.Index == 0:
		return o, int64(o.value) == arg.Disp
	}
	if arg.Index != 0 {
		index := registerOf(arg.Index)
		o.index = index.register
		return o, index.kind == general
	}
	return o, true
}

func registerOf(r x86asm.Reg) operand {
	for _, class := range [...]struct {
		first, last x86asm.Reg
		operand
	}{
		{x86asm.RAX, x86asm.R15, operand{kind: general, size: 8}},
		{x86asm.EAX, x86asm.R15L, operand{kind: general, size: 4}},
		{x86asm.AX, x86asm.R15W, operand{kind: general, size: 2}},
		{x86asm.AL, x86asm.BL, operand{kind: general, size: 1}},
		{x86asm.SPB, x86asm.R15B, operand{kind: general, size: 1, register: sp}},
		{x86asm.AH, x86asm.BH, operand{kind: highByte, size: 1}},
		{x86asm.X0, x86asm.X15, operand{kind: vector, size: 16}},
	} {
		if class.first <= r && r <= class.last {
			class.register += uint8(r - class.first)
			return class.operand
		}
	}
	return operand{}
}
