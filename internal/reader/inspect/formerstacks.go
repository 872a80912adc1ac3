package inspect

import (
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/values"
	"lull.example/lull/internal/reader/variables"
	"lull.example/lull/internal/token/abi"
)

// When a stack moves, the runtime adjusts only the pointers that will be used. A condition may use any, so the
// stub does for the rest what followStack does for a reader: it finds the object as far from the stack's top as it was.

// followedCode returns the stub's code for size bytes of a variable.
func (s *scope) followedCode(b *binding, offset, size int64) (*cond.Expr, error) {
	if b.Escaped || b.InClosure != 0 {
		addr, err := s.followedAddr(b)
		if err != nil {
			return nil, err
		}
		return cond.Load(cond.Offset(addr, offset), int(size)), nil
	}
	code, err := b.code(offset, size)
	if err == nil && size == wordSize && s.isSpent(b, offset) &&
		slices.Contains(values.PointerWords(s.tables.programFor(s.process), s.typeOf(b), uint64(offset+size)), uint64(offset)) {
		code = s.inPresentStack(code)
	}
	return code, err
}

// followedAddr returns the stub's code for the address of a variable that is whole in memory.
func (s *scope) followedAddr(b *binding) (*cond.Expr, error) {
	addr, err := b.stubAddr()
	if err == nil && b.Escaped && s.isSpent(b, 0) {
		addr = s.inPresentStack(addr)
	}
	return addr, err
}

// isSpent reports whether a word of a variable is in a slot that the code does not read again.
func (s *scope) isSpent(b *binding, offset int64) bool {
	i := slices.IndexFunc(b.Pieces, func(p variables.Piece) bool { return p.Contains(uint64(offset)) })
	code := s.tables.places.Machine.Code(b.frame.Compiled)
	if i < 0 || code == nil || b.Pieces[i].Cells[0].Kind != machine.Slot {
		return false
	}
	slot := b.Pieces[i].Cells[0]
	slot.At += offset - int64(b.Pieces[i].Start)
	return !code.WillRead(slot, code.Find(b.frame.At))
}

// inPresentStack returns a pointer as it is, unless it leads into a stack that the goroutine has left. A plain build has no record of those.
func (s *scope) inPresentStack(pointer *cond.Expr) *cond.Expr {
	if _, isRecorded := s.tables.offsetIn("runtime.g", "lullLeft"); !isRecorded {
		return pointer
	}
	return cond.Let(pointer, func(p *cond.Expr) *cond.Expr {
		return cond.If(s.isInPlace(p), p, cond.Let(s.movedTo(p), func(moved *cond.Expr) *cond.Expr { return cond.If(moved, moved, p) }))
	})
}

// movedTo is where a pointer would lead in the present stack, or zero unless it fits the mark of a stack that the goroutine has left.
func (s *scope) movedTo(p *cond.Expr) *cond.Expr {
	g, number := cond.Reg(cond.G), cond.Const
	left, _ := s.tables.offsetIn("runtime.g", "lullLeft")
	top := wordCode(g, s.tables.layout.G.StackHi)
	return cond.Find(number(abi.LullStackSizes), func(i *cond.Expr) *cond.Expr {
		size := cond.Shl(number(abi.LullSmallestStack), i)
		return cond.Let(cond.Load(cond.Add(cond.Offset(g, left), cond.Add(i, i)), 2), func(mark *cond.Expr) *cond.Expr {
			// A mark is the stack's start in steps of the smallest size, within 64 MiB, above a bit that is always set.
			start := cond.Mul(cond.Shr(mark, number(1)), number(abi.LullSmallestStack))
			fromBottom := cond.BitAnd(cond.Sub(p, start), number(abi.LullSmallestStack<<15-1))
			return cond.If(cond.And(mark, cond.Less(fromBottom, size, false)), cond.Add(cond.Sub(top, size), fromBottom), number(0))
		})
	})
}

// mayBeLost is the stub's test of whether a pointer may lead into a stack that the goroutine has left, though inPresentStack
// takes it as it is. That stack's memory may now hold objects or a later stack, or it may have been too large to get a mark.
func (s *scope) mayBeLost(p *cond.Expr) *cond.Expr {
	layout, g := s.tables.layout, cond.Reg(cond.G)
	size := cond.Sub(wordCode(g, layout.G.StackHi), wordCode(g, layout.G.StackLo))
	hasLeftUnmarked := cond.Less(cond.Const(abi.LullSmallestStack<<abi.LullStackSizes), size, false)
	isReused := cond.Let(s.movedTo(p), func(moved *cond.Expr) *cond.Expr {
		return cond.And(cond.And(moved, cond.Not(cond.Equal(moved, p))), s.isInPlace(p))
	})
	return cond.And(p, cond.Or(hasLeftUnmarked, isReused))
}

func wordCode(base *cond.Expr, offset uint64) *cond.Expr {
	return cond.Load(cond.Offset(base, int64(offset)), wordSize)
}

// isInPlace is the stub's test of whether a pointer is nil, or leads into the present stack, to a span of objects, or outside the heap.
func (s *scope) isInPlace(p *cond.Expr) *cond.Expr {
	layout, g, number := s.tables.layout, cond.Reg(cond.G), cond.Const
	entry := func(table, index *cond.Expr) *cond.Expr {
		return wordCode(cond.Add(table, cond.Mul(index, number(wordSize))), 0)
	}
	top, bottom := wordCode(g, layout.G.StackHi), wordCode(g, layout.G.StackLo)
	arena := entry(wordCode(cond.Global(layout.Heap.Arenas-s.tables.exe.Bias), 0), cond.Shr(cond.Add(p, number(1<<goruntime.AddressBits)), number(goruntime.ArenaShift)))
	page := cond.Shr(cond.BitAnd(p, number(1<<goruntime.ArenaShift-1)), number(goruntime.PageShift))
	state := cond.Load(cond.Offset(entry(cond.Offset(arena, goruntime.ArenaSpans), page), goruntime.SpanState), 1)
	// What is outside the heap has no record, so the loads fail.
	isElsewhere := cond.Try(cond.Equal(state, number(goruntime.SpanInUse)), number(1))
	isHere := cond.Less(cond.Sub(p, bottom), cond.Sub(top, bottom), false)
	return cond.Or(cond.Not(p), cond.Or(isHere, isElsewhere))
}

func (s *tables) offsetIn(structure, field string) (int64, bool) {
	if typ := s.table.Type(structure); typ != nil {
		if fields, ok := godwarf.ResolveTypedef(typ).(*godwarf.StructType); ok {
			if i := slices.IndexFunc(fields.Field, func(f *godwarf.StructField) bool { return f.Name == field }); i >= 0 {
				return fields.Field[i].ByteOffset, true
			}
		}
	}
	return 0, false
}
