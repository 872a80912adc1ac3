package inspect

import "encoding/binary"

// A heapLayout says where the allocator and the collector keep their records.
type heapLayout struct {
	arenas, sweepGen, cycles uint64 // addresses
	arenaSpans               uint64 // offset in a heapArena
	spanSize                 uint64
	span                     struct{ start, limit, state, objectSize, freeIndex, allocBits, sweepGen uint64 }
}

func (r *layoutReader) heapLayout() (h heapLayout) {
	heap := r.global("runtime.mheap_")
	h.arenas, h.sweepGen = heap.addr+r.offset(heap.typ, "arenas"), heap.addr+r.offset(heap.typ, "sweepgen")
	work := r.global("runtime.work")
	h.cycles = work.addr + r.offset(work.typ, "cycles")
	h.arenaSpans = r.offset(r.check(r.symbols.info.FindType("runtime.heapArena")), "spans")

	s := r.global("runtime.emptymspan").typ
	h.spanSize = uint64(s.Size())
	h.span.start, h.span.limit, h.span.state = r.offset(s, "startAddr"), r.offset(s, "limit"), r.offset(s, "state")
	h.span.objectSize, h.span.freeIndex = r.offset(s, "elemsize"), r.offset(s, "freeindex")
	h.span.allocBits, h.span.sweepGen = r.offset(s, "allocBits"), r.offset(s, "sweepgen")
	return h
}

// A heap reads the allocator's records.
type heap struct {
	*heapLayout
	mem *memory
}

// An objectState says what lies at an address.
type objectState int

const (
	outsideHeap objectState = iota
	inStack
	free
	fresh    // an object that was made after the last collection
	survivor // one that the last collection found in use
	unswept  // either of those, or one that is about to be freed
)

// spanOf returns the record of the span that was last given an address, or nil if
// the address is outside the heap.
func (h heap) spanOf(addr uint64) ([]byte, error) {
	const addressBits, arenaShift, pageShift = 47, 26, 13
	if addr == 0 || addr>>addressBits != 0 {
		return nil, nil
	}
	at, err := h.mem.word(h.arenas)
	for _, offset := range []uint64{(addr + 1<<addressBits) >> arenaShift * wordSize, h.arenaSpans + addr%(1<<arenaShift)>>pageShift*wordSize} {
		if at != 0 && err == nil {
			at, err = h.mem.word(at + offset)
		}
	}
	if at == 0 || err != nil {
		return nil, err
	}
	record := make([]byte, h.spanSize)
	return record, h.mem.readExact(record, at)
}

func (h heap) stateOf(addr uint64) (objectState, error) {
	const inUse, manual, sweptAndCached = 1, 2, 3
	record, err := h.spanOf(addr)
	if record == nil || err != nil {
		return outsideHeap, err
	}
	field := func(offset uint64) uint64 { return binary.LittleEndian.Uint64(record[offset:]) }
	objects := span{field(h.span.start), field(h.span.limit)}
	if record[h.span.state] == manual && objects.contains(addr) {
		return inStack, nil
	}
	if record[h.span.state] != inUse || !objects.contains(addr) {
		return free, nil
	}
	swept, err := h.mem.word(h.sweepGen)
	if lag := binary.LittleEndian.Uint32(record[h.span.sweepGen:]) - uint32(swept); lag != 0 && lag != sweptAndCached || err != nil {
		return unswept, err
	}
	index := (addr - objects.start) / max(field(h.span.objectSize), 1)
	var survivors [1]byte
	switch err := h.mem.readExact(survivors[:], field(h.span.allocBits)+index/8); {
	case survivors[0]>>(index%8)&1 != 0 || err != nil:
		return survivor, err
	case index < uint64(binary.LittleEndian.Uint16(record[h.span.freeIndex:])):
		return fresh, nil
	}
	return free, nil
}
