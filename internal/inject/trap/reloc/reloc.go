// Package reloc rewrites one amd64 instruction so that it runs at another
// address. A trap stays in the instruction's own place, so other threads cannot
// slip past it while one thread goes through.
package reloc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/arch/x86/x86asm"

	"lull.example/lull/internal/inject/x86"
)

// SlotSize is the most bytes that a relocated instruction takes.
const SlotSize = 32

// A Slot is code that does what one instruction did, and then goes where that
// would have gone. Only its first instruction can fault, save for want of stack.
type Slot struct {
	Code []byte
	// Stops has one entry for each instruction of Code.
	Stops []Stop
}

// A Stop says what a thread at one offset in a slot amounts to in the original
// program: it is at PC, with Pushed extra bytes on its stack.
type Stop struct {
	Offset int
	PC     uint64
	Pushed uint64
}

var errTooFar = errors.New("the instruction refers to an address too far from its slot")

// Relocate moves the instruction at the start of code from one address to another.
func Relocate(code []byte, from, to uint64) (Slot, error) {
	inst, err := x86.Decode(code)
	if err != nil {
		return Slot{}, err
	}
	b := builder{inst: inst, code: code[:inst.Len], from: from, to: to}
	if err := b.refusal(); err != nil {
		return Slot{}, err
	}
	_, relative := inst.Args[0].(x86asm.Rel)
	switch {
	case inst.Op == x86asm.CALL && relative:
		b.directCall()
	case inst.Op == x86asm.CALL:
		b.indirectCall()
	case inst.Op == x86asm.JMP && relative:
		b.jump(b.target(), from, 0)
	case relative:
		b.branch()
	case inst.PCRel != 0 && inst.Op != x86asm.JMP && inst.Op != x86asm.PUSH && b.isFar(b.target()):
		b.throughRegister()
		b.jump(b.next(), b.next(), 0)
	default:
		b.add(b.rebased(), from, 0)
		b.jump(b.next(), b.next(), 0)
	}
	if b.tooFar {
		return Slot{}, errTooFar
	}
	if len(b.Code) > SlotSize {
		return Slot{}, errors.New("the instruction has too many prefixes")
	}
	return b.Slot, nil
}

type builder struct {
	Slot
	inst     x86.Inst
	code     []byte
	from, to uint64
	tooFar   bool
}

func (b *builder) refusal() error {
	switch b.inst.Op {
	case x86asm.INT, x86asm.INTO, x86asm.ICEBP, x86asm.SYSCALL, x86asm.SYSENTER, x86asm.XBEGIN,
		x86asm.LCALL, x86asm.LJMP, x86asm.LRET, x86asm.IRET, x86asm.IRETD, x86asm.IRETQ,
		x86asm.PUSHF, x86asm.PUSHFQ, x86asm.POPF, x86asm.POPFQ:
		// These expose their own address or the trap flag, or are traps themselves.
		return fmt.Errorf("its instruction, %v, cannot run at another address", b.inst.Op)
	}
	prefixes := b.code[:x86.OpcodeOffset(b.code)]
	_, relative := b.inst.Args[0].(x86asm.Rel)
	if bytes.IndexByte(prefixes, 0x67) >= 0 ||
		(relative || b.inst.Op == x86asm.CALL) && bytes.IndexByte(prefixes, 0x66) >= 0 {
		return errors.New("its instruction uses 16-bit or 32-bit addresses")
	}
	return nil
}

func (b *builder) next() uint64 { return b.from + uint64(b.inst.Len) }

// target returns the address that the PC-relative field refers to.
func (b *builder) target() uint64 {
	field := b.code[b.inst.PCRelOff:]
	if b.inst.PCRel == 1 {
		return b.next() + uint64(int8(field[0]))
	}
	return b.next() + uint64(int32(binary.LittleEndian.Uint32(field)))
}

func (b *builder) add(code []byte, pc, pushed uint64) {
	b.Stops = append(b.Stops, Stop{len(b.Code), pc, pushed})
	b.Code = append(b.Code, code...)
}

