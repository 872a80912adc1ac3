package variables

import (
	"debug/dwarf"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/regnum"

	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/symbols"
)

var integerArguments = []int64{
	regnum.AMD64_Rax, regnum.AMD64_Rbx, regnum.AMD64_Rcx, regnum.AMD64_Rdi, regnum.AMD64_Rsi,
	regnum.AMD64_R8, regnum.AMD64_R9, regnum.AMD64_R10, regnum.AMD64_R11,
}

const floatArguments = 15

// An assigner gives arguments their places, as Go's internal ABI does.
type assigner struct {
	integers, floats int // the registers that are taken
	pieces           []Piece
}

// arguments returns them in order. Generic code is passed its dictionary after any receiver, and that is nil here.
func (f *function) arguments() (list []*godwarf.Tree) {
	for _, entry := range f.instances[f.Offset].Children {
		if isResult, _ := entry.Val(dwarf.AttrVarParam).(bool); entry.Tag == dwarf.TagFormalParameter && !isResult {
			if name, _ := declaredAs(entry); name != DictionaryName {
				list = append(list, entry)
			}
		}
	}
	// A literal finds the dictionary in its closure.
	switch {
	case !strings.Contains(f.Name, "[go.shape.") || places.IsLiteral(f.Func) || places.IsLoopBody(f.Func):
		return list
	case symbols.ReceiverName(f.Name) != "" && len(list) > 0:
		return slices.Insert(list, 1, nil)
	}
	return slices.Insert(list, 0, nil)
}

// A passing is how one value goes to or from a function.
type passing struct {
	entry  *godwarf.Tree
	typ    godwarf.Type
	pieces []Piece
}

func alignUp(offset, align int64) int64 { return (offset + align - 1) / align * align }

// pass places some values, from an offset of the stack on, and returns the end of those that go there. It gives nil if a type cannot be read.
func (f *function) pass(entries []*godwarf.Tree, onStack int64) (all []passing, end int64) {
	var taken assigner
	for _, entry := range entries {
		typ := wordType
		if entry != nil {
			typ = typeOf(f.Func, entry)
		}
		if typ == nil {
			return nil, 0
		}
		next := assigner{integers: taken.integers, floats: taken.floats}
		if typ.Size() > 0 && next.assign(typ, 0) {
			taken = next
		} else {
			onStack = alignUp(onStack, alignmentOf(typ))
			next.pieces = wholeIn(machine.Cell{Kind: machine.Slot, At: onStack}, typ.Size())
			onStack += typ.Size()
		}
		all = append(all, passing{entry, typ, next.pieces})
	}
	return all, alignUp(onStack, wordSize)
}

// passedIn returns where a caller puts one of a function's arguments.
func (f *function) passedIn(argument *godwarf.Tree) []Piece {
	if argument != nil && argument.Val(dwarf.AttrName) == DictionaryName {
		argument = nil // as arguments has it
	}
	all, _ := f.pass(f.arguments(), 0)
	if i := slices.IndexFunc(all, func(p passing) bool { return p.entry == argument }); i >= 0 {
		return all[i].pieces
	}
	return nil
}

// DictionaryRegister returns the one in which generic code is passed its dictionary, or the zero Cell.
func (f *Finder) DictionaryRegister(compiled *symbols.Func) machine.Cell {
	fn := f.function(compiled)
	if fn == nil || !fn.listsReceiver() {
		return machine.Cell{}
	}
	if pieces := fn.passedIn(nil); pieces != nil && pieces[0].Cells[0].Kind == machine.Register {
		return pieces[0].Cells[0]
	}
	return machine.Cell{}
}

// listsReceiver reports false for a method whose first argument in the DWARF is of another type.
func (f *function) listsReceiver() bool {
	receiver, list := strings.Trim(symbols.ReceiverName(f.Name), "(*)"), f.arguments()
	if receiver == "" {
		return true
	}
	if len(list) == 0 || list[0] == nil {
		return false
	}
	typ := typeOf(f.Func, list[0])
	if parameter, ok := typ.(*godwarf.ParametricType); ok {
		typ = parameter.Type
	}
	return typ != nil && strings.HasSuffix(symbols.WithoutTypeArguments(typ.Common().Name, ""), "."+receiver)
}

