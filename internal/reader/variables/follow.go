package variables

import (
	"debug/dwarf"
	"maps"
	"math"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/reader/history"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/places"
)

// follow finds the parts of an optimised variable.
func (f *function) follow(q query, parts []Span, claims []claim) (pieces []Piece) {
	goal, source := f.code.Find(q.pc), q.history
	slots, numberings := f.slotsFor(claims), map[int64]*numbering{}
	isAddressed := f.mayBeAddressed(q)
	for _, part := range parts {
		size := int64(part.End - part.Start)
		if numberings[size] == nil {
			numberings[size] = f.number(size, slots)
		}
		if numberings[size] == nil || numberings[size].starts[f.blocks.Of[goal]] == nil {
			return nil
		}
		t := newTrail(numberings[size], part, claims)
		t.lineAt = func(i int) int { return f.lineAt(q.instance, i) }
		state := t.before(goal)
		if home, ok := f.residence(t, q, part, isAddressed); ok && !f.isEntering(q) {
			if held := state[t.placeOf(home)]; held != t.starts[0][t.placeOf(home)] || t.isNamed(held) { // it has moved in
				cells := t.cellsOf(held, state)
				if f.isExposed(home) { // a callee may have changed it, and not the slots that were equal to it
					cells = append([]machine.Cell{home}, slices.DeleteFunc(cells, func(c machine.Cell) bool { return c.Kind == machine.Slot })...)
				}
				pieces = append(pieces, Piece{part, cells})
				continue
			}
		}
		var v datum
		subtracts := source == nil || source.Subtracts
		switch line, known := timelineOf(source, q.typ, part); {
		case f.isEntering(q): // no statement has run, so there is no need of the source
			v = f.arrival(t, q.entry, part)
		case !known, isAddressed, f.mayBeAssignedInLoopBody(q), !q.escaped && f.isCapturedCounter(source):
		case q.escaped && slices.ContainsFunc(t.named, t.isCarried): // a loop's variable, which is new in each turn
			v = only(t.named, func(v datum) bool { return t.isCarried(v) && !t.isAdvanced(v) && slices.Contains(state, v) })
		case line == nil:
			if v = t.soleValue(source); v.kind != entered && f.isYielded(q) {
				continue
			}
		case line.VersionAt(q.line, q.inCall) != history.NoVersion:
			index := line.VersionAt(q.line, q.inCall)
			v, subtracts = t.valueOf(line.Versions, index), line.Versions[index].Subtracts
			if line.Versions[0].Crowded && t.isChosenOn(source.Declared, v) {
				continue
			}
		}
		if !subtracts && mayCount(q.typ) && t.countsDown(v) || v.kind == entered && !q.escaped && !f.mayHaveComeAs(t.cellAt(int(v.place)), q.typ, part) {
			continue
		}
		if v.kind == entered && f.losesInGrowing(t.cellAt(int(v.place))) {
			continue
		}
		if q.instance.Tag == dwarf.TagInlinedSubroutine && q.entry.Tag == dwarf.TagFormalParameter && !t.isTakenIn(v) {
			continue
		}
		if cells := slices.DeleteFunc(t.cellsOf(v, state), f.isExposed); len(cells) > 0 {
			pieces = append(pieces, Piece{part, cells})
		}
	}
	return pieces
}

// isYielded reports whether a query is of a variable of a range-over-func loop, whose body gets its value as an argument.
func (f *function) isYielded(q query) bool {
	return places.IsLoopBody(f.Func) && q.instance.Tag == dwarf.TagSubprogram && !q.escaped && q.history.Declared == f.DeclLine()
}

// isEntering reports whether a query is of an argument, in code that comes before any of its function's statements.
func (f *function) isEntering(q query) bool {
	if q.instance.Tag != dwarf.TagSubprogram || q.entry.Tag != dwarf.TagFormalParameter || q.escaped {
		return false
	}
	_, first := declaredAs(q.instance)
	return q.line == first && q.pc <= f.Body() && !slices.ContainsFunc(f.code[:f.code.Find(q.pc)], func(in machine.Instruction) bool { return in.IsCall })
}

// mayBeAssignedInLoopBody reports whether an inlined body of a range-over-func loop may assign a variable that
// is declared outside it. Its code is on the loop's first line, so no line says which value is which.
func (f *function) mayBeAssignedInLoopBody(q query) bool {
	for _, line := range q.history.Timelines {
		for _, v := range line.Versions {
			if v.IsAssignment() && slices.ContainsFunc(f.loopBodies, func(first int) bool { return q.history.Declared < first && first <= v.First }) {
				return true
			}
		}
	}
	return false
}

// isCapturedCounter reports whether a literal or a loop's body may capture the variable of a for statement. The compiler
// then makes two variables of one name: this turn's, and the one that it is copied from.
func (f *function) isCapturedCounter(source *history.Variable) bool {
	line := source.Timelines[history.Whole]
	return line != nil && line.Versions[0].Crowded && (slices.ContainsFunc(f.allLoopBodies, source.IsInScope) ||
		slices.ContainsFunc(source.Reads, func(r history.Read) bool { return r.Use() == history.Captured }))
}

