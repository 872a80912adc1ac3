package trap

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/callsite"
	"lull.example/lull/internal/inject/tracee"
	"lull.example/lull/internal/inject/x86"
)

// C and assembly can make a guarded call with a SYSCALL instruction of their own. Each that may do so gets a detour.

var guardedCalls = []int64{setAction, setMask, setStack, advise}

// ownCalls is what the search finds in one file.
type ownCalls struct {
	sites []callsite.Site
	// unguarded has the addresses of instructions that may block SIGTRAP or take it over, and have no room for a jump.
	unguarded []uint64
	// maySetSignals says that some instruction may set a mask or a handler, whether or not it has room.
	maySetSignals bool
}

// search finds the calls in some code. One whose number is not known counts as unguarded only if suspectsUnknown.
func search(text callsite.Text, suspectsUnknown bool) (found ownCalls) {
	harmless := map[uint64]bool{}
	found.sites, found.unguarded = text.Find(func(call callsite.Call) bool {
		number, known := call.Number()
		isSuspect := number == setAction || number == setMask
		if !known { // a lock's loop keeps the number of futex in a register
			isSuspect = suspectsUnknown && !call.FollowsConstant(unix.SYS_FUTEX)
		}
		harmless[call.Address], found.maySetSignals = !isSuspect, found.maySetSignals || isSuspect
		return !known || slices.Contains(guardedCalls, number)
	})
	found.unguarded = slices.DeleteFunc(found.unguarded, func(addr uint64) bool { return harmless[addr] })
	return found
}

// callsNoGo has the prefixes of functions that block signals only around code of their own: the C library's, and the race detector's.
var callsNoGo = []string{"__", "pthread_create", "_ZN11__sanitizer"}

// Unguarded says where the process has an instruction with which it may block SIGTRAP unseen, so that a trap would kill it.
// It is empty if there is none. Only the Process that Install returned knows, once GuardLibraries has been called.
func (p *Process) Unguarded() string { return p.unguarded }

// leftAlone has the prefixes of functions, besides those of the signalPath, whose instructions get no detour.
var leftAlone = []string{
	"syscall.", "golang.org/x/sys/unix.", // they make any call that matters through Syscall6
	"__libc_sigaction",                      // the guard has seen its calls already
	"__syscall_cancel_arch", "__syscall_cp", // a thread is cancelled by its address in these
}

// findOwnCalls searches a program. Go's own code is at some addresses, with any C that Go's linker has put there.
func (img *image) findOwnCalls(exe io.ReaderAt, goCode span, nameOf func(symbol) string) (sites []callsite.Site, unguarded string, _ error) {
	code, err := img.code(exe, img.text.Addr, img.text.Size)
	if err != nil {
		return nil, "", err
	}
	text := callsite.Text{Address: img.text.Addr, Code: code, Starts: make([]uint64, len(img.functions)), Wary: true}
	for i, f := range img.functions {
		text.Starts[i] = f.start
	}
	text.Skips = func(addr uint64) bool {
		return slices.ContainsFunc(img.find(addr), func(f symbol) bool {
			name := nameOf(f)
			begins := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
			compiled := goCode.Start <= addr && addr < goCode.End && strings.Contains(name, ".") && !strings.HasSuffix(name, ".abi0")
			cold := strings.Contains(name, ".cold") // the jump table of its hot part may lead into it
			return compiled || cold || slices.ContainsFunc(signalPath, begins) || slices.ContainsFunc(leftAlone, begins) ||
				slices.ContainsFunc(img.guarded, func(g guarded) bool { return g.addr == f.start })
		})
	}
	// A C library that is linked in has dozens of calls whose numbers are not known, and no name that tells its functions from others.
	found := search(text, len(img.guarded) == 0)
	for _, addr := range found.unguarded {
		for _, f := range img.find(addr) {
			name := nameOf(f)
			if !slices.ContainsFunc(callsNoGo, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
				return found.sites, strings.TrimSuffix(name, ".abi0"), nil
			}
		}
	}
	return found.sites, "", nil
}

