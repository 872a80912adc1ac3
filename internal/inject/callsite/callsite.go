// Package callsite finds the SYSCALL instructions in machine code, and room at each for a jump to a detour.
package callsite

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"slices"
	"sync"

	"golang.org/x/arch/x86/x86asm"

	"lull.example/lull/internal/inject/x86"
)

// cleanRun is how many plausible instructions must precede a SYSCALL, if its
// function has that many. Hand-written assembly keeps tables among its code.
const cleanRun = 64

// Syscall is the instruction.
const Syscall = "\x0f\x05"

// A Site is a run of whole instructions at a SYSCALL that a jump can replace.
// Nothing jumps into it, and it does the same at any address.
type Site struct {
	Address uint64 // at link time
	Code    []byte
	// Call is the offset of the SYSCALL. It is len(Code) where possible: libc
	// cancels threads by that instruction's address, and debuggers unwind from it.
	Call int
}

// A Text is a section of machine code.
type Text struct {
	Address uint64
	Code    []byte
	Starts  []uint64 // known starts of functions, in order
	// Skips, if it is set, says that the function with an address is not to be searched.
	Skips func(address uint64) bool
	// Wary gives a function that may have a jump table only sites of one instruction, which nothing can jump into.
	Wary bool
	// Data, if it is set, is searched for the jump tables of such functions instead.
	Data []Data
}

type instruction struct {
	x86.Inst
	at int
}

// Find returns a site for each SYSCALL that is wanted,
// and the addresses of those that have no room for a jump.
func (t Text) Find(wanted func(Call) bool) (sites []Site, missed []uint64) {
	targets := make([]bool, len(t.Code)+1)
	markFarTargets := sync.OnceFunc(func() { t.markFarTargets(targets) }) // most code has no SYSCALL
	tableTargets := sync.OnceValue(t.tableTargets)
	for at := 0; ; {
		skip := bytes.Index(t.Code[at:], []byte(Syscall))
		if skip < 0 {
			return sites, missed
		}
		from, to := t.functionAround(at + skip)
		if t.Skips != nil && t.Skips(t.Address+uint64(at+skip)) {
			at += skip + len(Syscall)
			continue
		}
		function := t.decode(from, to, targets)
		if t.Data != nil && t.mayHaveJumpTable(function, from, to) {
			for i, isTarget := range tableTargets()[from:to] {
				targets[from+i] = targets[from+i] || isTarget
			}
		}
		for i, inst := range function {
			if inst.Op != x86asm.SYSCALL || inst.Len != len(Syscall) || !isCode(function[:i]) {
				continue
			}
			markFarTargets()
			if !wanted(Call{t.Address + uint64(inst.at), function[:i+1], targets}) {
				continue
			}
			s, ok := t.siteAt(function, i, targets)
			if ok && t.Wary && t.mayHaveJumpTable(function, from, to) {
				ok = s.Call == len(s.Code) && s.Call == function[i-1].Len
			}
			if last := len(sites) - 1; ok && (last < 0 || sites[last].Address+uint64(len(sites[last].Code)) <= s.Address) {
				sites = append(sites, s)
			} else {
				missed = append(missed, t.Address+uint64(inst.at))
			}
		}
		at = to
	}
}

// mayHaveJumpTable reports whether a function has an indirect jump, or goes on in
// another part, hot or cold, which may have one.
func (t Text) mayHaveJumpTable(function []instruction, from, to int) bool {
	return slices.ContainsFunc(function, func(inst instruction) bool {
		offset, direct := inst.Args[0].(x86asm.Rel)
		if !direct {
			return inst.Op == x86asm.JMP
		}
		target := inst.at + inst.Len + int(offset)
		return inst.Op != x86asm.CALL && (target < from || target >= to)
	})
}

// markFarTargets marks whatever anything that looks like a long jump leads to. That
// covers jumps from a function's cold part without decoding the whole text.
func (t Text) markFarTargets(targets []bool) {
	for i := 1; i+x86.JumpSize <= len(t.Code); i++ {
		if op := t.Code[i]; op == 0xe9 || op&0xf0 == 0x80 && t.Code[i-1] == 0x0f {
			mark(targets, i+x86.JumpSize+int(int32(binary.LittleEndian.Uint32(t.Code[i+1:]))))
		}
	}
}

func mark(targets []bool, at int) {
	if at >= 0 && at < len(targets) {
		targets[at] = true
	}
}

func (t Text) functionAround(at int) (from, to int) {
	next, _ := slices.BinarySearch(t.Starts, t.Address+uint64(at)+1)
	from, to = 0, len(t.Code)
	if next > 0 && t.Starts[next-1] > t.Address {
		from = int(t.Starts[next-1] - t.Address)
	}
	if next < len(t.Starts) {
		to = int(min(t.Starts[next]-t.Address, uint64(to)))
	}
	return from, to
}

// decode also marks the targets of the branches that it finds. A byte that is
// no instruction becomes an INTO.
func (t Text) decode(from, to int, targets []bool) (function []instruction) {
	for at := from; at < to; {
		inst, err := x86.Decode(t.Code[at:to])
		if bytes.HasPrefix(t.Code[at:to], endBranch) {
			inst, targets[at] = x86.Inst{Op: x86asm.NOP, Len: len(endBranch)}, true
		} else if err != nil {
			inst = x86.Inst{Op: x86asm.INTO, Len: 1}
		}
		function = append(function, instruction{inst, at})
		at += inst.Len
		if offset, ok := inst.Args[0].(x86asm.Rel); ok {
			mark(targets, at+int(offset))
		}
	}
	return function
}

