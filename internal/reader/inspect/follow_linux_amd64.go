package inspect

import (
	"debug/dwarf"
	"maps"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
)

// follow finds the parts of an optimised variable.
func (f *function) follow(q query, parts []span, claims []claim) (pieces []piece, unsure bool) {
	goal, source := f.code.find(q.pc), q.history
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
		if home, ok := f.residence(t, q, part); ok {
			if held := state[t.placeOf(home)]; held != t.starts[0][t.placeOf(home)] || t.isNamed(held) { // it has moved in
				pieces = append(pieces, piece{part, t.cellsOf(held, state)})
				continue
			}
		}
		var v datum
		subtracts := source == nil || source.Subtracts
		switch line, known := source.timelineOf(q.typ, part); {
		case source == nil:
			v = t.newest(state)
			unsure = unsure || v != datum{} && (v.kind != entered || f.lineAt(q.instance, 0) != q.line)
		case !known:
		case q.escaped && slices.ContainsFunc(t.named, t.isCarried): // a loop's variable, which is new in each turn
			v = only(t.named, func(v datum) bool { return t.isCarried(v) && slices.Contains(state, v) })
		case line == nil:
			v = t.soleValue(source)
		case line.versionAt(q.line, q.inCall) != noVersion:
			index := line.versionAt(q.line, q.inCall)
			v, subtracts = t.valueOf(line.Versions, index), line.Versions[index].Subtracts
		}
		if !subtracts && mayCount(q.typ) && t.countsDown(v) {
			continue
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
