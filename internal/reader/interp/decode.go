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

// A block is instructions that run one after another. It never changes.
type block struct {
	addr uint64 // in the file
	hook hook
	// onward is the hook for a Copy.
	onward copyHook
	code   []instruction
}

const (
	maxInstruction = 15 // bytes
	maxBlock       = 64 // instructions
)

// decodeBlock decodes as far as the first jump. An instruction that cannot be run refuses the call when it is reached.
func decodeBlock(text []byte) (code []instruction) {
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
		if _, tests := conditionals[op]; tests && previous == x86asm.CMP && in.condition>>1 != ifZero {
			code[len(code)-1].run = compareOrder
		}
		ends, previous = in.flow != goesOn, op
		code, text = append(code, in), text[in.length:]
	}
	return slices.Clip(code)
}

type conditional struct {
	run       operation
	condition uint8
}

// conditionals has the three families that test the flags. The low bits of an opcode are its condition.
var conditionals = func() map[x86asm.Op]conditional {
	all := map[x86asm.Op]conditional{}
	for first, run := range map[byte]operation{0x40: moveIf, 0x80: jumpIf, 0x90: setIf} {
		for condition := range uint8(16) {
			sample, _ := x86asm.Decode([]byte{0x0f, first | condition, 0xc0, 0, 0, 0}, 64)
			all[sample.Op] = conditional{run, condition}
		}
	}
	return all
}()

// zeroUpper is VZEROUPPER, which the decoder takes to be longer than it is.
var zeroUpper = []byte{0xc5, 0xf8, 0x77}

// decode leaves run nil if it does not know the instruction, in that form.
func decode(text []byte) (in instruction, _ x86asm.Op) {
	if bytes.HasPrefix(text, zeroUpper) {
		return instruction{run: nothing, length: uint8(len(zeroUpper))}, x86asm.VZEROUPPER
	}
	raw, err := x86asm.Decode(text[:min(len(text), maxInstruction)], 64)
	if err != nil || raw.Op == 0 {
		return in, 0
	}
	in.length = uint8(raw.Len)
	for _, prefix := range raw.Prefix {
		switch prefix & 0xff {
		case x86asm.PrefixREP:
			in.repeats = true
		case x86asm.PrefixLOCK:
			in.locks = true
		case x86asm.PrefixAddrSize, x86asm.PrefixGS:
			return in, raw.Op
		}
		if prefix.IsVEX() || prefix.IsEVEX() { // what follows is its payload
			break
		}
	}
	if raw.Op != x86asm.NOP {
		for i, o := range []*operand{&in.a, &in.b, &in.c} {
			var known bool
			if *o, known = operandOf(&raw, raw.Args[i]); !known || raw.Args[3] != nil || raw.Prefix[0].IsEVEX() {
				return in, raw.Op
			}
		}
	}
	in.locks = in.locks || raw.Op == x86asm.SYSCALL || raw.Op == x86asm.XCHG && (in.a.kind == inMemory || in.b.kind == inMemory)
	in.mayAcquire = raw.Op == x86asm.MOV && in.b.kind == inMemory && in.b.size >= 4
	if found, ok := conditionals[raw.Op]; ok {
		in.run, in.condition = found.run, found.condition
	} else if in.run = integerOperations[raw.Op]; in.run == nil && slices.Contains([]operandKind{in.a.kind, in.b.kind}, vector) {
		if in.run = floatOperations[raw.Op]; in.run == nil {
			in.run = vectorOperations[raw.Op]
		}
	}
	if isNilCheck(text) {
		in.run = checkNil
	}
	return in, raw.Op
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
