package inspect

import (
	"encoding/binary"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/reader/memory"
	"lull.example/lull/internal/reader/stack"
)

// A heap reads the allocator's records.
type heap struct {
	*goruntime.Heap
	mem *memory.View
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
	if addr == 0 || addr>>goruntime.AddressBits != 0 {
		return nil, nil
	}
	at, err := h.mem.Word(h.Arenas)
	for _, entry := range []func(table, addr uint64) uint64{goruntime.ArenaEntry, goruntime.SpanEntry} {
		if at != 0 && err == nil {
			at, err = h.mem.Word(entry(at, addr))
		}
	}
	if at == 0 || err != nil {
		return nil, err
	}
	record := make([]byte, h.SpanSize)
	return record, h.mem.Read(record, at)
}

func (h heap) stateOf(addr uint64) (objectState, error) {
	const sweptAndCached = 3
	record, err := h.spanOf(addr)
	if record == nil || err != nil {
		return outsideHeap, err
	}
	field := func(offset uint64) uint64 { return binary.LittleEndian.Uint64(record[offset:]) }
	objects := stack.Span{Start: field(goruntime.SpanStart), End: field(goruntime.SpanLimit)}
	if record[goruntime.SpanState] == goruntime.SpanManual && objects.Contains(addr) {
		return inStack, nil
	}
	if record[goruntime.SpanState] != goruntime.SpanInUse || !objects.Contains(addr) {
		return free, nil
	}
	swept, err := h.mem.Word(h.SweepGen)
	if lag := binary.LittleEndian.Uint32(record[h.SpanSweepGen:]) - uint32(swept); lag != 0 && lag != sweptAndCached || err != nil {
		return unswept, err
	}
	index := (addr - objects.Start) / max(field(goruntime.SpanObjectSize), 1)
	var survivors [1]byte
	switch err := h.mem.Read(survivors[:], field(goruntime.SpanSurvivors)+index/8); {
	case survivors[0]>>(index%8)&1 != 0 || err != nil:
		return survivor, err
	case index < uint64(binary.LittleEndian.Uint16(record[h.SpanFreeIndex:])):
		return fresh, nil
	}
	return free, nil
}
