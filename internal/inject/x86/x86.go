// Package x86 is the machine code that the stubs' installers share: decoding
// instructions, encoding jumps, and taking routines out of this program.
package x86

import (
	"encoding/binary"
	"slices"
	"unsafe"
)

// JumpSize is the length of a Jump.
const JumpSize = 5

// Jump encodes a jump, to be put at from. Its target must be within 2 GiB.
func Jump(from, to uint64) []byte { return Branch(from, to, 0xE9) }

// Branch encodes any jump or call that has a 32-bit displacement.
func Branch(from, to uint64, opcode ...byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clip(opcode), uint32(to-from-uint64(len(opcode))-4))
}

// A detour puts these around a call, since the code that it interrupts may keep
// data in the red zone below its stack pointer. They change no flag.
const (
	SkipRedZone   = "\x48\x8d\x64\x24\x80"             // LEAQ -128(SP), SP
	UnskipRedZone = "\x48\x8d\xa4\x24\x80\x00\x00\x00" // LEAQ 128(SP), SP
)

// Between returns this program's own code from one assembly routine up to
// another, and must not be written to. The linker keeps a file's routines in
// order, and they refer to each other by relative addresses, so they can move as one.
func Between(first, end *byte) []byte {
	return unsafe.Slice(first, uintptr(unsafe.Pointer(end))-uintptr(unsafe.Pointer(first)))
}

// SliceMark is an instruction that does nothing. After a SYSCALL, it says that the code looks at
// the clock if the call times out, and that a timeout which is given by address is in its own memory.
const SliceMark = 0x6c6c756c_00841f0f // NOPL "lull"(AX)(AX*1)

// SliceCallAt is where a thread at a SliceMark has its call's number, from BP.
const SliceCallAt = 96
