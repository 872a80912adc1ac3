package copier

import (
	"slices"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/image"
)

// A reader follows a pointer that its function is done with only if no collection can have freed
// its object. Usually none has ended since the frame began. Otherwise it needs the allocator's
// records of the object. All this is read after the objects, and the count of collections last, so it errs late.

const (
	spanBytes = 256 // cover an mspan
	// A thread waits while its copy is made. A pause has time for all that a stack can show.
	maxDoubted, maxDoubtedInPause = 128, 4096
)

// addEvidence reports false if the process has gone.
func (c *copying) addEvidence(frozen bool) bool {
	begun := c.cycles
	if begun == 0 && len(c.roots.Collector) > 0 { // a plain build
		begun = c.roots.Collector[len(c.roots.Collector)-1].Addr
	}
	var doubted []uint64
	isDoubted, most := map[uint64]bool{}, maxDoubted
	if frozen {
		most = maxDoubtedInPause
	}
	for _, s := range c.stacks {
		if !frozen && (begun == 0 || !c.needsRecords(s, uint32(c.tables.u32(begun+c.bias)))) {
			continue
		}
		for _, w := range s.words {
			// The table of arenas also shows that a pointer is outside the heap, and so is never freed.
			mayBeAddress := frozen && w.value >= pageSize && w.value>>goruntime.AddressBits == 0
			if w.own && !w.live && len(doubted) < most && !isDoubted[w.value] && (mayBeAddress || c.arenaOf(w.value) != 0) {
				doubted, isDoubted[w.value] = append(doubted, w.value), true
			}
		}
	}
	rest := newBudget(0) // however many words the stacks had
	c.data.limit = &rest
	wordNow := func(addr uint64) uint64 {
		if data := c.keepNow(addr, wordSize); data != nil {
			return wordOf(data, 0)
		}
		return 0
	}
	arenas := map[uint64]uint64{} // by their entries in the table
	for _, addr := range doubted {
		entry := goruntime.ArenaEntry(c.arenaTable.Load(), addr)
		arena, isKept := arenas[entry]
		if !isKept {
			arena = wordNow(entry)
			arenas[entry] = arena
		}
		if arena == 0 {
			continue
		}
		if record := wordNow(goruntime.SpanEntry(arena, addr)); record != 0 {
			if s := decodeSpan(c.keepNow(record, spanBytes)); s.Contains(addr) {
				c.keepNow(s.survivors+(addr-s.Addr)/s.objectSize/8, 1)
			}
		}
	}
	if len(doubted) > 0 && !c.keepGlobals(c.roots.Collector...) {
		return false
	}
	return c.keepGlobals(c.countsOfCollector()...)
}

// needsRecords reports whether the allocator could vouch for more of a stack than its stamps do.
func (c *copying) needsRecords(s *stack, begun uint32) bool {
	if c.cycles == 0 {
		return begun == 0
	}
	return slices.ContainsFunc(s.roots, func(root image.Root) bool {
		word := s.words[root.Slot].value // either half may be the stamp
		return root.Kind == image.RootStamp && (begun-uint32(word)-1 < 2 || begun-uint32(word>>32)-1 < 2)
	})
}

// keepNow puts a range in the image as it is now, and returns it, or nil if it cannot be read.
func (c *copying) keepNow(addr, size uint64) []byte {
	if c.isStill { // most of these share their blocks
		if uint64(len(c.data.view(addr, size))) < size {
			return nil
		}
	} else if !c.data.refresh(image.Range{Addr: addr, Size: size}, c.now()) {
		return nil
	}
	return c.keep(addr, size)
}

// keepGlobals reports whether it could read them all.
func (c *copying) keepGlobals(globals ...image.Range) bool {
	for _, r := range globals {
		if r.Addr != 0 && r.Size != 0 && c.keepNow(r.Addr+c.bias, r.Size) == nil {
			return false
		}
	}
	return true
}
