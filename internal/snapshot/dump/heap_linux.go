package dump

import (
	"encoding/binary"
	"math"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
)

const (
	heapPage     = 1 << goruntime.PageShift
	pagesInArena = 1 << (goruntime.ArenaShift - goruntime.PageShift)
)

// stackPage stands for a page of a span that the runtime manages by itself.
const stackPage = -1

// A heap is what the tables of Go's allocator say of a copy's pages.
type heap struct {
	copy *Copy
	// cache has the pages from which single words have been read. The last is at lastAddr.
	cache      pageSet
	cacheLimit int
	last       []byte
	lastAddr   uint64

	// arenas begins at the address low. An arena that is not the heap's is nil. Each other gives every page's number among the spans, or 0 if it is free, or stackPage.
	arenas []*[pagesInArena]int32
	low    uint64
	spans  []span
	// stacks has the spans that the runtime manages by itself, and odd has the pages of which the tables say something impossible.
	stacks, odd []image.Range
	bitWords    int
}

// A span is a run of the heap's pages that has objects of one size.
type span struct {
	start, objectSize uint64
	survivors         uint64 // the address of a bit for each object: it outlived the last collection
	bits              int    // where its objects begin in a tracing's bitmaps, in words
	count, divider    uint32
	hasPointers       bool
	isQueued          bool
}

func (s *span) size() uint64 { return uint64(s.count) * s.objectSize }

func (s *span) bitWords() int { return int(s.count+63) / 64 }

// word returns zero for memory that the copy lacks.
func (h *heap) word(addr uint64) uint64 {
	start := addr &^ (snapshot.PageSize - 1)
	if start == 0 || addr >= endOfMemory || addr%8 != 0 {
		return 0
	}
	if start != h.lastAddr {
		h.lastAddr, h.last = start, h.page(start)
	}
	return binary.LittleEndian.Uint64(h.last[addr-start:])
}

func (h *heap) page(addr uint64) (page []byte) {
	if page = h.cache[addr]; page != nil {
		return page
	}
	if len(h.cache) < h.cacheLimit {
		page = make([]byte, snapshot.PageSize)
	} else {
		for other := range h.cache {
			page = h.cache[other]
			delete(h.cache, other)
			break
		}
	}
	h.copy.fill(page, addr, func(_, _ uint64) {})
	h.cache[addr] = page
	return page
}

func (h *heap) byteAt(addr uint64) byte { return byte(h.word(addr&^7) >> (addr % 8 * 8)) }

// pageAt returns the place of an address's page in the arenas, or nil outside the heap.
func (h *heap) pageAt(addr uint64) *int32 {
	if i := (addr - h.low) >> goruntime.ArenaShift; i < uint64(len(h.arenas)) && h.arenas[i] != nil {
		return &h.arenas[i][addr/heapPage%pagesInArena]
	}
	return nil
}

// read finds the spans that the copy has pages of.
func (h *heap) read(pace func() error) error {
	const arenaSize, mostArenas = 1 << goruntime.ArenaShift, 1 << 14
	table, records := h.copy.runtime.Arenas, map[uint64]uint64{}
	for _, r := range h.copy.Memory.Mapped { // and not only what was written, since a pointer may lead to the empty start of a large object
		for addr := r.Addr &^ (arenaSize - 1); addr < min(r.End(), 1<<goruntime.AddressBits); addr += arenaSize {
			if record := h.word(goruntime.ArenaEntry(table, addr)); record != 0 && len(records) < mostArenas {
				records[addr] = record
				h.addArena(addr)
			}
		}
	}
	h.spans = make([]span, 1, 1+h.copy.Memory.Size()/heapPage/2)
	var next uint64
	for _, r := range h.copy.Memory.Ranges {
		for addr := max(next, r.Addr&^(heapPage-1)); addr < r.End(); addr = next {
			if record := records[addr&^(arenaSize-1)]; record == 0 {
				next = addr&^(arenaSize-1) + arenaSize
			} else if next = h.addSpan(addr, h.word(goruntime.SpanEntry(record, addr)), next); len(h.spans)%1024 == 0 {
				if err := pace(); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// addArena takes them in order.
func (h *heap) addArena(addr uint64) {
	if h.arenas == nil {
		h.low = addr
	}
	if i := int((addr - h.low) >> goruntime.ArenaShift); i >= len(h.arenas) {
		h.arenas = append(append(h.arenas, make([]*[pagesInArena]int32, i-len(h.arenas))...), new([pagesInArena]int32))
	}
}

// addSpan takes the record that the tables have for a page, and returns the address after its span. No span begins below the last one's end.
// The record of a free page may be that of any span that has had the page.
func (h *heap) addSpan(addr, record, lastEnd uint64) (end uint64) {
	pages := image.Range{Addr: h.word(record + goruntime.SpanStart), Size: min(h.word(record+goruntime.SpanPages), endOfMemory/heapPage) * heapPage}
	state := h.byteAt(record + goruntime.SpanState)
	if state != goruntime.SpanInUse && state != goruntime.SpanManual || pages.Addr >= endOfMemory || !pages.Contains(addr) {
		return addr + heapPage
	}
	s := span{start: pages.Addr, objectSize: h.word(record + goruntime.SpanObjectSize), survivors: h.word(record + goruntime.SpanSurvivors), bits: h.bitWords}
	mapping, _ := image.Find(h.copy.Memory.Mapped, addr)
	isSound := pages.Addr%heapPage == 0 && pages.Addr >= max(lastEnd, mapping.Addr) && pages.End() <= mapping.End()
	switch {
	case isSound && state == goruntime.SpanManual:
		h.stacks = add(h.stacks, pages)
		h.number(pages, stackPage)
		return pages.End()
	case !isSound || s.objectSize < 8 || s.objectSize%8 != 0 || s.objectSize > pages.Size || pages.Size/s.objectSize > math.MaxUint16:
		h.odd = add(h.odd, image.Range{Addr: addr, Size: heapPage})
		return addr + heapPage
	}
	s.count, s.hasPointers = uint32(pages.Size/s.objectSize), h.byteAt(record+goruntime.SpanClass)&1 == 0
	if s.count > 1 {
		s.divider = uint32(math.MaxUint32/s.objectSize + 1) // as the runtime divides
	}
	h.number(pages, int32(len(h.spans)))
	h.spans, h.bitWords = append(h.spans, s), h.bitWords+s.bitWords()
	return pages.End()
}

func (h *heap) number(pages image.Range, number int32) {
	for at := pages.Addr; at < pages.End(); at += heapPage {
		if page := h.pageAt(at); page != nil {
			*page = number
		}
	}
}
