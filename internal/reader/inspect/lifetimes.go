package inspect

import (
	"errors"
	"fmt"
	"go/types"
	"slices"

	"lull.example/lull/internal/image/functab"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/reader/variables"
	"lull.example/lull/internal/token/abi"
)

// Once a function has no further use for a pointer, the runtime neither keeps its object
// alive nor adjusts it when the stack moves, even in unoptimised code. The DWARF still names
// its slot, and what lies where it points may by now be another request's data. So a pointer
// in a frame is followed only if something proves that it still leads to its object.

var errStale = errors.New("no longer in use, so its memory may have been freed")

var errUnjudged = fmt.Errorf("%w: its function is done with it, and the copy does not show whether its memory was freed", expr.ErrNotCaptured)

// largestPooled is the size of stack that goes back to the heap as soon as it is left.
const largestPooled = 32 << 10

// lifetimes judges the pointers in the frames of one goroutine.
type lifetimes struct {
	heap
	still *still
	owner stack.Goroutine
	// onlyInUse rules out the proofs that rest on the collector not having finished.
	onlyInUse bool

	inUse map[uint64]bool   // the slots that the collector would follow, by address; nil until needed
	holds map[uint64]uint64 // for each pointer that a stack map lists, its outermost slot
}

// vouch returns nil if a pointer, which some cells of a variable hold, is still good.
func (l *lifetimes) vouch(s *scope, b *binding, cells []machine.Cell, pointer uint64) error {
	if !l.mayMove(pointer) || slices.ContainsFunc(cells, func(c machine.Cell) bool { return c.Kind == machine.Register }) {
		return nil
	}
	if !l.onlyInUse && l.isUncollected(s, b, pointer) || slices.ContainsFunc(cells, b.frame.keeps) {
		return nil
	}
	if l.trace(s); slices.ContainsFunc(cells, func(c machine.Cell) bool { return l.inUse[b.frame.address(c)] }) {
		return nil
	}
	if held := l.holds[pointer]; held >= b.frame.CFA && !l.isArgument(s, b.frame, held) {
		return nil // a caller has had it since before this frame began
	}
	switch state, err := l.stateOf(pointer); {
	case errors.Is(err, expr.ErrNotCaptured):
		return errUnjudged
	case err == nil && state == outsideHeap:
		return nil
	}
	return errStale
}

// mayMove reports false for nil, and for a pointer to a global or a constant.
func (l *lifetimes) mayMove(pointer uint64) bool {
	return pointer >= pageSize && !l.mem.File.Image.Contains(l.mem.ToSymbols(pointer))
}

// isArgument reports whether a slot above a frame is one of its own arguments.
func (l *lifetimes) isArgument(s *scope, f *frame, addr uint64) bool {
	m, err := s.tables.stackMapAt(f.At)
	return err != nil || slices.Contains(m.live, int(int64(addr-f.CFA))/wordSize)
}

func counter(im *expr.Image, global string, path ...string) (uint64, error) {
	v, err := im.Global(global)
	for _, name := range path {
		if err == nil {
			v, err = v.Member(name)
		}
	}
	if err != nil {
		return 0, err
	}
	return v.As(types.Typ[types.Uint32]).Uint()
}

// isUncollected reports whether no collection can have freed an object since a frame had a use for it.
func (l *lifetimes) isUncollected(s *scope, b *binding, pointer uint64) bool {
	im := s.image()
	begun, err := counter(im, "runtime.lullCycles")
	if err != nil { // a plain build
		begun, err = counter(im, "runtime.work", "cycles")
		state, errState := l.stateOf(pointer)
		return err == nil && begun == 0 && l.owner.Stack.Size() <= largestPooled &&
			(l.owner.Stack.Contains(pointer) || errState == nil && state == fresh)
	}
	begun = cyclesSince(s, b, begun)
	phase, err := counter(im, "runtime.gcphase")
	if begun > 0 && phase != 0 {
		begun--
	}
	if err != nil || begun > 1 || l.isInFormerStack(im, pointer) {
		return false
	}
	if begun == 0 {
		return true
	}
	state, err := l.stateOf(pointer)
	return err == nil && state == survivor
}

