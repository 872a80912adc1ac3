package dump

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
)

// A madeHeap is an arena's first part, followed by the allocator's tables and the globals.
type madeHeap struct {
	memory  []byte
	objects []madeObject
}

type madeObject struct {
	image.Range
	isSearched, isOld bool
	targets           []int
}

const (
	madeBase, madeSize             = 0xc000000000, 2 << 20
	madeTables                     = madeBase + 1<<goruntime.ArenaShift
	madeArena, madeRecords         = madeTables + 4096, madeTables + 128<<10
	madeSurvivors, madeGlobals     = madeTables + 256<<10, madeTables + 512<<10
	madeTablesSize, madeRecordSize = 516 << 10, 160
)

func (h *madeHeap) at(addr uint64) []byte {
	if addr >= madeTables {
		return h.memory[addr-madeTables+madeSize:]
	}
	return h.memory[addr-madeBase:]
}

func (h *madeHeap) ReadAt(buf []byte, addr int64) (int, error) {
	return copy(buf, h.at(uint64(addr))), nil
}

func (h *madeHeap) put(addr, word uint64) { binary.LittleEndian.PutUint64(h.at(addr), word) }

// makeHeap gives it one dead goroutine, whose record is the first object. The globals lead to that and to the second.
func makeHeap(random *rand.Rand) (*madeHeap, *Copy) {
	h := &madeHeap{memory: make([]byte, madeSize+madeTablesSize)}
	table := uint64(madeTables) - goruntime.ArenaEntry(0, madeBase)
	h.put(madeTables, madeArena)
	for addr, number := uint64(madeBase), uint64(0); addr < madeBase+madeSize-32*heapPage; number++ {
		size, pages, hasPointers := []uint64{512, 16, 48, 1152, 9472, 20 * heapPage}[min(number, random.Uint64N(6))], uint64(1), random.IntN(4) > 0
		if size > heapPage {
			pages = min(20, 7*size/heapPage)
		}
		record, survivors := madeRecords+number*madeRecordSize, madeSurvivors+number*128
		for page := range pages {
			h.put(goruntime.SpanEntry(madeArena, addr+page*heapPage), record)
		}
		h.put(record+goruntime.SpanStart, addr)
		h.put(record+goruntime.SpanPages, pages)
		h.put(record+goruntime.SpanObjectSize, size)
		h.put(record+goruntime.SpanSurvivors, survivors)
		if h.at(record)[goruntime.SpanState] = goruntime.SpanInUse; !hasPointers {
			h.at(record)[goruntime.SpanClass] = 1
		}
		for i := range pages * heapPage / size {
			o := madeObject{Range: image.Range{Addr: addr + i*size, Size: size}, isSearched: hasPointers || size == 16, isOld: random.IntN(20) == 0}
			if h.objects = append(h.objects, o); o.isOld {
				h.at(survivors)[i/8] |= 1 << (i % 8)
			}
		}
		addr += (pages + random.Uint64N(2)) * heapPage
	}
	for i := 1; i < len(h.objects); i++ {
		o := &h.objects[i]
		for _, offset := range []uint64{0, o.Size - 8}[:random.IntN(3)] {
			to := random.IntN(len(h.objects))
			h.put(o.Addr+offset, h.objects[to].Addr+random.Uint64N(h.objects[to].Size))
			o.targets = append(o.targets, to)
		}
	}
	g := &goruntime.G{Size: 512, StackHi: 8, M: 48, SP: 56, Status: 144}
	h.put(madeBase+g.Status, goruntime.StatusDead)
	for i, word := range []uint64{madeGlobals + 16, 1, madeBase, h.objects[1].Addr} {
		h.put(madeGlobals+8*uint64(i), word)
	}
	all := []image.Range{{Addr: madeBase, Size: madeSize}, {Addr: madeTables, Size: madeTablesSize}}
	c := newCopy(layout{wanted: all, mapped: all, data: []image.Range{pageAt(madeGlobals)}}, Source{Runtime: goruntime.Tables{Arenas: table, AllGs: madeGlobals, G: g}}, image.InPause)
	c.memory = h
	return h, c
}

func masksOf(c *Copy) (masks [madeSize / snapshot.WindowSize]snapshot.WordMask) {
	t := must.Get(trace(c, func() error { return nil }))
	for i := range masks {
		t.mask(madeBase+uint64(i)*snapshot.WindowSize, &masks[i])
	}
	return masks
}

func TestATracingKeepsJustWhatTheRootsAndSurvivorsReach(t *testing.T) {
	for seed := range uint64(20) {
		h, c := makeHeap(rand.New(rand.NewPCG(seed, 0)))
		var want [madeSize / snapshot.WindowSize]snapshot.WordMask
		lives := map[int]bool{}
		var visit func(int)
		visit = func(i int) {
			if o := h.objects[i]; !lives[i] {
				lives[i] = true
				for at := o.Addr - madeBase; at < o.End()-madeBase; at += 8 {
					want[at/snapshot.WindowSize].Set(at%snapshot.WindowSize, at%snapshot.WindowSize+8)
				}
				for j := 0; j < len(o.targets) && o.isSearched; j++ {
					visit(o.targets[j])
				}
			}
		}
		for i, o := range h.objects {
			if o.isOld || i < 2 {
				visit(i)
			}
		}
		if masksOf(c) != want || len(lives) < 100 || len(lives) > len(h.objects)/2 {
			t.Errorf("with seed %d the masks differ, or %d of %d objects are too few or many to tell", seed, len(lives), len(h.objects))
		}
	}
}

// FuzzTracing overwrites words of the allocator's tables.
func FuzzTracing(f *testing.F) {
	for _, word := range []uint64{0, 7, 8, 1 << 40, madeBase, madeBase + heapPage, ^uint64(0)} {
		for _, field := range []uint32{goruntime.SpanStart, goruntime.SpanPages, goruntime.SpanSurvivors, goruntime.SpanObjectSize} {
			f.Add(madeRecords-madeTables+2*madeRecordSize+field, word)
		}
	}
	f.Fuzz(func(t *testing.T, offset uint32, word uint64) {
		h, c := makeHeap(rand.New(rand.NewPCG(0, 0)))
		h.put(madeTables+uint64(offset)%madeTablesSize&^7, word)
		if masks := masksOf(c); offset%madeTablesSize >= madeRecords-madeTables+madeRecordSize && offset%madeTablesSize < madeGlobals-madeTables && masks[0][0] != ^uint64(0) {
			t.Error("damage to another span has lost the goroutine's record")
		}
	})
}
