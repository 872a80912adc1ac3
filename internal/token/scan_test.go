package token

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"lull.example/lull/internal/base/budget"
	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/token/abi"
)

// A heap is the memory of a made-up process. Its goroutines lie one after another, each with all that it may need.
type heap struct {
	bytes []byte
	count uint64
	reads int
	has   func(addr uint64) bool // nil if it is whole
}

const (
	heapStart, someIncarnation = 1 << 32, 7

	coreAt, countAt, tableAddrAt, tableAt = heapStart, heapStart + 512, heapStart + 520, heapStart + 1024

	idAt, statusAt, stateAt = 0, 8, 16
	recordAt                = stateAt + unsafe.Sizeof(abi.LullG{})
	inboundAt               = recordAt + unsafe.Sizeof(abi.LullRecord{})
	openAt                  = inboundAt + unsafe.Sizeof(abi.LullInbound{})
	slotSize                = uint64(openAt + unsafe.Sizeof(abi.LullOpen{}))
)

func (h *heap) ReadAt(buf []byte, offset int64) (int, error) {
	h.reads++
	at := uint64(offset) - heapStart
	if at > uint64(len(h.bytes)) || uint64(len(buf)) > uint64(len(h.bytes))-at {
		return 0, io.ErrUnexpectedEOF
	}
	for i := 0; h.has != nil && i < len(buf); i++ {
		if !h.has(uint64(offset) + uint64(i)) {
			return 0, ErrLeftOut
		}
	}
	return copy(buf, h.bytes[at:]), nil
}

func (h *heap) put(addr uint64, offset uintptr, word uint64) {
	binary.LittleEndian.PutUint64(h.bytes[addr+uint64(offset)-heapStart:], word)
}

func (h *heap) flag(addr uint64, offset uintptr) { h.bytes[addr+uint64(offset)-heapStart] = 1 }

func (h *heap) g(index uint64) uint64 { return tableAt + h.count*wordSize + index*slotSize }

var someRecord abi.LullRecord

func newHeap(count uint64) (*heap, *Process) {
	h := &heap{count: count}
	h.bytes = make([]byte, (h.g(count)-heapStart)/heapPage*heapPage+heapPage)
	var c abi.LullCore
	copy(h.bytes, abi.LullMagic)
	for offset, word := range map[uintptr]uint64{
		unsafe.Offsetof(c.Version): abi.LullVersion, unsafe.Offsetof(c.Incarnation): someIncarnation,
		unsafe.Offsetof(c.StateOffset): stateAt, unsafe.Offsetof(c.GoidOffset): idAt, unsafe.Offsetof(c.StatusOffset): statusAt,
		unsafe.Offsetof(c.AllGs) + wordSize: tableAddrAt, unsafe.Offsetof(c.AllGCount): countAt,
		countAt - coreAt: count, tableAddrAt - coreAt: tableAt,
	} {
		h.put(coreAt, offset, word)
	}
	for i := range count {
		g := h.g(i)
		h.put(tableAt+i*wordSize, 0, g)
		h.put(g, idAt, i+1)
		h.put(g, statusAt, goruntime.StatusWaiting)
		h.put(g, stateAt+unsafe.Offsetof(abi.LullG{}.Record), g+uint64(recordAt))
		h.put(g, recordAt+unsafe.Offsetof(someRecord.Index), i)
	}
	return h, must.Get(Open(h, coreAt))
}

func (h *heap) request(handler uint64) uint64 { return h.g(handler) + uint64(inboundAt) }

// serve makes a goroutine the handler of a call from elsewhere.
func (h *heap) serve(index uint64) Link {
	var in abi.LullInbound
	g, request, caller := h.g(index), h.request(index), Link{Incarnation: 9, Record: uint32(index), Sequence: 1}
	h.put(g, stateAt+unsafe.Offsetof(abi.LullG{}.Serving), request)
	h.flag(g, recordAt+unsafe.Offsetof(someRecord.Handler))
	h.put(request, unsafe.Offsetof(in.Seal), request^abi.LullSeal)
	h.put(request, unsafe.Offsetof(in.ID), index+1)
	h.put(request, unsafe.Offsetof(in.Handler), g)
	h.put(request, unsafe.Offsetof(in.Token)+unsafe.Offsetof(in.Token.Caller), caller.wire().Incarnation)
	h.put(request, unsafe.Offsetof(in.Token)+unsafe.Offsetof(in.Token.Caller)+wordSize, caller.wire().Call)
	return caller
}

