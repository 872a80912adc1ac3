package x86

import (
	"errors"
	"fmt"

	"golang.org/x/arch/x86/x86asm"
)

// MaxLen is the length of the longest instruction.
const MaxLen = 15

var errTruncated = errors.New("the instruction is cut short")

// An Inst is a decoded instruction. Those of the VEX, EVEX and three-byte opcode
// maps, none of which jumps, have only Len, PCRel and PCRelOff.
type Inst = x86asm.Inst

// Decode decodes the instruction at the start of code.
func Decode(code []byte) (Inst, error) {
	code = code[:min(len(code), MaxLen)]
	at := OpcodeOffset(code)
	if at >= len(code) {
		return Inst{}, errTruncated
	}
	// x86asm lacks many of the newer instructions, such as BMI and ADX, and does
	// not mark their RIP-relative operands. Their layout is regular.
	switch op := code[at:]; {
	case op[0] == 0xC5:
		return decodeRegular(code, at+2, 1)
	case op[0] == 0xC4 && len(op) > 1:
		return decodeRegular(code, at+3, op[1]&0x1F)
	case op[0] == 0x62 && len(op) > 1:
		return decodeRegular(code, at+4, op[1]&0x07)
	case op[0] == 0x0F && len(op) > 1 && op[1] == 0x38:
		return decodeRegular(code, at+2, 2)
	case op[0] == 0x0F && len(op) > 1 && op[1] == 0x3A:
		return decodeRegular(code, at+2, 3)
	}
	inst, err := x86asm.Decode(code, 64)
	if err != nil || inst.Op == 0 {
		return Inst{}, fmt.Errorf("the instruction % x is unknown", code)
	}
	return inst, nil
}

// OpcodeOffset returns the length of an instruction's legacy and REX prefixes.
func OpcodeOffset(code []byte) int {
	for i, b := range code {
		switch b {
		case 0x26, 0x2E, 0x36, 0x3E, 0x64, 0x65, 0x66, 0x67, 0xF0, 0xF2, 0xF3:
		default:
			if b&0xF0 != 0x40 {
				return i
			}
		}
	}
	return len(code)
}

// decodeRegular measures an instruction whose opcode byte is code[at].
func decodeRegular(code []byte, at int, opcodeMap byte) (Inst, error) {
	if opcodeMap < 1 || opcodeMap > 3 {
		return Inst{}, fmt.Errorf("the opcode map %d is unknown", opcodeMap)
	}
	if at >= len(code) {
		return Inst{}, errTruncated
	}
	op := code[at]
	if opcodeMap == 1 && op == 0x77 { // VZEROUPPER and VZEROALL have no operands
		return Inst{Len: at + 1}, nil
	}
	if at+1 >= len(code) {
		return Inst{}, errTruncated
	}
	inst := Inst{Len: at + 2}
	mod, base := code[at+1]>>6, code[at+1]&7
	if mod == 0 && base == 5 {
		inst.PCRel, inst.PCRelOff = 4, inst.Len
	}
	if mod != 3 && base == 4 { // a SIB byte holds the base
		if inst.Len >= len(code) {
			return Inst{}, errTruncated
		}
		base = code[inst.Len] & 7
		inst.Len++
	}
	switch {
	case mod == 1:
		inst.Len++
	case mod == 2, mod == 0 && base == 5:
		inst.Len += 4
	}
	if opcodeMap == 3 || opcodeMap == 1 && (op&^3 == 0x70 || op == 0xC2 || op >= 0xC4 && op <= 0xC6) {
		inst.Len++ // an immediate byte
	}
	if inst.Len > len(code) {
		return Inst{}, errTruncated
	}
	return inst, nil
}
