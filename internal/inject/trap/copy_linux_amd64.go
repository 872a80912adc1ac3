package trap

import (
	"slices"
	"unsafe"
)

// A thread whose park or hold runs out first copies itself. So
// what a hit shows does not depend on the agent being prompt, or even alive.

func (p *Process) readScratch(buf []byte, at uintptr) bool {
	if p.scratch == nil {
		return p.read(buf, p.header.scratch+uint64(at)) == nil
	}
	_, err := p.scratch.ReadAt(buf, int64(at))
	return err == nil
}

// isCopyOf reports whether the copy at some place is a hit's. A later copy may
// take its place at any time, so a reader must ask again when it has read.
func (p *Process) isCopyOf(hit Hit, at uintptr) bool {
	var park uint32
	return hit.Park != 0 && p.readScratch(bytesOf(&park), at) && park == hit.Park
}

// copyOf reads the head of a hit's copy, and returns where that is.
func (p *Process) copyOf(hit Hit, head *copyHead) (at uintptr, found bool) {
	first := max(p.unreadSlot(hit), 0) // one that has been released may still be there
	for i := range copySlots {
		at := uintptr((first+i)%copySlots) * unsafe.Sizeof(threadCopy{})
		if p.isCopyOf(hit, at) {
			return at, p.readScratch(bytesOf(head), at)
		}
	}
	return 0, false
}

// unreadSlot returns the slot that is kept for a hit's copy, or -1.
func (p *Process) unreadSlot(hit Hit) int {
	for i := range p.header.unread {
		if hit.Park != 0 && p.header.unread[i].Load() == hit.Park {
			return i
		}
	}
	return -1
}

// freeCopy lets another thread take the slot of a hit's copy. It must follow the end of the hit's park.
func (p *Process) freeCopy(hit Hit) {
	if slot := p.unreadSlot(hit); slot >= 0 {
		p.header.unread[slot].CompareAndSwap(hit.Park, 0)
	}
}

// CopyGlobals makes each later copy of a thread include the pages at some addresses, so that the copy can
// be read after the process has ended. They are copied last and in this order. Any past the 16th are left out.
func (p *Process) CopyGlobals(pages []uint64) {
	if !p.use() {
		return
	}
	defer p.done()
	for i, addr := range pages[:min(len(pages), copyGlobalPages)] {
		p.header.globalPages[i].Store(addr)
	}
}

func (p *Process) copiedThread(hit Hit) (Thread, error) {
	var c copyHead
	if at, found := p.copyOf(hit, &c); !found || !p.isCopyOf(hit, at) {
		return Thread{}, ErrNotParked
	}
	t := Thread{ID: int(c.tid), Registers: Registers{Float: c.float, Goroutine: c.g}}
	(&context{bytes: c.context}).decode(&t.Registers)
	return t, nil
}

// ReadCopy reads the page at an address as it was at a hit, and reports whether
// the thread's copy has that page. A copy has the g, the top of the stack, and
// what is fewest pointers away from them. It lasts until its hit is released, or 16 others wait to be read.
func (p *Process) ReadCopy(hit Hit, page *[pageBytes]byte, addr uint64) bool {
	if !p.use() {
		return false
	}
	defer p.done()
	var c copyHead
	at, found := p.copyOf(hit, &c)
	i := slices.Index(c.addrs[:min(c.count, copyPages)], addr)
	return found && i >= 0 && p.readScratch(page[:], at+unsafe.Offsetof(threadCopy{}.pages)+uintptr(i)*pageBytes) && p.isCopyOf(hit, at)
}

// CopiedPages returns the addresses of the pages that ReadCopy has for a hit.
func (p *Process) CopiedPages(hit Hit) []uint64 {
	if !p.use() {
		return nil
	}
	defer p.done()
	var c copyHead
	if _, found := p.copyOf(hit, &c); !found {
		return nil
	}
	return c.addrs[:min(c.count, copyPages)]
}
