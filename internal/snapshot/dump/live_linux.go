package dump

import (
	"encoding/binary"
	"math"
	"slices"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
)

// tracedBytes bounds the memory that is searched for pointers. A larger live heap takes longer to trace than to send.
const tracedBytes = 32 << 20

// A tracing finds the pages of a copy's heap on which something lives. It starts from the collector's roots, and takes
// any word for a pointer that could be one. So it keeps all that the collector would, and whatever a dead variable points to.
type tracing struct {
	heap
	spans     map[uint64]*span // by each copied page of the heap
	byStart   map[uint64]*span
	low, high uint64          // the bounds of those
	live      map[uint64]bool // pages
	// recent spares most pointers a look in those maps.
	recent    [1 << 12]recentPage
	queue     []image.Range // to be searched
	allowance int           // of bytes to search
}

type recentPage struct {
	addr   uint64
	span   *span
	isLive bool
}

func (t *tracing) recall(page uint64) *recentPage {
	p := &t.recent[page/snapshot.PageSize%uint64(len(t.recent))]
	if p.addr != page {
		*p = recentPage{addr: page, span: t.spanOf(page)}
	}
	return p
}

func (t *tracing) markLive(page uint64) {
	if p := t.recall(page); !p.isLive {
		p.isLive, t.live[page] = true, true
	}
}

// findDead returns the pages that no expression can reach without making up an address, out of some ordered ones. Page gives their bytes.
func (c *Copy) findDead(copied []image.Range, page func(addr uint64) []byte) (dead map[uint64]bool) {
	if c.runtime.Arenas == 0 {
		return nil
	}
	t := &tracing{
		heap:  heap{arenas: c.runtime.Arenas, page: page},
		spans: make(map[uint64]*span, image.SizeOf(copied)/snapshot.PageSize), byStart: map[uint64]*span{}, live: map[uint64]bool{},
		low: math.MaxUint64, allowance: tracedBytes,
	}
	t.eachPart(copied, func(r image.Range, s *span) {
		if s != nil {
			t.low, t.high, t.byStart[s.Addr] = min(t.low, s.Addr), s.End(), s
			eachPage(r, func(addr uint64) { t.spans[addr] = s })
		}
	})
	if len(t.spans) == 0 || !t.addGoroutines(c.runtime) {
		return nil
	}
	for _, thread := range slices.Concat(c.Frozen, c.Parked) {
		t.addRegisters(&thread)
	}
	t.queue = append(t.queue, within(c.data, copied)...)
	isTraced := t.search()
	if t.isUnsure {
		return nil
	}
	dead = map[uint64]bool{}
	for addr, s := range t.spans {
		if !t.live[addr] && (s.isFree() || isTraced) {
			dead[addr] = true
		}
	}
	return dead
}

// copyLive fills the room from a fork. It traces the heap as it reads, so it never reads the garbage, which is often most of a process.
func (c *Copy) copyLive(from Source, l layout) error {
	read, err := readPages(from, nil, within(l.data, l.wanted), l.away, c.room)
	if err != nil {
		return err
	}
	pages := c.room.index(read)
	traced := Copy{Image: c.Image, runtime: from.Runtime, data: l.data}
	dead := traced.findDead(l.wanted, func(addr uint64) []byte {
		page := pages[addr]
		if page != nil {
			return page
		}
		if _, isWanted := image.Find(l.wanted, addr); !isWanted {
			return nil
		}
		page = c.room.page(len(pages))
		_, err := from.Memory.ReadAt(page, int64(addr))
		if err != nil { // the reading of the rest meets it again
			return nil
		}
		pages[addr], read = page, add(read, pageAt(addr))
		return page
	})
	var rest []image.Range
	for _, r := range l.wanted {
		eachPage(r, func(addr uint64) {
			if !dead[addr] && pages[addr] == nil {
				rest = add(rest, pageAt(addr))
			}
		})
	}
	c.Memory.Ranges, err = readPages(from, read, rest, l.away, c.room)
	return err
}

func eachPage(r image.Range, do func(addr uint64)) {
	for addr := r.Addr &^ (snapshot.PageSize - 1); addr < r.End(); addr += snapshot.PageSize {
		do(addr)
	}
}

