package variables

import (
	"cmp"
	"debug/dwarf"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/reader"

	"lull.example/lull/internal/reader/history"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/token/abi"
)

// A lister works on one frame.
type lister struct {
	Frame
	fn       *function
	instance *godwarf.Tree
	goal     int // the instruction that is running, or about to
	keepers  keepers
	found    []Variable
}

// listerOf returns nil if the DWARF does not describe the frame.
func (f *Finder) listerOf(frame Frame) *lister {
	fn := f.function(frame.Compiled)
	if fn == nil || fn.instances[frame.Func.Offset] == nil {
		return nil
	}
	instance := fn.instances[frame.Func.Offset]
	return &lister{Frame: frame, fn: fn, instance: instance, goal: fn.code.Find(frame.At), keepers: keepersIn(instance)}
}

func (x *lister) list() []Variable {
	for _, entry := range reader.Variables(x.instance, x.At, x.Line, reader.VariablesOnlyVisible|reader.VariablesSkipInlinedSubroutines) {
		// A result whose address is taken has two equal entries.
		if v, ok := x.variableOf(entry.Tree); ok && (entry.Tag != dwarf.TagFormalParameter || !x.has(v.Name, v.Line)) {
			v.Depth = entry.Depth
			x.found = append(x.found, v)
		}
	}
	// What a literal captures may bear the line of its first use, and is outside all that the literal declares.
	rank := map[bool]int{true: 0, false: 1}
	slices.SortStableFunc(x.found, func(a, b Variable) int {
		return cmp.Or(a.Depth-b.Depth, rank[a.Captured]-rank[b.Captured], a.Line-b.Line)
	})
	if x.fn.isOptimised() {
		x.addOverlooked()
		x.addDropped()
		x.addKept()
	}
	x.addNotes()
	x.hideOuter()
	x.dropTwins()
	for i := range x.found {
		if v := &x.found[i]; !v.Pending && v.InClosure == 0 && !x.findKept(v) && v.entry != nil {
			x.find(v)
		}
	}
	if x.goal >= 0 && x.fn.code[x.goal].HasLeftFrame { // so anything may have written to its slots
		for i := range x.found {
			x.found[i].Pieces = without(x.found[i].Pieces, func(c machine.Cell) bool { return c.Kind == machine.Slot && !c.IsHome() })
		}
	}
	return x.found
}

// variableOf reports false for what is of no use, and for a variable that has no value yet.
func (x *lister) variableOf(entry *godwarf.Tree) (v Variable, ok bool) {
	name, line := declaredAs(entry)
	v = Variable{Line: line, entry: entry, Declared: typeOf(x.Compiled, entry)}
	v.Name, v.Escaped = strings.CutPrefix(name, "&")
	inClosure, captured := entry.Val(godwarf.AttrGoClosureOffset).(int64)
	isUseful := v.IsInSource() || v.Name == DictionaryName || isNote(v.Name) || captured && v.Name == abi.LullFrameName
	if !isUseful || v.Declared == nil {
		return v, false
	}
	if v.Type = v.Declared; v.Escaped {
		v.Type = pointee(v.Declared)
	}
	isResult, _ := entry.Val(dwarf.AttrVarParam).(bool)
	v.Argument = entry.Tag == dwarf.TagFormalParameter && !isResult
	if v.Captured = captured; captured {
		x.findInClosure(&v, inClosure)
		return v, true
	}
	if _, first := declaredAs(x.instance); line == 0 { // a parameter of an inlined call
		v.Source = x.Sources.FirstFrom(v.Name, first)
	} else {
		v.Source = x.Sources.Find(v.Name, line)
	}
	// An inlined call can leave its parameters, and the compiler its temporaries, among the caller's variables.
	if x.Sources != nil && v.Source == nil && line != 0 && v.IsInSource() && x.fn.isOptimised() {
		return v, false
	}
	// A block's addresses may take in code that is outside it.
	return v, v.Source == nil || v.Argument || v.Source.IsInScope(x.Line)
}

func pointee(typ godwarf.Type) godwarf.Type {
	if pointer, ok := underlying(typ).(*godwarf.PtrType); ok {
		return pointer.Type
	}
	return typ
}

var wordType = godwarf.FakeBasicType("uint", 64)

