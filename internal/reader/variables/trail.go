package variables

import (
	"maps"
	"slices"

	"lull.example/lull/internal/reader/history"
	"lull.example/lull/internal/reader/machine"
)

// A trail matches the versions of one part of a variable with values in the machine code.
//
// The DWARF says only that a value is the variable's at some time. An assignment may
// have been dropped, moved or shared with another, so neither the order of those values
// nor their ranges can be trusted. A value is shown only if it is the very one that the
// line's version was compiled to.
type trail struct {
	*numbering
	named  []datum // those that the DWARF gives to the part, in the order of the code
	lineAt func(instruction int) int

	versions []history.Version
	own      map[int]datum // by version: what each assignment computes, if that was found
}

func newTrail(n *numbering, part Span, claims []claim) *trail {
	t, claimed := &trail{numbering: n}, make([]machine.Cell, len(n.code))
	for _, claim := range claims {
		if i := slices.IndexFunc(claim.pieces, func(p Piece) bool { return p.Span == part }); i >= 0 {
			for j := n.code.Find(claim.Start); j < len(n.code) && n.code[j].PC < claim.End; j++ {
				claimed[j] = claim.pieces[i].Cells[0]
			}
		}
	}
	for _, block := range n.Order {
		t.name(block, claimed)
	}
	return t
}

// name takes in the claims on one block. A claim goes on after its slot has been reused,
// and into the next block in memory, whatever that does with its register. So it counts
// where it begins with a new value, and where one takes over a register from a named one.
func (t *trail) name(block int, claimed []machine.Cell) {
	first, state := t.Firsts[block], slices.Clone(t.starts[block])
	holds := false // the claim on the instruction before was true
	for i := first; i <= t.Last(block); i++ {
		where := claimed[i]
		if where == (machine.Cell{}) {
			t.run(state, i, i+1)
			continue
		}
		v, begins := state[t.placeOf(where)], i == 0 || claimed[i-1] != where
		switch {
		case t.isNamed(v):
		case i == 0:
			t.named = append(t.named, v)
		case i == first:
			rounds := slices.Contains(t.Previous[block], block-1) && t.LoopsBack(block-1, block) // the end of its loop is laid out first
			if v.kind == merged && v.at == int64(i) && (begins || where.Kind == machine.Register && (rounds || slices.ContainsFunc(t.choices(v), t.isNamed))) {
				t.named = append(t.named, v)
			}
		case begins && (where.Kind == machine.Register || t.code[i-1].To == where), holds && where.Kind == machine.Register && t.code[i-1].To == where && t.code[i-1].Width == 0:
			t.named = append(t.named, v)
		}
		holds = t.isNamed(v)
		t.run(state, i, i+1)
	}
}

func (t *trail) isNamed(v datum) bool { return slices.Contains(t.named, v) }

// soleValue returns the value of a part that is assigned once. The name of a value that
// the compiler has dropped can pass to an unrelated one, so it must fit the declaration.
func (t *trail) soleValue(source *history.Variable) datum {
	if len(t.named) == 0 {
		return datum{}
	}
	v := t.named[0]
	late := source.Ends != 0 && v.kind == produced && !t.isSelected(v) && t.code[v.at].Width == 0 && t.lineAt(int(v.at)) > source.Ends
	early := source.Calculated && (v.kind == entered || v.kind == produced && t.lineAt(int(v.at)) < source.Declared) // so it may be an operand
	if late || early || source.Literal && v.kind != fixed {
		return datum{}
	}
	return v
}

// isTakenIn reports false for an argument of the function, something that it captures, or a call's result, that an inlined call does nothing with.
// The name of a parameter that the compiler has dropped can pass to one of those.
func (t *trail) isTakenIn(v datum) bool {
	if v.kind != entered && (v.kind != produced || !t.code[v.at].IsCall && t.code[v.at].Operand.Base != closureRegister || t.lineAt(int(v.at)) != 0) {
		return true
	}
	for i := range t.code {
		if t.code[i].Reached && t.lineAt(i) != 0 && (t.reads(i, v) || t.code[i].IsCall && slices.Contains(t.before(i)[:registerPlaces], v)) {
			return true
		}
	}
	return false
}

