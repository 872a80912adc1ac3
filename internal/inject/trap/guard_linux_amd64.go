package trap

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/inject/tracee"
	"lull.example/lull/internal/inject/x86"
)

// A trap kills a thread that has SIGTRAP blocked, or that runs Go with no signal stack. It
// means a crash to any handler but the stub, and it is lost if its page is given back. So a guard
// stands in front of the functions by which a program, outside Go's runtime, can bring any of that about.

func guardStart() *byte

const (
	setAction = unix.SYS_RT_SIGACTION
	setMask   = unix.SYS_RT_SIGPROCMASK
	setStack  = unix.SYS_SIGALTSTACK
	advise    = unix.SYS_MADVISE

	// These stand for the calls of other functions.
	anyFromGo   = 0       // Go's Syscall6
	anyFromC    = 1 << 16 // syscall(); the guard gets it added to the number
	setContext  = anyFromC + 1
	swapContext = anyFromC + 2
	enterGo     = anyFromC + 3 // crosscall2, through which C calls Go

	// The stub catches its own faults too.
	guardedSignals = 1<<unix.SIGTRAP | 1<<unix.SIGBUS | 1<<unix.SIGSEGV
	guardedLimit   = unix.SIGSEGV + 1
	resetsBit      = 63 // of a handler's address, for SA_RESETHAND
	frontBit       = 32 // of a signal's number, if it came through the front
	cActionWords   = 19
)

//nolint:unused // the guard uses it
type guardFrame struct {
	words                        [cActionWords]uint64 // a changed copy of the argument
	number, old, front, previous uint64
	byNumber                     uint64 // not zero if the arguments are the kernel's own
}

// Offsets that lead from a g to the signal stack that Go made for its thread.
//
//nolint:unused // the guard uses them
const gThread, threadSignalG, threadOwnSignalStack = goruntime.GM, goruntime.MSignalG, goruntime.MOwnSignalStack

// guardedInC has the system call that each function of the C library makes. Others call these.
var guardedInC = map[string]uint32{
	"sigaction": setAction, "pthread_sigmask": setMask, "sigprocmask": setMask, "sigaltstack": setStack, "madvise": advise,
	"syscall": anyFromC, "setcontext": setContext, "swapcontext": swapContext,
}

// A guarded is a function to guard, at its address in its file.
type guarded struct {
	addr uint64
	call uint32
}

// The first half of a detour goes on into the function, and the second into the guard.
const detourBytes = 96

// guard sends a function to the guard, by a detour that it writes at an address near it.
func (p *Process) guard(t *tracee.Tracee, function uint64, call uint32, at uint64) error {
	const ax, si, di = 0, 6, 7
	var first, second []byte
	entry := at
	switch call {
	case anyFromGo:
		first = pickGuardedCalls(ax)
	case anyFromC:
		first = pickGuardedCalls(di)
		second = binary.LittleEndian.AppendUint32([]byte{0x4D, 0x89, 0xC2, 0x8D, 0x87}, anyFromC) // MOVQ R8, R10; LEAL anyFromC(DI), AX
	case setContext:
		first = openTrapInContext(di)
	case swapContext:
		first = openTrapInContext(si)
	default:
		entry, second = at+detourBytes/2, binary.LittleEndian.AppendUint32([]byte{0xB8}, call) // MOVL $call, AX
	}
	original := at + uint64(len(first))
	prologue, err := displacePrologue(t, function, original)
	if err != nil {
		return err
	}
	if first = append(first, prologue...); len(first) > detourBytes/2 {
		return fmt.Errorf("the function at %#x cannot be diverted: its first instructions are too long", function)
	}
	if call == anyFromGo {
		original = 0
	}
	second = loadWord(loadWord(loadWord(second, 8, p.header.base), 9, original), 11, p.header.guard)
	code := slices.Concat(first, make([]byte, detourBytes/2-len(first)), second, []byte{0x41, 0xFF, 0xE3}) // JMP R11
	if _, err := t.WriteAt(code, int64(at)); err != nil {
		return err
	}
	_, err = t.WriteAt(x86.Jump(function, entry), int64(function))
	return err
}

// pickGuardedCalls begins a detour. It goes to the second half if a register has the number of a guarded call.
func pickGuardedCalls(register byte) []byte {
	const ifAtMost, ifEqual = 0x76, 0x74
	code := []byte{0x44, 0x8D, 0x58 + register, 256 - setAction} // LEAL -setAction(register), R11
	for _, test := range [][2]byte{{setMask, ifAtMost}, {advise, ifEqual}, {setStack, ifEqual}} {
		code = append(code, 0x41, 0x83, 0xFB, test[0]-setAction, test[1]) // CMPL R11, $n
		code = append(code, byte(detourBytes/2-len(code)-1))
	}
	return code
}

