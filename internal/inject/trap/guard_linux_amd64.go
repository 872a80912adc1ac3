package trap

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"regexp"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/tracee"
	"lull.example/lull/internal/inject/x86"
)

// A trap kills a thread that has SIGTRAP blocked, and means a crash to any handler
// but the stub. So a guard stands in front of the functions by which a program,
// outside Go's runtime, can bring about either.

func guardStart() *byte

const (
	setAction = unix.SYS_RT_SIGACTION
	setMask   = unix.SYS_RT_SIGPROCMASK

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
}

// guardedInC has the system call that each function of the C library makes. Others call these.
var guardedInC = map[string]uint32{"sigaction": setAction, "pthread_sigmask": setMask, "sigprocmask": setMask}

// A guarded is a function to guard, at its address in its file.
type guarded struct {
	addr uint64
	call uint32 // 0 for Go's Syscall6, which makes any
}

const (
	detourBytes = 96
	maxDetours  = 4 // in one file
)

// guard sends some functions to the guard, by detours that it writes at an address near them.
func (p *Process) guard(t *tracee.Tracee, functions []guarded, bias, at uint64) error {
	for i, f := range functions[:min(len(functions), maxDetours)] {
		from, here := f.addr+bias, at+uint64(i)*detourBytes
		// The first half goes on into the function, and the second into the guard.
		var code []byte
		if f.call == 0 {
			code = []byte{0x44, 0x8D, 0x58, 256 - setAction, 0x41, 0x83, 0xFB, setMask - setAction} // LEAL -13(AX), R11; CMPL R11, $1
			code = append(code, x86.Branch(here+uint64(len(code)), here+detourBytes/2, 0x0F, 0x86)...)
		}
		prologue, err := displacePrologue(t, from, here+uint64(len(code)))
		if err != nil {
			return err
		}
		code = append(append(code, prologue...), make([]byte, detourBytes/2-len(code)-len(prologue))...)
		entry, original := here, uint64(0)
		if f.call != 0 {
			entry, original = here+detourBytes/2, here
			code = binary.LittleEndian.AppendUint32(append(code, 0xB8), f.call) // MOVL $call, AX
		}
		code = loadWord(loadWord(loadWord(code, 8, p.header.base), 9, original), 11, p.header.guard)
		if _, err := t.WriteAt(append(code, 0x41, 0xFF, 0xE3), int64(here)); err != nil { // JMP R11
			return err
		}
		if _, err := t.WriteAt(x86.Jump(from, entry), int64(from)); err != nil {
			return err
		}
	}
	return nil
}

// loadWord appends a MOVQ of a constant to one of R8 to R15.
func loadWord(code []byte, register byte, word uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(code, 0x49, 0xB0+register), word)
}

var (
	libraryName = regexp.MustCompile(`^((libc|libpthread)(\.so\.\d+|-[\d.]+\.so)|ld-musl-.*|libc\.so)$`)
	libraries   memo.Cache[[]guarded]
)

// GuardLibraries guards a C library that is not part of the program's file. Call it
// at the exec stop, once the loader has mapped the libraries.
func (p *Process) GuardLibraries(t *tracee.Tracee) error {
	if loader, _ := t.Auxv(tracee.AtBase); loader == 0 {
		return nil
	}
	mappings, err := t.Mappings()
	for _, m := range mappings {
		if m.Offset == 0 && libraryName.MatchString(path.Base(m.Path)) {
			if failure := p.guardLibrary(t, m); failure != nil {
				err = errors.Join(err, fmt.Errorf("guard the signals that %s sets: %w", m.Path, failure))
			}
		}
	}
	return err
}

func (p *Process) guardLibrary(t *tracee.Tracee, m tracee.Mapping) error {
	file, err := os.Open(proc.Path(p.pid, "root") + m.Path)
	if errors.Is(err, os.ErrNotExist) { // after a chroot, the path is ours
		file, err = os.Open(m.Path)
	}
	if err != nil {
		return err
	}
	defer file.Close()
	functions, err := libraries.OfFile(file, readLibrary)
	if err != nil || len(functions) == 0 {
		return err
	}
	at, err := t.MapAnonymous(m.Start, pageBytes, unix.PROT_READ|unix.PROT_EXEC)
	if err != nil {
		return err
	}
	return p.guard(t, functions, m.Start, at)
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