// cyclesSince returns how many of the collections that have begun did so in a variable's lifetime, at most.
func cyclesSince(s *scope, b *binding, begun uint64) uint64 {
	if stamp := b.stamp(); stamp != nil {
		if before, err := s.place(stamp, types.Typ[types.Uint32]).Uint(); err == nil {
			return uint64(uint32(begun - before))
		}
	}
	return begun
}

// followStack returns where a pointer's object is now, if it was left pointing into a stack that has since grown.
//
// With no collection begun, a heap object would still be there, and the stack cannot have shrunk. So a pointer that leads to no heap
// object led into this goroutine's stack, which left each size once. If only one of those stacks fits, the object is as far from the top as it was.
func (l *lifetimes) followStack(s *scope, b *binding, pointer uint64) (moved uint64, ok bool) {
	im, now := s.image(), l.owner.Stack
	begun, err := counter(im, "runtime.lullCycles")
	if err != nil || l.onlyInUse || cyclesSince(s, b, begun) != 0 || now.Contains(pointer) || now.Size() > abi.LullSmallestStack<<abi.LullStackSizes {
		return 0, false
	}
	if state, err := l.stateOf(pointer); err != nil || state != inStack && state != free {
		return 0, false
	}
	left, err := im.At(im.Lookup("runtime.g"), l.owner.Addr).Member("lullLeft")
	fitting := 0
	for i, size := int64(0), uint64(abi.LullSmallestStack); err == nil && size < now.Size(); i, size = i+1, 2*size {
		var mark uint64
		if mark, err = stackMark(left, i); abi.LullMayBeInStack(pointer, uint16(mark), size) {
			fromBottom := uint64(abi.LullStackMark(pointer)-uint16(mark))>>1*abi.LullSmallestStack + pointer%abi.LullSmallestStack
			moved, fitting = now.End-size+fromBottom, fitting+1
		}
	}
	return moved, err == nil && fitting == 1
}

// stamp returns the variable that has the count of collections from before this one was set, or nil.
func (b *binding) stamp() *binding {
	declared := b.frame.bodyLine()
	if b.Source != nil && !b.Argument {
		declared = max(declared, b.Source.Ends)
	} else if !b.Captured { // which may bear the line of its first use
		declared = max(declared, b.Line)
	}
	return b.frame.added(abi.LullStampName, declared)
}

// bodyLine is the line of a function's own stamp, which serves its arguments too.
func (f *frame) bodyLine() int {
	for _, b := range f.variables() {
		if b.Name == abi.LullStampName && b.Depth == 1 {
			return b.Line
		}
	}
	return 0
}

// isInFormerStack reports whether a pointer may be into a stack that the goroutine has left.
func (l *lifetimes) isInFormerStack(im *expr.Image, pointer uint64) bool {
	if l.owner.Stack.Contains(pointer) {
		return false
	}
	left, err := im.At(im.Lookup("runtime.g"), l.owner.Addr).Member("lullLeft")
	size := uint64(abi.LullSmallestStack)
	for i := int64(0); err == nil && i < abi.LullStackSizes; i, size = i+1, 2*size {
		var mark uint64
		if mark, err = stackMark(left, i); abi.LullMayBeInStack(pointer, uint16(mark), size) {
			return true
		}
	}
	return err != nil || l.owner.Stack.Size() > size
}

func stackMark(marks expr.Value, i int64) (uint64, error) {
	mark, err := marks.Index(i)
	if err != nil {
		return 0, err
	}
	return mark.Uint()
}