func (h *heap) start(child, parent, request uint64) {
	h.put(h.g(child), stateAt+unsafe.Offsetof(abi.LullG{}.Serving), request)
	h.put(h.g(child), recordAt+unsafe.Offsetof(someRecord.Starter), h.g(parent))
	h.flag(h.g(child), recordAt+unsafe.Offsetof(someRecord.Started))
	h.flag(h.g(parent), recordAt+unsafe.Offsetof(someRecord.Spawned))
}

// call makes a goroutine wait on a call that it has opened.
func (h *heap) call(index, request uint64) Link {
	var o abi.LullOpen
	g, link := h.g(index), Link{Incarnation: someIncarnation, Record: uint32(index), Sequence: 1}
	h.put(g, recordAt+unsafe.Offsetof(someRecord.Call)+unsafe.Offsetof(someRecord.Call.ID), link.wire().Call)
	h.put(g, recordAt+unsafe.Offsetof(someRecord.Call)+unsafe.Offsetof(someRecord.Call.Serving), request)
	h.put(g, recordAt+unsafe.Offsetof(someRecord.Open), g+uint64(openAt))
	h.put(g, openAt+unsafe.Offsetof(o.ID), link.wire().Call)
	h.put(g, openAt+unsafe.Offsetof(o.Serving), request)
	h.put(g, openAt+unsafe.Offsetof(o.Goroutine), index+1)
	return link
}

func TestIdleGoroutinesCostTimeButNoMemory(t *testing.T) {
	const count = 1_000_000
	h, p := newHeap(count)
	for i := range uint64(count - 1) {
		h.start(i+1, 0, 0)
	}
	h.serve(count - 3)
	h.start(count-2, count-3, h.request(count-3))
	for start, want := range map[uint64]int{count - 3: 2, count - 2: 1, 5: 1} {
		var before, during runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		last := h.g(count - 1)
		p.mem, h.reads = readerFunc(func(buf []byte, addr int64) (int, error) {
			if last-uint64(addr) < uint64(len(buf)) {
				runtime.GC()
				runtime.ReadMemStats(&during)
			}
			return h.ReadAt(buf, addr)
		}), 0
		found := must.Get(p.Related(h.g(start)))
		if held := int64(during.HeapAlloc - before.HeapAlloc); len(found) != want || during.HeapAlloc == 0 || held > 8<<20 || h.reads > count/8 {
			t.Errorf("from %d it found %d goroutines, held %d MiB and made %d reads", start, len(found), held>>20, h.reads)
		}
	}
}

type readerFunc func([]byte, int64) (int, error)

func (f readerFunc) ReadAt(buf []byte, addr int64) (int, error) { return f(buf, addr) }

// With quadratic work, the budget would run out.
func TestALongLineOfStartersIsFollowedOnce(t *testing.T) {
	const count = 100_000
	h, p := newHeap(count)
	h.serve(count - 1)
	for i := range uint64(count - 1) {
		h.start(i, i+1, h.request(count-1))
	}
	if found, err := p.Related(h.g(count - 10)); len(found) != count-9 {
		t.Errorf("it found %d goroutines (%v)", len(found), err)
	}
}

func TestAListThatAllGoroutinesShareEndsTheWalk(t *testing.T) {
	const count = 20_000
	h, p := newHeap(count)
	for i := range uint64(count) {
		h.call(i, 0)
		h.put(h.g(i), openAt+unsafe.Offsetof(abi.LullOpen{}.Next), h.g((i+1)%count)+uint64(openAt))
	}
	if _, err := p.Serving(Link{Incarnation: 1}); !errors.Is(err, budget.ErrSpent) {
		t.Errorf("got %v", err)
	}
}

