package hitlog

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strconv"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
)

const (
	// A page ends after this many entries, or bytes of text.
	pageEntries = 5_000
	pageBytes   = 2 << 20
	fewHits     = 256
)

// A Filter selects hits. The zero value selects all.
type Filter struct {
	Owner      string
	Breakpoint int
	Trace      string
	Undecided  bool // also select the passes that could not be judged
	// These have no index, so a search by them alone reads every entry.
	Group, Process string
	Kind           api.HitKind
	// Blocks gives the hits of batches. If it is nil, those are left out.
	Blocks Blocks
}

func (f Filter) matchesUnindexed(hit *api.Hit) bool {
	return cmp.Or(f.Group, hit.Group) == hit.Group && cmp.Or(f.Process, hit.Process) == hit.Process && cmp.Or(f.Kind, hit.Kind) == hit.Kind &&
		(hit.Kind != api.HitUndecided || f.Undecided)
}

func ownerTerm(owner string) string { return "o" + owner }

func breakpointTerm(breakpoint int) string { return "b" + strconv.Itoa(breakpoint) }

func (r *Record) terms() []string {
	if r.Batch != nil {
		return r.Batch.terms()
	}
	return termsOf(&r.Hit)
}

// termsOf returns the terms under which a hit is indexed.
func termsOf(hit *api.Hit) []string {
	terms := []string{breakpointTerm(hit.Breakpoint), ownerTerm(hit.Owner)}
	if hit.Trace != "" {
		return slices.Insert(terms, 0, "t"+hit.Trace)
	}
	return terms
}

// terms returns those that a hit must have, the rarest first.
func (f Filter) terms() []string {
	none := termsOf(&api.Hit{})
	return slices.DeleteFunc(termsOf(&api.Hit{Owner: f.Owner, Breakpoint: f.Breakpoint, Trace: f.Trace}), func(term string) bool { return slices.Contains(none, term) })
}

// walk returns the hits on one side of an index that may pass, and nil in place of those that do not.
func (f Filter) walk(tx *store.Tx, from uint64, backward bool) iter.Seq2[uint64, *api.Hit] {
	terms := f.terms()
	pick := func(e entry) *api.Hit {
		if e.Verdict == Unmet || !hasTerms(&e.Hit, terms) || !f.matchesUnindexed(&e.Hit) {
			return nil
		}
		e.Number = e.Pass
		e.NoteDoubt()
		return &e.Hit
	}
	return func(yield func(uint64, *api.Hit) bool) {
		rarest := terms[:min(1, len(terms))]
		for s := range spans(tx, f.searched(rarest), from, backward) {
			if s.Batch != nil {
				if !f.walkBatch(s, from, backward, yield) {
					return
				}
				continue
			}
			for index := range s.indexesWith(rarest, backward) { // the others only share a bundle with those
				if index == from || index < from != backward {
					continue
				}
				e := s.at(index)
				// A breakpoint has one owner, so if its first hit is another's, all are.
				if f.Trace == "" && f.Owner != "" && e.Owner != f.Owner && e.Verdict != Unmet || !yield(index, pick(e)) {
					return
				}
			}
		}
	}
}

// searched returns the terms of which an entry must have one. Only its blocks say which trace ids a batch has.
func (f Filter) searched(rarest []string) []string {
	if f.Trace != "" {
		return []string{tracedBatches, rarest[0]}
	}
	return rarest
}

func hasTerms(hit *api.Hit, terms []string) bool {
	return !slices.ContainsFunc(terms, func(term string) bool { return !slices.Contains(termsOf(hit), term) })
}

// spans returns the entries that have hits on one side of an index. If there are terms, it returns those that have either.
// No entry has both, and few have the second.
func spans(tx *store.Tx, terms []string, from uint64, backward bool) iter.Seq[*span] {
	all, posted := entries.After, postings.After
	if backward {
		all, posted = entries.Before, postings.Before
		from = max(from, first(entries.After(tx, from-1))+1) // that entry may be a batch that begins earlier
	}
	return func(yield func(*span) bool) {
		if len(terms) == 0 {
			all(tx, from)(func(index uint64, e entry) bool { return yield(spanOf(index, e)) })
			return
		}
		load := func(index uint64) bool {
			e, _ := entries.Get(tx, index)
			return yield(spanOf(index, e))
		}
		var few []uint64
		for _, term := range terms[1:] {
			for index := range posted(tx, term, from) {
				few = append(few, index)
			}
		}
		for index := range posted(tx, terms[0], from) {
			for ; len(few) > 0 && few[0] < index != backward; few = few[1:] {
				if !load(few[0]) {
					return
				}
			}
			if !load(index) {
				return
			}
		}
		for _, index := range few {
			if !load(index) {
				return
			}
		}
	}
}

// Page reads the hits after a cursor.
func (f Filter) Page(tx *store.Tx, after api.Cursor) api.HitList {
	list, last := api.HitList{Hits: []api.Hit{}}, entries.Last(tx)
	list.Restarted = isForeign(tx, after)
	if list.Restarted {
		after = api.Cursor{}
	}
	walked, size := 0, 0
	for index, hit := range f.walk(tx, after.Index, false) {
		if hit != nil {
			if len(list.Hits) == fewHits { // so it is likely to be a full page, and a hit is large to copy
				list.Hits = slices.Grow(list.Hits, pageEntries-walked)
			}
			list.Hits, size = append(list.Hits, *hit), size+len(hit.Message)+len(hit.Note)
		}
		if walked++; index < last && (walked == pageEntries || size > pageBytes) {
			list.More, last = true, index
			break
		}
	}
	list.Next = cursorAt(tx, last)
	return list
}

// PageBack reads up to so many hits between a cursor and an index, the newest first. An index of zero is the end of the list.
func (f Filter) PageBack(tx *store.Tx, after api.Cursor, before uint64, hits int) api.HitList {
	list := api.HitList{Hits: []api.Hit{}, Next: cursorAt(tx, entries.Last(tx)), Restarted: isForeign(tx, after)}
	if list.Restarted {
		after = api.Cursor{}
	}
	walked, size := 0, 0
	for index, hit := range f.walk(tx, cmp.Or(before, math.MaxUint64), true) {
		if index <= after.Index {
			break
		}
		if hit != nil && len(list.Hits) >= max(1, hits) || walked == pageEntries || size > pageBytes {
			list.Older = index + 1
			break
		}
		walked++
		if hit != nil {
			list.Hits, list.Indexes = append(list.Hits, *hit), append(list.Indexes, index)
			size += len(hit.Message) + len(hit.Note)
		}
	}
	return list
}

// isForeign reports whether a cursor is another disk's. An entry that is missing below the last was only dropped.
func isForeign(tx *store.Tx, cursor api.Cursor) bool {
	at, found := hitAt(tx, cursor.Index)
	return cursor.Index > entries.Last(tx) || found && at.ID != cursor.Hit
}

// BeforeLast returns the cursor after which the last so many hits follow.
func (f Filter) BeforeLast(tx *store.Tx, hits int) api.Cursor {
	for index, hit := range f.walk(tx, math.MaxUint64, true) {
		if hits -= count(hit != nil); hits == 0 {
			return cursorAt(tx, index-1)
		}
	}
	return api.Cursor{}
}

func cursorAt(tx *store.Tx, index uint64) api.Cursor {
	e, _ := hitAt(tx, index)
	return api.Cursor{Index: index, Hit: e.ID}
}
