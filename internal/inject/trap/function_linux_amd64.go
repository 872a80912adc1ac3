package trap

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"golang.org/x/arch/x86/x86asm"
	"lull.example/lull/internal/base/goruntime"

	"lull.example/lull/internal/inject/x86"
)

// A function is decoded code, at its address in the process.
type function struct {
	names   []string // the shortest first
	start   uint64
	code    []byte
	starts  []uint64 // of its instructions, as far as they can be decoded
	body    uint64   // the first address after the stack check
	targets []uint64 // of its direct calls and jumps
	unsafe  string   // why it may have no trap, or ""
}

func (f *function) isAny(names []string) bool {
	return slices.ContainsFunc(f.names, func(name string) bool { return slices.Contains(names, name) })
}

func (f *function) holds(pc uint64) bool { return f != nil && pc-f.start < uint64(len(f.code)) }

func (f *function) refuse(pc uint64, reason string) error {
	return &RefusedError{PC: pc, Function: f.names[0], Reason: reason}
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
		if target, ok := inst.Args[0].(x86asm.Rel); ok && (inst.Op == x86asm.CALL || inst.Op == x86asm.JMP) {
			f.targets = append(f.targets, f.start+uint64(at)+uint64(target))
		}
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
const stackGuardOffset = goruntime.GStackGuard

// trapAddress returns where the trap for an address goes. The stack check runs
// again when the stack grows or the goroutine yields, so a trap moves past it.
func (f *function) trapAddress(pc uint64) (uint64, error) {
	if f.unsafe != "" {
		return 0, f.refuse(pc, f.unsafe)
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
	pid  int
	bias uint64
	last *function
}

func (r *codeReader) functionAt(pc uint64) (*function, error) {
	if r.last.holds(pc) {
		return r.last, nil
	}
	f, err := r.read(pc)
	if err == nil {
		f.unsafe, err = r.unsafeToTrap(f)
	}
	if err != nil {
		return nil, err
	}
	r.last = f
	return f, nil
}

func (r *codeReader) read(pc uint64) (_ *function, err error) {
	symbols := r.find(pc - r.bias)
	if len(symbols) == 0 {
		return nil, &RefusedError{PC: pc, Function: "no function", Reason: "it is outside the program's code"}
	}
	f := &function{start: symbols[0].start + r.bias, names: make([]string, len(symbols))}
	f.code, err = r.code(r.exe, symbols[0].start, uint64(symbols[0].size))
	for i := 0; i < len(symbols) && err == nil; i++ {
		f.names[i], err = r.name(r.exe, symbols[i])
	}
	if err != nil {
		return nil, fmt.Errorf("function at %#x: %w", pc, err)
	}
	slices.SortFunc(f.names, func(a, b string) int { return cmp.Compare(len(a), len(b)) })
	f.decode()
	return f, nil
}
