package inspect

import (
	"encoding/binary"
	"errors"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/image"
)

// Once a function has no further use for a pointer, the runtime neither keeps its
// object alive nor adjusts it when the stack moves, even in unoptimised code. The
// DWARF still names its slot, so Delve would show whatever lies there now, which
// may be another request's data. This file asks the allocator about each pointer
// in a frame. It never doubts one that is still in use.

var errStale = errors.New("no longer in use, and its memory has been freed")

// A heapLayout says where the allocator and the collector keep their records.
type heapLayout struct {
	arenas, sweepGen, phase, lastMarked uint64 // addresses
	arenaSpans                          uint64 // offset in a heapArena
	spanSize                            uint64
	span                                struct{ start, limit, state, objectSize, freeIndex, allocBits, sweepGen uint64 }
}

func (r *layoutReader) heapLayout() (h heapLayout) {
	heap, work := r.global("runtime.mheap_"), r.global("runtime.work")
	h.arenas, h.sweepGen = heap.addr+r.offset(heap.typ, "arenas"), heap.addr+r.offset(heap.typ, "sweepgen")
	h.phase, h.lastMarked = r.global("runtime.gcphase").addr, work.addr+r.offset(work.typ, "tstart")
	h.arenaSpans = r.offset(r.check(r.symbols.info.FindType("runtime.heapArena")), "spans")

	s := r.global("runtime.emptymspan").typ
	h.spanSize = uint64(s.Size())
	h.span.start, h.span.limit, h.span.state = r.offset(s, "startAddr"), r.offset(s, "limit"), r.offset(s, "state")
	h.span.objectSize, h.span.freeIndex = r.offset(s, "elemsize"), r.offset(s, "freeindex")
	h.span.allocBits, h.span.sweepGen = r.offset(s, "allocBits"), r.offset(s, "sweepgen")
	return h
}

// A heap judges the pointers in the frames of one goroutine.
type heap struct {
	*heapLayout
	mem   *memory
	owner goroutine
}

// word reads zero where it cannot read, which never makes a pointer stale.
func (h *heap) word(addr uint64) uint64 {
	word, _ := h.mem.word(addr)
	return word
}

// spanOf returns the record of the span that was last given an address, or nil if
// the address is outside the heap.
func (h *heap) spanOf(addr uint64) []byte {
	const addressBits, arenaShift, pageShift = 47, 26, 13
	if addr == 0 || addr>>addressBits != 0 {
		return nil
	}
	table := h.word(h.arenas)
	if table == 0 {
		return nil
	}
	arena := h.word(table + (addr+1<<addressBits)>>arenaShift*wordSize)
	if arena == 0 {
		return nil
	}
	record := make([]byte, h.spanSize)
	if h.mem.readExact(record, h.word(arena+h.arenaSpans+addr%(1<<arenaShift)>>pageShift*wordSize)) != nil {
		return nil
	}
	return record
}

// isStale reports whether a pointer is sure not to lead to the object it once did.
func (h *heap) isStale(pointer uint64) bool {
	const inUse = 1 // the others are free, and hold stacks
	if pointer == image.DeadPointer {
		return true
	}
	if h.owner.stack.contains(pointer) {
		return false
	}
	record := h.spanOf(pointer)
	if record == nil {
		return false
	}
	field := func(offset uint64) uint64 { return binary.LittleEndian.Uint64(record[offset:]) }
	objects := span{field(h.span.start), field(h.span.limit)}
	if record[h.span.state] != inUse || !objects.contains(pointer) {
		return true
	}
	const sweptAndCached = 3
	lag := binary.LittleEndian.Uint32(record[h.span.sweepGen:]) - uint32(h.word(h.sweepGen))
	index := (pointer - objects.start) / max(field(h.span.objectSize), 1)
	var survivors [1]byte // of the last collection
	if lag != 0 && lag != sweptAndCached || h.mem.readExact(survivors[:], field(h.span.allocBits)+index/8) != nil ||
		survivors[0]>>(index%8)&1 != 0 {
		return false
	}
	// The object is free or new. A new one cannot be in a frame that has waited
	// since before the last collection.
	return index >= uint64(binary.LittleEndian.Uint16(record[h.span.freeIndex:])) || h.collectedDuringWait()
}

// collectedDuringWait reports whether a collection has both found the goroutine in
// its present wait, and finished. The first that finds it stamps it with the time
// at which the one before finished marking.
func (h *heap) collectedDuringWait() bool {
	const markTermination = 2
	waiting := h.owner.status == proc.Gwaiting || h.owner.status == proc.Gsyscall
	return waiting && h.owner.waitSince != 0 && h.word(h.lastMarked) > h.owner.waitSince && uint32(h.word(h.phase)) != markTermination
}

// pointerWords returns the offsets of the pointers in the first part of a type.
func pointerWords(typ godwarf.Type, offset uint64) (offsets []uint64) {
	const maxOffset = 512
	if offset >= maxOffset {
		return nil
	}
	switch typ := godwarf.ResolveTypedef(typ).(type) {
	case *godwarf.PtrType, *godwarf.StringType, *godwarf.SliceType, *godwarf.MapType, *godwarf.ChanType, *godwarf.FuncType:
		return []uint64{offset}
	case *godwarf.InterfaceType:
		return []uint64{offset + wordSize}
	case *godwarf.StructType:
		for _, field := range typ.Field {
			offsets = append(offsets, pointerWords(field.Type, offset+uint64(field.ByteOffset))...)
		}
	case *godwarf.ArrayType:
		for i := range uint64(min(typ.Count, maxOffset/wordSize)) {
			offsets = append(offsets, pointerWords(typ.Type, offset+i*uint64(typ.Type.Size()))...)
		}
	}
	return offsets
}
