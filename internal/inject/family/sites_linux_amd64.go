package family

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/arch/x86/x86asm"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/x86"
)

// A site is an instruction `MOV EAX, number` that leads to a system call. It is
// as long as the jump that replaces it.
type site struct {
	offset uint64 // in the code that was searched
	number uint32
	direct bool // the next instruction is the SYSCALL
}

const (
	siteSize = x86.JumpSize
	movEAX   = 0xb8
	rexB     = 0x41 // before movEAX, it makes the instruction load R8
)

var syscallInstruction = []byte{0x0f, 0x05}

// anyCall stands for the number at one more site: the end of Go's Syscall6, through
// which a Go program installs any seccomp filter, closes a descriptor, or makes an exec by its number.
const anyCall = 0

const (
	syscall6Start = "\x49\x89\xf2\x48\x89\xfa" // MOVQ SI, R10; MOVQ DI, DX
	syscall6End   = "\x48\x89\xce\x48\x89\xdf" // MOVQ CX, SI; MOVQ BX, DI
)

// goVfork stands for the number at the site in Go's rawVforkSyscall.
const (
	goVfork   = unix.SYS_VFORK
	vforkCall = "\x48\x8b\x44\x24\x08\x41\x5c\x0f\x05" // MOVQ 8(SP), AX; POPQ R12; SYSCALL
	vforkEnd  = "\x41\x54"                             // PUSHQ R12
)

// Go's runtime.exit has one more site.
const (
	exitStart = "\x8b\x7c\x24\x08"                 // MOVL 8(SP), DI
	exitEnd   = "\xb8\xe7\x00\x00\x00\x0f\x05\xc3" // MOVL $SYS_exit_group, AX; SYSCALL; RET
)

func (s site) bytes() []byte {
	switch s.number {
	case anyCall:
		return []byte(syscall6End)
	case goVfork:
		return []byte(vforkCall)
	}
	return binary.LittleEndian.AppendUint32([]byte{movEAX}, s.number)
}

func (s site) isFork() bool { return s.number == unix.SYS_CLONE || s.number == unix.SYS_FORK }

// findSites searches machine code, and needs no symbols. C libraries load the
// number just before SYSCALL. Go passes it to syscall.RawSyscall, from where a
// straight line of calls leads to SYSCALL.
func findSites(code []byte, isGo bool) []site {
	numbers := []uint32{unix.SYS_EXECVE, unix.SYS_EXECVEAT, unix.SYS_CLONE, unix.SYS_FORK}
	var sites []site
	if isGo {
		numbers = numbers[:1]
		if at := bytes.Index(code, append([]byte(syscall6Start+syscall6End), syscallInstruction...)); at >= 0 {
			sites = append(sites, site{offset: uint64(at + len(syscall6Start)), number: anyCall})
			if at := bytes.Index(code, []byte(vforkCall+vforkEnd)); at >= 0 {
				sites = append(sites, site{offset: uint64(at), number: goVfork})
			}
			if at := bytes.Index(code, []byte(exitStart+exitEnd)); at >= 0 {
				sites = append(sites, site{offset: uint64(at + len(exitStart)), number: unix.SYS_EXIT_GROUP})
			}
		}
	}
	vetted := len(sites) > 0 // Go's own execs knock there, and no sooner, since a child first moves to its room
	for _, number := range numbers {
		s := site{number: number}
		for at, pattern := 0, s.bytes(); ; at += siteSize {
			skip := bytes.Index(code[at:], pattern)
			if skip < 0 {
				break
			}
			at += skip
			if at > 0 && code[at-1] == rexB {
				continue
			}
			direct := bytes.HasPrefix(code[at+siteSize:], syscallInstruction)
			if direct || !s.isFork() && !vetted && leadsToSyscall(code, at+siteSize, isGo) {
				sites = append(sites, site{uint64(at), number, direct})
			}
		}
	}
	return sites
}

// leadsToSyscall reports whether the code at pc reaches SYSCALL soon, with no
// branch and no other constant in RAX.
func leadsToSyscall(code []byte, pc int, isGo bool) bool {
	budget := 4
	if isGo {
		budget = 100 // enough for an unoptimised build
	}
	for ; budget > 0 && pc >= 0 && pc < len(code); budget-- {
		inst, err := x86.Decode(code[pc:])
		if err != nil {
			return false
		}
		pc += inst.Len
		switch inst.Op {
		case x86asm.SYSCALL:
			return true
		case x86asm.CALL:
			target, direct := inst.Args[0].(x86asm.Rel)
			if !direct || !isGo {
				return false
			}
			pc += int(target)
		case x86asm.MOV:
			if _, constant := inst.Args[1].(x86asm.Imm); constant && (inst.Args[0] == x86asm.EAX || inst.Args[0] == x86asm.RAX) {
				return false
			}
		case x86asm.LEA, x86asm.NOP, x86asm.XOR, x86asm.PUSH, x86asm.ADD, x86asm.SUB, x86asm.MOVSXD, x86asm.MOVUPS, x86asm.MOVQ, x86asm.XCHG:
		default:
			return false
		}
	}
	return false
}
