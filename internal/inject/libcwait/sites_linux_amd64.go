package libcwait

import (
	"bytes"
	"encoding/binary"
	"slices"

	"golang.org/x/arch/x86/x86asm"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/x86"
)

// cleanRun is how many plausible instructions must precede a SYSCALL, if its
// function has that many. Hand-written assembly keeps tables among its code.
const cleanRun = 64

var syscallBytes = []byte{0x0f, 0x05}

// A site is a run of whole instructions at a SYSCALL that a jump can replace.
// Nothing jumps into it, and it does the same at any address.
type site struct {
	address uint64 // at link time
	code    []byte
	// call is the offset of the SYSCALL. It is len(code) where possible: libc
	// cancels threads by that instruction's address, and debuggers unwind from it.
	call int
}

// A text is a section of machine code.
type text struct {
	address uint64
	code    []byte
	starts  []uint64 // known starts of functions, in order
}

type instruction struct {
	x86.Inst
	at int
}

// findSites returns a site for each SYSCALL that may be one the hook handles,
// and the addresses of those that have no room for a jump.
func (t text) findSites() (sites []site, missed []uint64) {
	targets := t.farTargets()
	for at := 0; ; {
		skip := bytes.Index(t.code[at:], syscallBytes)
		if skip < 0 {
			return sites, missed
		}
		from, to := t.functionAround(at + skip)
		function := t.decode(from, to, targets)
		for i, inst := range function {
			if inst.Op != x86asm.SYSCALL || inst.Len != len(syscallBytes) || !isCode(function[:i]) || !mayWait(function[:i+1], targets) {
				continue
			}
			s, ok := t.siteAt(function, i, targets)
			if last := len(sites) - 1; ok && (last < 0 || sites[last].address+uint64(len(sites[last].code)) <= s.address) {
				sites = append(sites, s)
			} else {
				missed = append(missed, t.address+uint64(inst.at))
			}
		}
		at = to
	}
}

// farTargets marks whatever anything that looks like a long jump leads to. That
// covers jumps from a function's cold part without decoding the whole text.
func (t text) farTargets() []bool {
	targets := make([]bool, len(t.code)+1)
	for i := 1; i+x86.JumpSize <= len(t.code); i++ {
		if op := t.code[i]; op == 0xe9 || op&0xf0 == 0x80 && t.code[i-1] == 0x0f {
			mark(targets, i+x86.JumpSize+int(int32(binary.LittleEndian.Uint32(t.code[i+1:]))))
		}
	}
	return targets
}

func mark(targets []bool, at int) {
	if at >= 0 && at < len(targets) {
		targets[at] = true
	}
}

func (t text) functionAround(at int) (from, to int) {
	next, _ := slices.BinarySearch(t.starts, t.address+uint64(at)+1)
	from, to = 0, len(t.code)
	if next > 0 && t.starts[next-1] > t.address {
		from = int(t.starts[next-1] - t.address)
	}
	if next < len(t.starts) {
		to = int(min(t.starts[next]-t.address, uint64(to)))
	}
	return from, to
}

// decode also marks the targets of the branches that it finds. A byte that is
// no instruction becomes an INTO.
func (t text) decode(from, to int, targets []bool) (function []instruction) {
	for at := from; at < to; {
		inst, err := x86.Decode(t.code[at:to])
		if bytes.HasPrefix(t.code[at:to], endBranch) {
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

// mayWait looks at how the last instruction, a SYSCALL, gets its registers.
func mayWait(block []instruction, targets []bool) bool {
	number, known := constantIn(block, targets, x86asm.RAX, x86asm.EAX, x86asm.AX, x86asm.AL, x86asm.AH)
	if known && number == unix.SYS_FUTEX { // most are wakes and locks, with no timeout
		timeout, known := constantIn(block, targets, x86asm.R10, x86asm.R10L, x86asm.R10W, x86asm.R10B)
		return !known || timeout != 0
	}
	return !known || number >= 0 && number < callCount && rules[number].handler != 0 && !slices.Contains(onlyByNumber, number)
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
func (t text) siteAt(function []instruction, i int, targets []bool) (site, bool) {
	movable := func(inst instruction) bool { return isPlain(inst.Inst) && inst.PCRel == 0 }
	call := function[i].at
	from, to := call, call
	for j := i - 1; to-from < x86.JumpSize && j >= 0 && !targets[from] && movable(function[j]); j-- {
		from = function[j].at
	}
	for j := i; to-from < x86.JumpSize; j++ {
		if j > i && (j == len(function) || targets[to] || !movable(function[j])) {
			return site{}, false
		}
		to += function[j].Len
	}
	return site{t.address + uint64(from), slices.Clone(t.code[from:to]), call - from}, true
}

// detour returns the code, to be put at addr, that stands in for the site at from.
func (s site) detour(from, addr, hook uint64) []byte {
	code := slices.Clone(s.code[:s.call])
	here := func() uint64 { return addr + uint64(len(code)) }
	code = append(code, x86.SkipRedZone...)
	code = append(code, x86.Branch(here(), hook, 0xe8)...)
	code = append(code, x86.UnskipRedZone...)
	resume := from + uint64(len(s.code))
	if s.call == len(s.code) {
		code = append(code, x86.Branch(here(), resume+uint64(len(syscallBytes)), 0x0f, 0x84)...) // JEQ
	} else {
		code = append(code, 0x74, byte(len(syscallBytes))) // JEQ
		code = append(code, s.code[s.call:]...)
	}
	return append(code, x86.Jump(here(), resume)...)
}
