package inspect

import (
	"debug/dwarf"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/reader"
	"github.com/go-delve/delve/pkg/proc"
)

// The DWARF of optimised Go is right about registers, but not about the stack. It
// goes on naming a slot after another value has taken it, or after the variable has
// been given a new value, and it often misses the slot that does hold an argument.
// So this file takes from the DWARF only where each value appears, and follows the
// value from there through the machine code. The source, or what Annotate kept of it,
// says which assignments have left no trace in that code.

// A function is one compiled function, with all that is inlined into it.
type function struct {
	*proc.Function
	symbols   *symbols
	code      code // nil if it could not be decoded
	instances map[dwarf.Offset]*godwarf.Tree
	lines     map[dwarf.Offset][]int // by instance
}

// maxFunctions bounds those that one build remembers.
const maxFunctions = 512

func (s *symbols) analyse(fn *proc.Function) (*function, error) {
	if f := s.functions[fn.Entry]; f != nil {
		return f, nil
	}
	tree, err := godwarf.LoadTree(instanceOf(fn), dwarfOf(s.info), s.exe.bias)
	if err != nil {
		return nil, err
	}
	bytes := make([]byte, fn.End-fn.Entry)
	if _, err := s.exe.ReadMemory(bytes, fn.Entry); err != nil {
		return nil, err
	}
	f := &function{fn, s, decodeFunction(bytes, fn.Entry), map[dwarf.Offset]*godwarf.Tree{}, map[dwarf.Offset][]int{}}
	var visit func(*godwarf.Tree)
	visit = func(node *godwarf.Tree) {
		if node.Tag == dwarf.TagSubprogram || node.Tag == dwarf.TagInlinedSubroutine {
			f.instances[node.Offset] = node
		}
		for _, child := range node.Children {
			visit(child)
		}
	}
	visit(tree)
	if len(s.functions) >= maxFunctions {
		clear(s.functions)
	}
	s.functions[fn.Entry] = f
	return f, nil
}

// declarations returns the variables of one instance, without those inlined into it.
func declarations(node *godwarf.Tree) (entries []*godwarf.Tree) {
	for _, child := range node.Children {
		switch child.Tag {
		case dwarf.TagVariable, dwarf.TagFormalParameter:
			entries = append(entries, child)
		case dwarf.TagLexDwarfBlock:
			entries = append(entries, declarations(child)...)
		}
	}
	return entries
}

func declaredAs(entry *godwarf.Tree) (name string, line int) {
	name, _ = entry.Val(dwarf.AttrName).(string)
	number, _ := entry.Val(dwarf.AttrDeclLine).(int64)
	return name, int(number)
}

// A query asks where one variable of one frame is.
type query struct {
	instance, entry *godwarf.Tree
	typ             godwarf.Type // of the pointer, if the variable has escaped
	pc              uint64       // of the instruction that is about to run, or is running
	line            int
	inCall          bool
	// assignments returns the statements that give the variable a new value.
	assignments func() []assignment
}

// locate returns the pieces of a variable that can be found.
func (f *function) locate(q query) (pieces []piece) {
	form := shape{size: uint64(q.typ.Size())}
	lists := locationListsOf(f.symbols.info)
	var claims []claim
	switch location := q.entry.Val(dwarf.AttrLocation).(type) {
	case []byte: // one place for all of the function
		if pieces = form.place(location); len(pieces) == 1 && f.sharesSlot(q, pieces[0]) {
			return nil
		}
		return pieces
	case int64:
		if isOptimised(f.Function) {
			form.words = splitWords(q.typ, 0)
		}
		claims = readClaims(lists[min(location, int64(len(lists))):], f.Entry, form.place)
	}
	if !isOptimised(f.Function) {
		if q.inCall {
			q.pc++ // an argument's slot may be named only from the return on
		}
		if i := slices.IndexFunc(claims, func(c claim) bool { return c.contains(q.pc) }); i >= 0 {
			return claims[i].pieces
		}
		return nil
	}
	if f.code == nil || claims == nil {
		return nil
	}
	var parts []span
	for _, c := range claims {
		for _, p := range c.pieces {
			if !slices.Contains(parts, p.span) {
				parts = append(parts, p.span)
			}
		}
	}
	slices.SortFunc(parts, func(a, b span) int { return int(a.start) - int(b.start) })
	_, declared := declaredAs(q.entry)
	history := historyOf(q.assignments(), declared, q.line)
	for _, part := range parts {
		t := newTrail(f.code, part, claims)
		if t.history, t.declared = history, declared; !history.constant {
			t.lines = f.linesOf(q.instance)
		}
		if cells := t.follow(f.code.find(q.pc)); cells != nil {
			pieces = append(pieces, piece{part, cells})
		}
	}
	return pieces
}

// sharesSlot reports whether a large variable's slot has gone to one that is declared
// later. The optimiser overlays those whose lives do not overlap.
func (f *function) sharesSlot(q query, own piece) bool {
	const largestUnshared = 3 * wordSize
	if own.size() <= largestUnshared || !isOptimised(f.Function) {
		return false
	}
	_, declared := declaredAs(q.entry)
	return slices.ContainsFunc(declarations(q.instance), func(other *godwarf.Tree) bool {
		location, _ := other.Val(dwarf.AttrLocation).([]byte)
		_, line := declaredAs(other)
		return declared < line && line <= q.line && slices.ContainsFunc(shape{}.place(location), func(p piece) bool { return p.cells[0] == own.cells[0] })
	})
}

// linesOf returns the line of each instruction as one instance sees it: that of the
// call, for what is inlined into it, and zero for what is outside it.
func (f *function) linesOf(instance *godwarf.Tree) []int {
	if lines, ok := f.lines[instance.Offset]; ok {
		return lines
	}
	lines := make([]int, len(f.code))
	for i, in := range f.code {
		if !instance.ContainsPC(in.pc) {
			continue
		}
		if inlined := reader.InlineStack(&godwarf.Tree{Tag: dwarf.TagSubprogram, Ranges: instance.Ranges, Children: instance.Children}, in.pc); len(inlined) > 0 {
			line, _ := inlined[len(inlined)-1].Val(dwarf.AttrCallLine).(int64)
			lines[i] = int(line)
		} else {
			_, lines[i], _ = f.symbols.info.PCToLine(in.pc)
		}
	}
	f.lines[instance.Offset] = lines
	return lines
}
