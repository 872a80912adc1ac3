package inspect

import (
	"debug/dwarf"
	"encoding/binary"
	"maps"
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
	lines     map[lineKey]int
	flow      *blockFlow // nil until it is needed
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
	f := &function{fn, s, decodeFunction(bytes, fn.Entry, s), map[dwarf.Offset]*godwarf.Tree{}, map[lineKey]int{}, nil}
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
	// history returns nil if the variable's source is not to be had.
	history func() *history
}

// locate returns the pieces of a variable that can be found. They are unsure if,
// for want of the source, they may hold what it had earlier or will have later.
func (f *function) locate(q query) (pieces []piece, unsure bool) {
	form := shape{size: uint64(q.typ.Size())}
	lists := locationListsOf(f.symbols.info)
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

// follow finds the parts of an optimised variable.
func (f *function) follow(q query, parts []span, claims []claim) (pieces []piece, unsure bool) {
	goal, source := f.code.find(q.pc), q.history()
	slots, numberings := f.slotsFor(claims), map[int64]*numbering{}
	for _, part := range parts {
		size := int64(part.end - part.start)
		if numberings[size] == nil {
			numberings[size] = f.code.number(f.blockFlow(), size, slots)
		}
		if numberings[size] == nil || numberings[size].starts[f.flow.blocks[goal]] == nil {
			return nil, false
		}
		t := newTrail(numberings[size], part, claims)
		t.lineAt = func(i int) int { return f.lineAt(q.instance, i) }
		state := t.before(goal)
		if home, ok := f.residence(t, q, part); ok && state[t.placeOf(home)] != t.starts[0][t.placeOf(home)] || ok && t.isNamed(state[t.placeOf(home)]) {
			pieces = append(pieces, piece{part, t.cellsOf(state[t.placeOf(home)], state)})
			continue
		}
		var v datum
		switch line, known := source.timelineOf(q.typ, part); {
		case source == nil:
			v = t.newest(state)
			unsure = unsure || v != datum{} && (v.kind != entered || f.lineAt(q.instance, 0) != q.line)
		case !known:
		case q.escaped && slices.ContainsFunc(t.named, t.isCarried): // a loop's variable, which is new in each turn
			v = only(t.named, func(v datum) bool { return t.isCarried(v) && slices.Contains(state, v) })
		case line == nil:
			v = t.soleValue()
		case line.versionAt(q.line, q.inCall) != noVersion:
			v = t.valueOf(line.Versions, line.versionAt(q.line, q.inCall))
		}
		if cells := slices.DeleteFunc(t.cellsOf(v, state), f.isExposed); len(cells) > 0 {
			pieces = append(pieces, piece{part, cells})
		}
	}
	return pieces, unsure
}

// slotsFor lists the slots that may hold a variable: those claimed for it, and arguments' own.
func (f *function) slotsFor(claims []claim) (slots []cell) {
	add := func(c cell) {
		if c.kind == slot && !slices.Contains(slots, c) {
			slots = append(slots, c)
		}
	}
	for _, c := range claims {
		for _, p := range c.pieces {
			add(p.cells[0])
		}
	}
	for i := range f.code {
		if to := f.code[i].to; to.isHome() {
			add(to)
		}
	}
	return slots
}

// residence returns the slot of an argument that lives in memory, since it is large or
// its address is taken. Each assignment to it is a store there.
func (f *function) residence(t *trail, q query, part span) (home cell, ok bool) {
	i := slices.IndexFunc(t.named, func(v datum) bool { return v.kind == entered })
	if i < 0 || q.escaped || q.instance.Tag != dwarf.TagSubprogram || q.entry.Tag != dwarf.TagFormalParameter {
		return cell{}, false
	}
	whole := splitWords(q.typ, 0) == nil
	if !whole && !slices.ContainsFunc(f.code, func(in instruction) bool { return in.exposes.isHome() }) {
		return cell{}, false
	}
	home = t.cellAt(int(t.named[i].place))
	for j := 0; !home.isHome() && j < len(f.code); j++ {
		if in := &f.code[j]; in.to.isHome() && in.from.kind == register && t.before(j)[in.from.at] == t.named[i] {
			home = in.to
		}
	}
	start := home.at - int64(part.start)
	return home, home.isHome() && (whole || f.exposes(start, start+q.typ.Size()))
}

// exposes reports whether the function takes an address in a range of its arguments' slots.
func (f *function) exposes(start, end int64) bool {
	return slices.ContainsFunc(f.code, func(in instruction) bool { return in.exposes.isHome() && start <= in.exposes.at && in.exposes.at < end })
}

// isExposed reports whether a cell is an argument that can be changed through a pointer.
func (f *function) isExposed(c cell) bool { return c.isHome() && f.exposes(c.at, c.at+1) }

func (f *function) blockFlow() *blockFlow {
	if f.flow == nil {
		f.flow = f.code.flow()
	}
	return f.flow
}

// timelineOf returns that of a part of a variable, which is nil if the part is assigned only once.
func (h *history) timelineOf(typ godwarf.Type, offsets span) (_ *timeline, known bool) {
	if h == nil || h.Opaque {
		return nil, false
	}
	var parts []part // the narrowest first
	changed := func(test func(part) bool) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(h.Timelines)), test)
	}
	switch typ := godwarf.ResolveTypedef(typ).(type) {
	case *godwarf.StringType, *godwarf.SliceType:
		if offsets.end <= wordSize {
			parts = []part{startPart}
		}
	case *godwarf.ArrayType:
		if changed(func(p part) bool { return p != wholePart }) {
			return nil, false
		}
	case *godwarf.StructType:
		i := slices.IndexFunc(typ.Field, func(f *godwarf.StructField) bool { return offsets.start < uint64(f.ByteOffset+f.Type.Size()) })
		if i < 0 || h.Timelines[unordered] != nil {
			return nil, false
		}
		field := typ.Field[i]
		parts = []part{part(field.Name)}
		switch godwarf.ResolveTypedef(field.Type).(type) {
		case *godwarf.StructType, *godwarf.ArrayType:
			parts = []part{part(field.Name).inside(), part(field.Name)}
			promoted := func(p part) bool {
				return p != wholePart && !slices.ContainsFunc(typ.Field, func(f *godwarf.StructField) bool { return part(f.Name) == p.field() })
			}
			if field.Embedded && changed(promoted) {
				return nil, false
			}
		}
	}
	for _, p := range append(parts, wholePart) {
		if line := h.Timelines[p]; line != nil {
			if len(line.Versions) == 1 {
				line = nil
			}
			return line, true
		}
	}
	return nil, true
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
