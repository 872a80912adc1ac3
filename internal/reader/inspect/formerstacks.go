package inspect

import (
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/values"
	"lull.example/lull/internal/token/abi"
)

// The runtime keeps alive, and adjusts when a stack moves, only the pointers that will be used. A condition may use any, so
// the stub makes those proofs of lifetimes.go that need no stack map. Where one of the others may hold, it gives the pass to a reader.

// followedCode returns the stub's code for size bytes of a variable.
func (s *scope) followedCode(b *binding, offset, size int64, onlyForNil bool) (*cond.Expr, error) {
	if b.Escaped || b.InClosure != 0 {
		addr, err := s.followedAddr(b)
		if err != nil {
			return nil, err
		}
		return cond.Load(cond.Offset(addr, offset), int(size)), nil
	}
	code, err := b.code(offset, size)
	if err == nil && size == wordSize && !onlyForNil && slices.Contains(s.pointersIn(b, uint64(offset+size)), uint64(offset)) && b.isSpent(uint64(offset)) {
		code = s.followed(b, uint64(offset), code)
	}
	return code, err
}

// followedAddr returns the stub's code for the address of a variable that is whole in memory.
func (s *scope) followedAddr(b *binding) (*cond.Expr, error) {
	addr, err := b.stubAddr()
	switch {
	case err != nil:
	case b.Escaped && b.isSpent(0):
		addr = s.followed(b, 0, addr)
	case !b.Escaped && !s.guidesCopier && slices.ContainsFunc(s.pointersIn(b, maxJudged), b.isSpent): // any of them could be loaded from there
		return nil, expr.ErrNotInStub
	}
	return addr, err
}

// pointersIn returns the offsets of those in a variable's first bytes.
func (s *scope) pointersIn(b *binding, bytes uint64) []uint64 {
	return values.PointerWords(s.tables.programFor(s.process), s.typeOf(b), bytes)
}

// isSpent reports whether the stub's word of a variable is in a slot that the collector may have passed over.
func (b *binding) isSpent(offset uint64) bool {
	cells, code := b.cellsAt(offset), b.frame.tables.places.Machine.Code(b.frame.Compiled)
	return cells != nil && code != nil && !b.frame.keeps(cells[0]) && !code.WillRead(cells[0], code.Find(b.frame.At))
}

type spentWord struct {
	of     *binding
	offset uint64
}

// followed returns the stub's code for where the object of a spent pointer is. It has no value if that may have been freed.
func (s *scope) followed(b *binding, offset uint64, pointer *cond.Expr) *cond.Expr {
	cells := b.cellsAt(offset)
	if i := slices.IndexFunc(cells, b.frame.keeps); i >= 0 && cells[i].Kind == machine.Register {
		return cond.Reg(cond.Register(cells[i].At))
	} else if i >= 0 {
		return b.frame.slotCode(cells[i], wordSize)
	}
	if s.found == nil {
		s.found = map[spentWord]*cond.Expr{}
	}
	word := spentWord{b, offset}
	found := s.found[word]
	if found == nil {
		found = cond.Let(pointer, func(p *cond.Expr) *cond.Expr {
			return cond.Let(s.spanCode(p), func(span *cond.Expr) *cond.Expr { return cond.If(span, s.inHeap(b, p, span), p) })
		})
		s.found[word], s.typed().Shared = found, append(s.typed().Shared, found)
	}
	ifFreed, ifUnproven := cond.Fail(cond.BadAddress), cond.Fail(cond.BadAddress)
	if s.guidesCopier {
		ifFreed, ifUnproven = pointer, pointer
	} else if b.Argument || b.Captured { // a caller may still hold it
		ifUnproven, s.mayGiveUp = cond.GiveUp(), true
	}
	return cond.Let(found, func(p *cond.Expr) *cond.Expr {
		return cond.If(cond.Equal(p, freed), ifFreed, cond.If(cond.Equal(p, unproven), ifUnproven, p))
	})
}

// What inHeap gives in place of an address. No proof that a reader has is likely to save what is freed.
var freed, unproven = cond.Const(1 << 63), cond.Const(1<<63 + 1)