// isChosenOn reports whether a conditional move on a line takes a merged value. That is how the compiler makes this turn's
// copy of a counter that a loop's body captures, even if nothing is left of that body.
func (t *trail) isChosenOn(line int, v datum) bool {
	for i := range t.code {
		if v.kind == merged && t.code[i].Selects && t.code[i].Reached && t.lineAt(i) == line && t.reads(i, v) {
			return true
		}
	}
	return false
}

// slotsFor lists the slots that may hold a variable: those claimed for it, and arguments' own.
func (f *function) slotsFor(claims []claim) (slots []machine.Cell) {
	add := func(c machine.Cell) {
		if c.Kind == machine.Slot && !slices.Contains(slots, c) {
			slots = append(slots, c)
		}
	}
	for _, c := range claims {
		for _, p := range c.pieces {
			add(p.Cells[0])
		}
	}
	for i := range f.code {
		if to := f.code[i].To; to.IsHome() {
			add(to)
		}
	}
	return slots
}

// residence returns the slot of an argument that lives in memory, since it is large or
// its address is taken. Each assignment to it is a store there.
func (f *function) residence(t *trail, q query, part Span, isAddressed bool) (home machine.Cell, ok bool) {
	if q.escaped || q.instance.Tag != dwarf.TagSubprogram || q.entry.Tag != dwarf.TagFormalParameter {
		return machine.Cell{}, false
	}
	arrived := f.arrival(t, q.entry, part)
	if arrived == (datum{}) {
		return machine.Cell{}, false
	}
	whole := splitWords(q.typ, 0) == nil && !isAddressed
	if !whole && !slices.ContainsFunc(f.code, func(in machine.Instruction) bool { return in.Exposes.IsHome() }) {
		return machine.Cell{}, false
	}
	// The code may store it in another's slot first, and the ABI's answer needs the DWARF to list every argument.
	stored, _, isStored := f.pinnedIn(q.entry, q.typ)
	if home, ok = f.homeOf(q.entry); !ok || !isStored || stored != home {
		return home, false
	}
	if home.At += int64(part.Start); t.placeOf(home) < 0 {
		return home, false
	}
	start := home.At - int64(part.Start)
	return home, home.IsHome() && (whole || f.exposes(start, start+q.typ.Size()))
}

// exposes reports whether the function takes an address in a range of its arguments' slots.
func (f *function) exposes(start, end int64) bool {
	return slices.ContainsFunc(f.code, func(in machine.Instruction) bool {
		return in.Exposes.IsHome() && start <= in.Exposes.At && in.Exposes.At < end
	})
}

// isExposed reports whether a cell is any part of an argument that can be changed through a pointer.
func (f *function) isExposed(c machine.Cell) bool {
	return c.IsHome() && slices.ContainsFunc(f.exposedHomes, func(s Span) bool { return s.Contains(uint64(c.At)) })
}

// findExposedHomes returns the bytes from each address that the code takes among its arguments' slots to the start of the next argument.
func (f *function) findExposedHomes() (spans []Span) {
	for i := range f.code {
		if at := f.code[i].Exposes; at.IsHome() && !slices.ContainsFunc(spans, func(s Span) bool { return s.Start == uint64(at.At) }) {
			span := Span{uint64(at.At), math.MaxUint64}
			for _, p := range f.homes() {
				if start := uint64(p.pieces[0].Cells[0].At); start > span.Start {
					span.End = min(span.End, start)
				}
			}
			spans = append(spans, span)
		}
	}
	return spans
}

// timelineOf returns that of a part of a variable, which is nil if the part is assigned only once.
func timelineOf(h *history.Variable, typ godwarf.Type, offsets Span) (_ *history.Timeline, known bool) {
	if h == nil || h.Opaque {
		return nil, false
	}
	var parts []history.Part // the narrowest first
	changed := func(test func(history.Part) bool) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(h.Timelines)), test)
	}
	switch typ := underlying(typ).(type) {
	case *godwarf.StringType, *godwarf.SliceType:
		if offsets.End <= wordSize {
			parts = []history.Part{history.Start}
		}
	case *godwarf.ArrayType:
		if changed(func(p history.Part) bool { return p != history.Whole }) {
			return nil, false
		}
	case *godwarf.StructType:
		i := slices.IndexFunc(typ.Field, func(f *godwarf.StructField) bool { return offsets.Start < uint64(f.ByteOffset+f.Type.Size()) })
		if i < 0 || h.Timelines[history.Unordered] != nil {
			return nil, false
		}
		field := typ.Field[i]
		parts = []history.Part{history.Part(field.Name)}
		switch underlying(field.Type).(type) {
		case *godwarf.StructType, *godwarf.ArrayType:
			parts = []history.Part{history.Part(field.Name).Inside(), history.Part(field.Name)}
			promoted := func(p history.Part) bool {
				return p != history.Whole && !slices.ContainsFunc(typ.Field, func(f *godwarf.StructField) bool { return history.Part(f.Name) == p.Field() })
			}
			if field.Embedded && changed(promoted) {
				return nil, false
			}
		}
	}
	for _, p := range append(parts, history.Whole) {
		if line := h.Timelines[p]; line != nil {
			if len(line.Versions) == 1 {
				line = nil
			}
			return line, true
		}
	}
	return nil, true
}
