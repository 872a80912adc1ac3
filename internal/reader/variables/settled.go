package variables

import (
	"cmp"
	"slices"

	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/symbols"
)

// Stores to kept variables are in the source's order. But the compiler may move a line's arithmetic
// ahead of earlier lines' stores, and that is where the line's breakpoint is.

// settled returns where a kept variable is, given the stores that should have been made by now. A part whose
// store is late is still in a register, or nowhere. A slot that is empty may be filled on the frame's own line.
func (x *lister) settled(v *Variable, own machine.Cell, size int64, isEmpty bool) []Piece {
	var late []Piece
	if !x.InCall || !x.fn.code[x.goal].IsCall {
		var ok bool
		if late, ok = x.lateStores(v, own, size, isEmpty); !ok {
			return nil
		}
	}
	slices.SortFunc(late, func(a, b Piece) int { return cmp.Compare(a.Start, b.Start) })
	var pieces []Piece
	var known uint64
	for _, p := range append(late, Piece{Span: Span{uint64(size), uint64(size)}}) {
		if p.Start > known && !isEmpty {
			pieces = append(pieces, Piece{Span{known, p.Start}, []machine.Cell{{Kind: machine.Slot, At: own.At + int64(known)}}})
		}
		if known = p.End; p.Cells != nil {
			pieces = append(pieces, p)
		}
	}
	return x.usable(pieces)
}

// lateStores reports false if nothing can be known of the slot.
func (x *lister) lateStores(v *Variable, own machine.Cell, size int64, isEmpty bool) (late []Piece, ok bool) {
	code := x.fn.code
	first, _ := code.StraightFrom(x.goal)
	for i := first; i < x.goal; i++ {
		if code[i].Writes(own, size) && x.isEarly(v, i) {
			return nil, false
		}
	}
	for i := x.goal; i <= x.fn.blocks.Last(x.fn.blocks.Of[x.goal]); i++ {
		in := &code[i]
		if !touches(in, own, size) {
			continue
		}
		if order := x.order(i); order > 0 || order == 0 && !isEmpty || x.isInLoopHeader(v, i) {
			continue
		}
		if !in.Writes(own, size) {
			if isKeeper := i+1 < len(code) && code[i+1].To.Kind == machine.Slot && code[i+1].From == in.To; isKeeper || isEmpty || !x.mayUseAddress(i) {
				continue
			}
			return nil, false // it may be changed through that address
		}
		p := Piece{Span: Span{uint64(max(in.To.At-own.At, 0)), uint64(min(in.To.At+in.Size-own.At, size))}}
		if in.From.Kind == machine.Register && in.Size <= wordSize &&
			!slices.ContainsFunc(code[x.goal:i], func(before machine.Instruction) bool { return before.Writes(in.From, wordSize) }) {
			p.Cells = []machine.Cell{in.From}
		}
		switch j := slices.IndexFunc(late, func(other Piece) bool { return other.Overlaps(p.Span) }); {
		case j < 0:
			late = append(late, p)
		case x.order(i) < 0: // else the frame's line goes on to assign it
			return nil, false
		}
	}
	return late, true
}

// isEarly reports whether a store that has been made should be yet to come: it is a later line's, or
// the frame's own line's. A line that declares the variable, or heads its loop, goes on after assigning it.
// The arguments of an inlined call are stored on its caller's line, before any of its own lines.
func (x *lister) isEarly(v *Variable, store int) bool {
	order := x.order(store)
	isPassing := v.Argument && x.fn.lineAt(x.instance, store) == 0
	return order > 0 || order == 0 && !isPassing && !x.InCall && x.Line > v.Line && !x.isInLoopHeader(v, store)
}

// mayUseAddress reports false for an instruction that takes a slot's address for nothing, as a barrier can in a loop.
func (x *lister) mayUseAddress(exposure int) bool {
	code := x.fn.code
	address := code[exposure].To
	for i := exposure + 1; i <= x.fn.blocks.Last(x.fn.blocks.Of[exposure]); i++ {
		if code[i].Spoils>>address.At&1 != 0 { // a call or a string instruction, which names no register that it reads
			return x.order(i) < 0 || code.WillRead(address, exposure+1)
		}
		if code[i].Writes(address, wordSize) {
			break
		}
	}
	return code.WillRead(address, exposure+1)
}

// order is negative for an instruction of an earlier line than the frame is on, and positive for one
// of a later line. Within a call that is inlined, it goes by the lines of that.
func (x *lister) order(i int) int {
	own := slices.Clone(x.fn.table.CallsAt(x.At))
	for depth := range own {
		if own[depth].Func == x.Func {
			own[depth].Line = x.Line
		}
	}
	return orderOf(x.fn.table.CallsAt(x.fn.code[i].PC), own)
}

// orderOf compares two places in one compiled function, by the outermost call in which their lines differ.
func orderOf(other, own []symbols.Call) int {
	for depth := 1; depth <= min(len(own), len(other)); depth++ {
		a, b := other[len(other)-depth], own[len(own)-depth]
		if a.Func != b.Func {
			break
		}
		if a.Line != b.Line {
			return a.Line - b.Line
		}
	}
	return 0
}

// isInLoopHeader reports whether an instruction is of a for statement's last clause, which runs after the lines below it.
func (x *lister) isInLoopHeader(v *Variable, i int) bool {
	if v.Source == nil {
		return false
	}
	line := x.fn.lineAt(x.instance, i)
	for _, timeline := range v.Source.Timelines {
		for _, version := range timeline.Versions {
			if version.Crowded && version.Contain(line) {
				return true
			}
		}
	}
	return false
}