var endBranch = []byte{0xf3, 0x0f, 0x1e, 0xfa}

// isCode reports whether the instructions before a SYSCALL look like a compiler's.
func isCode(before []instruction) bool {
	return !slices.ContainsFunc(before[max(0, len(before)-cleanRun):], func(inst instruction) bool {
		switch inst.Op {
		case x86asm.INTO, x86asm.IN, x86asm.OUT, x86asm.INSB, x86asm.INSD, x86asm.OUTSB, x86asm.OUTSD,
			x86asm.LRET, x86asm.IRETD, x86asm.ENTER, x86asm.LOOPE, x86asm.LOOPNE, x86asm.XLATB,
			x86asm.CLI, x86asm.STI, x86asm.CMC, x86asm.SAHF, x86asm.LAHF, x86asm.ICEBP:
			return true
		}
		// ADD of a byte to memory is what runs of small numbers decode to.
		_, toMemory := inst.Args[0].(x86asm.Mem)
		return inst.Op == x86asm.ADD && inst.Opcode>>24 == 0 && toMemory
	})
}

// A Call is a SYSCALL, with the instructions of its function that come before it.
type Call struct {
	Address uint64
	block   []instruction
	targets []bool
}

// Number returns the number of the system call, if that is a constant.
func (c Call) Number() (int64, bool) {
	return constantIn(c.block, c.targets, x86asm.RAX, x86asm.EAX, x86asm.AX, x86asm.AL, x86asm.AH)
}

// FourthArgument is Number for that argument.
func (c Call) FourthArgument() (int64, bool) {
	return constantIn(c.block, c.targets, x86asm.R10, x86asm.R10L, x86asm.R10W, x86asm.R10B)
}

// constantIn returns a register's value at the block's last instruction, if
// every path there sets it to that. The register's two widest names come first.
func constantIn(block []instruction, targets []bool, names ...x86asm.Reg) (int64, bool) {
	for i := len(block) - 2; i >= 0 && !targets[block[i+1].at] && isPlain(block[i].Inst); i-- {
		inst := block[i]
		written, _ := inst.Args[0].(x86asm.Reg)
		if !slices.Contains(names, written) {
			continue
		}
		whole := slices.Contains(names[:2], written)
		if value, ok := inst.Args[1].(x86asm.Imm); ok && inst.Op == x86asm.MOV {
			return int64(value), whole
		}
		return 0, whole && inst.Op == x86asm.XOR && inst.Args[1] == written
	}
	return 0, false
}

// isPlain reports whether an instruction goes on to the next, and writes no
// register but its first operand, the stack pointer and the flags.
func isPlain(inst x86.Inst) bool {
	switch inst.Op {
	case x86asm.MOV, x86asm.MOVSXD, x86asm.MOVSX, x86asm.MOVZX, x86asm.MOVUPS, x86asm.MOVAPS, x86asm.LEA,
		x86asm.XOR, x86asm.OR, x86asm.AND, x86asm.ADD, x86asm.SUB, x86asm.NEG, x86asm.SHL,
		x86asm.CMP, x86asm.TEST, x86asm.PUSH, x86asm.POP:
		return true
	}
	return false
}

// siteAt grows a site backward from the SYSCALL at function[i], then forward over it.
func (t Text) siteAt(function []instruction, i int, targets []bool) (Site, bool) {
	movable := func(inst instruction) bool { return isPlain(inst.Inst) && inst.PCRel == 0 }
	call := function[i].at
	from, to := call, call
	for j := i - 1; to-from < x86.JumpSize && j >= 0 && !targets[from] && movable(function[j]); j-- {
		from = function[j].at
	}
	for j := i; to-from < x86.JumpSize; j++ {
		if j > i && (j == len(function) || targets[to] || !movable(function[j])) {
			return Site{}, false
		}
		to += function[j].Len
	}
	return Site{t.Address + uint64(from), slices.Clone(t.Code[from:to]), call - from}, true
}

// FunctionStarts reads the unwinder's index, which stripping leaves in place.
func FunctionStarts(file *elf.File) (starts []uint64) {
	const (
		usualEncodings = "\x01\x1b\x03\x3b"
		headerSize     = 12
		entrySize      = 8
	)
	section := file.Section(".eh_frame_hdr")
	if section == nil {
		return nil
	}
	index, err := section.Data()
	if err != nil || len(index) < headerSize || string(index[:len(usualEncodings)]) != usualEncodings {
		return nil
	}
	for entries := index[headerSize:]; len(entries) >= entrySize; entries = entries[entrySize:] {
		starts = append(starts, section.Addr+uint64(int32(binary.LittleEndian.Uint32(entries))))
	}
	slices.Sort(starts)
	return starts
}

// FollowsConstant reports whether the call's function moves some constant anywhere before the call.
func (c Call) FollowsConstant(value int64) bool {
	return slices.ContainsFunc(c.block, func(inst instruction) bool { return inst.Op == x86asm.MOV && inst.Args[1] == x86asm.Imm(value) })
}
