package inspect

import (
	"errors"
	"go/types"
	"slices"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/image/functab"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/token/abi"
)

// Once a function has no further use for a pointer, the runtime neither keeps its object
// alive nor adjusts it when the stack moves, even in unoptimised code. The DWARF still names
// its slot, and what lies where it points may by now be another request's data. So a pointer
// in a frame is followed only if something proves that it still leads to its object.

var errStale = errors.New("no longer in use, so its memory may have been freed")

// lifetimes judges the pointers in the frames of one goroutine.
type lifetimes struct {
	heap
	still *still
	owner goroutine
	// onlyInUse rules out the proofs that rest on the collector not having finished.
	onlyInUse bool

	inUse map[uint64]bool   // the slots that the collector would follow, by address; nil until needed
	holds map[uint64]uint64 // for each pointer that a stack map lists, its outermost slot
}

// vouch returns nil if a pointer, which some cells of a variable hold, is still good.
func (l *lifetimes) vouch(s *scope, b *binding, cells []cell, pointer uint64) error {
	if !l.mayMove(pointer) || slices.ContainsFunc(cells, func(c cell) bool { return c.kind == register }) {
		return nil
	}
	if !l.onlyInUse && l.isUncollected(s, b, pointer) || slices.ContainsFunc(cells, func(c cell) bool { return l.isKept(s, b.frame, c) }) {
		return nil
	}
	if l.trace(s); slices.ContainsFunc(cells, func(c cell) bool { return l.inUse[b.frame.address(c)] }) {
		return nil
	}
	if held := l.holds[pointer]; held >= uint64(b.frame.Regs.CFA) && !l.isArgument(s, b.frame, held) {
		return nil // a caller has had it since before this frame began
	}
	if state, err := l.stateOf(pointer); err == nil && state == outsideHeap {
		return nil
	}
	return errStale
}

// mayMove reports false for nil, and for a pointer to a global or a constant.
func (l *lifetimes) mayMove(pointer uint64) bool {
	return pointer >= pageSize && !l.mem.exe.image.contains(l.mem.toSymbols(pointer))
}

// isArgument reports whether a slot above a frame is one of its own arguments.
func (l *lifetimes) isArgument(s *scope, f *frame, addr uint64) bool {
	m, err := l.mapAt(s, f.PC)
	return err != nil || slices.Contains(m.live, int(int64(addr)-f.Regs.CFA)/wordSize)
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
		const largestPooled = 32 << 10 // a stack of that size goes back to the heap as soon as it is left
		return err == nil && begun == 0 && l.owner.stack.end-l.owner.stack.start <= largestPooled &&
			(l.owner.stack.contains(pointer) || errState == nil && state == fresh)
	}
	if stamp := b.frame.added(abi.LullStampName, max(b.line, b.frame.bodyLine())); stamp != nil {
		if before, err := s.place(stamp, types.Typ[types.Uint32]).Uint(); err == nil {
			begun = uint64(uint32(begun - before))
		}
	}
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

// bodyLine is the line of a function's own stamp, which serves its arguments too.
func (f *frame) bodyLine() int {
	for _, b := range f.allBindings() {
		if b.name == abi.LullStampName && b.depth == 1 {
			return b.line
		}
	}
	return 0
}

// isInFormerStack reports whether a pointer may be into a stack that the goroutine has left.
func (l *lifetimes) isInFormerStack(im *expr.Image, pointer uint64) bool {
	if l.owner.stack.contains(pointer) {
		return false
	}
	left, err := im.At(im.Lookup("runtime.g"), l.owner.addr).Member("lullLeft")
	size := uint64(abi.LullSmallestStack)
	for i := int64(0); err == nil && i < abi.LullStackSizes; i, size = i+1, 2*size {
		var mark uint64
		if mark, err = stackMark(left, i); abi.LullMayBeInStack(pointer, uint16(mark), size) {
			return true
		}
	}
	return err != nil || l.owner.stack.end-l.owner.stack.start > size
}

func stackMark(marks expr.Value, i int64) (uint64, error) {
	mark, err := marks.Index(i)
	if err != nil {
		return 0, err
	}
	return mark.Uint()
}