// isUsed reports whether the code reads a merged value, or may pass it on as it is.
func (t *trail) isUsed(v datum) bool {
	return v.kind != merged || slices.ContainsFunc(t.cellsOf(v, t.starts[t.Of[v.at]]), func(c machine.Cell) bool { return t.code.WillRead(c, int(v.at)) })
}

// isCarried reports whether a value comes round a loop.
func (t *trail) isCarried(v datum) bool {
	return v.kind == merged && t.StartsLoop(t.Of[v.at]) && t.isUsed(v) && !slices.ContainsFunc(t.choices(v), func(c datum) bool { return !t.isNamed(c) })
}

// isAdvanced reports whether a loop calculates the next of a value, as one does that copies from a variable's address.
func (t *trail) isAdvanced(v datum) bool {
	return slices.ContainsFunc(t.returning(v), func(next datum) bool {
		if next.kind != produced {
			return false
		}
		in := &t.code[next.at]
		return !in.IsCall && in.Width == 0 && t.reads(int(next.at), v)
	})
}

// valueOf returns the value of a version, or none.
func (t *trail) valueOf(versions []history.Version, index int) datum {
	t.versions, t.own = versions, map[int]datum{}
	for i, v := range versions {
		if v.IsAssignment() {
			if own := t.computedBy(i); own != (datum{}) {
				t.own[i] = own
			}
		}
	}
	// After v = w, w's value is named v too. So it cannot be told from v's own if one call gave both.
	for _, later := range t.unmatched(t.mayCopy) {
		maps.DeleteFunc(t.own, func(i int, _ datum) bool {
			return (versions[i].Several || versions[i].Kind == history.Passed) && i < later
		})
	}
	if !versions[index].IsAssignment() {
		return only(t.named, func(v datum) bool { return t.standsFor(v, versions[index]) })
	}
	if own, ok := t.own[index]; ok {
		return own
	}
	if versions[index].Kind == history.Copied { // of a sum, perhaps, which has been folded into its uses and left the name to an operand
		return datum{}
	}
	// A value that no assignment computes belongs to one that has none of its own.
	return only(t.named, func(v datum) bool {
		if v.kind == merged || t.isSelected(v) || v.kind == produced && slices.ContainsFunc(versions, func(a history.Version) bool { return a.IsAssignment() && a.Contain(t.lineAt(int(v.at))) }) {
			return false
		}
		return !t.isOwn(v) && slices.Equal(t.unmatched(func(a history.Version) bool { return a.Kind != history.Literal || v.kind == fixed }), []int{index})
	})
}

// only returns the one value that is wanted, and none if there are more.
func only(values []datum, wanted func(datum) bool) datum {
	if values = slices.DeleteFunc(slices.Clone(values), func(v datum) bool { return !wanted(v) }); len(values) == 1 {
		return values[0]
	}
	return datum{}
}

func (t *trail) isOwn(v datum) bool {
	for _, own := range t.own {
		if own == v {
			return true
		}
	}
	return false
}