// find gives a variable the pieces that the DWARF leads to.
func (x *lister) find(v *Variable) {
	q := query{instance: x.instance, entry: v.entry, typ: v.Type, pc: x.At, line: x.Line, inCall: x.InCall, escaped: v.Escaped, history: v.Source}
	if v.Escaped {
		q.typ = wordType
	}
	if v.Escaped || v.Captured || !v.IsInSource() { // what the frame has of it is never assigned
		q.history = &history.Variable{}
	}
	// With no source, nothing says which assignment a line sees, or that no variable which the optimiser has dropped hides this one.
	if x.Sources == nil && x.fn.isOptimised() && v.IsInSource() && !x.fn.isEntering(q) {
		return
	}
	if x.mayHaveMoved(v, q) {
		return
	}
	v.Pieces = x.usable(x.fn.locate(q))
	v.Inferred = x.fn.isOptimised() && v.Type.Size() > 0 && !x.fn.isEntering(q)
	if v.Name == DictionaryName && x.goal >= 0 { // from Go 1.27, one that is never stored is given a slot all the same
		v.Pieces = without(v.Pieces, func(c machine.Cell) bool {
			return c.Kind == machine.Slot && !x.cameIn(v, c) && !x.isFilled(v, c, wordType)
		})
	}
	_, isInMemory := x.fn.onlySlot(v.entry, q.typ)
	if isInMemory || !x.fn.isOptimised() {
		v.home = max(v.home, inSlot)
	}
	if len(v.Pieces) == 0 || !isInMemory && !x.livesAtHome(v, q) {
		return
	}
	own := v.Pieces[0].Cells[0]
	own.At -= int64(v.Pieces[0].Start)
	if isInMemory && x.goal >= 0 && !x.cameIn(v, own) && !x.isFilled(v, own, q.typ) {
		v.Pieces = nil
	} else if v.Captured {
		return
	} else if !x.isStored(v, wholeIn(own, q.typ.Size())[0]) {
		v.Pieces = nil
	} else if x.fn.isOptimised() && !x.InCall && x.goal >= 0 {
		if late, ok := x.lateStores(v, own, q.typ.Size(), false); !ok || len(late) > 0 || x.isBetweenStores(own, q.typ.Size()) {
			v.Pieces = nil
		}
	}
}

// cameIn reports whether a slot is one in which the caller has passed an argument.
func (x *lister) cameIn(v *Variable, own machine.Cell) bool {
	if !v.Argument || v.Escaped || !own.IsHome() {
		return false
	}
	passed := x.fn.passedIn(v.entry)
	return len(passed) == 0 || passed[0].Cells[0].Kind == machine.Slot
}

// isBetweenStores reports whether some of a slot has been written since the last call, and some will be before
// the next. The compiler has then dropped whatever part of the one the other replaces.
func (x *lister) isBetweenStores(own machine.Cell, size int64) bool {
	for i := x.goal; i >= 0; i = x.fn.straightOn(i) {
		if x.fn.code[i].Writes(own, size) {
			return slices.ContainsFunc(x.fn.sinceLastCall(x.goal), func(in *machine.Instruction) bool { return in.Writes(own, size) })
		}
	}
	return false
}

// livesAtHome reports whether an optimised argument has been found in its own slot because it is large, or its address is taken.
func (x *lister) livesAtHome(v *Variable, q query) bool {
	first := v.Pieces[0]
	start := first.Cells[0].At - int64(first.Start)
	return v.Argument && !v.Escaped && first.Cells[0].IsHome() && x.fn.isOptimised() && (splitWords(q.typ, 0) == nil || x.fn.exposes(start, start+q.typ.Size()))
}

// isStored reports whether a variable's slot has been given the value that the line sees. The optimiser drops a store that nothing can read.
func (x *lister) isStored(v *Variable, whole Piece) bool {
	own, size, code := whole.Cells[0], whole.Size(), x.fn.code
	if own.Kind != machine.Slot || size == 0 || x.goal < 0 {
		return true
	}
	touches := func(in machine.Instruction) bool { return touches(&in, own, size) }
	switch {
	case v.Source == nil, !x.fn.isOptimised():
		return true
	case v.Source.Opaque: // a literal assigns it, and may have lost that store if it was inlined
		return !slices.ContainsFunc(x.Compiled.Inlines(), places.IsLiteral)
	}
	for _, line := range v.Source.Timelines {
		index := line.VersionAt(x.Line, x.InCall)
		if index == history.NoVersion {
			if slices.Contains(x.fn.loopBodies, x.Line) && !x.storesInLoopBody(line, touches) {
				return false
			}
			continue
		}
		for _, seen := range append([]int{index}, line.Versions[index].Merges...) {
			version := line.Versions[seen]
			stored := !version.IsAssignment() || version.Kind == history.Passed
			for i := 0; i < len(code) && !stored; i++ {
				stored = touches(code[i]) && version.Contain(x.fn.lineAt(x.instance, i))
			}
			if !stored {
				return false
			}
		}
	}
	return true
}