// keeps reports whether a cell is a register, or a slot that the collector knew of in every call since that was last written.
func (f *frame) keeps(c machine.Cell) bool {
	if c.Kind == machine.Register {
		return true
	}
	code := f.tables.places.Machine.Code(f.Compiled)
	if code == nil {
		return false
	}
	keptIn := func(call int) bool {
		m, err := f.tables.stackMapAt(code[call].PC)
		return err == nil && slices.Contains(m.live, int(c.At/wordSize))
	}
	goal := code.Find(f.At)
	if f.inCall && code[goal].IsCall {
		return keptIn(goal)
	}
	flow, seen := code.Blocks(), map[int]bool{}
	var keptBefore func(i int) bool
	keptBefore = func(i int) bool {
		block := flow.Of[i]
		for i--; i >= flow.Firsts[block]; i-- {
			if in := &code[i]; in.Writes(c, wordSize) {
				return true
			} else if in.IsCall && !in.IsBarrier {
				return keptIn(i)
			}
		}
		for _, from := range flow.Previous[block] {
			if last := flow.Last(from); !seen[from] {
				if seen[from] = true; code[last].IsCall && !code[last].IsBarrier {
					if !keptIn(last) {
						return false
					}
				} else if !code[last].Writes(c, wordSize) && !keptBefore(last) {
					return false
				}
			}
		}
		return true
	}
	return keptBefore(goal)
}

type stackObject struct{ whole, pointers variables.Span }

// isInjected reports whether a function's caller may be at any instruction, for which there is no stack map.
func isInjected(fn *symbols.Func) bool {
	return fn.Name == "runtime.sigpanic" || fn.Name == "runtime.asyncPreempt" || fn.Name == "runtime.debugCallV2"
}

// trace finds the slots that the collector would follow, in the frames that are in calls.
func (l *lifetimes) trace(s *scope) {
	if l.inUse != nil {
		return
	}
	l.inUse, l.holds = map[uint64]bool{}, map[uint64]uint64{}
	var pointers []uint64
	var objects []stackObject
	follow := func(addr uint64) (pointer uint64) {
		pointer, _ = s.image().Word(addr) // zero proves nothing
		if l.inUse[addr] = true; l.owner.Stack.Contains(pointer) {
			pointers = append(pointers, pointer)
		}
		return pointer
	}
	const maxTraced = 128
	unwound, _ := l.still.stacks.Unwind(l.still.at, maxTraced) // frames that cannot be read prove nothing
	for _, f := range unwound.Frames {
		if f.Inlined() {
			continue
		}
		if f.Compiled == nil || f.System || isInjected(f.Compiled) {
			break
		}
		cfa := int64(f.CFA)
		address := func(at functab.Slot) uint64 { return uint64(cfa + int64(at)*wordSize) }
		if m, err := s.tables.stackMapAt(f.At); err == nil && f.Regs == nil {
			for _, object := range m.objects {
				words := func(count int) variables.Span {
					return variables.Span{Start: address(object.First), End: address(object.First + count)}
				}
				objects = append(objects, stackObject{words(object.Words), words(min(object.PointerWords, maxJudged/wordSize))})
			}
			for _, at := range m.live {
				l.holds[follow(address(at))] = address(at)
			}
		} else if f.Regs != nil {
			pointers = l.inInnermost(s, f.Compiled, cfa)
		}
	}
	for i := 0; i < len(pointers); i++ {
		if j := slices.IndexFunc(objects, func(o stackObject) bool { return o.whole.Contains(pointers[i]) }); j >= 0 {
			for at := objects[j].pointers.Start; at < objects[j].pointers.End; at += wordSize {
				follow(at)
			}
			objects = slices.Delete(objects, j, j+1)
		}
	}
}

// inInnermost returns the pointers into the stack that a frame which is not in a call may still use.
func (l *lifetimes) inInnermost(s *scope, compiled *symbols.Func, cfa int64) (pointers []uint64) {
	code := s.tables.places.Machine.Code(compiled)
	if code == nil {
		return nil
	}
	goal := code.Find(l.still.at.PC())
	for number, pointer := range l.still.at.Regs.General {
		if l.owner.Stack.Contains(pointer) && pointer >= uint64(cfa) && code.WillRead(machine.Cell{Kind: machine.Register, At: int64(number)}, goal) {
			pointers = append(pointers, pointer)
		}
	}
	return pointers
}
