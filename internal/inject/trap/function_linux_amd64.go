package trap

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/arch/x86/x86asm"

	"lull.example/lull/internal/inject/x86"
	"lull.example/lull/internal/token"
)

// signalPath lists the prefixes of functions that may run with signals blocked,
// where a trap kills the process: the runtime, what it imports, and fork.
var signalPath = []string{
	"runtime.", "runtime/cgo.", "runtime/internal/", "internal/runtime/",
	"internal/abi.", "internal/bytealg.", "internal/byteorder.", "internal/chacha8rand.", "internal/cpu.",
	"internal/godebugs.", "internal/strconv.", "internal/stringslite.", "math/bits.", "time.now",
	"type:.hash.", "type:.eq.runtime.", "type:.eq.internal/",
	"syscall.runtime_", "syscall.forkAndExecInChild", "syscall.raw", "syscall.RawSyscall",
	"syscall.doCheckClonePidfd", "syscall.capTo",
}

// ordinaryRuntime lists the runtime's functions through which a program panics
// or dies, and those at which a step can end. They run with signals open.
var ordinaryRuntime = append([]string{"runtime.gopanic", "runtime.fatalpanic", "runtime.goexit", "runtime.main", token.StepFunction}, fatalRuntime...)

// fatalRuntime lists those that a signal handler may call too. Once one has a trap,
// the stub opens SIGTRAP for the handler.
var fatalRuntime = []string{"runtime.throw", "runtime.fatal", "runtime.fatalthrow"}

// unsafeToTrap says why a function may have no trap, or returns "".
func (f *function) unsafeToTrap() string {
	switch {
	case slices.Contains(ordinaryRuntime, f.name):
	case !strings.Contains(f.name, "."):
		return "it is C or the runtime's assembly, which may run with signals blocked"
	case f.early || slices.ContainsFunc(signalPath, func(prefix string) bool { return strings.HasPrefix(f.name, prefix) }):
		return "the Go runtime may run it with signals blocked, where a trap is fatal"
	}
	return ""
}

// A function is decoded code, at its address in the process.
type function struct {
	name   string
	start  uint64
	code   []byte
	starts []uint64 // of its instructions, as far as they can be decoded
	body   uint64   // the first address after the stack check
	// early says that it lies before runtime.sigtramp. The linker puts the runtime
	// first, with the functions that it defines under other packages' names.
	early bool
}

func (f *function) holds(pc uint64) bool { return f != nil && pc-f.start < uint64(len(f.code)) }

func (f *function) refuse(pc uint64, reason string) error {
	return &RefusedError{PC: pc, Function: f.name, Reason: reason}
}

func (f *function) decode() {
	f.body = f.start
	inCheck, compared := true, false
	for at := 0; at < len(f.code); {
		f.starts = append(f.starts, f.start+uint64(at))
		inst, err := x86.Decode(f.code[at:])
		if err != nil {
			return
		}
		at += inst.Len
		if inCheck && compared && inst.Op == x86asm.JBE {
			f.body = f.start + uint64(at)
		}
		guard, _ := inst.Args[1].(x86asm.Mem)
		compared = inst.Op == x86asm.CMP && guard.Base == x86asm.R14 && guard.Disp == stackGuardOffset
		inCheck = inCheck && (compared || inst.Op == x86asm.JB || inst.Args[0] == x86asm.R12 || inst.Args[0] == x86asm.R14)
	}
}

// stackGuardOffset is that of stackguard0 in runtime.g. A function's stack check
// changes only R12 and R14, and ends with a comparison against it and a JBE.
const stackGuardOffset = 16

// trapAddress returns where the trap for an address goes. The stack check runs
// again when the stack grows or the goroutine yields, so a trap moves past it.
func (f *function) trapAddress(pc uint64) (uint64, error) {
	if reason := f.unsafeToTrap(); reason != "" {
		return 0, f.refuse(pc, reason)
	}
	if _, ok := slices.BinarySearch(f.starts, pc); !ok {
		return 0, f.refuse(pc, "no instruction is known to begin there")
	}
	return max(pc, f.body), nil
}

// A codeReader finds the functions of a running program.
type codeReader struct {
	*image
	exe  io.ReaderAt
	bias uint64
	last *function
}

func (r *codeReader) functionAt(pc uint64) (*function, error) {
	if r.last.holds(pc) {
		return r.last, nil
	}
	s, ok := r.find(pc - r.bias)
	if !ok {
		return nil, &RefusedError{PC: pc, Function: "no function", Reason: "it is outside the program's code"}
	}
	name, code, err := r.read(r.exe, s)
	if err != nil {
		return nil, fmt.Errorf("function at %#x: %w", pc, err)
	}
	r.last = &function{name: name, start: s.start + r.bias, code: code, early: s.start <= r.sigtramp}
	r.last.decode()
	return r.last, nil
}
