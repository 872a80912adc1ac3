package inspect

import (
	"encoding/binary"
	"go/types"
	"math"
	"slices"
	"strings"

	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/reader/variables"
	"lull.example/lull/internal/token/abi"
)

// scope returns the scope of one of the unwound frames.
func (st *still) scope(depth int) *scope {
	f := st.frames[depth]
	if depth == st.top && st.topLine != 0 {
		f.Line = st.topLine
	}
	frames := []stack.Frame{f}
	if places.IsLoopBody(f.Func) {
		frames = append(frames, st.framesAroundLoop(depth)...)
	}
	// A literal that is inlined where it was written captures nothing: its variables stay in the frame around it.
	if f.Inlined() && len(frames) == 1 && strings.HasPrefix(f.Func.Name, st.frames[depth+1].Func.Name+".func") {
		frames = append(frames, st.frames[depth+1])
	}
	s := st.process.newScope(st.tables, frames...)
	s.mem, s.still = st.mem, st
	if st.knowsGoroutine() {
		s.lifetimes = &lifetimes{heap: heap{&st.layout.Heap, st.mem}, still: st, owner: st.owner}
	}
	return s
}

// newScope returns the scope of a frame, which the frames around a loop may follow.
func (p *Process) newScope(s *tables, frames ...stack.Frame) *scope {
	own := &scope{process: p, tables: s}
	for _, f := range frames {
		own.frames = append(own.frames, &frame{Frame: f, process: p, tables: s, inCall: f.Regs == nil && f.SP != stack.ImaginedSP})
	}
	return own
}

// framesAroundLoop returns those of the loop bodies and the function around a range-over-func
// body, innermost first. It returns nil unless it is sure which call of that function is the body's.
func (st *still) framesAroundLoop(depth int) (around []stack.Frame) {
	whole, _ := st.stacks.Unwind(st.at, MaxFrames)
	body := st.frames[depth]
	callers := whole.Frames[min(depth+1, len(whole.Frames)):]
	parent, calls := variables.LoopOwner(body.Func.Name), 0
	candidates := slices.DeleteFunc(slices.Clone(callers), func(f stack.Frame) bool {
		return f.Func == nil || variables.LoopOwner(f.Func.Name) != parent
	})
	for _, f := range candidates {
		if f.Func.Name == parent {
			calls++
		}
	}
	isWhole := len(whole.Frames) <= MaxFrames // or a recursion may have the body's own call further up
	for _, f := range candidates {
		if !st.madeClosureOf(f, body) && (calls != 1 || !isWhole || !isAtLoop(f, body) || !st.hasClosureInFrame(f, body)) {
			continue
		}
		if body, around = f, append(around, f); f.Func.Name == parent {
			return around
		}
	}
	if !isWhole {
		return nil
	}
	return st.framesAroundCopy(st.frames[depth], callers)
}

// hasClosureInFrame reports whether a body's closure cannot escape the code of a frame, so that it runs only below a frame of that code.
func (st *still) hasClosureInFrame(f, body stack.Frame) bool {
	return !body.Inlined() && st.places.Machine.Code(f.Compiled).HasClosureInFrame(body.Func.Entry)
}

// framesAroundCopy serves a body that was copied when the code around it was inlined. Its name then
// begins with those of the callers, so the frames around it are found by their lines.
func (st *still) framesAroundCopy(body stack.Frame, callers []stack.Frame) (around []stack.Frame) {
	for places.IsLoopBody(body.Func) {
		isAround := func(f stack.Frame) bool {
			return f.Func != nil && isAtLoop(f, body) && mayBeWrittenIn(body.Func, f.Func) && (st.madeClosureOf(f, body) || st.hasClosureInFrame(f, body))
		}
		i := slices.IndexFunc(callers, isAround)
		if i < 0 || slices.ContainsFunc(callers[i+1:], isAround) {
			return nil
		}
		body, around, callers = callers[i], append(around, callers[i]), callers[i+1:]
	}
	return around
}

// isAtLoop reports whether a frame is on the line of a body's loop, as the one around it is while the body runs.
func isAtLoop(f, body stack.Frame) bool { return f.File == body.File && f.Line == body.Func.DeclLine() }

// mayBeWrittenIn tells the function that has a loop from a literal on the loop's line: a body's name ends with that of the first.
func mayBeWrittenIn(body, outer *symbols.Func) bool {
	baseOf := func(fn *symbols.Func) string { return symbols.BaseName(variables.LoopOwner(fn.Name)) }
	return baseOf(body) == baseOf(outer)
}

// madeClosureOf reports whether a frame is known to be the one whose loop a body belongs to.
func (st *still) madeClosureOf(f, body stack.Frame) bool {
	if body.Inlined() && f.CFA == body.CFA || st.isRecordedOwner(f, body) {
		return true
	}
	return slices.ContainsFunc(st.pointersNamed(body, ".closureptr"), func(closure uint64) bool {
		return f.SP <= closure && closure < f.CFA || slices.Contains(st.pointersNamed(f, "#yield"), closure)
	})
}

// isRecordedOwner reports whether a frame is the one that lull build has had a body note as its loop's.
func (st *still) isRecordedOwner(f, body stack.Frame) bool {
	if !isAtLoop(f, body) || !st.knowsGoroutine() { // frames that are inlined in one function share their mark
		return false
	}
	s := st.process.newScope(st.tables, body)
	s.mem = st.mem
	record := s.frames[0].added(abi.LullOwnerName, body.Func.DeclLine())
	if record == nil { // a body that has only just been entered has it in its closure
		if record = s.frames[0].added(abi.LullFrameName, math.MaxInt); record == nil || record.InClosure == 0 {
			return false
		}
	}
	mark, err := s.place(record, types.Typ[types.Uint64]).Uint()
	return err == nil && mark == abi.LullFrameMark(uint64(st.owner.ID), st.owner.Stack.End-f.SP)
}

// knowsGoroutine reports whether st.owner describes the stack that the frames are on.
func (st *still) knowsGoroutine() bool { return st.id != 0 && st.owner.Addr == st.at.G }

// pointersNamed returns those of the compiler's own variables in a frame whose names have a prefix, where the DWARF puts them.
func (st *still) pointersNamed(f stack.Frame, prefix string) (pointers []uint64) {
	for _, c := range st.variables.ClaimedWords(f, prefix) {
		var pointer uint64
		if c.Kind == machine.Slot {
			pointer, _ = st.mem.Word(f.CFA + uint64(c.At))
		} else if data := f.Register(uint64(c.At)); len(data) == wordSize {
			pointer = binary.LittleEndian.Uint64(data)
		}
		if pointer != 0 {
			pointers = append(pointers, pointer)
		}
	}
	return pointers
}
