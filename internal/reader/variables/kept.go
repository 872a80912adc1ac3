package variables

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/token/abi"
)

// lull build pins each variable to a slot of its own, or keeps a copy of it in one: see package
// keep. No store to such a slot is dropped, and they are made in the source's order.

// A keeper is a variable that lull build added to keep another.
type keeper struct {
	how   abi.Keeping
	name  string
	entry *godwarf.Tree
	typed *godwarf.Tree // that of its abi.Type, or nil
}

// keepers are those of one function, by the variables that they keep.
type keepers map[abi.Variable]keeper

func keepersIn(instance *godwarf.Tree) keepers {
	all := keepers{}
	for _, entry := range declarations(instance) {
		name, _ := declaredAs(entry)
		how, v, ok := abi.Kept(name)
		if !ok {
			continue
		}
		k := all[v]
		if how == abi.Type {
			k.typed = entry
		} else {
			k.how, k.name, k.entry = how, name, entry
		}
		all[v] = k
	}
	maps.DeleteFunc(all, func(_ abi.Variable, k keeper) bool { return k.entry == nil })
	return all
}

func keyOf(v *Variable) abi.Variable {
	switch {
	case v.Captured:
		return abi.Variable{Name: v.Name}
	case v.Source != nil:
		return abi.Variable{Name: v.Name, Line: v.Source.Declared}
	}
	return abi.Variable{Name: v.Name, Line: v.Line}
}

// isNote reports whether a variable is one in which lull build notes a fact for a reader: a stamp, or the owner of a loop's body.
func isNote(name string) bool { return name == abi.LullStampName || name == abi.LullOwnerName }

// addNotes adds the notes that the DWARF does not show here. A note keeps its slot outside its block, and a
// block's addresses leave out the calls that are inlined in it.
func (x *lister) addNotes() {
	for _, entry := range declarations(x.instance) {
		name, line := declaredAs(entry)
		isFunctions := slices.Contains(x.instance.Children, entry)
		if !isNote(name) || x.has(name, line) || line > x.Line && !isFunctions {
			continue
		}
		if v, ok := x.variableOf(entry); ok {
			if isFunctions {
				v.Depth = 1
			}
			x.insert(v)
		}
	}
}

// addKept adds the captured variables that the DWARF leaves out.
func (x *lister) addKept() {
	_, first := declaredAs(x.instance)
	for _, key := range slices.SortedFunc(maps.Keys(x.keepers), func(a, b abi.Variable) int { return strings.Compare(b.Name, a.Name) }) {
		if key.Line == 0 && !abi.IsAdded(key.Name) && !slices.ContainsFunc(x.found, func(v Variable) bool { return v.Captured && v.Name == key.Name }) {
			x.found = slices.Insert(x.found, 0, Variable{Name: key.Name, Line: first, Depth: 1, Captured: true})
		}
	}
}

// findKept gives a variable the pieces that lull build has kept, and reports whether they are all that is to be had.
func (x *lister) findKept(v *Variable) bool {
	k, ok := x.keepers[keyOf(v)]
	switch {
	case x.goal < 0:
		return false
	case !x.fn.isOptimised(): // where the DWARF is right
		if ok && (k.how == abi.Mark || k.how == abi.Address && !v.Captured) {
			v.home = pinned
		}
		if ok && k.how == abi.Address && v.Escaped { // in generic code, only the keeper says which type it has
			v.Declared = cmp.Or(typeOf(x.Compiled, k.entry), v.Declared)
		}
		return false
	case !ok && isNote(v.Name):
		if own, ok := x.fn.slotOf(v.entry, wordSize); ok && x.isFilled(v, own, wordType) {
			v.Pieces = wholeIn(own, wordSize)
		}
		return true
	case !ok:
		return false
	}
	if k.typed != nil {
		own, isInSlot := x.fn.slotOf(k.typed, 2*wordSize)
		if isInSlot && x.isFilled(v, own, wordType) && !x.fn.code[x.goal].HasLeftFrame {
			v.PointerType = own
		}
	}
	switch k.how {
	case abi.Mark:
		return v.entry != nil && x.findMarked(v)
	case abi.Address:
		return x.findAddressed(v, k)
	case abi.Copy:
		return x.findCopy(v, k)
	}
	return x.findOld(v, k)
}

func wholeIn(own machine.Cell, size int64) []Piece {
	return []Piece{{Span{0, uint64(size)}, []machine.Cell{own}}}
}

// slotOf returns the one slot that the DWARF gives to a variable whose address is taken.
func (f *function) slotOf(entry *godwarf.Tree, size int64) (machine.Cell, bool) {
	return slotOf(f.Func, entry, size)
}

func slotOf(fn *symbols.Func, entry *godwarf.Tree, size int64) (own machine.Cell, ok bool) {
	for _, c := range claimsOn(fn, entry, shape{size: uint64(size)}) {
		if len(c.pieces) != 1 || c.pieces[0].Size() != size || c.pieces[0].Cells[0].Kind != machine.Slot || ok && c.pieces[0].Cells[0] != own {
			return own, false
		}
		own, ok = c.pieces[0].Cells[0], true
	}
	return own, ok
}

func (x *lister) findMarked(v *Variable) bool {
	if v.Escaped {
		return false
	}
	if v.Argument && !x.Inlined() {
		return x.findArgument(v)
	}
	own, ok := x.fn.slotOf(v.entry, v.Declared.Size())
	if !ok {
		return false
	}
	v.home, v.Pieces = pinned, x.settled(v, own, v.Type.Size(), !x.isFilled(v, own, v.Type))
	return true
}

