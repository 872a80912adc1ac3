package dump

import (
	"cmp"
	"fmt"
	"slices"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
)

const (
	// searchedBytes is the most that a partial copy takes by following pointers, which is ten times as slow as copying in bulk.
	searchedBytes = 16 << 20
	// stackGrain puts stacks after the small objects, and before the large ones.
	stackGrain = 32 << 10
)

// copyPart fills the room with what matters most of a process that does not fit.
func (c *Copy) copyPart(from Source, l layout) (err error) {
	r, room := c.room, uint64(c.room.size())
	roots := from.Roots()
	private := without(l.wanted, l.external)
	var ranked [][]image.Range
	if image.SizeOf(private) > room {
		from.Roots = func() []image.Range { return roots }
		c.Memory.Ranges = reach(from, l, r.prefix(min(searchedBytes, r.size()/2)))
		ranked, private = rankPrivate(from, private, room)
	}
	left := room - uint64(c.Size())
	rooted := within(l.external, pagesOf(roots))
	taken := image.Merge(slices.Clone(c.Memory.Ranges))
	searched := taken
	for _, pages := range append(ranked, private, rooted, shortestFirst(l.external)) {
		taken = image.Merge(append(takeNew(pages, taken, &left), taken...))
	}
	if c.Memory.Ranges, err = readPages(from, c.Memory.Ranges, without(taken, searched), l.away, r); err != nil {
		return err
	}
	since := fmt.Sprintf("since its host lends snapshots %d MiB at a time", len(r.memory)>>20)
	if r.isCramped {
		since = "since the copies before it could not leave its host"
	}
	if len(without(private, taken)) > 0 {
		c.Lacks = fmt.Sprintf("only the %.1f MiB that matter most to its request were copied, of %d MiB, %s", float64(c.Size())/(1<<20), image.SizeOf(l.wanted)>>20, since)
	} else if len(without(l.external, taken)) > 0 {
		c.Lacks = fmt.Sprintf("only %.1f MiB of the %d MiB in its shared memory and mapped files were copied, %s",
			float64(image.SizeOf(within(l.external, taken)))/(1<<20), image.SizeOf(l.external)>>20, since)
	}
	return nil
}

// prefix returns the start of a room, to be filled.
func (r *room) prefix(size int) *room {
	return &room{memory: r.memory, chunks: r.chunks[:chunksOf(size)]}
}

// takeNew returns the first of some ranges' pages that are not taken yet, as far as there is room, and takes that from the room.
func takeNew(pages, taken []image.Range, room *uint64) (fresh []image.Range) {
	for _, r := range pages {
		if *room == 0 {
			break
		}
		i, _ := slices.BinarySearchFunc(taken, r.Addr, func(t image.Range, addr uint64) int { return cmp.Compare(t.End(), addr) })
		fresh = append(fresh, first(without([]image.Range{r}, taken[i:]), room)...)
	}
	return fresh
}

func shortestFirst(ranges []image.Range) []image.Range {
	return slices.SortedStableFunc(slices.Values(ranges), func(a, b image.Range) int { return cmp.Compare(a.Size, b.Size) })
}

// rankPrivate orders private memory by what a page of it tells a reader. It also returns that memory without the heap's free pages.
// Small objects come first, since they hold a program's structure, and large ones mostly its bulk.
func rankPrivate(from Source, private []image.Range, room uint64) (ranked [][]image.Range, used []image.Range) {
	type part struct {
		image.Range
		grain uint64
	}
	var parts []part
	var outside []image.Range
	h := frozenHeap(from)
	h.eachPart(private, func(r image.Range, s *span) {
		switch {
		case s == nil:
			outside = add(outside, r)
		case s.isFree():
			return
		case s.hasObjects():
			parts = append(parts, part{r, s.objectSize})
		default:
			parts = append(parts, part{r, stackGrain})
		}
		used = add(used, r)
	})
	slices.SortStableFunc(parts, func(a, b part) int { return cmp.Compare(a.grain, b.grain) })
	var inHeap []image.Range
	for _, p := range parts {
		inHeap = add(inHeap, p.Range)
	}
	if h.isUnsure {
		used = private
	}
	tablesRoom := room / 4 // the runtime's tables are outside the heap, but so is all that C has
	outside = shortestFirst(outside)
	return [][]image.Range{goroutinePages(from, private, room/4), first(outside, &tablesRoom), inHeap, outside}, used
}

// goroutinePages returns the records of all goroutines, so that a listing is whole, or none if they have more than some bytes.
func goroutinePages(from Source, private []image.Range, most uint64) []image.Range {
	if from.Goroutines == nil {
		return nil
	}
	pages := pagesOf(slices.DeleteFunc(from.Goroutines(most), func(r image.Range) bool { return r.Addr >= endOfMemory }))
	if image.SizeOf(pages) > most {
		return nil
	}
	return within(pages, private)
}

// frozenHeap reads the tables in the process itself, and remembers a bounded number of their pages.
func frozenHeap(from Source) *heap {
	const mostPages = 16 << 20 / snapshot.PageSize
	pages := map[uint64][]byte{}
	h := &heap{arenas: from.Runtime.Arenas}
	h.page = func(addr uint64) []byte {
		page, known := pages[addr]
		if known || addr == 0 { // a page that has never been used has no span
			return page
		}
		if len(pages) == mostPages {
			clear(pages)
		}
		page = make([]byte, snapshot.PageSize)
		if _, err := from.Memory.ReadAt(page, int64(addr)); err != nil {
			page, h.isUnsure = nil, true
		}
		pages[addr] = page
		return page
	}
	return h
}
