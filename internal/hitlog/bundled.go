package hitlog

import (
	"slices"

	"lull.example/lull/internal/base/store"
)

// A bundle is stored as one entry, under the index and the write of its last hit. Whatever must change
// one of its hits, such as a better reading, first turns the bundle into an entry for each.

// A span is a stored entry, ready to give the hits that it has.
type span struct {
	entry
	first, last uint64 // indexes
	members     []member
}

func spanOf(index uint64, e entry) *span {
	s := &span{entry: e, first: index, last: index}
	if e.Bundle != nil {
		s.members = e.Bundle.members()
		s.first = index + 1 - uint64(len(s.members))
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

func (s *span) has(index uint64) bool { return s != nil && s.first <= index && index <= s.last }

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
	return entry{Record: s.Bundle.record(s.members[index-s.first]), Writes: []write{w}}
}

// hitAt returns the entry of one hit, without its stack.
func hitAt(tx *store.Tx, index uint64) (entry, bool) {
	s := spanAt(tx, index)
	return s.at(index), s != nil
}

// putBundle stores those of a bundle's writes that come after a number. The stamp is that of its last.
func (c *change) putBundle(b *Bundle, host string, last Stamp, after uint64) {
	members := b.members()
	before := last.Number - uint64(len(members))
	if before < after || !c.addIfAllNew(b, members) {
		for i, m := range members {
			if at := (Stamp{last.Run, before + 1 + uint64(i)}); at.Number > after {
				c.put(b.record(m), host, at, at)
			}
		}
		return
	}
	for _, m := range members {
		c.tally(&b.Shapes[m.shape], +1)
	}
	c.last += uint64(len(members))
	c.linkBundle(spanOf(c.last, entry{Bundle: b, Writes: []write{{host, last}}}))
}

// addIfAllNew notes a bundle's hits as added, unless one of them is in the log, or twice in the bundle.
func (c *change) addIfAllNew(b *Bundle, members []member) bool {
	added, seen := slices.Grow(c.added, len(members)), make(map[string]bool, len(members))
	for _, m := range members {
		record := b.record(m)
		if seen[record.ID] || c.ids.indexOf(record.ID) != 0 {
			return false
		}
		added, seen[record.ID] = append(added, record), true
	}
	c.added = added
	return len(members) > 0
}

func (c *change) linkBundle(s *span) {
	for i, m := range s.members {
		c.ids.setBundled(s.Bundle.Shapes[m.shape].ID, m.number, s.first+uint64(i))
	}
	for _, term := range c.countMembers(s, +1) {
		postings.Put(c.tx, term, s.last, nil)
	}
	w := s.Writes[0]
	writes.Put(c.tx, w.Run.on(w.Host), w.Number, s.last)
	entries.Put(c.tx, s.last, s.entry)
}

func (c *change) unlinkBundle(s *span) {
	for _, m := range s.members {
		c.ids.setBundled(s.Bundle.Shapes[m.shape].ID, m.number, 0)
	}
	for _, term := range c.countMembers(s, -1) {
		postings.Delete(c.tx, term, s.last)
	}
	w := s.Writes[0]
	writes.Delete(c.tx, w.Run.on(w.Host), w.Number)
	entries.Delete(c.tx, s.last)
}

// countMembers counts a bundle's hits once more for their owners, or once less, and returns their terms.
func (c *change) countMembers(s *span, times int) (terms []string) {
	hits := make([]int, len(s.Bundle.Shapes))
	for _, m := range s.members {
		hits[m.shape]++
	}
	for i, n := range hits {
		if shape := &s.Bundle.Shapes[i]; n > 0 {
			c.usageOf(shape.Owner).Hits += times * n
			terms = append(terms, termsOf(&shape.Hit)...)
		}
	}
	return terms
}

// unbundle gives each hit of a span an entry of its own.
func (c *change) unbundle(s *span) {
	if s == nil || s.Bundle == nil {
		return
	}
	c.unlinkBundle(s)
	for index := s.first; index <= s.last; index++ {
		e := s.at(index)
		w := e.Writes[0]
		indexes.Put(c.tx, e.ID, index)
		c.link(index, &e, nil)
		writes.Put(c.tx, w.Run.on(w.Host), w.Number, index)
		entries.Put(c.tx, index, e)
	}
}

// dropFromBundle drops up to so many of a bundle's first hits, and returns how many.
// A bundle that has other owners' hits too is unbundled instead.
func (c *change) dropFromBundle(s *span, owner string, most int) (dropped int) {
	if slices.ContainsFunc(s.Bundle.Shapes, func(shape Record) bool { return shape.Owner != owner }) {
		c.unbundle(s)
		return 0
	}
	c.unlinkBundle(s)
	if most >= len(s.members) {
		return len(s.members)
	}
	c.linkBundle(spanOf(s.last, entry{Bundle: pack(s.Bundle.Shapes, s.members[most:]), Writes: s.Writes}))
	return most
}
