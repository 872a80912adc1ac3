package dump

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
)

// A tracing finds the words of a copy's heap that live. It takes any word for a pointer that could be one,
// so it keeps all that the collector would, and whatever a dead variable points to.
//
// Objects that outlived the last collection count as live, and as roots. They are in the last stored copy already, so that costs little.
// It also lets one pass in the order of addresses do nearly all the work, with no part of the heap in the agent's memory.
type tracing struct {
	heap
	// marked and grey have a bit for each object: it lives, and it has yet to be searched for pointers.
	marked, grey []uint64
	queue        []int32 // the spans that have grey objects
	// kept is what lives besides objects: stacks, and a little behind each stale pointer.
	kept  []image.Range
	stale int
	// allowance is how many more bytes may be read. A young heap whose pointers lead far in many steps would use it up.
	allowance int64
	buf       []byte
	pace      func() error
}

// trace returns nil if all of a copy counts as live. It calls pace now and then, and fails if that does.
func trace(c *Copy, pace func() error) (*tracing, error) {
	const passes, leastAllowance = 6, 256 << 20
	const cachedPages = 8 << 20 / snapshot.PageSize // the records of the spans of 400 MiB
	if c.runtime.Arenas == 0 {
		return nil, nil //nolint:nilnil // as above
	}
	t := &tracing{heap: heap{copy: c, cache: pageSet{}, cacheLimit: cachedPages}, buf: make([]byte, snapshot.WindowSize), pace: pace}
	if err := t.read(pace); err != nil || len(t.spans) == 1 {
		return nil, err
	}
	t.marked, t.grey = make([]uint64, t.bitWords), make([]uint64, t.bitWords)
	t.allowance = leastAllowance + passes*int64(c.Memory.Size())
	t.markSurvivors()
	stacks, isSure := t.goroutineStacks()
	for _, thread := range slices.Concat(c.Frozen, c.Parked) {
		for _, word := range thread.General {
			t.follow(word)
		}
		t.followAll(thread.Float)
		t.followAll(thread.FloatControl)
	}
	roots := image.Merge(append(append(stacks, t.odd...), c.data...))
	for _, r := range within(roots, c.Memory.Ranges) {
		if err := t.search(r); err != nil {
			return nil, err
		}
	}
	if err := t.drain(); err != nil {
		return nil, err
	}
	if !isSure || t.allowance <= 0 { // so only the free pages are known to be dead
		for i := range t.marked {
			t.marked[i] = ^uint64(0)
		}
		roots = append(roots, t.stacks...)
	}
	t.kept, t.grey, t.cache = image.Merge(append(t.kept, roots...)), nil, nil
	return t, nil
}

// isSearched reports whether a span's objects may lead to others. A weak pointer leads to a small number that holds the address.
func (s *span) isSearched() bool {
	const weakHandle = 16
	return s.hasPointers || s.objectSize <= weakHandle
}

func (t *tracing) markSurvivors() {
	for number := range t.spans {
		s := &t.spans[number]
		for i := range s.bitWords() {
			survivors := t.word(s.survivors+8*uint64(i)) & (^uint64(0) >> max(0, 64*(i+1)-int(s.count)))
			if t.marked[s.bits+i] = survivors; survivors != 0 && s.isSearched() {
				t.grey[s.bits+i] = survivors
				t.enqueue(int32(number))
			}
		}
	}
}

func (t *tracing) enqueue(number int32) {
	if s := &t.spans[number]; !s.isQueued {
		s.isQueued, t.queue = true, append(t.queue, number)
	}
}

// SpareStack is how much is kept below a goroutine's stack pointer. The frames of a private step may copy slots that they never wrote.
const SpareStack = 16 << 10

// goroutineStacks returns the used part of each stack, and reports whether it has found them all.
func (t *tracing) goroutineStacks() (stacks []image.Range, isSure bool) {
	const belowSP = 16 // for a saved frame pointer
	tables := t.copy.runtime
	layout, all, count := tables.G, t.word(tables.AllGs), t.word(tables.AllGs+8)
	if count == 0 || count > uint64(t.copy.Memory.Size())/layout.Size {
		return nil, false
	}
	stackOf := func(g uint64) (low, high uint64) { return t.word(g + layout.StackLo), t.word(g + layout.StackHi) }
	addStack := func(low, high uint64) {
		if low < high && high < endOfMemory {
			stacks = append(stacks, image.Range{Addr: low &^ 7, Size: high&^7 - low&^7})
		}
	}
	for i := range count {
		g := t.word(all + 8*i)
		if page := t.pageAt(g); page == nil || *page <= 0 {
			return nil, false
		}
		low, high := stackOf(g)
		status := uint32(t.word((g+layout.Status)&^7)>>((g+layout.Status)%8*8)) &^ goruntime.StatusScanBit
		sp, thread := t.word(g+layout.SP), t.word(g+layout.M)
		switch {
		case status == goruntime.StatusCopyStack: // it has a second stack, which only its thread knows
			return nil, false
		case thread != 0: // so its record does not say where it is, and the thread may be on one of its own stacks
			addStack(low, high)
			addStack(stackOf(t.word(thread + goruntime.MSystemG)))
			addStack(stackOf(t.word(thread + goruntime.MSignalG)))
		case status == goruntime.StatusDead:
		case sp > low+belowSP && sp < high:
			addStack(sp-belowSP, high)
			if high < endOfMemory {
				spare := max(low, sp-min(sp, SpareStack)) &^ 7
				t.kept = append(t.kept, image.Range{Addr: spare, Size: sp&^7 - spare})
			}
		default:
			addStack(low, high)
		}
	}
	return stacks, true
}

