package hitlog

import (
	"iter"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/segment"
)

// A Batch is many hits of one process, which a busy host stores as one record. They are logpoints' hits that the stub has read,
// and hits that were not read at all. The record has the id of the first, and the fields that all of them share.
// It is one write, but each hit has an index of its own in the list. The entry is stored under the last of those.
//
// The log has only a batch's counts. The hits themselves are in blocks, one for each owner: see Block.
type Batch struct {
	Hits   int     `json:"hits"` // including those of shares that have been dropped
	Last   uint64  `json:"last"` // the number in its last hit's id
	Shares []Share `json:"shares"`
	// Receipts are for the segments of its extents. The coordinator takes them out before it stores the batch.
	Receipts []segment.Receipt `json:"receipts,omitempty"`
}

// A Share is one owner's part of a batch.
type Share struct {
	Owner     string `json:"owner"`
	Lines     []Line `json:"lines"`
	HasTraces bool   `json:"traces,omitempty"`
	// Its block is in Data if that is small, or if its host's disk had no room. Otherwise it is at Extent.
	Data   []byte         `json:"data,omitempty"`
	Extent segment.Extent `json:"extent,omitzero"`
}

// A Line counts a share's hits of one kind at one place.
type Line struct {
	Breakpoint int  `json:"b"`
	Hits       int  `json:"n"`
	Logs       bool `json:"logs,omitempty"`
	Unread     bool `json:"unread,omitempty"`
}

// batchIndexes finds a hit's batch, by the start of its id and then the number of the batch's last hit.
var batchIndexes = store.Logs[uint64]("hit-batches")

// segmentUses counts the shares whose blocks each segment has.
var segmentUses = store.Table[int]("hit-segments")

// Segments returns those that have some batch's blocks.
func Segments(tx *store.Tx) map[segment.ID]bool {
	used := map[segment.ID]bool{}
	for key := range segmentUses.From(tx, "") {
		used[segment.ID(store.Number(key))] = true
	}
	return used
}

// Terms under which batches are indexed.
const tracedBatches = "T"

func batchesOf(owner string) string { return "B" + owner }

// Each yields records with how many hits each stands for. Those of a batch have only what its counts say. Any other record stands for itself.
func (r *Record) Each() iter.Seq2[*Record, int] {
	return func(yield func(*Record, int) bool) {
		if r.Batch == nil {
			yield(r, 1)
			return
		}
		for i := range r.Batch.Shares {
			for _, line := range r.Batch.Shares[i].Lines {
				if !yield(r.ofLine(&r.Batch.Shares[i], line), line.Hits) {
					return
				}
			}
		}
	}
}

func (r *Record) ofLine(share *Share, line Line) *Record {
	hit := api.Hit{ID: r.ID, Breakpoint: line.Breakpoint, Process: r.Process, Group: r.Group, Host: r.Host, Owner: share.Owner, Kind: api.HitCapture, Time: r.Time, Until: r.Until}
	if line.Logs {
		hit.Kind = api.HitLog
	}
	return &Record{Hit: hit, Skipped: line.Unread}
}

// Bytes is how much of the blocks the record itself has. It takes a nil batch.
func (b *Batch) Bytes() (bytes int) {
	for i := 0; b != nil && i < len(b.Shares); i++ {
		bytes += len(b.Shares[i].Data)
	}
	return bytes
}

// places is how many indexes a record takes.
func (r *Record) places() uint64 {
	if r.Batch == nil {
		return 1
	}
	return uint64(max(1, r.Batch.Hits))
}

// weight is what a share counts for against Limits.BatchBytes. A byte in the log itself is dearer than one in a segment.
func (s *Share) weight() int { return inlineWeight*len(s.Data) + int(s.Extent.Size) }

const inlineWeight = 8

func (b *Batch) terms() (terms []string) {
	for i := range b.Shares {
		share := &b.Shares[i]
		if terms = append(terms, ownerTerm(share.Owner), batchesOf(share.Owner)); share.HasTraces {
			terms = append(terms, tracedBatches)
		}
		for _, line := range share.Lines {
			terms = append(terms, breakpointTerm(line.Breakpoint))
		}
	}
	slices.Sort(terms)
	return slices.Compact(terms)
}

func stemOf(id string) string { return id[:strings.LastIndexByte(id, '-')+1] }

// batchAround returns the index of the batch that may have a hit, or 0.
func batchAround(tx *store.Tx, id string) uint64 {
	if stem, number, ok := splitID(id); ok {
		for _, index := range batchIndexes.After(tx, stem, number-1) {
			return index
		}
	}
	return 0
}

// countBatch is countHits for a batch. Each share counts as one hit, since it takes about as much of the log as one does.
func (c *change) countBatch(b *Batch, times int) {
	for i := range b.Shares {
		used := c.usageOf(b.Shares[i].Owner)
		used.Hits += times
		used.BatchBytes += times * b.Shares[i].weight()
		if id := uint64(b.Shares[i].Extent.Segment); id == 0 {
			continue
		} else if shares := segmentUses.At(c.tx, store.Key(id)) + times; shares > 0 {
			segmentUses.Put(c.tx, store.Key(id), shares)
		} else {
			segmentUses.Delete(c.tx, store.Key(id))
		}
	}
}

// dropShare takes an owner's hits out of the batch at an index. The others keep their indexes.
func (c *change) dropShare(index uint64, e entry, owner string) {
	at := slices.IndexFunc(e.Batch.Shares, func(share Share) bool { return share.Owner == owner })
	if len(e.Batch.Shares) == 1 {
		c.drop(index, e)
		return
	}
	gone, kept := e, e
	gone.Batch = &Batch{Shares: e.Batch.Shares[at : at+1]}
	kept.Batch = &Batch{e.Batch.Hits, e.Batch.Last, slices.Delete(slices.Clone(e.Batch.Shares), at, at+1), e.Batch.Receipts}
	if c.dropped != nil {
		c.noteDropped(gone)
	}
	c.countBatch(gone.Batch, -1)
	keptTerms := kept.Batch.terms()
	for _, term := range gone.Batch.terms() {
		if _, isKept := slices.BinarySearch(keptTerms, term); !isKept {
			postings.Delete(c.tx, term, index)
		}
	}
	entries.Put(c.tx, index, kept)
}
