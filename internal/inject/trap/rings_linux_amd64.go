package trap

import (
	"golang.org/x/sys/unix"
)

const lastRing = ringTiers - 1

// makeRings makes the rings that a breakpoint needs.
func (m *mapping) makeRings(transient bool) error {
	windows := []uint32{smallWindow, reservedWindow, lightWindow}
	if transient {
		windows = windows[:1]
	}
	for tier, window := range windows {
		r, length, grow := &m.header.rings[tier], window, m.grow
		if r.window.Load() != 0 {
			continue
		}
		if tier == lastRing { // with a page to spare, none holds both old and new hits
			length, grow = window+entriesInAPage, m.growHole
		}
		at, err := grow(length * entryBytes)
		if err != nil {
			return err
		}
		r.at, r.length = at, length
		r.window.Store(uint64(window))
	}
	return nil
}

func (r *ring) offset(seq uint64) uint32 {
	return r.at + uint32(seq%uint64(max(r.length, 1)))*entryBytes
}

// entry returns the entry of a hit, or nil if that has not been written.
func (m *mapping) entry(seq uint64) *entry {
	for tier := range m.header.rings {
		r := &m.header.rings[tier]
		if r.window.Load() == 0 {
			break
		}
		e := inHeap[entry](m, r.offset(seq))
		if e == nil || tier == lastRing && !m.hasMemory(r, seq) {
			break
		}
		if e.seq.Load() == uint32(seq) && e.site != 0 {
			return e
		}
	}
	return nil
}

// hasMemory reports whether an entry is outside any hole, which a read through the mapping would fill.
func (m *mapping) hasMemory(r *ring, seq uint64) bool {
	page := seq/uint64(entriesInAPage) + 1
	if m.filled.Load() == page && seq > m.header.acked.Load() {
		return true
	}
	var e entry
	if _, err := m.file.ReadAt(bytesOf(&e), int64(r.offset(seq))); err != nil || e.site == 0 {
		return false
	}
	m.filled.Store(page)
	return true
}

// freePages gives back the pages of the last ring that end with a number after one
// and up to another. It must come before those are acknowledged, and so can be reused.
func (m *mapping) freePages(after, through uint64) {
	const perPage = uint64(entriesInAPage)
	r := &m.header.rings[lastRing]
	if spilled := m.header.spilled.Load(); spilled == 0 || after > spilled+2*MaxSharers {
		return
	}
	pages := max(1, uint64(r.length)/perPage)
	for page, end := (after+1)/perPage, (through+1)/perPage; page < end; {
		count := min(end-page, pages-page%pages)
		_ = m.punchHole(r.offset(page*perPage), count*pageBytes) // or it stays
		page += count
	}
}

func (m *mapping) punchHole(at uint32, size uint64) error {
	return unix.Fallocate(int(m.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(at), int64(size))
}