// distance is the displacement to target from an instruction of length n that is
// about to be added.
func (b *builder) distance(target uint64, n int) uint32 {
	d := int64(target - (b.to + uint64(len(b.Code)+n)))
	b.tooFar = b.tooFar || d != int64(int32(d))
	return uint32(d)
}

// isFar reports whether an address may be out of a displacement's reach, as a plugin's are.
func (b *builder) isFar(target uint64) bool {
	return max(int64(target-b.to), int64(b.to-target)) > math.MaxInt32-2*SlotSize
}

func (b *builder) jumpSize(target uint64) byte {
	if b.isFar(target) {
		return 14
	}
	return 5
}

func (b *builder) jump(target, pc, pushed uint64) {
	if b.isFar(target) {
		b.add([]byte{0xFF, 0x25, 0, 0, 0, 0}, pc, pushed) // JMP through the next word
		b.Code = binary.LittleEndian.AppendUint64(b.Code, target)
	} else {
		b.add(binary.LittleEndian.AppendUint32([]byte{0xE9}, b.distance(target, 5)), pc, pushed)
	}
}

// throughRegister borrows a register for the address of a RIP-relative operand, which cannot fault.
func (b *builder) throughRegister() {
	const si, di = 6, 7
	modRM, spare := b.code[b.inst.PCRelOff-1], byte(si)
	if modRM>>3&7 == si {
		spare = di
	}
	code := slices.Concat(b.code[:b.inst.PCRelOff-1], []byte{modRM&^7 | spare}, b.code[b.inst.PCRelOff+4:])
	// Go's assembler leaves no stray bit to make that another register, and a VEX prefix can name a third.
	b.tooFar = b.code[0]&0xF1 == 0x41 || b.code[0] == 0xC4 || b.code[0] == 0x62
	b.add([]byte{0x50 | spare}, b.from, 0)                                                     // PUSH
	b.add(binary.LittleEndian.AppendUint64([]byte{0x48, 0xB8 | spare}, b.target()), b.from, 8) // MOV
	b.add(code, b.from, 8)
	b.add([]byte{0x58 | spare}, b.next(), 8) // POP
}

// rebased returns the instruction with its RIP-relative operand, if any, mended.
func (b *builder) rebased() []byte {
	code := slices.Clone(b.code)
	if b.inst.PCRel != 0 {
		binary.LittleEndian.PutUint32(code[b.inst.PCRelOff:], b.distance(b.target(), len(code)))
	}
	return code
}

// branch makes the condition choose between two jumps.
func (b *builder) branch() {
	op := b.code[b.inst.PCRelOff-1]
	if b.inst.PCRel == 4 {
		op -= 0x10 // the short form of 0F 8x is 7x
	}
	b.add([]byte{op, b.jumpSize(b.next())}, b.from, 0)
	b.jump(b.next(), b.next(), 0)
	b.jump(b.target(), b.target(), 0)
}

// directCall pushes the original return address, which Go's unwinder must find.
func (b *builder) directCall() {
	b.add([]byte{0xFF, 0x35, b.jumpSize(b.target()), 0, 0, 0}, b.from, 0) // PUSH the word after the jump
	b.jump(b.target(), b.from, 8)
	b.Code = binary.LittleEndian.AppendUint64(b.Code, b.next())
}

// indirectCall reads the callee's address before it changes anything, so that a
// fault leaves the thread as the real call would.
func (b *builder) indirectCall() {
	push := b.rebased()
	push[x86.OpcodeOffset(push)+1] |= 0x20 // CALL is FF /2, and PUSH is FF /6
	b.add(push, b.from, 0)
	b.add([]byte{0xFF, 0x34, 0x24}, b.from, 8) // PUSH (SP)
	for half := range uint64(2) {
		store := []byte{0xC7, 0x44, 0x24, byte(8 + 4*half)} // MOVL $imm, n(SP)
		b.add(binary.LittleEndian.AppendUint32(store, uint32(b.next()>>(32*half))), b.from, 16)
	}
	b.add([]byte{0xC3}, b.from, 16) // RET, to the callee
}