// busyHeap has three requests, each with a handler, a child that makes a call, and an idle one.
func busyHeap() (h *heap, p *Process, served, calls []Link) {
	h, p = newHeap(12)
	for handler := uint64(1); handler < 12; handler += 4 {
		served = append(served, h.serve(handler))
		h.start(handler+1, handler, h.request(handler))
		h.start(handler+2, handler, h.request(handler))
		calls = append(calls, h.call(handler+1, h.request(handler)))
	}
	return h, p, served, calls
}

func TestTheFootprintAloneAnswersForItsRequest(t *testing.T) {
	h, p, served, calls := busyHeap()
	ask := func() []any {
		return []any{must.Get(p.Resolve(calls[1])), must.Get(p.Trace(h.g(7))), must.Get(p.Related(h.g(5))), must.Get(p.Serving(served[1]))}
	}
	want := ask()
	var kept [][2]uint64
	p.Footprint(calls[1], []uint64{h.g(7)}, func(addr, size uint64) { kept = append(kept, [2]uint64{addr, size}) })
	h.has = func(addr uint64) bool { // the table is copied by whole pages
		return addr-tableAt < h.count*wordSize || slices.ContainsFunc(kept, func(r [2]uint64) bool { return addr-r[0] < r[1] })
	}
	if !slices.Contains(kept, [2]uint64{tableAt + 7*wordSize, wordSize}) || h.has(h.g(1)) {
		t.Errorf("the footprint is %x", kept)
	}
	if got := ask(); !reflect.DeepEqual(got, want) || len(want[2].([]Activity)) != 3 {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}

// FuzzWalks overwrites words of a sound heap. Each edit is where, how, and with what.
func FuzzWalks(f *testing.F) {
	edit := func(addr uint64, word uint64) []byte {
		return binary.LittleEndian.AppendUint64(append(binary.LittleEndian.AppendUint16(nil, uint16((addr-heapStart)/wordSize)), 0), word)
	}
	h, _, _, _ := busyHeap()
	for _, word := range []uint64{0, 1, math.MaxUint64 - 15, math.MaxInt64, h.g(2)} {
		f.Add(slices.Concat(edit(countAt, word), edit(h.g(1)+uint64(recordAt+unsafe.Offsetof(someRecord.Open)), word)))
		f.Add(slices.Concat(edit(tableAddrAt, word)))
		f.Add(slices.Concat(edit(h.g(2)+uint64(recordAt+unsafe.Offsetof(someRecord.Starter)), word), edit(coreAt+uint64(unsafe.Offsetof(abi.LullCore{}.StateOffset)), word%4096)))
	}
	f.Fuzz(func(t *testing.T, edits []byte) {
		h, _, served, calls := busyHeap()
		size := h.g(h.count) - heapStart
		for ; len(edits) >= 11; edits = edits[11:] {
			word := binary.LittleEndian.Uint64(edits[3:])
			if edits[2]%2 == 1 {
				word = heapStart + word%size&^(wordSize-1)
			}
			h.put(heapStart+uint64(binary.LittleEndian.Uint16(edits))*wordSize%size, 0, word)
		}
		p, err := Open(h, coreAt)
		if err != nil {
			return
		}
		for i, walk := range []func(){
			func() { _, _ = p.Trace(h.g(2), h.g(3), h.request(1)) },
			func() { _, _ = p.Resolve(calls[0]) },
			func() { _, _ = p.Related(h.g(1)) },
			func() { _, _ = p.Related(h.g(2)) },
			func() { _, _ = p.Serving(served...) },
			func() { _, _ = p.Handlers(served) },
			func() { _, _ = p.CallsOf(0) },
			func() { _, _ = p.Marked(MarkOf(1)) },
			func() { p.Footprint(calls[0], []uint64{h.g(3)}, func(_, _ uint64) {}) },
		} {
			h.reads = 0
			if walk(); h.reads > (walkSteps+len(h.bytes)/wordSize*goroutineSteps)/budget.ReadSteps {
				t.Errorf("walk %d made %d reads", i, h.reads)
			}
		}
	})
}