func (l *lifetimes) mapAt(s *scope, pc uint64) (*stackMap, error) {
	return s.symbols.stackMapAt(s.image(), pc, s.mem.toProcess(pc))
}

// isKept reports whether the collector knew of a slot in every call since that was last written.
func (l *lifetimes) isKept(s *scope, f *frame, c cell) bool {
	fn, err := s.symbols.analyse(f.compiled)
	if err != nil || fn.code == nil {
		return false
	}
	keptIn := func(call int) bool {
		m, err := l.mapAt(s, fn.code[call].pc)
		return err == nil && slices.Contains(m.live, int(c.at/wordSize))
	}
	goal := fn.code.find(f.PC)
	if f.inCall && fn.code[goal].isCall {
		return keptIn(goal)
	}
	flow, seen := fn.blockFlow(), map[int]bool{}
	var keptBefore func(i int) bool
	keptBefore = func(i int) bool {
		block := flow.blocks[i]
		for i--; i >= flow.firsts[block]; i-- {
			if in := &fn.code[i]; in.writes(c, wordSize) {
				return true
			} else if in.isCall && !in.isBarrier {
				return keptIn(i)
			}
		}
		for _, from := range flow.previous[block] {
			if last := flow.last(from); !seen[from] {
				if seen[from] = true; fn.code[last].isCall && !fn.code[last].isBarrier {
					if !keptIn(last) {
						return false
					}
				} else if !fn.code[last].writes(c, wordSize) && !keptBefore(last) {
					return false
				}
			}
		}
		return true
	}
	return keptBefore(goal)
}

type stackObject struct{ whole, pointers span }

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
		if l.inUse[addr] = true; l.owner.stack.contains(pointer) {
			pointers = append(pointers, pointer)
		}
		return pointer
	}
	const maxTraced = 128
	pc, sp := l.still.at.PC(), l.still.at.SP()
	for depth := range maxTraced {
		frames := s.symbols.framesAt(pc)
		if len(frames) == 0 || !l.owner.stack.contains(sp) {
			break
		}
		cfa := frames[0].Regs.CFA - imaginedSP + int64(sp)
		address := func(at functab.Slot) uint64 { return uint64(cfa + int64(at)*wordSize) }
		if m, err := l.mapAt(s, pc); err == nil && (depth > 0 || l.still.at.saved) {
			for _, object := range m.objects {
				words := func(count int) span { return span{address(object.First), address(object.First + count)} }
				objects = append(objects, stackObject{words(object.Words), words(min(object.PointerWords, maxJudged/wordSize))})
			}
			for _, at := range m.live {
				l.holds[follow(address(at))] = address(at)
			}
		} else if depth == 0 {
			pointers = l.inInnermost(s, frames[0].Current.Fn, cfa)
		}
		returnTo, err := s.mem.word(uint64(cfa) - wordSize)
		if err != nil || frames[0].Current.Fn.Name == "runtime.goexit" {
			break
		}
		pc, sp = returnTo-1, uint64(cfa)
	}
	for i := 0; i < len(pointers); i++ {
		if j := slices.IndexFunc(objects, func(o stackObject) bool { return o.whole.contains(pointers[i]) }); j >= 0 {
			for at := objects[j].pointers.start; at < objects[j].pointers.end; at += wordSize {
				follow(at)
			}
			objects = slices.Delete(objects, j, j+1)
		}
	}
}

// inInnermost returns the pointers into the stack that a frame which is not in a call may still use.
func (l *lifetimes) inInnermost(s *scope, compiled *proc.Function, cfa int64) (pointers []uint64) {
	fn, err := s.symbols.analyse(compiled)
	if err != nil || fn.code == nil {
		return nil
	}
	goal := fn.code.find(l.still.at.PC())
	for number, pointer := range l.still.at.regs.General {
		if l.owner.stack.contains(pointer) && pointer >= uint64(cfa) && fn.code.willRead(cell{register, int64(number)}, goal) {
			pointers = append(pointers, pointer)
		}
	}
	return pointers
}