// readOwnCalls searches a shared library.
func readOwnCalls(r io.ReaderAt) (ownCalls, error) {
	f, err := elf.NewFile(r)
	if err != nil {
		return ownCalls{}, err
	}
	section := f.Section(".text")
	if section == nil || f.Section(".go.buildinfo") != nil {
		return ownCalls{}, nil
	}
	code, err := section.Data()
	return search(callsite.Text{Address: section.Addr, Code: code, Starts: callsite.FunctionStarts(f), Wary: true}, true), err
}

const divertedReason = "it leads to a system call that lull must guard; choose another line"

// isDiverted reports whether an instruction of the file has made way for a jump to a detour.
func (img *image) isDiverted(addr uint64) bool {
	return slices.ContainsFunc(img.ownCalls, func(s callsite.Site) bool { return addr-s.Address < uint64(len(s.Code)) })
}

// guardOwnCalls diverts the sites of a file that is loaded with a bias.
func (p *Process) guardOwnCalls(t *tracee.Tracee, sites []callsite.Site, bias uint64) error {
	size := 0
	for _, s := range sites {
		found := make([]byte, len(s.Code))
		if _, err := t.ReadAt(found, int64(s.Address+bias)); err != nil {
			return err
		}
		if !bytes.Equal(found, s.Code) {
			return fmt.Errorf("the code at %#x is not what its file has", s.Address+bias)
		}
		size += len(p.ownCallDetour(s, 0, 0))
	}
	if size == 0 {
		return nil
	}
	at, err := t.MapAnonymous(sites[0].Address+bias, size, unix.PROT_READ|unix.PROT_EXEC)
	if err != nil {
		return err
	}
	for _, s := range sites {
		from := s.Address + bias
		detour := p.ownCallDetour(s, from, at)
		if _, err := t.WriteAt(detour, int64(at)); err != nil {
			return err
		}
		if _, err := t.WriteAt(x86.Jump(from, at), int64(from)); err != nil {
			return err
		}
		at += uint64(len(detour))
	}
	return nil
}

// ownCallDetour returns the code, to be put at addr, that stands in for the site at from.
// Like SYSCALL it changes only RAX, RCX and R11. Calls that are not guarded use no stack.
func (p *Process) ownCallDetour(s callsite.Site, from, addr uint64) []byte {
	const (
		testSize = 8
		save     = "\x9C\x53\x52\x56\x57\x41\x50\x41\x51\x41\x52"                 // PUSHFQ; PUSHQ BX, DX, SI, DI, R8, R9, R10
		asInGo   = "\x48\x89\xFB\x48\x89\xF1\x48\x89\xD7\x4C\x89\xD6\x45\x31\xC9" // the arguments go to BX, CX, DI, SI; XORL R9, R9
		call     = "\x41\xFF\xD3\x48\x89\xC8\x48\xF7\xD8"                         // CALL R11; MOVQ CX, AX; NEGQ AX
		restore  = "\x41\x5A\x41\x59\x41\x58\x5F\x5E\x5A\x5B\x9D"
	)
	code, rest := slices.Clone(s.Code[:s.Call]), s.Code[s.Call:]
	jumpTo := func(offset int) []byte { return append(code, x86.Jump(addr+uint64(len(code)), from+uint64(offset))...) }
	for i, number := range guardedCalls {
		code = binary.LittleEndian.AppendUint32(append(code, 0x8D, 0x88), uint32(-number))       // LEAL -number(AX), CX
		code = append(code, 0xE3, byte((len(guardedCalls)-1-i)*testSize+len(rest)+x86.JumpSize)) // JCXZQ past the jump back
	}
	code = append(code, rest...)
	code = append(jumpTo(len(s.Code)), x86.SkipRedZone+save+asInGo...)
	code = append(loadWord(loadWord(code, 8, p.header.base), 11, p.header.guard), call+restore+x86.UnskipRedZone...)
	after := s.Call + len(callsite.Syscall)
	code = append(code, s.Code[min(after, len(s.Code)):]...)
	return jumpTo(max(after, len(s.Code)))
}
