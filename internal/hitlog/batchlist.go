package hitlog

import (
	"cmp"
	"slices"
	"strconv"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/token"
)

// Blocks gives a listing the block of a batch's share. It is called in a transaction, so it must not wait: it returns nil for a
// block that is not at hand. The listing then goes on with stand-ins for those hits, so that it names every block that its page needs.
// Its caller must fetch them, and list again.
type Blocks interface {
	Of(batch *Record, share *Share) *Block
}

// skippedPerEntry is how many of a block's hits can be passed over in the time that one entry takes.
const skippedPerEntry = 100

// A picked hit is one of a batch's that passes a filter.
type picked struct {
	block *Block
	line  *Record
	hit   *BlockHit
}

// walkBatch is walk for one batch. It reports whether the walk should go on.
func (f Filter) walkBatch(s *span, from uint64, backward bool, yield func(uint64, *api.Hit) bool) bool {
	hits, standIns, skipped := f.pickFrom(s, func(place int) bool {
		index := s.first + uint64(place)
		return index != from && index < from == backward
	})
	inOrder, end := slices.All(hits), s.last
	if backward {
		inOrder, end = slices.Backward(hits), s.first
	}
	for _, p := range inOrder {
		if !yield(s.first+uint64(p.hit.Place), p.block.hitOf(p.line, p.hit)) {
			return false
		}
	}
	for range standIns {
		if !yield(end, &s.Hit) {
			return false
		}
	}
	for range 1 + skipped/skippedPerEntry {
		if end != from && end < from == backward && !yield(end, nil) {
			return false
		}
	}
	return true
}

// pickFrom returns, in their order, the hits of a batch that pass the filter. It counts those that it could not look at, and those that it has passed over.
func (f Filter) pickFrom(s *span, isWanted func(place int) bool) (hits []picked, standIns, skipped int) {
	trace, _ := token.ParseTrace(f.Trace)
	shares := 0
	for i := range s.Batch.Shares {
		share := &s.Batch.Shares[i]
		lines, count := f.linesOf(s, share)
		if count == 0 {
			continue
		}
		block := f.blockOf(&s.Record, share)
		if shares++; block == nil && f.Trace == "" {
			standIns += count
		}
		if block == nil {
			skipped += share.Hits()
			continue
		}
		for j := range block.Hits {
			h := &block.Hits[j]
			if !isWanted(h.Place) {
				continue
			}
			hasTrace := f.Trace == "" || h.Trace == trace || h.Trace.IsZero() && block.Heads[h.Head].Trace == f.Trace
			if h.Head < len(lines) && lines[h.Head] != nil && hasTrace && uint(h.Place) < uint(s.Batch.Hits) {
				hits = append(hits, picked{block, lines[h.Head], h})
			} else {
				skipped++
			}
		}
	}
	if shares > 1 {
		slices.SortFunc(hits, func(a, b picked) int { return cmp.Compare(a.hit.Place, b.hit.Place) })
	}
	return hits, standIns, skipped
}

// Hits counts the share's.
func (s *Share) Hits() (hits int) {
	for _, line := range s.Lines {
		hits += line.Hits
	}
	return hits
}

func (f Filter) blockOf(batch *Record, share *Share) *Block {
	if f.Blocks == nil {
		return new(Block)
	}
	return f.Blocks.Of(batch, share)
}

// linesOf returns the record of each line of a share, or nil in place of one whose hits cannot pass. It also counts the others' hits.
func (f Filter) linesOf(s *span, share *Share) (lines []*Record, hits int) {
	if cmp.Or(f.Owner, share.Owner) != share.Owner || f.Trace != "" && !share.HasTraces {
		return nil, 0
	}
	lines = make([]*Record, len(share.Lines))
	for i, line := range share.Lines {
		if record := s.ofLine(share, line); cmp.Or(f.Breakpoint, line.Breakpoint) == line.Breakpoint && f.matchesUnindexed(&record.Hit) {
			lines[i], hits = record, hits+line.Hits
		}
	}
	return lines, hits
}

// FindAnywhere is Find, but also looks in batches.
func FindAnywhere(tx *store.Tx, id string, blocks Blocks) (Record, bool) {
	if record, found := Find(tx, id); found && record.Batch == nil {
		return record, true
	}
	s := spanAt(tx, batchAround(tx, id))
	if s == nil || s.Batch == nil {
		return Record{}, false
	}
	hits, _, _ := Filter{Blocks: blocks}.pickFrom(s, func(int) bool { return true })
	for _, p := range hits {
		if stemOf(id)+strconv.FormatUint(p.hit.Number, 10) == id {
			return Record{Hit: *p.block.hitOf(p.line, p.hit), Skipped: p.line.Skipped}, true
		}
	}
	return Record{}, false
}
