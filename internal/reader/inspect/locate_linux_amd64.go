package inspect

import (
	"debug/dwarf"
	"encoding/binary"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/reader"
	"github.com/go-delve/delve/pkg/proc"
)

// The DWARF of optimised Go goes on naming a slot or a register after another value has
// taken it, or after the variable has been given a new value, and it often misses the slot
// that does hold an argument. So lull takes from it only which values are a variable's at
// some time. The machine code says where each of those is, and the source, or what Annotate
// kept of it, says which of them a line sees.

// A function is one compiled function, with all that is inlined into it.
type function struct {
	*proc.Function
	symbols   *symbols
	code      code // nil if it could not be decoded
	instances map[dwarf.Offset]*godwarf.Tree
	lines     map[lineKey]int
	files     []string   // by instruction: see lineIn
	flow      *blockFlow // nil until it is needed
}

// maxFunctions bounds those that one build remembers.
const maxFunctions = 512

func (s *symbols) analyse(fn *proc.Function) (*function, error) {
	s = s.moduleOf(fn)
	if f := s.functions[fn.Entry]; f != nil {
		return f, nil
	}
	tree, err := godwarf.LoadTree(instanceOf(fn), dwarfOfImage(s.image), s.exe.bias)
	if err != nil {
		return nil, err
	}
	bytes := make([]byte, fn.End-fn.Entry)
	if _, err := s.exe.ReadMemory(bytes, fn.Entry); err != nil {
		return nil, err
	}
	f := &function{Function: fn, symbols: s, code: decodeFunction(bytes, fn.Entry, s), instances: map[dwarf.Offset]*godwarf.Tree{}, lines: map[lineKey]int{}}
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

// pointerAt reads an address from the constant data that follows the code. It gives
// another number if the file is not laid out as memory is.
func (s *symbols) pointerAt(addr uint64) uint64 {
	e := s.exe
	var word [wordSize]byte
	_, _ = e.file.ReadAt(word[:], e.codeOffset+int64(addr-e.code.start))
	return binary.LittleEndian.Uint64(word[:]) + e.bias
}

func (s *symbols) functionAt(pc uint64) string {
	if fn := s.info.PCToFunc(pc); fn != nil {
		return fn.Name
	}
	return ""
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
	inCall, escaped bool
	history         *history // nil if the variable's source is not to be had
}

// locate returns the pieces of a variable that can be found. They are unsure if,
// for want of the source, they may hold what it had earlier or will have later.
func (f *function) locate(q query) (pieces []piece, unsure bool) {
	form := shape{size: uint64(q.typ.Size())}
	lists := locationListsOf(f.symbols.image)
	var claims []claim
	switch location := q.entry.Val(dwarf.AttrLocation).(type) {
	case []byte: // one place for all of the function
		if pieces = form.place(location); len(pieces) == 1 && f.sharesSlot(q, pieces[0]) {
			return nil, false
		}
		return pieces, false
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
			return claims[i].pieces, false
		}
		return nil, false
	}
	if f.code == nil || claims == nil {
		return nil, false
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
	return f.follow(q, parts, claims)
}

// sharesSlot reports whether a large variable's slot has gone to one that is declared
// later. The optimiser overlays those whose lives do not overlap.
func (f *function) sharesSlot(q query, own piece) bool {
	const largestUnshared = 3 * wordSize
	if own.size() <= largestUnshared || own.cells[0].isHome() || !isOptimised(f.Function) {
		return false
	}
	_, declared := declaredAs(q.entry)
	return slices.ContainsFunc(declarations(q.instance), func(other *godwarf.Tree) bool {
		location, _ := other.Val(dwarf.AttrLocation).([]byte)
		_, line := declaredAs(other)
		return declared < line && line <= q.line && slices.ContainsFunc(shape{}.place(location), func(p piece) bool { return p.cells[0] == own.cells[0] })
	})
}

// lineAt returns the line of an instruction as one instance sees it: that of the
// call, for what is inlined into it, and zero for what is outside it.
func (f *function) lineAt(instance *godwarf.Tree, i int) int {
	key, pc := lineKey{instance.Offset, i}, f.code[i].pc
	line, known := f.lines[key]
	if known || !instance.ContainsPC(pc) {
		return line
	}
	if inlined := reader.InlineStack(&godwarf.Tree{Tag: dwarf.TagSubprogram, Ranges: instance.Ranges, Children: instance.Children}, pc); len(inlined) > 0 {
		call, _ := inlined[len(inlined)-1].Val(dwarf.AttrCallLine).(int64)
		line = int(call)
	} else {
		_, line, _ = f.symbols.info.PCToLine(pc)
	}
	f.lines[key] = line
	return line
}

type lineKey struct {
	instance    dwarf.Offset
	instruction int
}
