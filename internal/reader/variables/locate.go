package variables

import (
	"debug/dwarf"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/reader/history"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/symbols"
)

// The DWARF of optimised Go goes on naming a slot or a register after another value has
// taken it, or after the variable has been given a new value, and it often misses the slot
// that does hold an argument. So lull takes from it only which values are a variable's at
// some time. The machine code says where each of those is, and the source, or what lull
// build kept of it, says which of them a line sees.

// A query asks where one variable of one frame is.
type query struct {
	instance, entry *godwarf.Tree
	typ             godwarf.Type // of the pointer, if the variable has escaped
	pc              uint64       // of the instruction that is about to run, or is running
	line            int
	inCall, escaped bool
	history         *history.Variable // nil if the variable's source is not to be had
}

// claimsOn returns all that the DWARF says of a variable. A single location is a claim on the whole function.
func claimsOn(fn *symbols.Func, entry *godwarf.Tree, form shape) []claim {
	switch location := entry.Val(dwarf.AttrLocation).(type) {
	case []byte:
		return []claim{{Span{fn.Entry, fn.End}, form.place(location)}}
	case int64:
		lists, isVersion5 := fn.Unit.LocationLists()
		list := lists[min(location, int64(len(lists))):]
		if isVersion5 {
			return readClaims(list, fn.Entry, form.place)
		}
		return readOlderClaims(list, fn.Entry, form.place)
	}
	return nil
}

// shapeOf is for a variable that the optimiser may have taken apart.
func shapeOf(fn *symbols.Func, typ godwarf.Type) shape {
	if fn.Unit.Optimised {
		return shape{uint64(typ.Size()), splitWords(typ, 0), fieldsOf(typ, 0)}
	}
	return wholeShape(typ)
}

func wholeShape(typ godwarf.Type) shape {
	return shape{size: uint64(typ.Size()), fields: fieldsOf(typ, 0)}
}

// onlySlot returns that of a variable which is in memory for all of its life. One place for the whole
// function does not show that by itself: it may be only where the variable's first value came.
func (f *function) onlySlot(entry *godwarf.Tree, typ godwarf.Type) (Piece, bool) {
	location, _ := entry.Val(dwarf.AttrLocation).([]byte)
	pieces := shape{size: uint64(typ.Size())}.place(location)
	if len(location) == 0 || len(pieces) != 1 || pieces[0].Cells[0].Kind != machine.Slot {
		return Piece{}, false
	}
	return pieces[0], shapeOf(f.Func, typ).words == nil || f.exposesSlot(pieces[0].Cells[0], typ.Size())
}

// locate returns the pieces of a variable that can be found.
func (f *function) locate(q query) []Piece {
	claims := claimsOn(f.Func, q.entry, shapeOf(f.Func, q.typ))
	switch own, isInMemory := f.onlySlot(q.entry, q.typ); {
	case isInMemory && f.sharesSlot(q, own):
		return nil
	case isInMemory && !f.isEntering(q) && !f.exposesSlot(own.Cells[0], q.typ.Size()) && f.mayBeAddressed(q):
		return nil
	case isInMemory:
		return []Piece{own}
	case !f.isOptimised():
		if q.inCall {
			q.pc++ // an argument's slot may be named only from the return on
		}
		return claimedAt(claims, q.pc)
	case f.code == nil:
		return nil
	}
	var parts []Span
	for _, c := range claims {
		for _, p := range c.pieces {
			if !slices.Contains(parts, p.Span) {
				parts = append(parts, p.Span)
			}
		}
	}
	slices.SortFunc(parts, func(a, b Span) int { return int(a.Start) - int(b.Start) })
	return f.follow(q, parts, claims)
}

func claimedAt(claims []claim, pc uint64) []Piece {
	if i := slices.IndexFunc(claims, func(c claim) bool { return c.Contains(pc) }); i >= 0 {
		return claims[i].pieces
	}
	return nil
}

// sharesSlot reports whether a large variable's slot has gone to one that is declared
// later. The optimiser overlays those whose lives do not overlap.
func (f *function) sharesSlot(q query, own Piece) bool {
	const largestUnshared = 3 * wordSize
	if own.Size() <= largestUnshared || own.Cells[0].IsHome() || !f.isOptimised() {
		return false
	}
	_, declared := declaredAs(q.entry)
	return slices.ContainsFunc(declarations(q.instance), func(other *godwarf.Tree) bool {
		location, _ := other.Val(dwarf.AttrLocation).([]byte)
		_, line := declaredAs(other)
		return declared < line && line <= q.line && slices.ContainsFunc(shape{}.place(location), func(p Piece) bool { return p.Cells[0] == own.Cells[0] })
	})
}