// findArgument takes a pinned one, which is stored in its own slot as the function begins.
func (x *lister) findArgument(v *Variable) bool {
	own, isStored, ok := x.fn.pinnedIn(v.entry, v.Type)
	if !ok {
		return false
	}
	isEmpty := isStored && !x.isFilled(v, own, v.Type)
	if v.Pieces = x.settled(v, own, v.Type.Size(), isEmpty); !isEmpty {
		v.home = pinned
	}
	return covers(v.Pieces, v.Type)
}

// A pointer is what lull build stored the address of a variable in.
type pointer struct {
	own machine.Cell
	// to is zero unless the variable is in this frame.
	to machine.Cell
}

func (f *function) pointerIn(entry *godwarf.Tree) (p pointer, ok bool) {
	if p.own, ok = f.slotOf(entry, wordSize); !ok {
		return p, false
	}
	for i := range f.code {
		if store := &f.code[i]; store.To == p.own && store.From.Kind == machine.Register {
			// The address of a slot is worked out afresh wherever it is needed, just before.
			first, _ := f.code.StraightFrom(i)
			for j := i - 1; j >= first; j-- {
				if f.code[j].Writes(store.From, wordSize) {
					p.to = cmp.Or(p.to, f.code[j].Exposes)
					break
				}
			}
		}
	}
	return p, true
}

func (x *lister) findAddressed(v *Variable, k keeper) bool {
	p, ok := x.fn.pointerIn(k.entry)
	typ := typeOf(x.Compiled, k.entry)
	if !ok || typ == nil {
		return false
	}
	// It is stored after the variable, so it proves that an argument has moved in.
	isStored := x.isFilled(v, p.own, wordType)
	if !isStored && (p.to == machine.Cell{} || v.Captured) {
		return false
	}
	if !isStored && v.Argument { // it is on its way from the registers, unless it came on the stack or the call is inlined
		v.Pieces = x.settled(v, p.to, pointee(typ).Size(), !x.Inlined() || !x.isFilled(v, p.to, pointee(typ)))
		return !v.Escaped && covers(v.Pieces, v.Type)
	}
	if v.home = pinned; v.Type == nil {
		v.Type = pointee(typ)
	}
	if p.to != (machine.Cell{}) {
		v.Declared, v.Escaped, v.Pieces = v.Type, false, x.settled(v, p.to, v.Type.Size(), !isStored && !x.isFilled(v, p.to, v.Type))
		return true
	}
	v.Pieces = x.withEquals(wholeIn(p.own, wordSize), v, typ)
	v.Declared, v.Escaped = typ, true
	return true
}

// covers reports whether some pieces have all of a variable but its padding.
func covers(pieces []Piece, typ godwarf.Type) bool {
	words := splitWords(typ, 0)
	return len(pieces) > 0 && !slices.ContainsFunc(words, func(word Span) bool {
		return !slices.ContainsFunc(pieces, func(p Piece) bool { return p.Contains(word.Start) })
	})
}

func (x *lister) findCopy(v *Variable, k keeper) bool {
	typ := typeOf(x.Compiled, k.entry)
	if typ == nil {
		return false
	}
	own, ok := x.fn.slotOf(k.entry, typ.Size())
	if address, isAddressed := x.keepers[abi.Variable{Name: k.name}]; isAddressed {
		p, _ := x.fn.pointerIn(address.entry)
		own, ok = p.to, p.to != machine.Cell{}
	}
	if !ok {
		return false
	}
	pieces := x.settled(v, own, typ.Size(), !x.isFilled(v, own, typ))
	if !covers(pieces, typ) && typ.Size() > 0 && (len(pieces) == 0 || v.Argument && x.Line <= v.Line) {
		return false
	}
	if !v.Escaped {
		pieces = x.withEquals(pieces, v, typ)
	}
	if v.Type == nil || v.Escaped {
		v.Type = typ
	}
	v.Declared, v.Escaped, v.home, v.Pieces = v.Type, false, copied, pieces
	return true
}

// withEquals adds to the pieces of a copy the cells in which the code itself has the same
// values. A pointer in one of those may be in use, and so known to the collector.
func (x *lister) withEquals(pieces []Piece, v *Variable, typ godwarf.Type) (all []Piece) {
	form := shapeOf(x.Compiled, typ)
	if v.entry == nil || form.words == nil || len(pieces) != 1 || pieces[0].Size() != typ.Size() || pieces[0].Cells[0].Kind != machine.Slot {
		return pieces
	}
	own := pieces[0].Cells[0]
	others := slices.DeleteFunc(x.fn.slotsFor(claimsOn(x.Compiled, v.entry, form)), func(c machine.Cell) bool {
		return c.IsHome() && (!v.Argument || x.fn.exposes(c.At-3*wordSize, c.At+1))
	})
	for i, word := range form.words {
		slot := machine.Cell{Kind: machine.Slot, At: own.At + int64(word.Start)}
		cells := []machine.Cell{slot}
		if n := x.fn.number(int64(word.End-word.Start), append(slices.Clip(others), slot)); n != nil {
			if state := n.before(x.goal); state != nil && state[n.placeOf(slot)].kind != fixed {
				cells = append(slices.DeleteFunc(n.cellsOf(state[n.placeOf(slot)], state), func(c machine.Cell) bool { return c == slot }), slot)
			}
		}
		all = append(all, Piece{word, cells})
		// Padding has no other cell.
		end := uint64(typ.Size())
		if i+1 < len(form.words) {
			end = form.words[i+1].Start
		}
		if word.End < end {
			all = append(all, Piece{Span{word.End, end}, []machine.Cell{{Kind: machine.Slot, At: own.At + int64(word.End)}}})
		}
	}
	return x.usable(all)
}