// unmatched lists the wanted assignments for which no value was found.
func (t *trail) unmatched(wanted func(history.Version) bool) (indexes []int) {
	for i, v := range t.versions {
		if _, ok := t.own[i]; !ok && v.IsAssignment() && wanted(v) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// computedBy returns the last named value that an assignment's own code computes.
func (t *trail) computedBy(index int) datum {
	a := t.versions[index]
	for i, other := range t.versions {
		if i != index && other.IsAssignment() && other.First <= a.Last && a.First <= other.Last {
			return datum{} // lines cannot tell them apart
		}
	}
	if a.Kind == history.Passed {
		return only(t.named, func(v datum) bool { return v.kind == entered })
	}
	found := slices.DeleteFunc(slices.Clone(t.named), func(v datum) bool {
		switch {
		case v.kind == merged:
			return !t.endsStatement(v, a) || !t.isUsed(v)
		case t.isSelected(v):
			return !t.endsStatement(v, a)
		case v.kind != produced || !a.Contain(t.lineAt(int(v.at))):
			return true
		case t.code[v.at].From.Kind == machine.Slot && a.Kind != history.Copied: // an operand, which a copy elsewhere has named
			return true
		}
		next := t.nextLandmark(int(v.at) + 1)
		return !a.Crowded && next >= 0 && t.code[next].IsCall && a.Contain(t.lineAt(next))
	})
	if len(found) == 0 {
		return datum{}
	}
	last := slices.MaxFunc(found, func(a, b datum) int { return t.age(a) - t.age(b) })
	return only(found, func(v datum) bool { return t.age(v) == t.age(last) })
}

// standsFor reports whether a value is that of a joined or looped version.
func (t *trail) standsFor(v datum, ver history.Version) bool {
	loops := v.kind == merged && t.StartsLoop(t.Of[v.at])
	if v.kind != merged && !t.isSelected(v) || loops != (ver.Kind == history.Looped) || !t.endsStatement(v, ver) || !t.isUsed(v) {
		return false
	}
	origins, matched := map[datum]bool{}, 0
	t.findOrigins(v, origins)
	for i, own := range t.own {
		if origins[own] != slices.Contains(ver.Merges, i) {
			return false
		}
		if origins[own] {
			matched++
		}
	}
	// A later copy gives the variable's name to what another variable has here. Then
	// all that the value can be must be known as this one's.
	if len(t.unmatched(func(a history.Version) bool {
		return (a.First > ver.Last || loops && a.First > ver.First) && t.mayCopy(a)
	})) == 0 {
		return true
	}
	for origin := range origins {
		if !t.isOwn(origin) && origin.kind != fixed && t.choices(origin) == nil {
			return false
		}
	}
	return matched > 0 && !slices.ContainsFunc(t.unmatched(t.mayCopy), func(i int) bool { return slices.Contains(ver.Merges, i) })
}

// mayCopy reports whether an assignment may give its variable a value that was there before.
func (t *trail) mayCopy(a history.Version) bool {
	if a.Kind != history.Called {
		return a.Kind == history.Copied
	}
	for i := range t.code {
		if t.code[i].IsCall && t.code[i].Reached && a.Contain(t.lineAt(i)) {
			return false
		}
	}
	return true
}

func (t *trail) findOrigins(v datum, found map[datum]bool) {
	for _, choice := range t.choices(v) {
		if !found[choice] {
			if found[choice] = true; !t.isOwn(choice) {
				t.findOrigins(choice, found)
			}
		}
	}
}

// endsStatement reports whether a value is chosen by the last decisions of a statement:
// for a loop, those that lead back to its top.
func (t *trail) endsStatement(v datum, statement history.Version) bool {
	inside := func(i int) bool { return i >= 0 && statement.Contain(t.lineAt(i)) }
	block := t.Of[v.at]
	if v.kind == produced {
		test := int(v.at)
		for test > t.Firsts[block] && !t.code[test].SetsFlags {
			test--
		}
		return t.code[test].SetsFlags && inside(test)
	}
	loops := t.StartsLoop(block)
	work := slices.DeleteFunc(slices.Clone(t.Previous[block]), func(from int) bool { return loops && !t.LoopsBack(from, block) })
	for i := 0; i < len(work); i++ {
		if landmark := t.lastLandmark(work[i]); landmark >= 0 || work[i] == 0 {
			if !inside(landmark) {
				return false
			}
			continue
		}
		for _, from := range t.Previous[work[i]] {
			if !slices.Contains(work, from) {
				work = append(work, from)
			}
		}
	}
	if loops {
		return inside(t.nextLandmark(int(v.at)))
	}
	return statement.Crowded || !inside(t.nextLandmark(int(v.at)))
}

// lastLandmark returns -1 if a block has none.
func (t *trail) lastLandmark(block int) int {
	for i := t.Last(block); i >= t.Firsts[block]; i-- {
		if t.code[i].IsLandmark() {
			return i
		}
	}
	return -1
}

// nextLandmark returns the first that runs from an instruction on, or -1.
func (t *trail) nextLandmark(i int) int {
	for range t.code {
		switch {
		case i >= len(t.code) || len(t.code[i].Next) == 0:
			return -1
		case t.code[i].IsLandmark():
			return i
		}
		i = t.code[i].Next[0]
	}
	return -1
}