// homes returns the slot that a caller reserves for each argument. Those of the
// arguments that come in registers follow all that goes on the stack, either way.
func (f *function) homes() []passing {
	var results []*godwarf.Tree
	for _, entry := range f.instances[f.Offset].Children {
		name, _ := declaredAs(entry)
		isRepeated := slices.ContainsFunc(results, func(other *godwarf.Tree) bool { return other.Val(dwarf.AttrName) == name })
		if entry.Val(dwarf.AttrVarParam) == true && !isRepeated {
			results = append(results, entry)
		}
	}
	all, end := f.pass(f.arguments(), 0)
	_, end = f.pass(results, end)
	for i, p := range all {
		if p.pieces[0].Cells[0].Kind == machine.Register {
			end = alignUp(end, alignmentOf(p.typ))
			all[i].pieces = wholeIn(machine.Cell{Kind: machine.Slot, At: end}, p.typ.Size())
			end += p.typ.Size()
		}
	}
	return all
}

func (f *function) homeOf(argument *godwarf.Tree) (machine.Cell, bool) {
	all := f.homes()
	if i := slices.IndexFunc(all, func(p passing) bool { return p.entry == argument }); i >= 0 {
		return all[i].pieces[0].Cells[0], true
	}
	return machine.Cell{}, false
}

// assign reports false if a value cannot go in registers.
func (a *assigner) assign(typ godwarf.Type, offset uint64) bool {
	size, parts, isFloat := uint64(typ.Size()), uint64(1), false
	switch typ := underlying(typ).(type) {
	case *godwarf.StringType, *godwarf.SliceType, *godwarf.InterfaceType:
		parts = size / wordSize
	case *godwarf.FloatType:
		isFloat = true
	case *godwarf.ComplexType:
		parts, isFloat = 2, true
	case *godwarf.ArrayType:
		return typ.Count == 0 || typ.Count == 1 && a.assign(typ.Type, offset)
	case *godwarf.StructType:
		return !slices.ContainsFunc(typ.Field, func(field *godwarf.StructField) bool { return !a.assign(field.Type, offset+uint64(field.ByteOffset)) })
	}
	for at := offset; at < offset+size; at += size / parts {
		c := machine.Cell{Kind: machine.Register}
		switch {
		case isFloat && a.floats < floatArguments:
			c.At = regnum.AMD64_XMM0 + int64(a.floats)
			a.floats++
		case !isFloat && a.integers < len(integerArguments):
			c.At = integerArguments[a.integers]
			a.integers++
		default:
			return false
		}
		a.pieces = append(a.pieces, Piece{Span{at, at + size/parts}, []machine.Cell{c}})
	}
	return true
}

// arrival returns the value in which a part of an argument came, if the DWARF and the ABI agree. The DWARF alone
// may name another argument that is later assigned to this one, and the ABI needs it to list every argument.
func (f *function) arrival(t *trail, argument *godwarf.Tree, part Span) datum {
	for _, p := range f.passedIn(argument) {
		c := p.Cells[0]
		if c.Kind == machine.Slot {
			c.At += int64(part.Start)
		} else if p.Start != part.Start {
			continue
		}
		if place := t.placeOf(c); place >= 0 && t.isNamed(t.starts[0][place]) {
			return t.starts[0][place]
		}
	}
	return datum{}
}

// losesInGrowing reports whether the call that grows the stack spoils the register of an argument. A function that uses none need not save them.
func (f *function) losesInGrowing(c machine.Cell) bool {
	grows := slices.IndexFunc(f.code, func(in machine.Instruction) bool { return strings.HasPrefix(in.Callee, "runtime.morestack") })
	return grows >= 0 && c.Kind == machine.Register && !slices.ContainsFunc(f.code[grows+1:], func(in machine.Instruction) bool { return in.To == c })
}

