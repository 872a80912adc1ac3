package copier

import (
	"slices"

	"lull.example/lull/internal/image"
)

// A reader follows a pointer that its function is done with only if no collection can have freed
// its object. Usually none has ended since the frame began. Otherwise it needs the allocator's
// records of the object. All this is read after the objects, and the count of collections last, so it errs late.

const (
	spanBytes  = 256 // cover an mspan
	maxDoubted = 128
)

func (c *copying) addEvidence(frozen bool) {
	begun := c.cycles
	if begun == 0 && len(c.roots.Collector) > 0 { // a plain build
		begun = c.roots.Collector[len(c.roots.Collector)-1].Addr
	}
	var doubted []uint64
	for _, s := range c.stacks {
		if !frozen && (begun == 0 || !c.needsRecords(s, uint32(c.tables.u32(begun+c.bias)))) { // a pause has time for them all
			continue
		}
		for _, w := range s.words {
			if w.own && !w.live && c.arenaOf(w.value) != 0 && len(doubted) < maxDoubted && !slices.Contains(doubted, w.value) {
				doubted = append(doubted, w.value)
			}
		}
	}
	for _, addr := range doubted {
		arena := wordOf(c.keepNow(arenaEntry(c.arenaTable.Load(), addr), wordSize), 0)
		if record := wordOf(c.keepNow(spanEntry(arena, addr), wordSize), 0); record != 0 {
			if s := decodeSpan(c.keepNow(record, spanBytes)); s.Contains(addr) {
				c.keepNow(s.survivors+(addr-s.Addr)/s.objectSize/8, 1)
			}
		}
	}
	if len(doubted) > 0 {
		c.keepGlobals(c.roots.Collector...)
	}
	c.keepGlobals(image.Range{Addr: c.phase, Size: 4}, image.Range{Addr: c.cycles, Size: 4})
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

// keepNow puts a range in the image as it is now, and returns it. Where there is no memory, the process has gone.
func (c *copying) keepNow(addr, size uint64) []byte {
	c.data.refresh(image.Range{Addr: addr, Size: size}, c.mem)
	return c.keep(addr, size)
}

func (c *copying) keepGlobals(globals ...image.Range) {
	for _, r := range globals {
		if r.Addr != 0 {
			c.keepNow(r.Addr+c.bias, r.Size)
		}
	}
}
