package inspect

import (
	"encoding/binary"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/op"
	"github.com/go-delve/delve/pkg/dwarf/regnum"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/target"
)

// Requests pass through the same few calls, and a Go frame has one size at each
// address. So Delve is asked once about each address, and after that a frame costs a
// lookup and one word of the stack.

// maxCallSites bounds the addresses that one build remembers.
const maxCallSites = 4096

// irregular lists the functions whose callers take more than a return address to find.
var irregular = append([]string{
	"runtime.systemstack_switch", "runtime.asmcgocall", "runtime.cgocallback", "runtime.debugCallV2",
}, injected...)

// injected lists the functions that a signal handler makes a goroutine call, from any instruction.
var injected = []string{"runtime.sigpanic", "runtime.asyncPreempt"}

// framesAt returns the frames at an address, inlined ones first, as they would be with
// the stack pointer at imaginedSP. It returns nil if they need Delve's unwinder.
func (s *symbols) framesAt(pc uint64) []proc.Stackframe {
	frames, known := s.callSites[pc]
	if known {
		return frames
	}
	defer func(mem proc.MemoryReadWriter) { s.backend.memory = mem }(s.backend.memory)
	s.backend.memory = zeros{}
	frames, err := s.imagineFrames(pc)
	own := slices.IndexFunc(frames, func(f proc.Stackframe) bool { return !f.Inlined })
	if err != nil || own < 0 || frames[own].Regs.CFA <= imaginedSP || slices.Contains(irregular, frames[own].Current.Fn.Name) {
		own = -1
	}
	if len(s.callSites) >= maxCallSites {
		clear(s.callSites)
	}
	s.callSites[pc] = slices.Clone(frames[:own+1])
	return s.callSites[pc]
}

// unwindQuickly gives the frames that unwind would, but no proc.G. It reports false
// if the stack is not an ordinary one.
func (st *still) unwindQuickly(limit int) bool {
	g, err := st.layout.readGoroutine(st.mem, st.at.g)
	if err != nil || g.id == 0 {
		return false
	}
	regs := st.info.Arch.RegistersToDwarfRegisters(st.exe.bias, st.at)
	regs.ChangeFunc = st.newThread(st.at).SetReg
	st.id, st.g, st.frames = g.id, nil, make([]proc.Stackframe, 0, min(limit+1, 32))
	for inside := st.at.PC(); len(st.frames) <= limit; {
		frames := st.framesAt(inside)
		if len(frames) == 0 || !g.stack.contains(regs.SP()) {
			return false
		}
		cfa := regs.SP() + uint64(frames[0].Regs.CFA-imaginedSP)
		regs.CFA, regs.FrameBase = int64(cfa), int64(cfa)
		for _, f := range frames {
			f.Regs, f.Current.PC, f.Call.PC = *regs, regs.PC(), regs.PC()
			st.frames = append(st.frames, f)
		}
		if frames[0].Current.Fn.Name == "runtime.goexit" {
			break
		}
		returnTo, err := st.mem.word(cfa - wordSize)
		if err != nil {
			return false
		}
		values := make([]*op.DwarfRegister, regnum.AMD64_Rip+1)
		values[regnum.AMD64_Rip], values[regnum.AMD64_Rsp] = op.DwarfRegisterFromUint64(returnTo), op.DwarfRegisterFromUint64(cfa)
		regs = op.NewDwarfRegisters(st.exe.bias, values, binary.LittleEndian, regnum.AMD64_Rip, regnum.AMD64_Rsp, regnum.AMD64_Rbp, 0)
		inside = returnTo - 1
	}
	return true
}

// unwindEither unwinds in the quickest way that works.
func (st *still) unwindEither(limit int) error {
	if st.unwindQuickly(limit) {
		return nil
	}
	return st.unwind(limit)
}

// unwind uses Delve's unwinder, which also crosses signal handlers and system stacks.
func (st *still) unwind(limit int) (err error) {
	refused := st.mem.refused
	thread := st.newThread(st.at)
	if st.g, _ = proc.GetG(thread); st.g != nil { // a system stack may have no goroutine
		st.id = st.g.ID
	}
	st.frames, err = st.askDelve(thread, st.g, limit)
	// Delve follows frame pointers past an injected call. That skips the caller of a
	// function that has no frame, or has yet to make it. So start afresh from there.
	for i := 0; err == nil && st.g != nil && i < min(limit, len(st.frames)-1); i++ {
		if f := &st.frames[i]; f.Inlined || f.Current.Fn == nil || !slices.Contains(injected, f.Current.Fn.Name) || st.frames[i+1].Current.Fn == nil {
			continue
		}
		regs := &st.frames[i+1].Regs
		thread := st.newThread(savedPosition(st.at.g, regs.PC(), regs.SP(), regs.BP()))
		g, _ := proc.GetG(thread)
		var rest []proc.Stackframe
		rest, err = st.askDelve(thread, g, limit-i-1)
		st.frames = append(st.frames[:i+1], rest...)
	}
	if st.mem.refused > refused {
		return target.ErrNotCaptured
	}
	return err
}

// askDelve unwinds a thread, and its goroutine unless that is nil.
func (st *still) askDelve(thread proc.Thread, g *proc.G, limit int) (frames []proc.Stackframe, err error) {
	// Delve allocates for as many frames as it is asked for.
	for depth := min(limit, 40); ; depth = min(limit, 8*depth) {
		if g == nil {
			frames, err = proc.ThreadStacktrace(st.target, thread, depth)
		} else {
			frames, err = proc.GoroutineStacktrace(st.target, g, depth, 0)
		}
		if err != nil || len(frames) <= depth || depth == limit {
			return frames, err
		}
	}
}
