package family

import (
	"bytes"
	"encoding/binary"
	"sync"

	"golang.org/x/arch/x86/x86asm"
	"golang.org/x/sys/unix"
)

// A site is an instruction `MOV EAX, number` that leads to a system call. It is
// as long as the jump that replaces it.
type site struct {
	offset uint64 // in the code that was searched
	number uint32
}

const (
	siteSize = 5
	movEAX   = 0xb8
	rexB     = 0x41 // before movEAX, it makes the instruction load R8
)

var syscallInstruction = []byte{0x0f, 0x05}

func (s site) bytes() []byte { return binary.LittleEndian.AppendUint32([]byte{movEAX}, s.number) }

func (s site) isFork() bool { return s.number == unix.SYS_CLONE || s.number == unix.SYS_FORK }

// findSites searches machine code, and needs no symbols. C libraries load the
// number just before SYSCALL. Go passes it to syscall.RawSyscall, from where a
// straight line of calls leads to SYSCALL.
func findSites(code []byte, isGo bool) []site {
	numbers := []uint32{unix.SYS_EXECVE, unix.SYS_EXECVEAT, unix.SYS_CLONE, unix.SYS_FORK}
	if isGo {
		numbers = numbers[:1]
	}
	var sites []site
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
			if bytes.HasPrefix(code[at+siteSize:], syscallInstruction) || !s.isFork() && leadsToSyscall(code, at+siteSize, isGo) {
				sites = append(sites, site{uint64(at), number})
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
		inst, err := x86asm.Decode(code[pc:], 64)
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

// A siteCache spares a search of files that many members run.
type siteCache struct {
	mu    sync.Mutex
	byKey map[any]*program
}

const maxCached = 1024

// get returns what is known under key, or else calls load and keeps its result.
func (c *siteCache) get(key any, load func() (*program, error)) (*program, error) {
	c.mu.Lock()
	p := c.byKey[key]
	c.mu.Unlock()
	if p != nil {
		return p, nil
	}
	p, err := load()
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byKey == nil || len(c.byKey) >= maxCached {
		c.byKey = map[any]*program{}
	}
	c.byKey[key] = p
	return p, nil
}

func (c *siteCache) forget(key any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.byKey, key)
}