// fetch returns some bytes that are valid until its next call. There may be at most a window of them.
func (t *tracing) fetch(addr, size uint64) ([]byte, error) {
	t.allowance -= int64(max(size, snapshot.PageSize))
	t.copy.fill(t.buf[:size], addr, func(_, _ uint64) {})
	return t.buf[:size], t.pace()
}

// search follows all the words of a range.
func (t *tracing) search(r image.Range) error {
	for addr := r.Addr; addr < r.End() && t.allowance > 0; addr += snapshot.WindowSize {
		data, err := t.fetch(addr, min(snapshot.WindowSize, r.End()-addr))
		if err != nil {
			return err
		}
		t.followAll(data)
	}
	return nil
}

// drain searches the grey objects in rounds, each in the order of addresses.
func (t *tracing) drain() error {
	for len(t.queue) > 0 && t.allowance > 0 {
		round := t.queue
		t.queue = nil
		slices.Sort(round)
		for _, number := range round {
			if err := t.searchSpan(&t.spans[number]); err != nil || t.allowance <= 0 {
				return err
			}
		}
	}
	return nil
}

// searchSpan goes on until the span has no grey object. It counts as queued meanwhile.
func (t *tracing) searchSpan(s *span) (err error) {
	defer func() { s.isQueued = false }()
	grey := t.grey[s.bits:][:s.bitWords()]
	var data []byte
	if s.size() <= snapshot.WindowSize {
		data, err = t.fetch(s.start, s.size())
	}
	for i := 0; i < len(grey) && err == nil; i++ {
		if grey[i] == 0 {
			continue
		}
		first, end := firstRun(grey[i])
		grey[i] &^= ^uint64(0) >> (64 - end)
		if start, size := uint64(64*i+first)*s.objectSize, uint64(end-first)*s.objectSize; data != nil {
			t.followAll(data[start:][:size])
		} else {
			for _, r := range within([]image.Range{{Addr: s.start + start, Size: size}}, t.copy.Memory.Ranges) {
				err = cmp.Or(err, t.search(r))
			}
		}
		i = -1 // those may lead to any of the span's objects
	}
	return err
}

// firstRun returns the bounds of the lowest run of ones in a word that has some.
func firstRun(word uint64) (first, end int) {
	first = bits.TrailingZeros64(word)
	return first, first + bits.TrailingZeros64(^(word >> first))
}

func (t *tracing) followAll(data []byte) {
	for low, width := t.low, uint64(len(t.arenas))<<goruntime.ArenaShift; len(data) >= 8; data = data[8:] {
		if word := binary.LittleEndian.Uint64(data); word-low < width {
			t.follow(word)
		}
	}
}

// follow keeps what a word may point to.
func (t *tracing) follow(addr uint64) {
	const staleBytes, mostStale = 128, 1 << 16
	page := t.pageAt(addr)
	if page == nil || *page == stackPage { // the part of a stack that is in use is a root
		return
	}
	if *page == 0 { // a stale pointer shows what the stop would have shown
		if t.stale++; t.stale < mostStale {
			t.kept = append(t.kept, image.Range{Addr: addr &^ 7, Size: staleBytes})
		}
		return
	}
	s := &t.spans[*page]
	i := (addr - s.start) * uint64(s.divider) >> 32
	at, bit := s.bits+int(i/64), uint64(1)<<(i%64)
	if i >= uint64(s.count) || t.marked[at]&bit != 0 {
		return
	}
	if t.marked[at] |= bit; s.isSearched() {
		t.grey[at] |= bit
		t.enqueue(*page)
	}
}

// mask says which words of a window live. The windows must come in order. A nil tracing takes all for live.
func (t *tracing) mask(addr uint64, live *snapshot.WordMask) {
	const size = snapshot.WindowSize
	if *live = (snapshot.WordMask{}); t == nil || t.pageAt(addr) == nil {
		live.Set(0, size)
		return
	}
	set := func(start, end uint64) {
		if start, end = max(start, addr), min(end, addr+size); start < end {
			live.Set(start-addr, end-addr)
		}
	}
	for at, last := addr, int32(0); at < addr+size; at += heapPage {
		number := max(0, *t.pageAt(at))
		if number == last {
			continue
		}
		last = number
		s := &t.spans[number]
		for i, marked := range t.marked[s.bits:][:s.bitWords()] {
			for marked != 0 {
				first, end := firstRun(marked)
				marked &^= ^uint64(0) >> (64 - end)
				set(s.start+uint64(64*i+first)*s.objectSize, s.start+min(uint64(64*i+end)*s.objectSize, s.size()))
			}
		}
	}
	for len(t.kept) > 0 && t.kept[0].End() <= addr {
		t.kept = t.kept[1:]
	}
	for _, r := range t.kept {
		if r.Addr >= addr+size {
			break
		}
		set(r.Addr, r.End())
	}
}
