package dump

import (
	"encoding/binary"
	"io"
	"math/bits"

	"lull.example/lull/internal/base/budget"
	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
)

const (
	// objectBytes is how much is taken of whatever a word points to, unless a length follows it.
	objectBytes = 256
	sliceBytes  = 128 << 10
	stackBytes  = 256 << 10
	// endOfMemory is above every address of a process, and so far below the largest number that no sum of two wraps.
	endOfMemory = 1 << 57
	// searchedUnit is the least that is searched for pointers.
	searchedUnit = snapshot.PageSize / 64
)

// A search copies the pages that some roots reach, fewest pointers away first.
// It takes any word for a pointer that could be one, so it needs no types.
type search struct {
	memory      io.ReaderAt
	wanted      []image.Range
	pages       map[uint64]*searchedPage
	copied      []image.Range
	count, most int // pages
	limit       budget.Budget

	queue      []image.Range
	goroutines map[uint64]bool
	stacks     []image.Range // of those, which come before the queue
}

// A searchedPage has no data if it cannot be had.
type searchedPage struct {
	data     []byte
	searched uint64 // a bit for each unit
}

func newSearch(memory io.ReaderAt, wanted []image.Range) *search {
	return &search{memory: memory, wanted: wanted, pages: map[uint64]*searchedPage{}, goroutines: map[uint64]bool{}}
}

// found returns the pages that have been copied.
func (s *search) found() pageSet {
	found := pageSet{}
	for addr, p := range s.pages {
		if p.data != nil {
			found[addr] = p.data
		}
	}
	return found
}

// follow copies until it has some number of pages. Many pointers lead to the same few, so that alone would not bound its work.
func (s *search) follow(roots []image.Range, limit int) {
	const stepsForPage, leastSteps = 2048, 1 << 16
	s.queue, s.most, s.limit = roots, limit, budget.New(leastSteps+stepsForPage*uint64(limit), 0)
	for s.count < limit && len(s.queue)+len(s.stacks) > 0 && s.limit.Work(1) {
		var r image.Range
		if len(s.stacks) > 0 {
			r, s.stacks = s.stacks[0], s.stacks[1:]
		} else {
			r, s.queue = s.queue[0], s.queue[1:]
			s.noteStack(r.Addr)
		}
		if r.Size == 0 || r.Addr >= endOfMemory {
			continue
		}
		r.Size = min(r.Size, endOfMemory-r.Addr)
		for start := r.Addr &^ (snapshot.PageSize - 1); start < r.End() && s.count < limit && s.limit.Work(1); start += snapshot.PageSize {
			p := s.page(start)
			if p.data == nil {
				continue
			}
			first, last := (max(r.Addr, start)-start)/searchedUnit, (min(r.End()-start, snapshot.PageSize)-1)/searchedUnit
			units := (uint64(2)<<last - 1<<first) &^ p.searched
			for p.searched |= units; units != 0; units &= units - 1 {
				s.addPointers(p.data[bits.TrailingZeros64(units)*searchedUnit:])
			}
		}
	}
}

// addPointers queues what the first unit of some bytes points to.
func (s *search) addPointers(data []byte) {
	const longestQueue = 1 << 18
	for i := 0; i < searchedUnit && len(s.queue) < longestQueue; i += 8 {
		addr := binary.LittleEndian.Uint64(data[i:])
		if addr < s.wanted[0].Addr {
			continue
		}
		if _, found := image.Find(s.wanted, addr); !found {
			continue
		}
		size := uint64(objectBytes)
		if i+16 <= len(data) {
			if length := binary.LittleEndian.Uint64(data[i+8:]); length < 1<<32 {
				size = max(size, min(8*length, sliceBytes))
			}
		}
		s.queue = append(s.queue, image.Range{Addr: addr, Size: size})
	}
}

// noteStack recognises a runtime.g, which begins with its stack's bounds, and then has where it last left that.
func (s *search) noteStack(addr uint64) {
	const gBytes, leastStack = 512, 2 << 10
	word := func(addr uint64) uint64 {
		if p := s.page(addr &^ (snapshot.PageSize - 1)); p.data != nil {
			return binary.LittleEndian.Uint64(p.data[addr%snapshot.PageSize:])
		}
		return 0
	}
	if addr%8 != 0 {
		return
	}
	low := word(addr + goruntime.GStackLo)
	if low == 0 || low%leastStack != 0 {
		return
	}
	high := word(addr + goruntime.GStackHi)
	if high >= endOfMemory || high < low || high-low < leastStack || bits.OnesCount64(high-low) != 1 || s.goroutines[addr] {
		return
	}
	s.goroutines[addr] = true
	if sp := word(addr + goruntime.GSavedSP); sp > low && sp < high {
		low = max(low, sp-16)
	} else { // it is running
		low = max(low, high-min(high, stackBytes))
	}
	s.stacks = append(s.stacks, image.Range{Addr: addr, Size: gBytes}, image.Range{Addr: low, Size: min(high-low, stackBytes)})
}

func (s *search) page(addr uint64) *searchedPage {
	if p := s.pages[addr]; p != nil {
		return p
	}
	p := new(searchedPage)
	if _, wanted := image.Find(s.wanted, addr); wanted && s.count < s.most && s.limit.Work(budget.ReadSteps) {
		s.pages[addr] = p
		data := make([]byte, snapshot.PageSize)
		if _, err := s.memory.ReadAt(data, int64(addr)); err == nil {
			p.data, s.copied, s.count = data, add(s.copied, pageAt(addr)), s.count+1
		}
	}
	return p
}