// addGoroutines queues the used part of each stack. It reports false if it cannot find them all.
func (t *tracing) addGoroutines(tables goruntime.Tables) bool {
	const belowSP = 16 // for a saved frame pointer
	layout := tables.G
	all, count := t.word(tables.AllGs), t.word(tables.AllGs+8)
	if count == 0 || count > uint64(len(t.spans))*snapshot.PageSize/layout.Size {
		return false
	}
	stackOf := func(g uint64) (low, high uint64) { return t.word(g + layout.StackLo), t.word(g + layout.StackHi) }
	for i := range count {
		g := t.word(all + 8*i)
		s := t.spans[g&^(snapshot.PageSize-1)]
		if s == nil || !s.hasObjects() {
			return false
		}
		low, high := stackOf(g)
		status := uint32(t.word((g+layout.Status)&^7)>>((g+layout.Status)%8*8)) &^ goruntime.StatusScanBit
		sp, thread := t.word(g+layout.SP), t.word(g+layout.M)
		switch {
		case status == goruntime.StatusCopyStack: // it has a second stack, which only its thread knows
			return false
		case thread != 0: // so its record does not say where it is, and the thread may be on one of its own stacks
			t.addStack(low, high)
			t.addStack(stackOf(t.word(thread + goruntime.MSystemG)))
			t.addStack(stackOf(t.word(thread + goruntime.MSignalG)))
		case status == goruntime.StatusDead:
		case sp > low+belowSP && sp < high:
			t.addStack(sp&^7-belowSP, high)
		default:
			t.addStack(low, high)
		}
	}
	return true
}

func (t *tracing) addStack(low, high uint64) {
	if low < high && high < endOfMemory {
		t.keep(image.Range{Addr: low &^ 7, Size: high - low&^7}, true)
	}
}

func (t *tracing) addRegisters(registers *image.Thread) {
	for _, word := range registers.General {
		t.follow(word)
	}
	t.followAll(registers.Float)
	t.followAll(registers.FloatControl)
}

// search empties the queue, and reports false if that would take too long.
func (t *tracing) search() bool {
	for len(t.queue) > 0 && t.allowance > 0 {
		r := t.queue[len(t.queue)-1]
		t.queue = t.queue[:len(t.queue)-1]
		eachPage(r, func(addr uint64) {
			page := t.page(addr)
			if page != nil && t.allowance > 0 {
				page = page[max(r.Addr, addr)-addr : min(r.End()-addr, snapshot.PageSize)]
				t.allowance -= len(page)
				t.followAll(page)
			}
		})
	}
	return t.allowance > 0
}

func (t *tracing) followAll(data []byte) {
	for low, width := t.low, t.high-t.low; len(data) >= 8; data = data[8:] {
		if word := binary.LittleEndian.Uint64(data); word-low < width {
			t.follow(word)
		}
	}
}

// follow keeps what a word may point to.
func (t *tracing) follow(addr uint64) {
	// A weak pointer leads to a number that holds the address, in an object of at most this size.
	const weakHandle = 16
	page := addr &^ (snapshot.PageSize - 1)
	s := t.recall(page).span
	if s == nil {
		return
	}
	if !s.hasObjects() { // a stale pointer shows what the stop would have shown
		t.markLive(page)
		return
	}
	if s.reached == nil {
		s.reached = make([]uint64, s.Size/s.objectSize/64+1)
	}
	i := (addr - s.Addr) / s.objectSize
	if s.reached[i/64]>>(i%64)&1 == 0 {
		s.reached[i/64] |= 1 << (i % 64)
		start := s.Addr + i*s.objectSize
		t.keep(image.Range{Addr: start, Size: min(s.objectSize, s.End()-start)}, s.hasPointers || s.objectSize <= weakHandle)
	}
}

// spanOf also finds the span of a page that was never written, as at the start of a large object whose other pages were.
func (t *tracing) spanOf(page uint64) *span {
	s, known := t.spans[page]
	if known {
		return s
	}
	t.allowance -= 256 // about what the look-up takes
	if s = t.spanAt(page); s == nil || s.isFree() {
		return nil
	}
	return t.byStart[s.Addr] // nil if none of its pages was copied
}

func (t *tracing) keep(r image.Range, hasPointers bool) {
	const costOfPage = 16 // in bytes searched
	if t.allowance -= int(r.Size / snapshot.PageSize * costOfPage); t.allowance <= 0 {
		return
	}
	if r.Size <= snapshot.PageSize {
		eachPage(r, t.markLive)
	} else {
		eachPage(r, func(addr uint64) { t.live[addr] = true })
	}
	if hasPointers {
		t.queue = append(t.queue, r)
	}
}
