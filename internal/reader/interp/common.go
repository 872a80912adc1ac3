package interp

import (
	"encoding/binary"

	"golang.org/x/arch/x86/x86asm"
)

// A request waits while its host runs code that it may never have seen, and x86asm takes over a microsecond for an instruction.
// So the encodings that make up nearly all compiled Go are decoded here, to the same result. See journal/checkpoints.md.

// An encoded is an instruction that is being decoded. Its text has at least maxInstruction bytes.
type encoded struct {
	text []byte
	at   int
	rex  byte
}

// Bits of the REX prefix.
const rexB, rexX, rexR, rexW = 1, 2, 4, 8

var arithmetic = [8]x86asm.Op{x86asm.ADD, x86asm.OR, x86asm.ADC, x86asm.SBB, x86asm.AND, x86asm.SUB, x86asm.XOR, x86asm.CMP}

// decodeCommon fills in the operands and the length. It returns zero for an encoding that it does not know.
func decodeCommon(text []byte, in *instruction) (op x86asm.Op) {
	e := encoded{text: text}
	if text[0]&0xf0 == 0x40 {
		e.rex = e.next()
	}
	size := uint8(4)
	if e.rex&rexW != 0 {
		size = wordSize
	}
	code := e.next()
	switch form, field := e.text[e.at], e.text[e.at]>>3&7; { // as a ModRM byte has them, if one follows
	case code == 0x0f:
		op = e.decodeEscaped(in, size)
	case code < 0x40 && code&7 < 4:
		op = arithmetic[code>>3]
		e.pair(in, code, size)
	case code&^3 == 0x88:
		op = x86asm.MOV
		e.pair(in, code, size)
	case code&^1 == 0x84:
		op = x86asm.TEST
		e.pair(in, code, size)
	case code == 0x8d && form < 0xc0:
		op, in.a, in.b = x86asm.LEA, e.register(field, rexR, size), e.operand(0)
	case code == 0x80 || code == 0x81 || code == 0x83:
		op, in.a = arithmetic[field], e.operand(sizeBy(code, size))
		in.b = e.immediateFor(in.a, code == 0x81)
	case code&^1 == 0xc6 && field == 0:
		op, in.a = x86asm.MOV, e.operand(sizeBy(code, size))
		in.b = e.immediateFor(in.a, code == 0xc7)
	case code&^7 == 0xb8 && size == 4:
		op, in.a, in.b = x86asm.MOV, e.register(code&7, rexB, size), e.number(immediate, true)
	case code&^15 == 0x50 && size == 4:
		op, in.a = [2]x86asm.Op{x86asm.PUSH, x86asm.POP}[code>>3&1], e.register(code&7, rexB, wordSize)
	case e.rex != 0:
	case code&^15 == 0x70:
		op, in.a = conditionalOps[jumps][code&15], e.number(relative, false)
	case code == 0xe8:
		op, in.a = x86asm.CALL, e.number(relative, true)
	case code == 0xe9 || code == 0xeb:
		op, in.a = x86asm.JMP, e.number(relative, code == 0xe9)
	case code == 0xc3:
		op = x86asm.RET
	case code == 0x90:
		op = x86asm.NOP
	case code == 0x66 && form == 0x90:
		op, e.at = x86asm.NOP, e.at+1
	}
	in.length = uint8(e.at)
	return op
}

// decodeEscaped is for the opcodes of two bytes.
func (e *encoded) decodeEscaped(in *instruction, size uint8) (op x86asm.Op) {
	code := e.next()
	switch field := e.text[e.at] >> 3 & 7; {
	case code&^15 == 0x80 && e.rex == 0:
		op, in.a = conditionalOps[jumps][code&15], e.number(relative, true)
	case code&^15 == 0x40:
		op, in.a, in.b = conditionalOps[moves][code&15], e.register(field, rexR, size), e.operand(size)
	case code&^1 == 0xb6:
		op, in.a, in.b = x86asm.MOVZX, e.register(field, rexR, size), e.operand(1+code&1)
	case code&^1 == 0x10 && e.text[e.at] < 0xc0:
		op, in.a, in.b = x86asm.MOVUPS, operand{kind: vector, size: xmmBytes, register: field | e.extension(rexR)}, e.operand(xmmBytes)
		if code&1 != 0 {
			in.a, in.b = in.b, in.a
		}
	case code == 0x1f && field == 0 && e.rex == 0:
		op = x86asm.NOP
		e.operand(size)
	}
	return op
}

func (e *encoded) next() byte {
	e.at++
	return e.text[e.at-1]
}

func (e *encoded) extension(which byte) uint8 { return uint8(bit(e.rex&which != 0)) << 3 }

// sizeBy takes an opcode whose low bit is clear if it works on bytes.
func sizeBy(code byte, size uint8) uint8 {
	if code&1 == 0 {
		return 1
	}
	return size
}

// pair decodes a register and another operand. The opcode's second bit is set if the register comes first.
func (e *encoded) pair(in *instruction, code byte, size uint8) {
	size = sizeBy(code, size)
	if in.b, in.a = e.register(e.text[e.at]>>3&7, rexR, size), e.operand(size); code&2 != 0 {
		in.a, in.b = in.b, in.a
	}
}

func (e *encoded) register(number uint8, extendedBy byte, size uint8) operand {
	if size == 1 && e.rex == 0 && number >= sp {
		return operand{kind: highByte, size: 1, register: number - sp}
	}
	return operand{kind: general, size: size, register: number | e.extension(extendedBy)}
}

// number decodes a signed one of one byte, or of four.
func (e *encoded) number(kind operandKind, isLong bool) operand {
	if !isLong {
		return operand{kind: kind, size: wordSize, value: uint64(int8(e.next()))}
	}
	e.at += 4
	return operand{kind: kind, size: wordSize, value: uint64(int32(binary.LittleEndian.Uint32(e.text[e.at-4:])))}
}

// immediateFor decodes the number that goes with an operand. That for a byte has no sign.
func (e *encoded) immediateFor(first operand, isLong bool) operand {
	number := e.number(immediate, isLong)
	if first.size == 1 {
		number.value &= 0xff
	}
	return number
}

// operand decodes the ModRM byte's register or address.
func (e *encoded) operand(size uint8) operand {
	const direct, hasIndex, hasNoBase = 3, 4, 5
	form := e.next()
	mode, base := form>>6, form&7
	if mode == direct {
		return e.register(base, rexB, size)
	}
	o := operand{kind: inMemory, size: size, register: pc, index: noRegister}
	if base == hasIndex {
		scaled := e.next()
		if index := scaled>>3&7 | e.extension(rexX); index != sp {
			o.index = index
		}
		base, o.register, o.scale = scaled&7, noRegister, 1<<(scaled>>6)
	}
	if mode != 0 || base != hasNoBase {
		o.register = base | e.extension(rexB)
	}
	if mode != 0 || base == hasNoBase {
		o.value = e.number(immediate, mode != 1).value
	}
	return o
}
