package hitlog

import (
	"cmp"
	"iter"
	"slices"

	"lull.example/lull/internal/base/store"
)

// A bundle is stored as one entry, under the index and the write of its last place. Whatever must change
// one of its hits, such as a better reading, first turns the bundle into an entry for each.

// A span is a stored entry, ready to give the hits that it has.
type span struct {
	entry
	first, last uint64 // indexes
	members     []member
}

func spanOf(index uint64, e entry) *span {
	s := &span{entry: e, first: index + 1 - e.places(), last: index}
	if e.Bundle != nil {
		members, places := e.Bundle.members()
		s.members, s.first = members, index+1-places
	}
	return s
}

// spanAt returns nil if the log has no hit at that index.
func spanAt(tx *store.Tx, index uint64) *span {
	if index == 0 {
		return nil
	}
	for last, e := range entries.After(tx, index-1) {
		if s := spanOf(last, e); s.has(index) {
			return s
		}
		break
	}
	return nil
}

func (s *span) has(index uint64) bool {
	if s == nil || index < s.first || index > s.last {
		return false
	}
	_, found := s.findMember(index)
	return found || s.Bundle == nil
}

func (s *span) findMember(index uint64) (at int, found bool) {
	return slices.BinarySearchFunc(s.members, index-s.first, func(m member, place uint64) int { return cmp.Compare(m.place, place) })
}

// indexesWith returns those of the hits that have some terms.
func (s *span) indexesWith(terms []string, backward bool) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if s.Bundle == nil {
			if hasTerms(&s.Hit, terms) {
				yield(s.last)
			}
			return
		}
		isWanted := make([]bool, len(s.Bundle.Shapes))
		for i := range isWanted {
			isWanted[i] = hasTerms(&s.Bundle.Shapes[i].Hit, terms)
		}
		inOrder := slices.All(s.members)
		if backward {
			inOrder = slices.Backward(s.members)
		}
		for _, m := range inOrder {
			if isWanted[m.shape] && !yield(s.first+m.place) {
				return
			}
		}
	}
}

// at returns the entry that a hit would have by itself. A nil span gives the zero entry.
func (s *span) at(index uint64) entry {
	switch {
	case s == nil:
		return entry{}
	case s.Bundle == nil:
		return s.entry
	}
	w := s.Writes[0]
	w.Number -= s.last - index
	at, _ := s.findMember(index)
	return entry{Record: s.Bundle.record(s.members[at]), Writes: []write{w}}
}

// hitAt returns the entry of one hit, without its stack.
func hitAt(tx *store.Tx, index uint64) (entry, bool) {
	s := spanAt(tx, index)
	return s.at(index), s != nil
}

// countShapes returns the shapes of some members, each with how many have it.
func (b *Bundle) countShapes(members []member) iter.Seq2[*Record, int] {
	return func(yield func(*Record, int) bool) {
		hits := make([]int, len(b.Shapes))
		for _, m := range members {
			hits[m.shape]++
		}
		for i, n := range hits {
			if n > 0 && !yield(&b.Shapes[i], n) {
				return
			}
		}
	}
}

// termsOf returns those of some members, in order.
func (b *Bundle) termsOf(members []member) (terms []string) {
	for shape := range b.countShapes(members) {
		terms = append(terms, termsOf(&shape.Hit)...)
	}
	slices.Sort(terms)
	return slices.Compact(terms)
}

// dropMembers takes the hits that goes picks out of a bundle, and returns how many. The rest keep their writes and indexes.
func (c *change) dropMembers(s *span, goes func(member) bool) int {
	b := s.Bundle
	kept, dropped := make([]member, 0, len(s.members)), make([]member, 0, len(s.members))
	for _, m := range s.members {
		if goes(m) {
			dropped = append(dropped, m)
			c.ids.setBundled(b.Shapes[m.shape].ID, m.number, 0)
		} else {
			kept = append(kept, m)
		}
	}
	for shape, hits := range b.countShapes(dropped) {
		c.countHits(shape, -hits)
	}
	keptTerms := b.termsOf(kept)
	for _, term := range b.termsOf(dropped) {
		if _, isKept := slices.BinarySearch(keptTerms, term); !isKept {
			postings.Delete(c.tx, term, s.last)
		}
	}
	if len(kept) > 0 {
		entries.Put(c.tx, s.last, entry{Bundle: pack(b.Shapes, kept, s.last+1-s.first), Writes: s.Writes})
	} else {
		w := s.Writes[0]
		writes.Delete(c.tx, w.Run.on(w.Host), w.Number)
		entries.Delete(c.tx, s.last)
	}
	return len(dropped)
}

// unbundle gives each hit of a span an entry of its own.
func (c *change) unbundle(s *span) {
	if s == nil || s.Bundle == nil {
		return
	}
	c.dropMembers(s, func(member) bool { return true })
	for index := range s.indexesWith(nil, false) {
		e := s.at(index)
		w := e.Writes[0]
		indexes.Put(c.tx, e.ID, index)
		c.link(index, &e, nil)
		writes.Put(c.tx, w.Run.on(w.Host), w.Number, index)
		entries.Put(c.tx, index, e)
	}
}