// pinnedIn returns the slot of an argument whose address is taken, and whether the function itself stores it there.
func (f *function) pinnedIn(argument *godwarf.Tree, typ godwarf.Type) (home machine.Cell, isStored, ok bool) {
	passed := f.passedIn(argument)
	if len(passed) == 0 {
		return home, false, false
	}
	first := passed[0]
	if first.Cells[0].Kind == machine.Slot {
		claimed := claimedAt(claimsOn(f.Func, argument, wholeShape(typ)), f.Entry)
		return first.Cells[0], false, len(claimed) > 0 && claimed[0].Start == 0 && claimed[0].Cells[0] == first.Cells[0]
	}
	claimed := claimedAt(claimsOn(f.Func, argument, shapeOf(f.Func, typ)), f.Entry)
	if len(claimed) > 0 && claimed[0].Start == first.Start && claimed[0].Cells[0] != first.Cells[0] {
		return home, false, false
	}
	held := []machine.Cell{first.Cells[0]}
	for i := range f.code {
		in := &f.code[i]
		isCopy := slices.Contains(held, in.From)
		if isCopy && in.To.IsHome() {
			return machine.Cell{Kind: machine.Slot, At: in.To.At - int64(first.Start)}, true, true
		}
		if held = slices.DeleteFunc(held, func(c machine.Cell) bool { return in.Writes(c, 1) }); isCopy && in.To != (machine.Cell{}) {
			held = append(held, in.To)
		}
		if in.Joins || len(in.Next) == 0 {
			break
		}
	}
	return home, false, false
}

// mayHaveComeAs reports whether a part of a variable can have the value that an argument brought in a cell. The compiler
// reuses its record of a value that it has dropped, name and all, often for a word of an argument.
func (f *function) mayHaveComeAs(c machine.Cell, typ godwarf.Type, part Span) bool {
	for _, argument := range f.arguments() {
		if argument == nil {
			continue
		}
		for _, p := range f.passedIn(argument) {
			offset := p.Start
			if inside := c.At - p.Cells[0].At; c.Kind == machine.Slot && p.Cells[0].Kind == machine.Slot && 0 <= inside && inside < p.Size() {
				offset = uint64(inside)
			} else if c != p.Cells[0] {
				continue
			} else if p.Size() != int64(part.End-part.Start) {
				return false
			}
			own, ownIsPointer := wordAt(typ, part.Start)
			other, otherIsPointer := wordAt(typeOf(f.Func, argument), offset)
			return ownIsPointer == otherIsPointer && (own == nil || other == nil || own == other)
		}
	}
	return true
}

// target tells apart what pointers lead to: each struct, all numbers, and nil for the rest.
func target(typ godwarf.Type) godwarf.Type {
	if strings.Contains(typ.Common().Name, "go.shape.") {
		return nil
	}
	switch typ := underlying(typ).(type) {
	case *godwarf.StructType:
		return typ
	case *godwarf.IntType, *godwarf.UintType:
		return wordType
	}
	return nil
}

// wordAt reports whether a type has a pointer at an offset, and to what if that is known.
func wordAt(typ godwarf.Type, offset uint64) (to godwarf.Type, isPointer bool) {
	switch typ := underlying(typ).(type) {
	case *godwarf.StructType:
		for _, field := range typ.Field {
			if inside := offset - uint64(field.ByteOffset); inside < uint64(field.Type.Size()) {
				return wordAt(field.Type, inside)
			}
		}
	case *godwarf.ArrayType:
		return wordAt(typ.Type, offset%uint64(max(typ.Type.Size(), 1)))
	case *godwarf.StringType:
		if offset == 0 {
			return wordType, true
		}
	case *godwarf.SliceType:
		if offset == 0 {
			return target(typ.ElemType), true
		}
	case *godwarf.PtrType:
		return target(typ.Type), true
	case *godwarf.InterfaceType, *godwarf.MapType, *godwarf.ChanType, *godwarf.FuncType:
		return nil, true
	}
	return nil, false
}
