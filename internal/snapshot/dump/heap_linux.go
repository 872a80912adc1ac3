package dump

import (
	"encoding/binary"
	"math"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
)

// A heap reads the tables of Go's allocator, which say what each page is for.
type heap struct {
	arenas uint64
	// page returns nil for a page that cannot be had, which reads as zeros.
	page func(addr uint64) []byte
	// isUnsure is set once the tables have said something impossible.
	isUnsure bool
}

// A span is a run of the heap's pages. It has objects of one size, or stacks and the like, or is free.
type span struct {
	image.Range
	state       byte
	objectSize  uint64
	hasPointers bool
	reached     []uint64 // a bit for each object, for a tracing
}

func (s *span) hasObjects() bool { return s.state == goruntime.SpanInUse }
func (s *span) isFree() bool     { return !s.hasObjects() && s.state != goruntime.SpanManual }

func (h *heap) word(addr uint64) uint64 {
	page := h.page(addr &^ (snapshot.PageSize - 1))
	if page == nil || addr%8 != 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(page[addr%snapshot.PageSize:])
}

func (h *heap) byteAt(addr uint64) byte { return byte(h.word(addr&^7) >> (addr % 8 * 8)) }

// eachPart cuts some ordered pages at the bounds of spans, and calls do with each part. Outside the heap the span is nil.
func (h *heap) eachPart(pages []image.Range, do func(image.Range, *span)) {
	var last *span
	for _, run := range pages {
		for addr := run.Addr; addr < run.End(); {
			end := min(run.End(), (addr>>goruntime.ArenaShift+1)<<goruntime.ArenaShift)
			if last == nil || !last.Contains(addr) {
				last = h.spanAt(addr)
			}
			if last != nil {
				end = min(run.End(), last.End())
			}
			do(image.Range{Addr: addr, Size: end - addr}, last)
			addr = end
		}
	}
}

// spanAt returns nil outside the heap. The entry of a free page may name any span that has had the page.
func (h *heap) spanAt(addr uint64) *span {
	const pageSize = 1 << goruntime.PageShift
	if h.arenas == 0 || addr >= 1<<goruntime.AddressBits {
		return nil
	}
	arena := h.word(goruntime.ArenaEntry(h.arenas, addr))
	if arena == 0 {
		return nil
	}
	record := h.word(goruntime.SpanEntry(arena, addr))
	pages := min(h.word(record+goruntime.SpanPages), endOfMemory/pageSize)
	s := &span{Range: image.Range{Addr: h.word(record + goruntime.SpanStart), Size: pages * pageSize}, state: h.byteAt(record + goruntime.SpanState)}
	if record == 0 || s.isFree() || s.Addr >= endOfMemory || !s.Contains(addr) {
		return &span{Range: image.Range{Addr: addr &^ (pageSize - 1), Size: pageSize}}
	}
	s.objectSize, s.hasPointers = h.word(record+goruntime.SpanObjectSize), h.byteAt(record+goruntime.SpanClass)&1 == 0
	if s.Addr%pageSize != 0 || s.hasObjects() && (s.objectSize < 8 || s.objectSize > s.Size || s.Size/s.objectSize > math.MaxUint16) {
		h.isUnsure = true
		return nil
	}
	return s
}
