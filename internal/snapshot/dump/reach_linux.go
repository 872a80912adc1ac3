package dump

import (
	"encoding/binary"
	"math/bits"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
)

const (
	// objectBytes is how much is taken of whatever a word points to, unless a length follows it.
	objectBytes = 256
	sliceBytes  = 128 << 10
	stackBytes  = 256 << 10
	// searchedUnit is the least that is searched for pointers.
	searchedUnit = 64
)

// A search copies the pages that some roots reach, fewest pointers away first.
// It takes any word for a pointer that could be one, so it needs no types.
type search struct {
	from     Source
	wanted   []image.Range
	room     *room
	pages    map[uint64][]byte // nil for one that cannot be had
	searched map[uint64]uint64 // by page, a bit for each unit
	copied   []image.Range
	count    int

	goroutines map[uint64]bool
	stacks     []image.Range // of those that have yet to be searched
}

// reach gives a third of the room to the request, and the rest to globals and other goroutines.
func reach(from Source, l layout, r *room) []image.Range {
	s := &search{from: from, wanted: l.wanted, room: r, pages: map[uint64][]byte{}, searched: map[uint64]uint64{}, goroutines: map[uint64]bool{}}
	pages := r.size() / snapshot.PageSize
	s.follow(from.Roots(), pages/3)
	clear(s.searched)
	s.follow(l.globals, pages)
	return s.copied
}

func (s *search) follow(queue []image.Range, limit int) {
	for s.count < limit && len(queue)+len(s.stacks) > 0 {
		var r image.Range
		if len(s.stacks) > 0 {
			r, s.stacks = s.stacks[0], s.stacks[1:]
		} else {
			r, queue = queue[0], queue[1:]
		}
		s.noteStack(r.Addr)
		for addr := r.Addr &^ (searchedUnit - 1); addr < r.End() && s.count < limit; addr += searchedUnit {
			page, unit := addr&^(snapshot.PageSize-1), uint64(1)<<(addr%snapshot.PageSize/searchedUnit)
			if data := s.page(page); data != nil && s.searched[page]&unit == 0 {
				if s.searched[page] |= unit; len(queue) < 16*limit {
					queue = s.pointers(data[addr-page:], queue)
				}
			}
		}
	}
}

// pointers adds what the first unit of some bytes points to.
func (s *search) pointers(data []byte, queue []image.Range) []image.Range {
	for i := 0; i < searchedUnit; i += 8 {
		addr := binary.LittleEndian.Uint64(data[i:])
		if _, found := snapshot.Find(s.wanted, addr); !found {
			continue
		}
		size := uint64(objectBytes)
		if i+16 <= len(data) {
			if length := binary.LittleEndian.Uint64(data[i+8:]); length < 1<<32 {
				size = max(size, min(8*length, sliceBytes))
			}
		}
		queue = append(queue, image.Range{Addr: addr, Size: size})
	}
	return queue
}

// noteStack recognises a runtime.g, which begins with its stack's bounds, and then has where it last left that.
func (s *search) noteStack(addr uint64) {
	const savedSP, gBytes, leastStack = 56, 512, 2 << 10
	word := func(addr uint64) uint64 {
		if data := s.page(addr &^ (snapshot.PageSize - 1)); data != nil {
			return binary.LittleEndian.Uint64(data[addr%snapshot.PageSize:])
		}
		return 0
	}
	if addr%8 != 0 || s.goroutines[addr] {
		return
	}
	low, high := word(addr), word(addr+8)
	if high < low+leastStack || low%leastStack != 0 || bits.OnesCount64(high-low) != 1 {
		return
	}
	s.goroutines[addr] = true
	if sp := word(addr + savedSP); sp > low && sp < high {
		low = sp - 16
	} else { // it is running
		low = max(low, high-min(high, stackBytes))
	}
	s.stacks = append(s.stacks, image.Range{Addr: addr, Size: gBytes}, image.Range{Addr: low, Size: min(high-low, stackBytes)})
}

func (s *search) page(addr uint64) []byte {
	data, known := s.pages[addr]
	if known || s.count*snapshot.PageSize == s.room.size() {
		return data
	}
	if _, wanted := snapshot.Find(s.wanted, addr); wanted {
		data = s.room.page(s.count)
		if _, err := s.from.Memory.ReadAt(data, int64(addr)); err != nil {
			data = nil
		} else {
			s.copied, s.count = add(s.copied, pageAt(addr)), s.count+1
		}
	}
	s.pages[addr] = data
	return data
}