// inHeap is isUncollected and followStack, for a pointer that has a span.
func (s *scope) inHeap(b *binding, p, span *cond.Expr) *cond.Expr {
	number, layout := cond.Const, s.tables.layout
	top, bottom := wordCode(cond.Reg(cond.G), layout.G.StackHi), wordCode(cond.Reg(cond.G), layout.G.StackLo)
	isHere := cond.Less(cond.Sub(p, bottom), cond.Sub(top, bottom), false)
	isOver := func(size uint64) *cond.Expr { return cond.Less(number(size), cond.Sub(top, bottom), false) }
	hasObjects := cond.Equal(cond.Load(cond.Offset(span, goruntime.SpanState), 1), number(goruntime.SpanInUse))
	left, isRecorded := s.tables.offsetIn("runtime.g", "lullLeft")
	cycles, phase := s.tables.table.Global("runtime.lullCycles"), s.tables.table.Global("runtime.gcphase")
	if !isRecorded || cycles == nil || phase == nil { // a plain build
		return cond.If(cond.Or(cond.Or(s.counterCode(layout.Heap.Cycles), isOver(largestPooled)), cond.Not(cond.Or(isHere, hasObjects))), unproven, p)
	}
	begun := s.counterCode(cycles.Addr)
	if stamp := b.stamp(); stamp != nil {
		if before, err := stamp.code(0, 4); err == nil {
			begun = cond.BitAnd(cond.Sub(begun, before), number(1<<32-1))
		}
	}
	return cond.Let(begun, func(begun *cond.Expr) *cond.Expr {
		uncollected := cond.Let(cond.Sub(begun, cond.And(begun, s.counterCode(phase.Addr))), func(ended *cond.Expr) *cond.Expr {
			afterOne := cond.If(hasObjects, cond.If(s.survivedCode(p, span), p, freed), freed)
			return cond.If(ended, cond.If(cond.Equal(ended, number(1)), afterOne, unproven), p)
		})
		// A larger stack has left sizes of which there is no record.
		moved := cond.If(isHere, number(0), cond.If(isOver(abi.LullSmallestStack<<abi.LullStackSizes), unproven, movedCode(p, top, left)))
		return cond.Let(moved, func(moved *cond.Expr) *cond.Expr {
			return cond.If(moved, cond.If(begun, unproven, cond.If(hasObjects, unproven, moved)), uncollected)
		})
	})
}

func wordCode(base *cond.Expr, offset uint64) *cond.Expr {
	return cond.Load(cond.Offset(base, int64(offset)), wordSize)
}

// counterCode loads four bytes of one of the runtime's globals.
func (s *scope) counterCode(addr uint64) *cond.Expr {
	return cond.Load(cond.Global(addr-s.tables.exe.Bias), 4)
}

// spanCode is heap.spanOf, but gives the record's address.
func (s *scope) spanCode(p *cond.Expr) *cond.Expr {
	number := cond.Const
	entry := func(table, index *cond.Expr) *cond.Expr {
		return wordCode(cond.Add(table, cond.Mul(index, number(wordSize))), 0)
	}
	arenas := wordCode(cond.Global(s.tables.layout.Heap.Arenas-s.tables.exe.Bias), 0)
	page := cond.Shr(cond.BitAnd(p, number(1<<goruntime.ArenaShift-1)), number(goruntime.PageShift))
	return cond.Let(entry(arenas, cond.Shr(cond.Add(p, number(1<<goruntime.AddressBits)), number(goruntime.ArenaShift))), func(arena *cond.Expr) *cond.Expr {
		return cond.If(arena, entry(cond.Offset(arena, goruntime.ArenaSpans), page), number(0))
	})
}

// survivedCode is whether heap.stateOf gives survivor, in a span that is in use.
func (s *scope) survivedCode(p, span *cond.Expr) *cond.Expr {
	number, heap := cond.Const, s.tables.layout.Heap
	lag := cond.Sub(cond.Load(cond.Offset(span, int64(heap.SpanSweepGen)), 4), s.counterCode(heap.SweepGen))
	isSwept := cond.Let(lag, func(lag *cond.Expr) *cond.Expr {
		return cond.Or(cond.Not(lag), cond.Equal(lag, number(sweptAndCached)))
	})
	start := wordCode(span, goruntime.SpanStart)
	isInside := cond.Less(cond.Sub(p, start), cond.Sub(wordCode(span, goruntime.SpanLimit), start), false)
	return cond.And(cond.And(isSwept, isInside), cond.Let(cond.Quo(cond.Sub(p, start), wordCode(span, goruntime.SpanObjectSize), false), func(i *cond.Expr) *cond.Expr {
		bits := cond.Load(cond.Add(wordCode(span, goruntime.SpanSurvivors), cond.Shr(i, number(3))), 1)
		return cond.BitAnd(cond.Shr(bits, cond.BitAnd(i, number(7))), number(1))
	}))
}

// movedCode is zero unless a pointer may lead into a stack that the goroutine has left. It is then as far from the present one's top.
func movedCode(p, top *cond.Expr, left int64) *cond.Expr {
	number := cond.Const
	return cond.Find(number(abi.LullStackSizes), func(i *cond.Expr) *cond.Expr {
		size := cond.Shl(number(abi.LullSmallestStack), i)
		return cond.Let(cond.Load(cond.Add(cond.Offset(cond.Reg(cond.G), left), cond.Add(i, i)), 2), func(mark *cond.Expr) *cond.Expr {
			// A mark is the stack's start in steps of the smallest size, within 64 MiB, above a bit that is always set.
			start := cond.Mul(cond.Shr(mark, number(1)), number(abi.LullSmallestStack))
			return cond.Let(cond.BitAnd(cond.Sub(p, start), number(abi.LullSmallestStack<<15-1)), func(fromBottom *cond.Expr) *cond.Expr {
				return cond.If(cond.And(mark, cond.Less(fromBottom, size, false)), cond.Add(cond.Sub(top, size), fromBottom), number(0))
			})
		})
	})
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