// storesInLoopBody reports whether each assignment below the frame's line, where a loop's body is inlined, has left a store.
func (x *lister) storesInLoopBody(line *history.Timeline, stores func(machine.Instruction) bool) bool {
	return !slices.ContainsFunc(line.Versions, func(version history.Version) bool {
		return version.IsAssignment() && version.First > x.Line && !slices.ContainsFunc(x.fn.code, func(in machine.Instruction) bool {
			return stores(in) && slices.ContainsFunc(x.fn.table.CallsAt(in.PC), func(call symbols.Call) bool { return version.Contain(call.Line) })
		})
	})
}

// touches reports whether an instruction writes to some bytes of the frame, or takes their address.
func touches(in *machine.Instruction, own machine.Cell, size int64) bool {
	return in.Writes(own, size) || in.Exposes.Kind == machine.Slot && own.At <= in.Exposes.At && in.Exposes.At < own.At+size
}

// hideOuter deals with a call on a line such as if v := f(); g(v). It is not known
// which of the two it is, nor so whether v means the new variable or an outer one.
func (x *lister) hideOuter() {
	for _, outer := range slices.Clone(x.found) {
		for i, source := range x.Sources[outer.Name] {
			if x.isCalling() && source.Tested && source.Ends == x.Line && !x.has(outer.Name, source.Declared) {
				x.insert(Variable{Name: outer.Name, Line: source.Declared, Source: &x.Sources[outer.Name][i], Pending: true})
			}
		}
	}
}

// isCalling reports whether the frame has a callee, which may be inlined.
func (x *lister) isCalling() bool {
	calls := x.fn.table.CallsAt(x.At)
	return x.InCall || len(calls) > 0 && calls[0].Func != x.Func
}

// dropTwins leaves one of the two entries that an escaped parameter has: the one for
// where it came in while the function is being entered, and then the one for the heap.
func (x *lister) dropTwins() {
	for i := 0; i < len(x.found); i++ {
		heap := x.found[i]
		j := slices.IndexFunc(x.found, func(v Variable) bool { return v.Name == heap.Name && v.Line == heap.Line && !v.Escaped })
		if !heap.Escaped || j < 0 {
			continue
		}
		if x.found[j].Argument && x.Line <= heap.Line {
			heap = x.found[j]
		}
		heap.Argument = heap.Argument || x.found[j].Argument
		x.found[j] = heap
		x.found, i = slices.Delete(x.found, i, i+1), i-1
	}
}

func (x *lister) has(name string, line int) bool {
	return slices.ContainsFunc(x.found, func(v Variable) bool {
		return v.Name == name && !v.Captured && (v.Line == line || v.Source != nil && v.Source.Declared == line)
	})
}

func (x *lister) insert(v Variable) {
	place := len(x.found)
	for place > 0 && x.found[place-1].Line > v.Line && !x.found[place-1].Captured {
		place--
	}
	x.found = slices.Insert(x.found, place, v)
}

// addOverlooked adds the variables that are in scope by the source, and not by the DWARF. A block's
// addresses can leave out some of its code, where a name would then mean an outer variable.
func (x *lister) addOverlooked() {
	for _, entry := range declarations(x.instance) {
		name, line := declaredAs(entry)
		name = strings.TrimPrefix(name, "&")
		if source := x.Sources.Find(name, line); source != nil && source.IsInScope(x.Line) && !x.has(name, line) && entry.Val(godwarf.AttrGoClosureOffset) == nil {
			if v, ok := x.variableOf(entry); ok {
				x.insert(v)
			}
		}
	}
}

// addDropped adds the variables that the DWARF does not have at all.
func (x *lister) addDropped() {
	_, first := declaredAs(x.instance)
	var dropped []Variable
	for name, namesakes := range x.Sources {
		for i, source := range namesakes {
			// The source counts what a loop's body declares among the variables of the function around it.
			isOwn := source.Owner == first || places.IsLoopBody(x.Func) && source.Declared >= first && source.Owner < first
			if isOwn && source.IsInScope(x.Line) && !slices.ContainsFunc(x.found, func(v Variable) bool {
				return v.Name == name && (v.Source == &namesakes[i] || v.Source == nil && !v.Captured)
			}) {
				dropped = append(dropped, Variable{Name: name, Line: source.Declared, Source: &namesakes[i]})
			}
		}
	}
	slices.SortFunc(dropped, func(a, b Variable) int { return strings.Compare(a.Name, b.Name) })
	for _, v := range dropped {
		x.insert(v)
	}
}

// usable leaves out the registers of a frame that has lost them.
func (x *lister) usable(pieces []Piece) []Piece {
	if !x.InCall {
		return pieces
	}
	return without(pieces, func(c machine.Cell) bool { return c.Kind == machine.Register })
}

func without(pieces []Piece, isLost func(machine.Cell) bool) (kept []Piece) {
	for _, p := range pieces {
		if p.Cells = slices.DeleteFunc(slices.Clone(p.Cells), isLost); len(p.Cells) > 0 {
			kept = append(kept, p)
		}
	}
	return kept
}
