// Package batch gathers a busy process's hits into a hitlog.Batch. It does no I/O.
package batch

import (
	"slices"

	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/inject/trap"
)

// A Key has all that tells one line of a batch from another.
type Key struct {
	PC         uint64
	Breakpoint uint32
	Format     uint32 // see trap.Note; zero if the hits are unread
	Edition    uint8
	Outcome    trap.Outcome
	Marks      trap.Marks // only Unsure
}

// A Line is the hits that have one Key.
type Line struct {
	First trap.Hit
	Key
	Hits int
}

// A Batch has hits in the order of their ring. It is for one goroutine at a time.
type Batch struct {
	First trap.Hit
	Last  uint64 // the number of its last hit
	Lines []Line
	// HasLogs says that some hit is a logpoint's, and so has a place in the order of its process's messages.
	HasLogs bool

	hits   []hitlog.BlockHit // with the numbers of their lines as heads, and with real times
	byKey  map[Key]int
	values []byte // has room for the next note
	bytes  int
}

// The most that one batch has. A ring holds four times as much, so it goes on filling while a batch is stored.
const maxHits, maxBytes = 1 << 15, 4 << 20

// New returns an empty batch, with room for about so many hits.
func New(first trap.Hit, hits int) *Batch {
	return &Batch{First: first, byKey: map[Key]int{}, hits: make([]hitlog.BlockHit, 0, min(hits+hits/8, maxHits))}
}

// Len counts its hits.
func (b *Batch) Len() int { return len(b.hits) }

// IsFull reports whether the batch should take no more.
func (b *Batch) IsFull() bool { return len(b.hits) >= maxHits || b.bytes >= maxBytes }

// A Ring has the notes of hits.
type Ring interface {
	AppendNote(buf []byte, hit trap.Hit) (trap.Note, bool)
}

// Add copies a hit and its note, and reports whether it begins a line.
func (b *Batch) Add(hit trap.Hit, ring Ring) (isNewLine bool) {
	var note trap.Note
	if hit.Note != 0 {
		const longestNote, room = 2 << 10, 64 << 10
		if cap(b.values) < longestNote {
			b.values = make([]byte, 0, min(max(2*longestNote, b.bytes), room))
		}
		note, _ = ring.AppendNote(b.values, hit) // a damaged one has no format
		b.values, b.bytes = b.values[len(note.Values):cap(b.values)][:0], b.bytes+len(note.Values)
	}
	key := Key{hit.PC, hit.Breakpoint, note.Format, hit.Edition, hit.Outcome, hit.Marks & trap.Unsure}
	var line int
	var isKnown bool
	if n := len(b.hits); n > 0 && b.Lines[b.hits[n-1].Head].Key == key {
		line, isKnown = b.hits[n-1].Head, true
	} else if line, isKnown = b.byKey[key]; !isKnown {
		line, b.byKey[key] = len(b.Lines), len(b.Lines)
		b.Lines = append(b.Lines, Line{First: hit, Key: key})
	}
	b.Lines[line].Hits++
	b.hits, b.Last = append(b.hits, hitlog.BlockHit{Head: line, Place: len(b.hits), Number: hit.Seq, Time: hit.Real, Trace: note.Trace, Values: note.Values}), hit.Seq
	return !isKnown
}

// Has reports whether it has a hit of some breakpoint.
func (b *Batch) Has(match func(breakpoint int) bool) bool {
	return slices.ContainsFunc(b.Lines, func(line Line) bool { return match(int(line.Breakpoint)) })
}

// ByBreakpoint counts its hits.
func (b *Batch) ByBreakpoint() map[int]int {
	hits := map[int]int{}
	for _, line := range b.Lines {
		hits[int(line.Breakpoint)] += line.Hits
	}
	return hits
}

// A Description is what the hits of one line have in common.
type Description struct {
	hitlog.Head
	Owner        string
	Logs, Unread bool
}

// timeSpan is about a quarter of a millisecond. The fleet's clock is looked up at both ends of each, and taken to have had one rate between.
const timeSpan = 1 << 18

// Pack returns the batch as it is stored, and the fleet's time at its last hit. It takes a description of each line. The batch is then spent.
func (b *Batch) Pack(lines []Description, fleetTime func(real int64) int64) (packed *hitlog.Batch, until int64) {
	packed = &hitlog.Batch{Hits: len(b.hits), Last: b.Last}
	var blocks []hitlog.Block
	var sizes []int
	type place struct{ share, head int }
	places := make([]place, len(lines))
	for i, d := range lines {
		at := slices.IndexFunc(packed.Shares, func(share hitlog.Share) bool { return share.Owner == d.Owner })
		if at < 0 {
			at, packed.Shares, blocks, sizes = len(blocks), append(packed.Shares, hitlog.Share{Owner: d.Owner}), append(blocks, hitlog.Block{}), append(sizes, 0)
		}
		share := &packed.Shares[at]
		places[i], blocks[at].Heads, sizes[at] = place{at, len(share.Lines)}, append(blocks[at].Heads, d.Head), sizes[at]+b.Lines[i].Hits
		share.Lines = append(share.Lines, hitlog.Line{Breakpoint: int(b.Lines[i].Breakpoint), Hits: b.Lines[i].Hits, Logs: d.Logs, Unread: d.Unread})
		share.HasTraces = share.HasTraces || d.Trace != ""
	}
	if blocks[0].Hits = b.hits[:0]; len(blocks) > 1 {
		for i := range blocks {
			blocks[i].Hits = make([]hitlog.BlockHit, 0, sizes[i])
		}
	}
	var start, from, to int64
	for _, hit := range b.hits {
		if span := hit.Time &^ (timeSpan - 1); span != start {
			start, from, to = span, fleetTime(span), fleetTime(span+timeSpan)
		}
		until = from + (to-from)*(hit.Time-start)/timeSpan
		at := places[hit.Head]
		hit.Head, hit.Time = at.head, until
		blocks[at.share].Hits = append(blocks[at.share].Hits, hit)
		packed.Shares[at.share].HasTraces = packed.Shares[at.share].HasTraces || !hit.Trace.IsZero()
	}
	for i := range blocks {
		packed.Shares[i].Data = blocks[i].Encode()
	}
	b.hits, b.values = nil, nil
	return packed, until
}
