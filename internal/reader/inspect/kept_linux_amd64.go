package inspect

import (
	"cmp"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/token/abi"
)

// lull build gives variables slots of their own, and copies those that must stay in registers. Such a
// slot is the variable, except between two calls, where the optimiser may drop a store or move it.

// keptSlots are those that lull build gave to the variables of one function.
type keptSlots map[abi.Variable]abi.Slot

func keptSlotsOf(instance *godwarf.Tree) keptSlots {
	slots := keptSlots{}
	for _, entry := range declarations(instance) {
		name, _ := declaredAs(entry)
		if v, slot, ok := abi.SlotOf(name); ok {
			slots[v] = slot
		}
	}
	return slots
}

func (k keptSlots) piecesOf(entry *godwarf.Tree, typ godwarf.Type) []piece {
	name, line := declaredAs(entry)
	if kept, ok := k[abi.Variable{Name: name, Line: line}]; ok && kept.Fits(typ.Size(), alignmentOf(typ)) {
		return []piece{{span{0, uint64(typ.Size())}, []cell{{slot, int64(kept.At)}}}}
	}
	return nil
}

func alignmentOf(typ godwarf.Type) (align int64) {
	switch typ := godwarf.ResolveTypedef(typ).(type) {
	case *godwarf.StructType:
		for _, field := range typ.Field {
			align = max(align, alignmentOf(field.Type))
		}
		return max(align, 1)
	case *godwarf.ArrayType:
		return alignmentOf(typ.Type)
	case *godwarf.ComplexType:
		return typ.Size() / 2
	}
	return min(max(typ.Size(), 1), wordSize)
}

// hasMovedIn reports whether a kept variable is in its slot. An argument comes in registers.
func (x *binder) hasMovedIn(b *binding) bool {
	if !b.argument {
		return x.isStored(b)
	}
	_, first := declaredAs(x.instance)
	if x.Line <= max(b.line, first) || x.fn.code == nil {
		return false
	}
	for i := x.fn.code.find(x.PC); i < len(x.fn.code) && !x.fn.code[i].isLandmark(); i++ {
		if x.fn.code[i].writes(b.pieces[0].cells[0], b.pieces[0].size()) && x.fn.lineAt(x.instance, i) <= max(b.line, first) {
			return false
		}
	}
	return x.isStored(b)
}

// isStored reports whether a variable's slot has been given its value. With no source, the
// code must have touched the slot by now. And the optimiser drops a store that
// another follows before anything can read it.
func (x *binder) isStored(b *binding) bool {
	own, size := b.pieces[0].cells[0], b.pieces[0].size()
	code, goal := x.fn.code, x.fn.code.find(x.PC)
	if own.kind != slot || size == 0 || goal < 0 {
		return true
	}
	touches := func(in instruction) bool {
		return in.writes(own, size) || in.exposes.kind == slot && own.at <= in.exposes.at && in.exposes.at < own.at+size
	}
	if b.source == nil {
		return isOptimised(x.compiled) || slices.ContainsFunc(code[:goal], touches) || !slices.ContainsFunc(code[goal:], touches)
	}
	end := goal
	for end < len(code) && !code[end].isLandmark() {
		end++
	}
	if !isOptimised(x.compiled) || !slices.ContainsFunc(code[goal:end], touches) {
		return true
	}
	for _, line := range b.source.Timelines {
		index := line.versionAt(x.Line, false)
		stored := index == noVersion || !line.Versions[index].isAssignment()
		for i := 0; i < len(code) && !stored; i++ {
			stored = touches(code[i]) && line.Versions[index].contain(x.fn.lineAt(x.instance, i))
		}
		if !stored {
			return false
		}
	}
	return true
}

// useCopies gives each variable the copy that lull build made of it, as another cell or as its only
// one. For a variable that has escaped, that is a copy of the pointer.
func (x *binder) useCopies() {
	for _, copied := range x.list {
		v, selected, ok := abi.CopyOf(copied.name)
		i := slices.IndexFunc(x.list, func(b binding) bool {
			return b.name == v.Name && b.line == v.Line && b.declared == copied.declared
		})
		if !ok || i < 0 || !copied.resident || len(copied.pieces) != 1 || copied.pieces[0].cells[0].kind != slot || copied.pieces[0].size() != copied.declared.Size() {
			continue
		}
		b, whole := &x.list[i], copied.pieces[0]
		kind := godwarf.ResolveTypedef(copied.typ)
		mayDiffer := is[*godwarf.ArrayType](kind) && !b.captured || selected && !is[*godwarf.PtrType](kind) && !is[*godwarf.InterfaceType](kind)
		if b.resident && b.found() || mayDiffer {
			continue
		}
		var known int64
		for j, p := range b.pieces {
			known += p.size()
			b.pieces[j].cells = append(slices.Clip(p.cells), cell{slot, whole.cells[0].at + int64(p.start)})
		}
		if known < whole.size() || b.unsure {
			b.pieces, b.unsure, b.onlyCopy = copied.pieces, false, true
		}
	}
}

// settled returns where a variable is, given the stores that have been moved past the frame's line.
// A part whose store is late is still in a register, or nowhere.
func (x *binder) settled(whole piece) []piece {
	code, goal, own := x.fn.code, x.fn.code.find(x.PC), whole.cells[0]
	if goal < 0 || code[goal].isCall && x.inCall {
		return []piece{whole}
	}
	for i := goal - 1; i >= 0 && !code[i].isLandmark() && !code[i+1].joins; i-- {
		if code[i].writes(own, whole.size()) && x.fn.lineAt(x.instance, i) > x.Line {
			return nil
		}
	}
	var late []piece
	for i := goal; i < len(code) && !code[i].isLandmark() && (i == goal || !code[i].joins); i++ {
		in := &code[i]
		if line := x.fn.lineAt(x.instance, i); !in.writes(own, whole.size()) || line >= x.Line {
			continue
		}
		p := piece{span: span{uint64(max(in.to.at-own.at, 0)), uint64(min(in.to.at+in.size-own.at, whole.size()))}}
		if in.from.kind == register && in.size <= wordSize && !slices.ContainsFunc(code[goal:i], func(before instruction) bool { return before.writes(in.from, wordSize) }) {
			p.cells = []cell{in.from}
		}
		if slices.ContainsFunc(late, func(other piece) bool { return other.overlaps(p.span) }) {
			return nil
		}
		late = append(late, p)
	}
	slices.SortFunc(late, func(a, b piece) int { return cmp.Compare(a.start, b.start) })
	var pieces []piece
	var end uint64
	for _, p := range append(late, piece{span: span{whole.end, whole.end}}) {
		if p.start > end {
			pieces = append(pieces, piece{span{end, p.start}, []cell{{slot, own.at + int64(end)}}})
		}
		if end = p.end; p.cells != nil {
			pieces = append(pieces, p)
		}
	}
	return x.usable(pieces)
}