// openTrapInContext takes SIGTRAP out of the mask of the C library's ucontext_t at a register.
func openTrapInContext(register byte) []byte {
	const contextMask = 0x128
	return append(binary.LittleEndian.AppendUint32([]byte{0x80, 0xA0 + register}, contextMask), ^byte(1<<(unix.SIGTRAP-1))) // ANDB
}

// guardC guards functions of a C library, which is loaded with a bias.
func (p *Process) guardC(t *tracee.Tracee, functions []guarded, bias uint64) error {
	if len(functions) == 0 {
		return nil
	}
	at, err := t.MapAnonymous(functions[0].addr+bias, len(functions)*detourBytes, unix.PROT_READ|unix.PROT_EXEC)
	if err != nil {
		return err
	}
	for i, f := range functions {
		err = errors.Join(err, p.guard(t, f.addr+bias, f.call, at+uint64(i)*detourBytes))
	}
	return err
}

// loadWord appends a MOVQ of a constant to one of R8 to R15.
func loadWord(code []byte, register byte, word uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(code, 0x49, 0xB0+register), word)
}

var (
	libraryName = lazy.Regexp(`^((libc|libpthread)(\.so\.\d+|-[\d.]+\.so)|ld-musl-.*|libc\.so)$`)
	// otherLibcName matches the rest of the C library, which calls no Go.
	otherLibcName = lazy.Regexp(`^(ld-|librt[.-])`)
	libraries     memo.Cache[[]guarded]
	libraryCalls  memo.Cache[ownCalls]
)

// GuardLibraries guards the libraries that are not part of the program's file, and keeps all
// that has been patched from being dropped. Call it at the exec stop, once the loader has mapped the libraries.
func (p *Process) GuardLibraries(t *tracee.Tracee) error {
	mappings, err := t.Mappings()
	mappings = slices.Clone(mappings) // guarding adds to them
	for _, m := range mappings {
		hasLibraryCode := func(part tracee.Mapping) bool { return part.Path == m.Path && p.isLibraryCode(part) }
		if m.Offset == 0 && path.IsAbs(m.Path) && slices.ContainsFunc(mappings, hasLibraryCode) {
			p.guarded = append(p.guarded, m.Path)
			if failure := p.guardLibrary(t, m); failure != nil {
				err = errors.Join(err, fmt.Errorf("guard the signals that %s sets: %w", m.Path, failure))
			}
		}
	}
	return errors.Join(err, p.keepPatches(t))
}

func (p *Process) isLibraryCode(m tracee.Mapping) bool {
	return strings.Contains(m.Perms, "x") && (m.End <= p.header.text || m.Start >= p.header.text+p.header.textBytes)
}

func (p *Process) guardLibrary(t *tracee.Tracee, m tracee.Mapping) error {
	isLibc := libraryName().MatchString(path.Base(m.Path))
	if !isLibc && otherLibcName().MatchString(path.Base(m.Path)) {
		return nil
	}
	file, err := m.Open(p.pid)
	if err != nil {
		return err
	}
	defer file.Close()
	if !isLibc {
		calls, err := libraryCalls.OfFile(file, readOwnCalls)
		if err != nil {
			return err
		}
		if len(calls.unguarded) > 0 && p.unguarded == "" {
			p.unguarded = path.Base(m.Path)
		}
		return p.guardOwnCalls(t, calls.sites, m.Start)
	}
	functions, err := libraries.OfFile(file, readLibrary)
	if err != nil {
		return err
	}
	return p.guardC(t, functions, m.Start)
}

func readLibrary(r io.ReaderAt) (functions []guarded, err error) {
	f, err := elf.NewFile(r)
	if err != nil {
		return nil, err
	}
	symbols, err := f.DynamicSymbols()
	for _, s := range symbols {
		if elf.ST_TYPE(s.Info) == elf.STT_FUNC && s.Size > 0 {
			functions = addGuarded(functions, s.Name, s.Value)
		}
	}
	return functions, err
}

func addGuarded(functions []guarded, name string, addr uint64) []guarded {
	for _, f := range functions {
		if f.addr == addr {
			return functions
		}
	}
	if call := guardedInC[name]; call != 0 {
		functions = append(functions, guarded{addr, call})
	}
	return functions
}
